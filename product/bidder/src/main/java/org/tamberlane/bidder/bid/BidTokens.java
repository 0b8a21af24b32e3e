package org.tamberlane.bidder.bid;

import org.tamberlane.auction.Bid;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.user.StoreConnection;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wire.TextRange;

/** Fills one thread's token with all that is remembered of a bid. */
final class BidTokens {
    private final Token token = new Token();
    private final Token shown = new Token();
    private final int thread;
    private final int shards;
    private final StoreConnection store;

    BidTokens(int thread, int shards, StoreConnection store) {
        this.store = store;
        shown.set(BidField.NUMBER, -1);
        this.thread = thread;
        this.shards = shards;
    }

    /** For a bid whose money lies in a row of the permit. A test bid reserves nothing. */
    Token fill(Bid bid, Permit permit, int row, long number, Exchange exchange, Source source) {
        int campaign = bid.slot() / shards;
        token.setAccount(
                        bid.slot() - campaign * shards,
                        campaign,
                        permit.generation(row),
                        permit.day(row, bid.wallMillis()),
                        permit.epoch())
                .setBid(permit.lease(), thread, number, permit.stampMillis(row), source.id())
                .setAmounts(bid.test() ? 0 : bid.costNanoUsd(), bid.multiplierMillionths())
                .setFees(bid.test() ? 0 : bid.fees())
                .set(BidField.TIME, bid.wallMillis() + (bid.user() == 0 ? 0 : store.clockCorrectionMillis()));
        token.set(BidField.USER, bid.user());
        for (int i = 0; i < BidField.OTHER_USERS.size(); i++) {
            token.set(BidField.OTHER_USERS.get(i), bid.otherUser(i));
        }
        Output<?> creative = bid.creativeId();
        token.creativeText().set(creative.bytes(), 0, creative.length());
        view(exchange.auction().nameText(), token.exchangeText());
        view(bid.requestId(), token.requestIdText());
        view(bid.impId(), token.impIdText());
        int currency = exchange.auction().rules().currency();
        token.set(BidField.CURRENCY, currency);
        token.set(
                BidField.FOREIGN_COST,
                currency == Currencies.USD ? 0 : Conversion.billNanos(bid.priceNanos(), bid.multiplierMillionths()));
        token.leastCpmNanoUsd = bid.leastPriceNanos();
        token.ratePicoUsd = currency == Currencies.USD ? 0 : bid.ratePicoUsd();
        token.statesPrice = bid.multiplierMillionths() != Imp.ONE_IN_MILLIONTHS && permit.hasStatedPrices();
        token.statesZero = token.statesPrice && permit.hasZeroMultipliers();
        return token;
    }

    /** The bid that was last filled, with only what its clicks and conversions need. */
    Token shown(Bid bid, Exchange exchange) {
        // All of a bid's addresses must have one time, since the ledger files its events by that.
        boolean isFilled =
                shown.number() == token.number() && shown.lease() == token.lease() && shown.shard() == token.shard();
        if (!isFilled) {
            shown.setAccount(token.shard(), token.campaign(), 0, 0, token.epoch())
                    .setBid(token.lease(), thread, token.number(), 0, token.source())
                    .setAmounts(Long.signum(token.reservedNanoUsd()), 0)
                    .set(BidField.TIME, bid.wallMillis() + store.clockCorrectionMillis());
            Output<?> creative = bid.creativeId();
            shown.creativeText().set(creative.bytes(), 0, creative.length());
            view(exchange.auction().nameText(), shown.exchangeText());
        }
        return shown;
    }

    /** The one that was last filled. */
    Token last() {
        return token;
    }

    private static void view(Text text, TextRange into) {
        into.set(text.bytes(), text.offset(), text.offset() + text.length());
    }
}
