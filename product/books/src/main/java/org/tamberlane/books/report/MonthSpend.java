package org.tamberlane.books.report;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.Map;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The final days of one month, for an advertiser's campaigns in one order or on one exchange. Amounts are nano-dollars.
 *
 * @param uncharged the wins' counts, write-offs and fees. What they were charged may not fit in it
 */
public record MonthSpend(
        Key key,
        BigInteger budget,
        BigInteger limit,
        BigInteger charged,
        Totals uncharged,
        BigInteger refused,
        BigInteger refusedEarlier,
        GroupDays ofOrder,
        GroupDays ofAdvertiser,
        BigInteger chargedEarlier) {
    private static final Tag<BigInteger> CHARGED_EARLIER =
            new Tag<>(1, BigInteger.ZERO, WireWriter::wideAmount, WireReader::wideAmount);
    private static final Tag<Events> EVENTS = Events.tag(2);
    private static final Tag<BigInteger> FEES = Totals.feesTag(3);

    /** @param name of the exchange, or else of the order, or empty for campaigns that have none */
    public record Key(String advertiser, boolean isExchange, String name) {
        public static final Comparator<Key> ORDER = Comparator.comparing(Key::advertiser)
                .thenComparing(Key::isExchange)
                .thenComparing(Key::name);
    }

    public static MonthSpend of(Key key, long budget, Totals totals, long chargedEarlier, Refused refused) {
        long charged = totals.chargedNanoUsd();
        return new MonthSpend(
                key,
                BigInteger.valueOf(budget),
                BigInteger.valueOf(Math.max(budget, charged)),
                BigInteger.valueOf(charged),
                totals.minus(new Totals(charged, 0, 0, 0, 0, 0)),
                BigInteger.valueOf(refused.nanoUsd()),
                BigInteger.valueOf(refused.earlierNanoUsd()),
                GroupDays.NONE,
                GroupDays.NONE,
                BigInteger.valueOf(chargedEarlier));
    }

    /** The spend of one day, under the daily budgets that its groups had then. */
    public MonthSpend under(LocalDate date, Map<GroupId.Kind, Long> budgets) {
        Long order = budgets.get(GroupId.Kind.ORDER);
        Long advertiser = budgets.get(GroupId.Kind.ADVERTISER);
        return new MonthSpend(
                key,
                budget,
                limit,
                charged,
                uncharged,
                refused,
                refusedEarlier,
                order == null || key.name.isEmpty() ? GroupDays.NONE : GroupDays.of(date, order, this),
                advertiser == null ? GroupDays.NONE : GroupDays.of(date, advertiser, this),
                chargedEarlier);
    }

    public MonthSpend plus(MonthSpend other) {
        return new MonthSpend(
                key,
                budget.add(other.budget),
                limit.add(other.limit),
                charged.add(other.charged),
                uncharged.plus(other.uncharged),
                refused.add(other.refused),
                refusedEarlier.add(other.refusedEarlier),
                ofOrder.plus(other.ofOrder),
                ofAdvertiser.plus(other.ofAdvertiser),
                chargedEarlier.add(other.chargedEarlier));
    }

    public static void write(WireWriter out, MonthSpend spend) {
        out.text(spend.key.advertiser).flag(spend.key.isExchange).text(spend.key.name);
        out.wideAmount(spend.budget).wideAmount(spend.limit).wideAmount(spend.charged);
        spend.uncharged.write(out);
        out.wideAmount(spend.uncharged.restoreNanoUsd())
                .wideAmount(spend.refused)
                .wideAmount(spend.refusedEarlier);
        if (out.fills() || !spend.ofOrder.equals(GroupDays.NONE) || !spend.ofAdvertiser.equals(GroupDays.NONE)) {
            spend.ofOrder.write(out);
            spend.ofAdvertiser.write(out);
        }
        out.tagged(CHARGED_EARLIER, spend.chargedEarlier)
                .tagged(EVENTS, spend.uncharged.events())
                .tagged(FEES, spend.uncharged.feesNanoUsd());
    }

    public static MonthSpend read(WireReader in) {
        return new MonthSpend(
                        new Key(in.text(), in.flag(), in.text()),
                        in.wideAmount(),
                        in.wideAmount(),
                        in.wideAmount(),
                        Totals.read(in).withRestore(in.wideAmount()),
                        in.wideAmount(),
                        in.wideAmount(),
                        in.more() ? GroupDays.read(in) : GroupDays.NONE,
                        in.more() ? GroupDays.read(in) : GroupDays.NONE,
                        in.tagged(CHARGED_EARLIER))
                .with(in.tagged(EVENTS), in.tagged(FEES));
    }

    private MonthSpend with(Events events, BigInteger fees) {
        return new MonthSpend(
                key,
                budget,
                limit,
                charged,
                uncharged.with(events).withFees(fees),
                refused,
                refusedEarlier,
                ofOrder,
                ofAdvertiser,
                chargedEarlier);
    }
}
