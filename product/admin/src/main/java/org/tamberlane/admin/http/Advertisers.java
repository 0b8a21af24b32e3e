package org.tamberlane.admin.http;

import java.util.Set;
import org.tamberlane.admin.shard.Shard;

/** Whose objects a call may see and change. With no names, it is everyone's. */
public record Advertisers(Set<String> names) {
    public static final Advertisers ALL = new Advertisers(Set.of());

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
