package org.tamberlane.admin.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.campaign.json.FeesJson;

/** Whose objects a call may see and change. With no names, it is everyone's. */
public record Advertisers(Set<String> names) {
    public static final Advertisers ALL = new Advertisers(Set.of());

    /** The fields and columns that would tell an advertiser the platform's margin. */
    private static final Set<String> MARGIN = Set.of(FeesJson.PERCENT, FeesJson.CPM, "fees", "cost", "exchange_cost");

    /** Whether a field or column of this name may be shown. */
    public boolean maySee(String field) {
        return !isLimited() || !MARGIN.contains(field);
    }

    /** Takes from an object the fields that may not be shown. */
    public ObjectNode shown(ObjectNode json) {
        return isLimited() ? json.remove(MARGIN) : json;
    }

    public boolean isLimited() {
        return !names.isEmpty();
    }

    public boolean includes(String advertiser) {
        return names.isEmpty() || names.contains(advertiser);
    }

    /** Throws a {@link Problem} that does not say whose the object is. */
    public void require(String advertiser) {
        if (!includes(advertiser)) {
            throw new Problem(Problem.Status.FORBIDDEN, "this token is limited to other advertisers")
                    .about("advertiser");
        }
    }

    /** False too for a campaign that these books lack, unless it is everyone's. */
    public boolean own(Shard shard, String campaign) {
        return names.isEmpty()
                || shard.read(books -> books.reports().advertiserOf(campaign))
                        .filter(names::contains)
                        .isPresent();
    }
}
