package org.tamberlane.bidder.rehearsal;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.bidder.SourceWatch;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.GroupKeys;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.escrow.wallet.WindowNotes;
import org.tamberlane.escrow.wire.Format;

/** A real wallet with no ledger behind it: a stand-in for the broker grants whatever it asks, except that
 * some campaigns after the first are short of money. One thread steps it. */
public final class PlayMoney {
    private static final String BROKER = "stand-in";
    private static final LedgerTerms TERMS =
            new LedgerTerms(Format.OLDEST_LIVE, 1, 300_000, 0, System.currentTimeMillis(), 0, 0, List.of());
    private static final long SHORT_BUDGET_NANO_USD = 10_000_000;

    private final Feed<Listing> listings = new Feed<>();
    private final Feed<Definition> definitions = new Feed<>();
    private final ArrayDeque<Message> fromWallet = new ArrayDeque<>();
    private final Map<Integer, Long> usedNanoUsdByCampaign = new HashMap<>();
    private final Wallet wallet;
    private final List<Offer> offers;
    private int generation = 1;
    private long lastSequence;
    private long lastLease;
    private long stampMillis;

    public PlayMoney(List<Offer> offers, Wallet.Listener listener) {
        this.offers = offers;
        for (int number = 0; number < offers.size(); number++) {
            edit(number);
        }
        wallet = new Wallet(
                0,
                BROKER,
                BROKER,
                List.of(BROKER),
                (_, message) -> fromWallet.add(Wire.decode(Wire.encode(message))),
                listener,
                WindowNotes.Disk.NONE,
                new SplittableRandom(),
                System.nanoTime());
    }

    /** One that nobody ticks, so that no exchange falls silent. */
    public SourceWatch sources() {
        return new SourceWatch("rehearsal", List.of(wallet), (_, _) -> {}, new SplittableRandom(0), System.nanoTime());
    }

    public Wallet wallet() {
        return wallet;
    }

    /** Gives the campaign a new revision. Half of those after the first have another id, so that they replace its row. */
    void edit(int campaign) {
        Offer offer = offers.get(campaign);
        long sequence = ++lastSequence;
        if (sequence > offers.size() && sequence % 2 == 0) {
            offer = new Offer(
                    offer.id() + sequence,
                    offer.bidCpm(),
                    offer.zoneName(),
                    offer.startTime(),
                    offer.endTime(),
                    offer.targeting(),
                    offer.creatives());
        }
        definitions.add(new Definition(sequence, campaign, CampaignCodec.encode(offer)));
        list(sequence, campaign, sequence, offer.bidCostNanoUsd());
    }

    /** Lists the campaign at another price, under the same definition. */
    public void reprice(int campaign, long bidNanoUsd) {
        long revision = Objects.requireNonNull(definitions.get(campaign)).sequence();
        list(++lastSequence, campaign, revision, bidNanoUsd);
    }

    /** Moves every other campaign's price by a little, so that some that were equal are now nearly so. */
    void editPrices() {
        for (int campaign = 0; campaign < offers.size(); campaign += 2) {
            reprice(campaign, offers.get(campaign).bidCostNanoUsd() + 1 + lastSequence % 7);
        }
    }

    private void list(long sequence, int campaign, long revision, long bidNanoUsd) {
        long gross = Fees.grossNanoUsd(offers.get(campaign).pricing().fees().packed(), bidNanoUsd, Fees.ONE_IMPRESSION);
        listings.add(new Listing(
                sequence,
                campaign,
                generation,
                0,
                true,
                revision,
                bidNanoUsd,
                isShort(campaign),
                0,
                Standing.ONE,
                0,
                GroupKeys.UNKNOWN,
                0,
                gross - bidNanoUsd));
    }

    /** Leaves every campaign without money for a moment, as in a bidder that has just started. */
    void startGeneration() {
        generation++;
        for (int campaign = 0; campaign < offers.size(); campaign++) {
            reprice(campaign, offers.get(campaign).bidCostNanoUsd());
        }
    }

    /** What the wallet has reported as used, over all campaigns. */
    public long usedNanoUsd() {
        return usedNanoUsdByCampaign.values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Ticks the wallet and answers it. */
    public void step(Stops stops) {
        wallet.tick(System.nanoTime());
        while (!fromWallet.isEmpty()) {
            Message answer = switch (fromWallet.remove()) {
                case LeaseMessage.Open open -> new LeaseMessage.Opened(0, open.nonce(), ++lastLease);
                case LeaseMessage.Renewal renewal -> reply(renewal, stops);
                case DefinitionMessage.FetchDefinitions fetch -> DefinitionMessage.Definitions.page(fetch, definitions);
                case Message other -> throw new IllegalStateException("a wallet sent " + other);
            };
            wallet.receive(BROKER, Wire.decode(Wire.encode(answer)), System.nanoTime());
        }
    }

    private static boolean isShort(int campaign) {
        return campaign % 3 == 2;
    }

    /** What the wallet wants, and the one standing bid that it does not ask for. */
    private Grant grant(int campaign, int itsGeneration, long wantedNanoUsd) {
        long nanoUsd =
                wantedNanoUsd + Objects.requireNonNull(listings.get(campaign)).grossNanoUsd();
        return new Grant(
                campaign,
                itsGeneration,
                Math.clamp(nanoUsd, 0, isShort(campaign) ? SHORT_BUDGET_NANO_USD : Long.MAX_VALUE));
    }

    private Message reply(LeaseMessage.Renewal renewal, Stops stops) {
        for (Report report : renewal.reports()) {
            usedNanoUsdByCampaign.put(report.campaign(), report.usedNanoUsd());
        }
        return new LeaseMessage.Reply(
                0,
                renewal.lease(),
                renewal.sequence(),
                new PermitTerms(Terms.PERMIT_MILLIS * Terms.NANOS_PER_MILLI, ++stampMillis),
                false,
                stops,
                Stream.concat(
                                renewal.reports().stream()
                                        .map(report ->
                                                grant(report.campaign(), report.generation(), report.wantedNanoUsd())),
                                listings.after(renewal.listingsSeen()).stream()
                                        .map(listing -> grant(listing.campaign(), listing.generation(), 0)))
                        .toList(),
                listings.after(renewal.listingsSeen()),
                false,
                TERMS);
    }
}
