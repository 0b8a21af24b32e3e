package org.tamberlane.exchange.workload;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Campaigns, requests and auction outcomes as pure functions of a {@link WorkloadSpec}. A record therefore names a
 * request by its stream and number alone, and an audit draws it again. Safe for use by many threads.
 */
public record Workload(WorkloadSpec spec) {
    private static final int BUSY_USERS = 4;

    /** Draws all campaigns anew; keep the list. */
    public List<Campaign> campaigns() {
        return IntStream.range(0, spec.campaigns()).mapToObj(this::campaign).toList();
    }

    public Request request(int stream, long number) {
        FieldSpec field = spec.field();
        return field == null
                ? Traffic.request(spec, stream, number)
                : FieldTraffic.request(spec, field, stream, number);
    }

    public Outcome outcome(Request request, int impIndex, long bidNanoUsd) {
        Outcome outcome = spec.field() == null
                ? Traffic.outcome(spec, request.stream(), request.number(), impIndex)
                : FieldTraffic.outcome(spec, request, impIndex, bidNanoUsd);
        return spec.withoutDiscounts()
                ? outcome.clearingAtLeast(request.imps().get(impIndex).floorNanoUsd(), bidNanoUsd)
                : outcome;
    }

    /** A request's {@code device.ifa}, or empty if it has a new one. A hundredth of the users make a tenth of the requests. */
    public String userId(Request request) {
        if (spec.users() == 0) {
            return "";
        }
        var dice = new Dice(spec.seed(), Dice.Subject.USER, request.stream(), request.number());
        double place = dice.fraction();
        int user = dice.chance(spec.busyUserShare())
                ? dice.below(Math.min(BUSY_USERS, spec.users()))
                : (int) (place * place * spec.users());
        var id = new Dice(spec.seed(), Dice.Subject.USER_ID, 0, user);
        return spec.uuidUsers() ? new UUID(id.bits(), id.bits()).toString() : "user-" + user;
    }

    /** The {@code exp} of a request's imps, or zero if they state none. */
    public int windowSeconds(Request request) {
        return spec.longWindowShare() > 0 && windowDice(request).chance(spec.longWindowShare())
                ? spec.longWindowSeconds()
                : 0;
    }

    /** From an answer at this wall time to its first notice. A win that goes in a batch waits for the next one. */
    public int noticeDelayMillis(Request request, Outcome outcome, long answerMillis) {
        if (outcome.won() && windowSeconds(request) > 0) {
            Dice dice = windowDice(request);
            var _ = dice.fraction();
            // The second that is left is for the notice's way.
            return (int) (dice.fraction() * 1000 * (windowSeconds(request) - 1));
        }
        FieldSpec field = spec.field();
        int mostMillis = spec.maxNoticeDelaySeconds() * 1000;
        int batchMillis = field == null ? 0 : (int) Math.min(mostMillis, field.noticeBatchSeconds() * 1000L);
        boolean batched =
                batchMillis > 0 && outcome.won() && !request.finalLosses() && outcome.noticeDelayMillis() <= mostMillis;
        return batched ? batchMillis - Math.floorMod(answerMillis, batchMillis) : outcome.noticeDelayMillis();
    }

    private Campaign campaign(int index) {
        FieldSpec field = spec.field();
        return field == null || Advertisers.isCatchAll(spec, index)
                ? Advertisers.campaign(spec, index)
                : FieldAdvertisers.campaign(spec.seed(), field, index);
    }

    private Dice windowDice(Request request) {
        return new Dice(spec.seed(), Dice.Subject.WINDOW, request.stream(), request.number());
    }
}
