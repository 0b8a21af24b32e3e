package org.tamberlane.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.rules.ProfileRules;

/**
 * What an auction took for granted about a profile that had yet to come: that it lets each winner bid, and puts the user in no
 * audience that a better match targets. If that holds, an auction on the profile would have ended in the same way, since a profile
 * can only refuse the other matches. It is used again.
 */
public final class Supposition {
    /** Each imp's weight in the funnel, as far as they were drawn. A second auction must not draw again, or it would count too often. */
    final IntArrayList funnelWeights = new IntArrayList();

    // Of each bid.
    final IntArrayList slots = new IntArrayList();
    private final IntArrayList rows = new IntArrayList();
    private final List<long[]> pages = new ArrayList<>();

    boolean isInNoAudience;

    /** This lets go of the index's pages. */
    public void clear() {
        funnelWeights.clear();
        slots.clear();
        rows.clear();
        pages.clear();
        isInNoAudience = false;
    }

    void add(Bid bid) {
        slots.add(bid.slot());
        rows.add(bid.row());
        pages.add(bid.page());
    }

    boolean holdsFor(User user, long wallMillis) {
        if (user.status() != User.Status.KNOWN
                || (isInNoAudience && !user.memberships().isEmpty())) {
            return false;
        }
        for (int i = 0; i < rows.size(); i++) {
            ProfileRules.Verdict verdict = ProfileRules.judge(pages.get(i), rows.getInt(i), user, wallMillis);
            if (verdict == ProfileRules.Verdict.COUNTS) {
                ProfileRules.countBid(pages.get(i), rows.getInt(i), user);
            } else if (verdict != ProfileRules.Verdict.PASSES) {
                return false;
            }
        }
        return true;
    }
}
