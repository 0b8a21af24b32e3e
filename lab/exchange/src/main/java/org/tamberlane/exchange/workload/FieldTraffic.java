package org.tamberlane.exchange.workload;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.exchange.workload.Dice.Subject;

/** Draws the {@code field} workload's requests and auctions. A session keeps its user, site and exchange. */
final class FieldTraffic {
    private static final int MOST_SLOTS = 10;
    private static final double UNCONTESTED_SHARE = 0.02;
    private static final double SECOND_PRICE_SHARE = 0.3;

    /**
     * The best rival bid is log-logistic with this shape, which was fitted to the prices that iPinYou paid (Liao, Peng,
     * Liu and Shen, ADKDD 2014; counted by Cai et al., WSDM 2017). See lab/exchange/README.md.
     */
    private static final double RIVAL_SHAPE = 1.8;

    /** The bid that wins the workload's {@code win_share}: $2.50 CPM. */
    private static final double TYPICAL_BID_NANO_USD = 2_500_000;

    /** @param last whether the session ends with this page */
    record Page(int slots, boolean split, boolean last) {}

    private FieldTraffic() {}

    static Page page(long seed, FieldSpec field, int stream, Visit visit) {
        var dice = new Dice(seed, Subject.PAGE, stream, visit.number() - visit.part());
        int slots = dice.zipf(1, MOST_SLOTS + 1);
        if (visit.channel() > 0) {
            return new Page(slots, false, true);
        }
        return new Page(
                slots,
                dice.chance(field.splitShare()),
                dice.chance(1 / field.pagesPerSession()) || visit.page() == Visit.MOST_PAGES - 1);
    }

    static Request request(WorkloadSpec spec, FieldSpec field, int stream, long number) {
        Visit visit = Visit.of(number);
        var session = new Dice(spec.seed(), Subject.SESSION, stream, visit.session());
        int propertyRank = session.zipf(1, Market.PROPERTIES.size() + 1) - 1;
        String property = session.chance(UNCONTESTED_SHARE)
                ? session.oneOf(Market.UNCONTESTED_PROPERTIES)
                : Market.PROPERTIES.get(propertyRank);
        if (visit.channel() > 0) {
            property = Market.CHANNELS.get(visit.channel() - 1);
        }
        Page page = page(spec.seed(), field, stream, visit);
        var dice = new Dice(spec.seed(), Subject.REQUEST, stream, number);
        List<Request.Imp> imps = Stream.generate(() -> Traffic.imp(spec, dice))
                .limit(page.split() ? 1 : page.slots())
                .toList();
        return Traffic.request(spec, stream, number, session, property, () -> imps);
    }

    /** A bid wins if it beats the best rival's. At second price it then pays that, or the floor. */
    static Outcome outcome(WorkloadSpec spec, Request request, int impIndex, long bidNanoUsd) {
        var dice = new Dice(spec.seed(), Subject.OUTCOME, request.stream(), request.number() * MOST_SLOTS + impIndex);
        double rank = dice.fraction();
        double odds = rank / (1 - rank) * (1 - spec.winShare()) / spec.winShare();
        double rival = Market.UNCONTESTED_PROPERTIES.contains(request.property())
                ? 0
                : TYPICAL_BID_NANO_USD * StrictMath.pow(odds, 1 / RIVAL_SHAPE);
        double secondPrice =
                Math.max(rival, (double) request.imps().get(impIndex).floorNanoUsd());
        int clearingPermille = dice.chance(SECOND_PRICE_SHARE) && rival > 0
                ? Math.clamp((long) Math.ceil(1000 * secondPrice / (double) bidNanoUsd), 1, 1000)
                : 1000;
        return Traffic.outcome(spec, dice, (double) bidNanoUsd > rival, clearingPermille);
    }
}
