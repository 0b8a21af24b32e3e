package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.Approvals;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.escrow.wire.Format;

/**
 * What a user asked to write to one campaign.
 *
 * @param allowsVersion the request's conditional headers, as a test of the stored version, or null if it has none
 */
record Edit(Mode mode, ObjectNode json, @Nullable LongPredicate allowsVersion, Advertisers advertisers) {
    private static final int MAX_CAMPAIGN_MIB = 8;
    private static final Set<String> NOT_SETTINGS = Set.of("id", "version", "warnings");

    enum Mode {
        REPLACE,
        MERGE
    }

    String id() {
        if (!json.hasNonNull("id")) {
            throw new InvalidFieldException("id", "is required");
        }
        return new Value(json.get("id"), "id").id();
    }

    /** Works out what this would do to the campaign as it is stored, or throws the reason why it may not. */
    Change against(@Nullable PackedCampaign stored, Shards shards) {
        if (stored != null) {
            advertisers.require(stored.outline().advertiser());
        }
        PackedCampaign asked = wanted(stored);
        boolean isFresh = stored != null
                && (names(stored.version()) || (json.hasNonNull("version") && asked.version() == stored.version()));
        PackedCampaign wanted =
                new Approvals(json, isFresh, () -> shards.haveFormat(Format.FULL_CRIDS)).after(stored, asked);
        GroupJson.requireReadable(texts(wanted), texts(stored), () -> shards.haveFormat(Format.LONG_NAMES));
        advertisers.require(wanted.outline().advertiser());
        if (advertisers.isLimited() && addsAudience(rulesOf(stored), rulesOf(wanted))) {
            throw new Problem(
                            Status.FORBIDDEN,
                            "audiences belong to the fleet, so this token can't add one to a campaign")
                    .about("targeting");
        }
        if (stored != null && wanted.sameSettings(stored)) {
            return Change.none(stored, named());
        }
        long version = stored == null ? CampaignWrite.ABSENT : stored.version();
        // A new campaign has no edits to undo, and its version may come from the row or the fleet it was copied from.
        boolean staleBody = stored != null && json.hasNonNull("version") && wanted.version() != version;
        if (staleBody || (allowsVersion != null && !allowsVersion.test(version))) {
            throw stale(stored);
        }
        if (stored != null
                && !stored.outline().advertiser().equals(wanted.outline().advertiser())) {
            throw new InvalidFieldException(
                    "advertiser", "cannot change; it is '" + stored.outline().advertiser() + "'");
        }
        if (stored == null || !CampaignCodec.sameDetails(stored.offer(), wanted.offer())) {
            CapLengths.requireRetained(rulesOf(stored).caps(), rulesOf(wanted).caps(), shards);
        }
        if (wanted.offer().length > MAX_CAMPAIGN_MIB << 20) {
            throw new Problem(Status.TOO_LARGE, "the campaign is larger than " + MAX_CAMPAIGN_MIB + " MiB");
        }
        return new Change(stored, wanted, write(stored, wanted), named(), Set.of());
    }

    private static Stream<String> texts(@Nullable PackedCampaign campaign) {
        return Stream.ofNullable(campaign)
                .flatMap(each -> GroupJson.texts(
                        each.outline().advertiser(), each.outline().naming()));
    }

    private static UserRules rulesOf(@Nullable PackedCampaign campaign) {
        return campaign == null ? UserRules.NONE : CampaignCodec.decodeUserRules(campaign.offer());
    }

    private static boolean addsAudience(UserRules before, UserRules after) {
        return !before.audiences().containsAll(after.audiences())
                || !before.blockedAudiences().containsAll(after.blockedAudiences());
    }

    /** The copy that it was checked against may be behind an edit that took one away. */
    private boolean couldPutAudienceBack(PackedCampaign wanted) {
        return mode == Mode.REPLACE && advertisers.isLimited() && addsAudience(UserRules.NONE, rulesOf(wanted));
    }

    private boolean names(long version) {
        return allowsVersion != null && allowsVersion.test(version) && !allowsVersion.test(version + 1);
    }

    private Set<Merge.Part> named() {
        if (mode == Mode.REPLACE) {
            return Merge.Part.ALL;
        }
        Set<Merge.Part> parts = EnumSet.noneOf(Merge.Part.class);
        json.fieldNames().forEachRemaining(field -> {
            if (!NOT_SETTINGS.contains(field)) {
                parts.add(Merge.Part.ofField(field));
            }
        });
        return parts;
    }

    /** Only an edit that names a version minds what else was written meanwhile. */
    private CampaignWrite write(@Nullable PackedCampaign stored, PackedCampaign wanted) {
        if (stored == null || allowsVersion != null || json.hasNonNull("version") || couldPutAudienceBack(wanted)) {
            return new CampaignWrite(wanted, stored == null ? CampaignWrite.ABSENT : stored.version());
        }
        return mode == Mode.REPLACE
                ? new CampaignWrite(wanted, CampaignWrite.ANY_VERSION)
                : Merge.write(named(), stored, wanted);
    }

    private PackedCampaign wanted(@Nullable PackedCampaign stored) {
        if (mode == Mode.MERGE && stored != null) {
            return CampaignJson.patch(stored, json);
        }
        try {
            return PackedCampaign.of(CampaignJson.read(json, stored));
        } catch (InvalidFieldException e) {
            if (mode == Mode.MERGE && !json.has(e.field()) && !e.field().matches(".*[.\\[].*")) {
                throw new InvalidFieldException(
                        e.field(), e.reason() + ", as no campaign has the id '" + id() + "' yet");
            }
            throw e;
        }
    }

    static Problem stale(@Nullable PackedCampaign stored) {
        long version = stored == null ? CampaignWrite.ABSENT : stored.version();
        String detail = version == CampaignWrite.ABSENT
                ? "version cannot match, as the campaign does not exist"
                : "version is stale: the campaign is now at version " + version + "; read it again and redo the edit";
        return withCurrent(new Problem(Status.STALE, detail).about("version"), stored);
    }

    /** Adds what every 412 says of the stored campaign. */
    static Problem withCurrent(Problem problem, @Nullable PackedCampaign stored) {
        problem.with("current_version", stored == null ? CampaignWrite.ABSENT : stored.version());
        return stored == null
                ? problem
                : problem.with(
                        "current_status",
                        TextNode.valueOf(Json.name(stored.outline().status())));
    }
}
