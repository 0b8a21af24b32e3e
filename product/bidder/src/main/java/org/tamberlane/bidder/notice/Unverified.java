package org.tamberlane.bidder.notice;

import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.url.ConversionTerms;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A win, click or conversion that may be the fleet's, and that this bidder can't read until its keys, its fleet file or its
 * build have changed.
 *
 * @param wallMillis when it came
 */
public record Unverified(String target, long wallMillis, ConversionTerms terms) {
    private static final ConversionTerms NO_TERMS = new ConversionTerms("", 0);

    /** Either the notice that it is, or why there is none. That is {@code UNSAVED} while it still can't be read. */
    record Reading(@Nullable Notice notice, NoticeOutcome otherwise) {
        static Reading of(@Nullable Notice notice) {
            return new Reading(notice, NoticeOutcome.UNSAVED);
        }
    }

    static Unverified ofWin(Target target, long wallMillis) {
        return new Unverified(target.sent(), wallMillis, NO_TERMS);
    }

    static Unverified ofClick(Target target) {
        return ofEvent(target, NO_TERMS);
    }

    /** What a page has added to the address is not kept. */
    static Unverified ofEvent(Target target, ConversionTerms terms) {
        return new Unverified("/" + target.kind() + "/" + target.name(), System.currentTimeMillis(), terms);
    }

    boolean isWin() {
        return Target.parse(target).kind().equals(NoticeUrls.WIN);
    }

    Reading readBy(NoticeUrls urls) {
        Target parsed = Target.parse(target);
        if (isWin()) {
            NoticeOutcome outcome = urls.read(parsed, wallMillis);
            return outcome == null ? Reading.of(urls.notice().notice()) : new Reading(null, outcome);
        }
        EventUrls events = urls.events();
        ShownBid bid;
        if (parsed.kind().equals(EventUrls.CLICK)) {
            Token token = events.read(parsed);
            bid = token == null ? null : ShownBid.of(token);
        } else {
            bid = events.readId(parsed);
        }
        if (bid == null) {
            return new Reading(null, events.lastMayBeOurs() ? NoticeOutcome.UNSAVED : NoticeOutcome.NOT_OURS);
        }
        if (bid.isTest()) {
            return new Reading(null, NoticeOutcome.NOT_BILLABLE);
        }
        return Reading.of(parsed.kind().equals(EventUrls.CONVERSION) ? terms.of(bid) : bid.click());
    }

    byte[] toBytes() {
        return new WireWriter()
                .text(target)
                .number(wallMillis)
                .text(terms.ref())
                .number(terms.valueNanoUsd())
                .toBytes();
    }

    static Unverified of(byte[] bytes) {
        var in = new WireReader(bytes);
        return new Unverified(in.text(), in.number(), new ConversionTerms(in.text(), in.amount()));
    }
}
