package org.tamberlane.campaign;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a campaign asks of a user's {@link Profile}.
 *
 * @param unknownUsers what its caps and blocked audiences do with a request that has no usable id
 * @param growth zero, except in what bidders get once its caps have grown. It is then a {@link PartialCaps#mark}
 */
public record UserRules(
        List<String> audiences,
        List<String> blockedAudiences,
        List<FrequencyCap> caps,
        Unknown unknownUsers,
        long growth) {
    public static final UserRules NONE = new UserRules(List.of(), List.of(), List.of(), Unknown.SKIP);

    public UserRules(
            List<String> audiences, List<String> blockedAudiences, List<FrequencyCap> caps, Unknown unknownUsers) {
        this(audiences, blockedAudiences, caps, unknownUsers, 0);
    }

    /** The order is part of the format. */
    public enum Unknown {
        SKIP,
        BID
    }

    public boolean needsProfile() {
        return !audiences.isEmpty() || !blockedAudiences.isEmpty() || !caps.isEmpty();
    }

    public UserRules withCaps(List<FrequencyCap> newCaps, Unknown newUnknownUsers) {
        return new UserRules(audiences, blockedAudiences, newCaps, newUnknownUsers, growth);
    }

    public UserRules afterGrowth(long mark) {
        return caps.isEmpty() ? this : new UserRules(audiences, blockedAudiences, caps, unknownUsers, mark);
    }

    /** With the caps of an order or advertiser after its own. */
    public UserRules within(Group group) {
        String name = FrequencyCap.nameOf(group.id());
        return withCaps(
                Stream.concat(
                                caps.stream(),
                                group.caps().stream().map(cap -> new FrequencyCap(cap.impressions(), cap.per(), name)))
                        .toList(),
                unknownUsers);
    }
}
