package org.tamberlane.admin.groups;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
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
import org.tamberlane.campaign.json.NamedFields;
import org.tamberlane.escrow.wire.Format;

/**
 * What a user asked to write to an advertiser or an order.
 *
 * @param refusesOvertaken nothing that it names may have been set since its fence
 */
record GroupEdit(
        GroupId id,
        boolean isPatch,
        ObjectNode json,
        VersionCondition condition,
        ExpectedAmounts expected,
        Advertisers advertisers,
        boolean refusesOvertaken) {

    /**
     * The command that does it to the group as it is stored. Throws the reason if it may not be done.
     *
     * @param hasRival other writes have made it stale twice. A pause or cut that leaves the rest as it is then relies only on
     *     the settings that it names, or they could keep it out. Earlier formats can't check those, and leave them out
     */
    GroupCommand.Write against(@Nullable Group stored, boolean shared, int format, boolean hasRival) {
        if (isPatch && stored == null) {
            throw Problem.noGroup(id);
        }
        if (stored != null) {
            advertisers.require(stored.advertiser());
        }
        if (refusesOvertaken && (json.has("name") || json.has("labels"))) {
            throw Problem.invalid("refuse_overtaken", "can't guard a name or labels here; send the version instead");
        }
        Group wanted = isPatch && stored != null ? GroupJson.patch(stored, json) : GroupJson.read(id.kind(), json);
        advertisers.require(wanted.advertiser());
        if (mayOnlyTighten()) {
            CreditLimit.requireKept(stored, wanted);
        }
        long version = stored == null ? CampaignWrite.ABSENT : stored.version();
        boolean isStale = (stored != null && json.hasNonNull("version") && wanted.version() != version)
                || !condition.allows(version);
        if (isStale && (stored == null || !wanted.sameSettings(stored))) {
            throw withCurrent(VersionCondition.stale("the " + id, version), stored);
        }
        Optional<Problem> unmet = stored == null
                ? Optional.empty()
                : expected.refusalOf(stored.dailyBudget(), stored.totalBudget(), null);
        if (stored != null && unmet.isPresent() && !wanted.sameSettings(stored)) {
            throw withCurrent(unmet.get(), stored);
        }
        if (stored != null && !stored.advertiser().equals(wanted.advertiser())) {
            throw new InvalidFieldException("advertiser", "cannot change; it is '" + stored.advertiser() + "'");
        }
        // The books pass over the version of a write that changes nothing.
        boolean needsVersion = condition.mindsChanges() || json.hasNonNull("version") || unmet.isPresent();
        return stored == null
                ? new GroupCommand.Write(
                        wanted, Merge.Part.ALL, needsVersion ? version : CampaignWrite.ANY_VERSION, shared)
                : update(stored, wanted, needsVersion, shared, format, hasRival);
    }

    /** The books merge its parts into whatever they hold, so it tells them all that it was worked out from. */
    private GroupCommand.Write update(
            Group stored, Group wanted, boolean namesVersion, boolean shared, int format, boolean hasRival) {
        boolean checksBasis = format >= Format.PLANNED_VERSIONS;
        Set<Merge.Part> parts = named(format);
        Set<Merge.Part> others = Merge.withoutRest(parts, format);
        boolean leavesRest = isPatch
                && hasRival
                && (Limits.of(wanted).stopsBy(others)
                        || !Collections.disjoint(others, Merge.loosened(wanted, stored, format)))
                && Merge.agreeIn(Merge.Part.rest(format), stored, wanted);
        Set<Merge.Part> pinned = new HashSet<>(expected.byPart().keySet());
        if (refusesOvertaken) {
            pinned.addAll(parts);
        }
        boolean needsZone = !checksBasis && shared && GroupCommand.Write.bindsZoneAnew(stored, wanted);
        if (isPatch && !leavesRest && (parts.contains(Merge.Part.REST) || needsZone)) {
            pinned.add(Merge.Part.REST);
        }
        boolean needsVersion = namesVersion
                || (!pinned.isEmpty() && format < Format.GROUP_PINS)
                // Its fence would refuse even a tighter cap.
                || (mayOnlyTighten() && !Merge.loosened(stored, wanted, format).isEmpty());
        var write = new GroupCommand.Write(
                wanted,
                leavesRest ? others : parts,
                needsVersion ? stored.version() : CampaignWrite.ANY_VERSION,
                shared);
        if (checksBasis) {
            return write.plannedOn(stored, pinned, leavesRest ? restFields() : NamedFields.NONE);
        }
        return needsVersion || pinned.isEmpty() ? write : write.plannedOn(stored, pinned, NamedFields.NONE);
    }

    /** Whether this write needs the fence that lets nothing be loosened, whatever the books hold at its commit. */
    boolean needsEmptyFence(GroupCommand.Write write) {
        return mayOnlyTighten() && write.basedOnVersion() == CampaignWrite.ANY_VERSION;
    }

    private boolean mayOnlyTighten() {
        return advertisers.isLimited() && id.kind() == GroupId.Kind.ADVERTISER;
    }

    private NamedFields restFields() {
        return fields().where(field -> Merge.Part.ofField(field) == Merge.Part.REST);
    }

    private NamedFields fields() {
        return NamedFields.of(json).where(field -> !field.equals("id") && !field.equals("version"));
    }

    /** Adds what every 412 says of the stored group. */
    static Problem withCurrent(Problem problem, @Nullable Group stored) {
        return stored == null
                ? problem.with("current_version", CampaignWrite.ABSENT)
                : problem.with("current_version", stored.version())
                        .with("current_status", TextNode.valueOf(Json.name(stored.status())));
    }

    private Set<Merge.Part> named(int format) {
        return isPatch ? Merge.Part.ofFields(fields().paths().stream(), format) : Merge.Part.ALL;
    }
}
