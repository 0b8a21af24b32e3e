package org.tamberlane.books.report;

import java.math.BigInteger;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Tag;

/** The sum of some clicks and conversions. Their value is the advertiser's own figure, in nano-dollars, and no budget bounds it. */
public record Events(long clicks, long conversions, BigInteger valueNanoUsd) {
    public static final Events NONE = new Events(0, 0, BigInteger.ZERO);

    /** Of one notice, which has none unless it is a click or a conversion. */
    public static Events of(Notice notice) {
        return switch (notice.kind()) {
            case CLICK -> new Events(1, 0, BigInteger.ZERO);
            case CONVERSION -> new Events(0, 1, BigInteger.valueOf(notice.costNanoUsd()));
            default -> NONE;
        };
    }

    static Tag<Events> tag(int number) {
        return new Tag<>(
                number,
                NONE,
                (out, events) ->
                        out.number(events.clicks).number(events.conversions).wideAmount(events.valueNanoUsd),
                in -> new Events(in.amount(), in.amount(), in.wideAmount()));
    }

    public boolean isNone() {
        return (clicks | conversions) == 0;
    }

    public Events plus(Events other) {
        return other.isNone()
                ? this
                : new Events(
                        clicks + other.clicks, conversions + other.conversions, valueNanoUsd.add(other.valueNanoUsd));
    }

    Events minus(Events other) {
        return other.isNone()
                ? this
                : new Events(
                        clicks - other.clicks,
                        conversions - other.conversions,
                        valueNanoUsd.subtract(other.valueNanoUsd));
    }
}
