package org.tamberlane.books.state;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The bidders that are behind with their wins, and what those have reserved. That money does not lapse when its period
 * closes, and only the wins that it was kept for may have it. A {@link SilentLeases silent lease} claims all that it has.
 */
final class Claimants {
    /** Before {@link Format#UNCOUNTED_MEMORY}, as is the next. */
    private static final int MOST_CLAIMANTS = 2_000;

    /** An hour's. Older periods go by the oldest closing that is remembered. */
    private static final int MOST_CLOSINGS = 720;

    /** How long past the horizon a claim may cover a win. Final losses must be remembered for as long. */
    private static final long PAST_HORIZON_MILLIS = 3_600_000;

    private static final int EARLIER_TAG = 1;
    private static final int BOUND_TAG = 2;

    private static final class Claimant {
        /** Its claims have stood without a break since this period was the first open one. */
        final long sincePeriod;

        /** For each closing, by the period that follows those it closed, the stamp of the claims that stood then. */
        final NavigableMap<Long, Long> stampByClosing = new TreeMap<>();
        /** The same for each {@link Shortenings second closing}, by its time. */
        final NavigableMap<Long, Long> stampBySecondClosing = new TreeMap<>();

        /** The shortest that its wins may have. Zero before {@link Format#LONG_CLAIMS}. */
        long windowMillis;

        Claims claims;

        /** The last before its claims became {@link Claims#partial}, which stand beside those until they expire. */
        @Nullable
        Claims earlier;

        /** Set once money has lapsed under partial claims alone. */
        @Nullable
        ClaimBound bound;

        Claimant(long sincePeriod, Claims claims) {
            this.sincePeriod = sincePeriod;
            this.claims = claims;
        }
    }

    final SilentLeases silent;
    private final Map<Long, Claimant> byTaker = new LinkedHashMap<>();
    private final Timeline timeline;

    /** The sums of the standing claims, worked out when they are next asked for. */
    private @Nullable ClaimSums sums;

    Claimants(Timeline timeline, SilentLeases silent) {
        this.silent = silent;
        this.timeline = timeline;
    }

    /** Whether hearing these could change anything. */
    boolean isNews(Claims claims) {
        Claimant known = byTaker.get(claims.taker());
        return !hasExpired(claims, 0) && (known == null || claims.stampMillis() > known.claims.stampMillis());
    }

    void hear(Claims claims) {
        if (!isNews(claims)) {
            return;
        }
        Claimant known = byTaker.get(claims.taker());
        sums = null;
        if (claims.isEmpty()) {
            byTaker.remove(claims.taker());
        } else if (known != null) {
            if (!claims.partial() || timeline.format() < Format.PARTIAL_CLAIMS) {
                known.earlier = null;
            } else if (!known.claims.partial()) {
                known.earlier = known.claims;
            }
            known.claims = claims;
            known.windowMillis = Math.min(known.windowMillis, timeline.shortestWindowMillis());
        } else if (timeline.format() >= Format.UNCOUNTED_MEMORY || byTaker.size() < MOST_CLAIMANTS) {
            var claimant = new Claimant(timeline.firstOpenPeriod(), claims);
            claimant.windowMillis = timeline.format() >= Format.LONG_CLAIMS ? timeline.shortestWindowMillis() : 0;
            // What has closed ahead did so without these claims, and no win is taken under a stamp below zero.
            timeline.closedPeriods().endsOfRunsAhead().forEach(end -> claimant.stampByClosing.put(end, 0L));
            byTaker.put(claims.taker(), claimant);
        }
    }

    boolean any() {
        return !byTaker.isEmpty() || silent.any();
    }

    /** Follows a step of ledger time, and says whether money that was kept may be due back now. */
    boolean forgetExpired(long stepMillis) {
        boolean expired = byTaker.values().removeIf(claimant -> hasExpired(claimant.claims, claimant.windowMillis));
        for (Claimant claimant : byTaker.values()) {
            if (claimant.earlier != null && hasExpired(claimant.earlier, claimant.windowMillis)) {
                claimant.earlier = null;
                bindIfPartial(claimant);
                expired = true;
            }
        }
        if (expired) {
            sums = null;
        }
        return silent.forgetExpired(stepMillis) || (expired && timeline.format() >= Format.LONG_CLAIMS);
    }

    private void bindIfPartial(Claimant claimant) {
        if (claimant.claims.partial() && claimant.earlier == null && timeline.format() >= Format.OWN_CLAIMS) {
            if (claimant.bound == null || claimant.bound.claims.stampMillis() != claimant.claims.stampMillis()) {
                claimant.bound = new ClaimBound(claimant.claims);
            }
            claimant.bound.endPeriod = timeline.firstOpenPeriod();
        }
    }

    /** Notes that a run of periods, which ends before this one, is closing under the present claims. */
    void noteClosing(long endPeriod) {
        for (Claimant claimant : byTaker.values()) {
            claimant.stampByClosing.put(endPeriod, claimant.claims.stampMillis());
            bindIfPartial(claimant);
            if (timeline.format() >= Format.UNCOUNTED_MEMORY) {
                claimant.stampByClosing
                        .headMap(Timeline.periodOf(timeline.oldestStampMillis() - PAST_HORIZON_MILLIS))
                        .clear();
            } else if (claimant.stampByClosing.size() > MOST_CLOSINGS) {
                long stampMillis = claimant.stampByClosing.pollFirstEntry().getValue();
                claimant.stampByClosing.merge(claimant.stampByClosing.firstKey(), stampMillis, Math::max);
            }
        }
    }

    void noteSecondClosing(long closingMillis) {
        for (Claimant claimant : byTaker.values()) {
            claimant.stampBySecondClosing.put(closingMillis, claimant.claims.stampMillis());
            claimant.stampBySecondClosing
                    .headMap(timeline.oldestStampMillis() - PAST_HORIZON_MILLIS)
                    .clear();
        }
    }

    /** How much of an account's money the standing claims ask for. */
    long claimedNanoUsd(AccountId account) {
        if (silent.keeps(account)) {
            return Long.MAX_VALUE;
        }
        if (byTaker.isEmpty()) {
            return 0;
        }
        long openFromMillis =
                timeline.closesAhead() ? Long.MAX_VALUE : timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS;
        if (sums == null || sums.openFromMillis != openFromMillis) {
            sums = new ClaimSums(standing(), openFromMillis);
        }
        return sums.nanoUsd(account);
    }

    /** Those of the first so many campaigns for which the standing claims may ask money of a lease before this one. */
    BitSet campaignsClaimedBefore(long lease, int campaigns) {
        var claimed = new BitSet();
        for (Claims claims : standing()) {
            claimed.or(claims.otherCampaigns().get(0, campaigns));
            for (ClaimGroup group : claims.groups()) {
                if (group.brokerLease() < lease) {
                    group.campaigns()
                            .intStream()
                            .filter(number -> number < campaigns)
                            .forEach(claimed::set);
                }
            }
            for (Claim claim : claims.largest()) {
                AccountId account = claim.account();
                if (claim.nanoUsd() > 0 && account.brokerLease() < lease && account.campaign() < campaigns) {
                    claimed.set(account.campaign());
                }
            }
        }
        return claimed;
    }

    private List<Claims> standing() {
        return byTaker.values().stream()
                .flatMap(claimant -> Stream.concat(Stream.of(claimant.claims), Stream.ofNullable(claimant.earlier)))
                .toList();
    }

    /** Whether this win's money was kept when its period closed, and has been since. */
    boolean cover(NoticeFields notice) {
        return silent.cover(notice) || wasClaimed(notice);
    }

    /** Must come before a win of a closed period is paid from its account. */
    void notePayment(NoticeFields notice) {
        Claimant claimant = byTaker.get(notice.taker());
        if (claimant != null && claimant.bound != null && !silent.cover(notice)) {
            claimant.bound.take(notice);
        }
    }

    /** Whether this win was among the claims that stood at its period's closing. */
    private boolean wasClaimed(NoticeFields notice) {
        Claimant claimant = byTaker.get(notice.taker());
        long period = Timeline.periodOf(notice.stampMillis());
        if (claimant == null
                || period < claimant.sincePeriod
                || (claimant.bound != null && !claimant.bound.allows(notice))
                || notice.stampMillis() < timeline.oldestStampMillis() - PAST_HORIZON_MILLIS) {
            return false;
        }
        Map.Entry<Long, Long> closing = claimant.stampByClosing.higherEntry(period);
        Long second =
                claimant.stampBySecondClosing.get(timeline.shortenings.closingMillis(notice.generation(), period));
        return (closing != null && notice.takenStampMillis() < closing.getValue())
                || (second != null && notice.takenStampMillis() < second);
    }

    /** Whether this stamp's period closed while no claims of this taker stood, so that none can ever pay for its wins. */
    boolean isTooLate(long taker, int generation, long stampMillis) {
        long period = Timeline.periodOf(stampMillis);
        if (timeline.isOpen(generation, period) || timeline.restoreWait.isOn()) {
            return false;
        }
        Claimant claimant = byTaker.get(taker);
        if (claimant == null || period < claimant.sincePeriod) {
            return true;
        }
        Map.Entry<Long, Long> closing = claimant.stampByClosing.higherEntry(period);
        return closing != null
                && closing.getValue() == 0
                && !claimant.stampBySecondClosing.containsKey(timeline.shortenings.closingMillis(generation, period));
    }

    /** No win of an older stamp can be paid from held money. */
    long oldestStampMillis() {
        long oldestPeriod = Math.min(oldestClaimedPeriod(), silent.oldestPeriod());
        return Math.max(oldestPeriod * Timeline.PERIOD_MILLIS, timeline.oldestStampMillis() - PAST_HORIZON_MILLIS);
    }

    /** The oldest period that is open, or whose wins a claim may cover. */
    long oldestClaimedPeriod() {
        long oldest = timeline.firstOpenPeriod();
        for (Claimant claimant : byTaker.values()) {
            oldest = Math.min(oldest, claimant.sincePeriod);
        }
        return oldest;
    }

    void write(WireWriter out) {
        out.records(byTaker.values(), (item, claimant) -> {
            item.number(claimant.sincePeriod).number(claimant.claims.shard());
            item.record(claimant.claims, (fields, claims) -> claims.write(fields, fields.format()));
            writeStamps(item, claimant.stampByClosing);
            if (timeline.format() >= Format.LONG_CLAIMS) {
                item.number(claimant.windowMillis);
                writeStamps(item, claimant.stampBySecondClosing);
            }
            if (claimant.earlier != null) {
                item.tagged(
                        EARLIER_TAG, true, claimant.earlier, (fields, claims) -> claims.write(fields, fields.format()));
            }
            if (claimant.bound != null) {
                item.tagged(BOUND_TAG, true, claimant.bound, ClaimBound::write);
            }
        });
    }

    void read(WireReader in) {
        in.records(Claimants::readClaimant).forEach(claimant -> byTaker.put(claimant.claims.taker(), claimant));
    }

    private static Claimant readClaimant(WireReader in) {
        long sincePeriod = in.amount();
        int shard = in.index();
        var claimant = new Claimant(sincePeriod, in.record(fields -> Claims.read(fields, shard)));
        readStamps(in, claimant.stampByClosing);
        claimant.windowMillis = in.more() ? in.amount() : 0;
        if (in.more()) {
            readStamps(in, claimant.stampBySecondClosing);
        }
        WireReader earlier = in.tagged(EARLIER_TAG);
        claimant.earlier = earlier == null ? null : Claims.read(earlier, shard);
        WireReader bound = in.tagged(BOUND_TAG);
        claimant.bound = bound == null ? null : ClaimBound.read(bound, shard);
        return claimant;
    }

    private static void writeStamps(WireWriter out, Map<Long, Long> stamps) {
        out.list(
                stamps.entrySet(),
                (pair, closing) -> pair.number(closing.getKey()).number(closing.getValue()));
    }

    private static void readStamps(WireReader in, Map<Long, Long> stamps) {
        for (int left = in.index(); left > 0; left--) {
            stamps.put(in.amount(), in.amount());
        }
    }

    /** So do claims under a stamp that this ledger never gave, which would otherwise stand until it did. */
    private boolean hasExpired(Claims claims, long windowMillis) {
        long stampMillis = claims.stampMillis();
        return stampMillis > timeline.stampMillis()
                || (stampMillis <= timeline.ledgerMillis() - Terms.CLAIM_MILLIS
                        && (windowMillis == 0
                                || timeline.ledgerMillis()
                                        >= timeline.returnDueMillis(stampMillis - Terms.PERMIT_MILLIS, windowMillis)));
    }
}
