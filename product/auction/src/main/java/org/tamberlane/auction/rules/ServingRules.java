package org.tamberlane.auction.rules;

import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.Serving;
import org.tamberlane.campaign.Serving.Approval;

/**
 * What an exchange may ask of a creative beyond its content, as the clause of an {@link Ad} that follows its format's. The
 * operand holds its weight above three flags. The body is the key of its {@code crid}, and then two words for each
 * registration: the exchange's key, and its approval.
 */
public final class ServingRules {
    /** In place of a registration's or a seat's place in its list. */
    public static final int NO_PLACE = -1;

    private static final int DISCLOSES = 1;
    private static final int RENDERS_DISCLOSURE = 2;
    private static final int HAS_LONG_NAME = 4;
    private static final int FLAG_BITS = 3;

    private ServingRules() {}

    static void write(int code, Serving serving, String crid, Clauses out) {
        int flags = (serving.dsa().isStated() ? DISCLOSES : 0)
                | (serving.dsa().renders() ? RENDERS_DISCLOSURE : 0)
                | (serving.dsa().passesByteLimit() ? HAS_LONG_NAME : 0);
        int clause = out.open(code, serving.weight() << FLAG_BITS | flags);
        out.add(out.key(Kind.CRID, crid));
        for (Serving.Registration each : serving.exchanges()) {
            out.add(out.key(Kind.EXCHANGE, each.exchange()));
            out.add(each.status().ordinal());
        }
        out.close(clause);
    }

    static boolean hold(long[] words, int clause, Opportunity opportunity) {
        int place = placeOf(opportunity.exchange, words, clause + 2, Clauses.end(words, clause));
        long approval = place == NO_PLACE ? Approval.PENDING.ordinal() : words[clause + 3 + 2 * place];
        return (opportunity.rules.requiresApproval()
                        ? approval == Approval.APPROVED.ordinal()
                        : approval != Approval.REJECTED.ordinal())
                && (!opportunity.request.context.privacy.dsa.requiresDisclosure()
                        || canDisclose(Clauses.operand(words[clause]), opportunity))
                && !opportunity.imp.excludedCreatives.contains(words[clause + 1]);
    }

    /** Whether the creative has a disclosure that the exchange would take. */
    public static boolean canDisclose(long[] words, int ad, Opportunity opportunity) {
        return canDisclose(Clauses.operand(words[of(words, ad)]), opportunity);
    }

    private static boolean canDisclose(int flags, Opportunity opportunity) {
        int needed = opportunity.request.context.privacy.dsa.publisherCannotRender() ? RENDERS_DISCLOSURE : DISCLOSES;
        int barred = opportunity.rules.countsDisclosedBytes() ? HAS_LONG_NAME : 0;
        return (flags & (needed | barred)) == needed;
    }

    static int weight(long[] words, int ad) {
        return Clauses.operand(words[of(words, ad)]) >> FLAG_BITS;
    }

    public static boolean rendersDisclosure(long[] words, int ad) {
        return (Clauses.operand(words[of(words, ad)]) & RENDERS_DISCLOSURE) != 0;
    }

    /** The place of the creative's registration at an exchange. */
    public static int registration(long[] words, int ad, long exchange) {
        int clause = of(words, ad);
        return placeOf(exchange, words, clause + 2, Clauses.end(words, clause));
    }

    /** Among pairs of words that each start with an exchange's key. */
    static int placeOf(long exchange, long[] words, int from, int to) {
        for (int at = from; at < to; at += 2) {
            if (words[at] == exchange) {
                return (at - from) / 2;
            }
        }
        return NO_PLACE;
    }

    private static int of(long[] words, int ad) {
        return Clauses.end(words, ad + 1);
    }
}
