package org.tamberlane.admin.groups;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.ExpectedAmounts;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;

/**
 * What a user asked to write to an advertiser or an order.
 *
 * @param allowsVersion the request's conditional headers, as a test of the stored version, or null if it has none
 */
record GroupEdit(
        GroupId id,
        boolean isPatch,
        ObjectNode json,
        @Nullable LongPredicate allowsVersion,
        ExpectedAmounts expected,
        Advertisers advertisers) {

    /** The command that does it to the group as it is stored. Throws the reason if it may not be done. */
    GroupCommand.Write against(@Nullable Group stored, boolean shared) {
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
                || (allowsVersion != null && !allowsVersion.test(version));
        if (isStale && (stored == null || !wanted.sameSettings(stored))) {
            String detail = stored == null
                    ? "version cannot match, as the " + id + " does not exist"
                    : "version is stale: the " + id + " is now at version " + version
                            + "; read it again and redo the edit";
            throw withCurrent(new Problem(Problem.Status.STALE, detail).about("version"), stored);
        }
        if (stored != null && !wanted.sameSettings(stored)) {
            expected.refusalOf(stored.dailyBudget(), stored.totalBudget(), null).ifPresent(refusal -> {
                throw withCurrent(refusal, stored);
            });
        }
        if (stored != null && !stored.advertiser().equals(wanted.advertiser())) {
            throw new InvalidFieldException("advertiser", "cannot change; it is '" + stored.advertiser() + "'");
        }
        Set<Merge.Part> parts = named();
        // The books merge the status and the budgets into whatever they hold. The rest is one part.
        boolean needsVersion = allowsVersion != null
                || json.hasNonNull("version")
                || !expected.byPart().isEmpty()
                || (isPatch && parts.contains(Merge.Part.REST));
        return new GroupCommand.Write(wanted, parts, needsVersion ? version : CampaignWrite.ANY_VERSION, shared);
    }

    /** Adds what every 412 says of the stored group. */
    static Problem withCurrent(Problem problem, @Nullable Group stored) {
        return stored == null
                ? problem.with("current_version", CampaignWrite.ABSENT)
                : problem.with("current_version", stored.version())
                        .with("current_status", TextNode.valueOf(Json.name(stored.status())));
    }

    private Set<Merge.Part> named() {
        return isPatch
                ? json.propertyStream()
                        .map(Map.Entry::getKey)
                        .filter(field -> !field.equals("id") && !field.equals("version"))
                        .map(Merge.Part::ofField)
                        .collect(Collectors.toSet())
                : Merge.Part.ALL;
    }
}
