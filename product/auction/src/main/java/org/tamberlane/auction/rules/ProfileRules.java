package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.request.User;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.UserRules;

/**
 * A campaign's rules that need the user's profile. They are judged last, so that a request waits for the store only if its best
 * match needs it. The clause has two words for each cap, and then the blocked audiences.
 */
public final class ProfileRules {
    public enum Verdict {
        PASSES,
        /** The same, and its win counts against a cap. */
        COUNTS,
        NEEDS_PROFILE,
        /** The campaign targets audiences, and the user is supposed to be in none. */
        NO_MEMBER,
        CAPPED,
        BLOCKED,
        UNKNOWN_USER,
        NO_PROFILE
    }

    static final int CODE = 60;

    /** Of the clause that has {@link UserRules#growth}, if that is set. */
    static final int GROWTH = 61;

    // The operand has these flags, and above them the number of caps.
    private static final int BIDS_ON_UNKNOWN = 1;
    private static final int HAS_AUDIENCES = 2;
    private static final int HAS_GROWN = 4;
    private static final int FLAG_BITS = 3;

    // Exclusion keys. Each cap and each blocked audience has one too.
    private static final long NEEDS_STORE = Profile.keyOf(" store");
    private static final long NEEDS_ID = Profile.keyOf(" id");
    private static final long TARGETS = Profile.keyOf(" targets");

    private ProfileRules() {}

    static void write(Offer offer, Clauses out) {
        UserRules rules = offer.targeting().users();
        if (!rules.needsProfile()) {
            return;
        }
        int flags = rules.unknownUsers() == UserRules.Unknown.BID ? BIDS_ON_UNKNOWN : 0;
        if (!rules.audiences().isEmpty()) {
            flags |= HAS_AUDIENCES;
            int audiences = out.open(Audience.AUDIENCES, 0);
            out.add(User.ANY_AUDIENCE);
            rules.audiences().forEach(id -> out.add(Profile.keyOf(id)));
            out.closeSorted(audiences);
        }
        if (rules.growth() != 0) {
            flags |= HAS_GROWN;
            int growth = out.open(GROWTH, 0);
            out.add(rules.growth());
            out.close(growth);
        }
        int clause = out.open(CODE, rules.caps().size() << FLAG_BITS | flags);
        for (FrequencyCap cap : rules.caps()) {
            out.add(cap.key(offer.id()));
            out.add(Clauses.pack(cap.impressions(), (int) cap.duration().toSeconds()));
        }
        rules.blockedAudiences().forEach(id -> out.add(Profile.keyOf(id)));
        out.close(clause);
    }

    /** For a campaign that has matched. */
    public static Verdict judge(long[] words, int row, Opportunity opportunity) {
        return judge(words, row, opportunity.request.context.user, opportunity.wallMillis);
    }

    public static Verdict judge(long[] words, int row, User user, long wallMillis) {
        int clause = CampaignRules.find(CODE, words, row);
        if (clause < 0) {
            return Verdict.PASSES;
        }
        return switch (user.status()) {
            case NO_ID ->
                (Clauses.operand(words[clause]) & BIDS_ON_UNKNOWN) != 0 ? Verdict.PASSES : Verdict.UNKNOWN_USER;
            case NOT_ASKED -> Verdict.NEEDS_PROFILE;
            case UNAVAILABLE -> Verdict.NO_PROFILE;
            case KNOWN -> judgeKnown(words, row, clause, user, wallMillis);
        };
    }

    /** In place of {@link Verdict#NEEDS_PROFILE}: the verdict if the profile turns out to be empty, as far as that is worth supposing. */
    public static Verdict suppose(long[] words, int row, User user) {
        int clause = CampaignRules.find(CODE, words, row);
        if ((Clauses.operand(words[clause]) & HAS_AUDIENCES) != 0) {
            return Verdict.NO_MEMBER;
        }
        for (int cap = clause + 1; cap < capsEnd(words, clause); cap += 2) {
            if (user.impressions(words[cap], 0) >= Clauses.high(words[cap + 1])) {
                return Verdict.NEEDS_PROFILE;
            }
        }
        return capsEnd(words, clause) > clause + 1 ? Verdict.COUNTS : Verdict.PASSES;
    }

    /** The {@link ExclusionKeys exclusion key} of the rule by which a campaign has just been refused. */
    public static long keyOfRefusal(long[] words, int row, Opportunity opportunity) {
        User user = opportunity.request.context.user;
        if (user.status() != User.Status.KNOWN) {
            return user.status() == User.Status.NO_ID
                    ? NEEDS_ID
                    : user.status() == User.Status.NOT_ASKED ? TARGETS : NEEDS_STORE;
        }
        int clause = CampaignRules.find(CODE, words, row);
        int rule = firstBroken(words, clause, user, opportunity.wallMillis);
        if (rule < 0) { // No other campaign has that growth.
            return HashCommon.murmurHash3(growthOf(words, row));
        }
        return rule == clause ? TARGETS : keyOf(words, clause, rule);
    }

    static void addExclusionKeys(long[] words, int clause, LongArrayList keys) {
        keys.add(NEEDS_STORE);
        if ((Clauses.operand(words[clause]) & BIDS_ON_UNKNOWN) == 0) {
            keys.add(NEEDS_ID);
        }
        if ((Clauses.operand(words[clause]) & HAS_AUDIENCES) != 0) {
            keys.add(TARGETS);
        }
        for (int rule = clause + 1; rule < Clauses.end(words, clause); rule += rule < capsEnd(words, clause) ? 2 : 1) {
            keys.add(keyOf(words, clause, rule));
        }
    }

    private static long keyOf(long[] words, int clause, int rule) {
        return HashCommon.murmurHash3(words[rule] + (rule < capsEnd(words, clause) ? words[rule + 1] : 0));
    }

    /** Counts a bid against the response's later imps. The caps of one owner share a key, and stand together. */
    public static void countBid(long[] words, int row, User user) {
        int clause = CampaignRules.find(CODE, words, row);
        for (int cap = clause + 1; cap < capsEnd(words, clause); cap += 2) {
            if (cap == clause + 1 || words[cap] != words[cap - 2]) {
                user.countBid(words[cap]);
            }
        }
    }

    private static Verdict judgeKnown(long[] words, int row, int clause, User user, long wallMillis) {
        int rule = firstBroken(words, clause, user, wallMillis);
        if (rule < 0) {
            // A bidder may get a grown cap before the store's seal says that it lacks wins.
            if ((Clauses.operand(words[clause]) & HAS_GROWN) != 0 && !user.allowsFor(growthOf(words, row))) {
                return Verdict.NO_PROFILE;
            }
            return capsEnd(words, clause) > clause + 1 ? Verdict.COUNTS : Verdict.PASSES;
        }
        if (rule >= capsEnd(words, clause)) {
            return user.shows(words[rule]) ? Verdict.BLOCKED : Verdict.NO_PROFILE;
        }
        return rule == clause || user.mayLackWins(words[rule]) ? Verdict.NO_PROFILE : Verdict.CAPPED;
    }

    /** The place of a rule that the user does not pass, or -1. The clause's own stands for its audiences. */
    private static int firstBroken(long[] words, int clause, User user, long wallMillis) {
        if ((Clauses.operand(words[clause]) & HAS_AUDIENCES) != 0 && !user.mayBeTargeted()) {
            return clause;
        }
        for (int blocked = capsEnd(words, clause); blocked < Clauses.end(words, clause); blocked++) {
            if (!user.shows(words[blocked]) || user.memberships().contains(words[blocked])) {
                return blocked;
            }
        }
        for (int cap = clause + 1; cap < capsEnd(words, clause); cap += 2) {
            if (user.mayLackWins(words[cap])
                    || user.impressions(
                                    words[cap], user.profileMillis(wallMillis) - 1_000L * Clauses.low(words[cap + 1]))
                            >= Clauses.high(words[cap + 1])) {
                return cap;
            }
        }
        return -1;
    }

    private static long growthOf(long[] words, int row) {
        return words[CampaignRules.find(GROWTH, words, row) + 1];
    }

    private static int capsEnd(long[] words, int clause) {
        return clause + 1 + 2 * (Clauses.operand(words[clause]) >> FLAG_BITS);
    }
}
