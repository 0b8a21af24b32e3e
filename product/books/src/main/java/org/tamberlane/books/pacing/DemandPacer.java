package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Standing;

/**
 * Meets a want at once when the campaign could do the same for every broker. Otherwise the campaign is short, and a few
 * times a second its room is divided among the brokers by what they want, urgent wants first. When the budget itself
 * can't meet an urgent want, it marks the campaign scarce, which brings idle money back.
 */
public final class DemandPacer implements Pacer {
    private static final long DIVIDE_MILLIS = 250;

    /** A want is normally seen as it arrives. This sweep finds those that a lost entry or an earlier leader left. */
    private static final long SWEEP_MILLIS = 1_000;

    /** A campaign stays scarce this long after its last shortage, unless a page for every holder comes free. */
    private static final long SCARCE_MILLIS = 10_000;

    private static final int LUMP_BIDS = 8;

    /** Renewals wait meanwhile, and a new leader finds every short campaign at once. */
    private static final int MOST_DIVISIONS_PER_REVIEW = 4_000;

    /** What a campaign's turn found. */
    private enum Need {
        NONE,
        ANOTHER_TURN,
        /** It is scarce, with an urgent want and not one bid free. No turn can find otherwise until it changes. */
        MONEY
    }

    private record Turn(CampaignBook book, long dueMillis, Need need, int changeCount) {}

    private final FleetSize fleet = new FleetSize();
    private final Throttles throttles = new Throttles(fleet);
    private final StandingBids standingBids = new StandingBids(fleet, throttles);
    private final IntOpenHashSet shortCampaigns = new IntOpenHashSet();
    private final ArrayDeque<Turn> turns = new ArrayDeque<>();
    private final Int2LongOpenHashMap lastShortageMillis = new Int2LongOpenHashMap();

    /** The change count at which a campaign was found to need no turn. */
    private final Int2IntOpenHashMap restingAtChange = new Int2IntOpenHashMap();

    private final Long2ObjectOpenHashMap<Int2ObjectLinkedOpenHashMap<Allotment>> sharesByLease =
            new Long2ObjectOpenHashMap<>();
    private final SplittableRandom random = new SplittableRandom(0);
    private long nextSweepMillis;
    private boolean firstReview = true;
    private int liveLeases = 1;

    @Override
    public List<Allotment> propose(ShardState state, BrokerLease lease, Renewal renewal) {
        fleet.hear(lease, renewal.bidders());
        var shares = sharesByLease.remove(lease.id());
        List<Allotment> allotments = shares == null ? new ArrayList<>() : new ArrayList<>(shares.values());
        for (Report report : renewal.reports()) {
            CampaignBook book = state.campaign(report.campaign());
            LedgerAccount account = lease.account(report.campaign(), report.generation());
            if (book != null && report.usedNanoUsd() != (account == null ? 0 : account.usedNanoUsd())) {
                throttles.hearDelay(book.number(), report.delaySeconds());
            }
            long unmet = report.wantedNanoUsd() - (account == null ? 0 : account.grantedNanoUsd());
            if (unmet <= 0 || book == null || book.listing().generation() != report.generation()) {
                continue;
            }
            long roomNanoUsd = roomNanoUsd(book, state);
            if (unmet <= roomNanoUsd / liveLeases) {
                allotments.add(allotment(book, report.wantedNanoUsd(), roomNanoUsd));
            } else {
                if (account == null) {
                    // A broker that has nothing to bid with gets its part without waiting for the division.
                    long part = roomNanoUsd / liveLeases;
                    allotments.add(allotment(
                            book, part - part % Math.max(1, book.terms().bidNanoUsd()), roomNanoUsd));
                }
                markShort(book, state);
            }
        }
        return allotments;
    }

    @Override
    public int bidders() {
        return fleet.bidders();
    }

    @Override
    public List<Command> review(ShardState state) {
        long now = state.timeline().ledgerMillis();
        liveLeases = (int) Math.max(
                1, state.leases().stream().filter(lease -> !lease.hasEnded()).count());
        if (now >= nextSweepMillis) {
            nextSweepMillis = now + SWEEP_MILLIS;
            sweep(state);
        }
        List<Command> marks = new ArrayList<>();
        fleet.recount(state);
        standingBids.review(state, marks);
        int divisions = 0;
        while (divisions < MOST_DIVISIONS_PER_REVIEW && !turns.isEmpty() && turns.getFirst().dueMillis <= now) {
            Turn turn = turns.removeFirst();
            CampaignBook book = turn.book;
            Need need = turn.need;
            if (need != Need.MONEY || book.changeCount() != turn.changeCount) {
                if (need == Need.MONEY) {
                    lastShortageMillis.put(book.number(), now);
                }
                divisions++;
                need = book.listing().open() ? divide(book, state, marks) : Need.NONE;
            }
            if (need == Need.NONE) {
                shortCampaigns.remove(book.number());
                restingAtChange.put(book.number(), book.changeCount());
            } else {
                turns.addLast(new Turn(book, now + DIVIDE_MILLIS, need, book.changeCount()));
            }
        }
        throttles.drainTo(marks);
        return marks;
    }

    /** How much more the campaign may lease now, by its budgets and its pacing. */
    private long roomNanoUsd(CampaignBook book, ShardState state) {
        Throttle.Limit limit = throttles.forGrant(book, state.timeline());
        standingBids.check(book, limit, state.timeline());
        return Math.min(book.freeNanoUsd(book.today()), limit.roomNanoUsd());
    }

    private void sweep(ShardState state) {
        throttles.forgetSchedules();
        sharesByLease.keySet().removeIf((long id) -> state.lease(id) == null);
        for (CampaignBook book : state.campaigns()) {
            if (book.isWanted() && restingAtChange.getOrDefault(book.number(), -1) != book.changeCount()) {
                markShort(book, state);
            }
        }
        if (firstReview) {
            firstReview = false;
            state.campaigns().stream().filter(book -> book.listing().scarce()).forEach(book -> markShort(book, state));
        }
    }

    private void markShort(CampaignBook book, ShardState state) {
        if (shortCampaigns.add(book.number())) {
            turns.addLast(new Turn(book, state.timeline().ledgerMillis() + DIVIDE_MILLIS, Need.ANOTHER_TURN, 0));
        }
    }

    private Need divide(CampaignBook book, ShardState state, List<Command> marks) {
        long room = roomNanoUsd(book, state);
        long free = book.freeNanoUsd(book.today());
        long bid = book.terms().bidNanoUsd();
        boolean scarce = book.listing().scarce();
        boolean hasPlenty = free / Math.max(1, bid) > Standing.PAGE * fleet.holders();
        if (room == 0 && hasPlenty && !scarce) {
            // Only its pacing holds it back, and has nothing to let out yet.
            return book.isWanted() ? Need.ANOTHER_TURN : Need.NONE;
        }
        long urgent = 0;
        long standing = 0;
        for (LedgerAccount account : book.accounts()) {
            urgent += unmetNanoUsd(account, true);
            standing += unmetNanoUsd(account, false);
        }
        share(book, true, urgent, room, room);
        share(book, false, standing, room - urgent, room);

        long now = state.timeline().ledgerMillis();
        boolean budgetIsTheLimit = !hasPlenty || room >= free;
        if (urgent > free && (scarce || book.leasedNanoUsd() >= bid) && budgetIsTheLimit) {
            lastShortageMillis.put(book.number(), now);
            scarce = true;
        } else if (hasPlenty || now - lastShortageMillis.get(book.number()) >= SCARCE_MILLIS) {
            scarce = false;
        }
        if (scarce != book.listing().scarce()) {
            standingBids.delayRise(book, state.timeline());
            marks.add(new Command.MarkScarce(book.number(), book.listing().generation(), scarce));
        } else if (scarce && urgent > free && free < bid) {
            return Need.MONEY;
        }
        // A spent budget gains nothing from frequent turns, and the sweep brings it back when it changes.
        return scarce || (urgent + standing > 0 && free >= bid) ? Need.ANOTHER_TURN : Need.NONE;
    }

    /**
     * Divides an amount among one kind of want, in proportion and in lumps of whole bids. The
     * rounding starts at a random point, so that single lumps too go to each broker in proportion.
     */
    private void share(CampaignBook book, boolean urgent, long wantedNanoUsd, long amountNanoUsd, long roomNanoUsd) {
        long bid = Math.max(1, book.terms().bidNanoUsd());
        if (wantedNanoUsd == 0 || amountNanoUsd < Math.min(bid, wantedNanoUsd)) {
            return;
        }
        long lump = Math.clamp(amountNanoUsd / bid, 1, LUMP_BIDS) * bid;
        long lumps = amountNanoUsd / lump;
        double position = random.nextDouble();
        for (LedgerAccount account : book.accounts()) {
            long more = unmetNanoUsd(account, urgent);
            if (amountNanoUsd < wantedNanoUsd) {
                double next = position + (double) lumps * (double) more / (double) wantedNanoUsd;
                more = Math.min(more, ((long) next - (long) position) * lump);
                position = next;
            }
            if (more > 0) {
                sharesByLease
                        .computeIfAbsent(account.lease().id(), id -> new Int2ObjectLinkedOpenHashMap<>())
                        .put(book.number(), allotment(book, account.grantedNanoUsd() + more, roomNanoUsd));
            }
        }
    }

    /** Capped at the budget, and so that the sum over a campaign's accounts can't overflow. */
    private static long unmetNanoUsd(LedgerAccount account, boolean urgent) {
        if (!account.isCurrent() || account.isUrgent() != urgent) {
            return 0;
        }
        long most = Math.min(
                account.day().budgetNanoUsd(),
                Long.MAX_VALUE / account.book().accounts().size());
        return Math.min(account.unmetNanoUsd(), most);
    }

    private static Allotment allotment(CampaignBook book, long grantedNanoUsd, long roomNanoUsd) {
        return new Allotment(
                book.number(),
                book.listing().generation(),
                grantedNanoUsd,
                book.today().committedNanoUsd() + roomNanoUsd);
    }
}
