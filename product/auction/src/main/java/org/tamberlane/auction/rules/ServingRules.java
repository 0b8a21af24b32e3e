package org.tamberlane.auction.rules;

import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.privacy.DsaTerms;
import org.tamberlane.campaign.Serving;
import org.tamberlane.campaign.Serving.Approval;

/**
 * What an exchange may ask of a creative beyond its content, as the clause of an {@link Ad} that follows its format's. The
 * operand holds its weight above two flags. The body is the key of its {@code crid}, and then two words for each
 * registration: the exchange's key, and its approval.
 */
public final class ServingRules {
    /** In place of a registration's or a seat's place in its list. */
    public static final int NO_PLACE = -1;

    private static final int DISCLOSES = 1;
    private static final int RENDERS_DISCLOSURE = 2;
    private static final int FLAG_BITS = 2;

    private ServingRules() {}

    static void write(int code, Serving serving, String crid, Clauses out) {
        int flags = (serving.dsa().isStated() ? DISCLOSES : 0) | (serving.dsa().renders() ? RENDERS_DISCLOSURE : 0);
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
        DsaTerms dsa = opportunity.request.context.privacy.dsa;
        int needed = !dsa.requiresDisclosure() ? 0 : dsa.publisherCannotRender() ? RENDERS_DISCLOSURE : DISCLOSES;
        return (opportunity.rules.requiresApproval()
                        ? approval == Approval.APPROVED.ordinal()
                        : approval != Approval.REJECTED.ordinal())
                && (Clauses.operand(words[clause]) & needed) == needed
                && !opportunity.imp.excludedCreatives.contains(words[clause + 1]);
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
