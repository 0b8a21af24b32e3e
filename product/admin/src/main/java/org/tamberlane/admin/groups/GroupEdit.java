package org.tamberlane.admin.groups;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.ExpectedAmounts;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.wire.Format;

/**
 * What a user asked to write to an advertiser or an order.
 */
record GroupEdit(
        GroupId id,
        boolean isPatch,
        ObjectNode json,
        VersionCondition condition,
        ExpectedAmounts expected,
        Advertisers advertisers) {

    /**
     * The command that does it to the group as it is stored. Throws the reason if it may not be done.
     *
     * @param hasRival other writes have made it stale twice. A pause or cut then stops naming a rest that it leaves as it is,
     *     or they could keep it out
     */
    GroupCommand.Write against(@Nullable Group stored, boolean shared, int format, boolean hasRival) {
        if (isPatch && stored == null) {
            throw Problem.noGroup(id);
        }
        if (stored != null) {
            advertisers.require(stored.advertiser());
        }
        Group wanted = isPatch && stored != null ? GroupJson.patch(stored, json) : GroupJson.read(id.kind(), json);
        advertisers.require(wanted.advertiser());
        long version = stored == null ? CampaignWrite.ABSENT : stored.version();
        boolean isStale = (stored != null && json.hasNonNull("version") && wanted.version() != version)
                || !condition.allows(version);
        if (isStale && (stored == null || !wanted.sameSettings(stored))) {
            throw withCurrent(VersionCondition.stale("the " + id, version), stored);
        }
        if (stored != null && !wanted.sameSettings(stored)) {
            expected.refusalOf(stored.dailyBudget(), stored.totalBudget(), null).ifPresent(refusal -> {
                throw withCurrent(refusal, stored);
            });
        }
        if (stored != null && !stored.advertiser().equals(wanted.advertiser())) {
            throw new InvalidFieldException("advertiser", "cannot change; it is '" + stored.advertiser() + "'");
        }
        Set<Merge.Part> parts = named(format);
        Set<Merge.Part> others = Merge.withoutRest(parts, format);
        if (isPatch
                && hasRival
                && stored != null
                && (Limits.of(wanted).stopsBy(others)
                        || !Collections.disjoint(others, Merge.loosened(wanted, stored, format)))
                && Merge.agreeIn(Merge.Part.rest(format), stored, wanted)) {
            parts = others;
        }
        // The books merge the parts into whatever they hold, so those that the write was worked out from must stay.
        Set<Merge.Part> pinned = new HashSet<>(expected.byPart().keySet());
        if (isPatch && parts.contains(Merge.Part.REST)) {
            pinned.add(Merge.Part.REST);
        }
        boolean needsVersion = condition.mindsChanges()
                || json.hasNonNull("version")
                || (!pinned.isEmpty() && format < Format.GROUP_PINS);
        var write = new GroupCommand.Write(wanted, parts, needsVersion ? version : CampaignWrite.ANY_VERSION, shared);
        return stored == null || needsVersion ? write : write.pinning(pinned, stored);
    }

    /** Adds what every 412 says of the stored group. */
    static Problem withCurrent(Problem problem, @Nullable Group stored) {
        return stored == null
                ? problem.with("current_version", CampaignWrite.ABSENT)
                : problem.with("current_version", stored.version())
                        .with("current_status", TextNode.valueOf(Json.name(stored.status())));
    }

    private Set<Merge.Part> named(int format) {
        return isPatch
                ? Merge.Part.ofFields(
                        json.propertyStream()
                                .map(Map.Entry::getKey)
                                .filter(field -> !field.equals("id") && !field.equals("version")),
                        format)
                : Merge.Part.ALL;
    }
}
