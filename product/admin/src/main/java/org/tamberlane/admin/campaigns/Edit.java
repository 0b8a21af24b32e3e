package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.json.Approvals;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.FeesJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.NamedFields;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.escrow.wire.Format;

/**
 * What a user asked to write to one campaign.
 */
record Edit(Mode mode, ObjectNode json, VersionCondition condition, Advertisers advertisers) {
    private static final int MAX_CAMPAIGN_MIB = 8;
    private static final Set<String> NOT_SETTINGS = Set.of("id", "version", "warnings");
    private static final NamedFields WHOLE_REST = CampaignFile.FIELDS.where(Edit::isOfRest);
    private static final NamedFields REST_BUT_FEES = WHOLE_REST.where(field -> !FeesJson.FIELDS.contains(field));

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
    Change against(@Nullable PackedCampaign stored, Shards shards, int format) {
        if (stored != null) {
            advertisers.require(stored.outline().advertiser());
        }
        PackedCampaign asked = advertisers.isLimited() ? wantedWithFeesKept(stored) : wanted(stored);
        PackedCampaign wanted = new Approvals(json, versionNamed(stored, asked)).after(stored, asked);
        advertisers.require(wanted.outline().advertiser());
        if (advertisers.isLimited()) {
            addedAudiences(rulesOf(stored), rulesOf(wanted))
                    .forEach(id -> requireOwn(
                            id, wanted.outline().advertiser(), shards.all().getFirst()));
        }
        if (stored != null && wanted.sameSettings(stored)) {
            // This copy may be behind the version that it names, which would entitle it to drop a verdict.
            boolean keepsVerdict = namesVersion() && !asked.sameSettings(wanted);
            Change none = change(stored, stored, keepsVerdict ? Basis.VERSION : Basis.NOTHING, format);
            return namesVersion() ? none.onlyIfIdle() : none;
        }
        long version = stored == null ? CampaignWrite.ABSENT : stored.version();
        // A new campaign has no edits to undo, and its version may come from the row or the fleet it was copied from.
        boolean staleBody = stored != null && json.hasNonNull("version") && wanted.version() != version;
        if (staleBody || !condition.allows(version)) {
            throw stale(stored);
        }
        if (stored != null
                && !stored.outline().advertiser().equals(wanted.outline().advertiser())) {
            throw new InvalidFieldException(
                    "advertiser", "cannot change; it is '" + stored.outline().advertiser() + "'");
        }
        if (!feesOf(wanted).equals(feesOf(stored))
                && !shards.of(wanted.id())
                        .read(books -> books.state().timeline().hasRevision(Format.FEES_REVISION))) {
            throw new InvalidFieldException(
                    feesOf(wanted).basisPoints() > 0 ? FeesJson.PERCENT : FeesJson.CPM,
                    "needs `ledger upgrade` first, as an older node would not reserve or charge fees");
        }
        if (stored == null || !CampaignCodec.sameDetails(stored.offer(), wanted.offer())) {
            CapLengths.requireRetained(rulesOf(stored).caps(), rulesOf(wanted).caps(), shards);
            if (!CampaignCodec.fits(wanted, format)) {
                throw new InvalidFieldException(
                        "creatives", "have click_domains or a macro that needs `ledger upgrade` first");
            }
        }
        if (wanted.offer().length > MAX_CAMPAIGN_MIB << 20) {
            throw new Problem(Status.TOO_LARGE, "the campaign is larger than " + MAX_CAMPAIGN_MIB + " MiB");
        }
        return change(stored, wanted, namesVersion() ? Basis.VERSION : Basis.NOTHING, format);
    }

    private static UserRules rulesOf(@Nullable PackedCampaign campaign) {
        return campaign == null ? UserRules.NONE : CampaignCodec.decodeUserRules(campaign.offer());
    }

    private static List<String> addedAudiences(UserRules before, UserRules after) {
        return Stream.concat(
                        after.audiences().stream()
                                .filter(id -> !before.audiences().contains(id)),
                        after.blockedAudiences().stream()
                                .filter(id -> !before.blockedAudiences().contains(id)))
                .toList();
    }

    private static void requireOwn(String audience, String advertiser, Shard first) {
        BooleanSupplier isOwn = () -> first.read(books -> books.state()
                .users()
                .liveListOf(audience)
                .filter(live -> live.advertiser().equals(advertiser))
                .isPresent());
        if (!isOwn.getAsBoolean()) {
            first.catchUpOrRefuse(); // It may just have been made.
        }
        if (!isOwn.getAsBoolean()) {
            throw new Problem(
                            Status.FORBIDDEN,
                            "this token can add only its advertiser's live audiences to a campaign, and '" + audience
                                    + "' is none")
                    .about("targeting");
        }
    }

    private static Fees feesOf(@Nullable PackedCampaign campaign) {
        return campaign == null
                ? Fees.NONE
                : campaign.outline().offer().pricing().fees();
    }

    private PackedCampaign wantedWithFeesKept(@Nullable PackedCampaign stored) {
        FeesJson.FIELDS.stream().filter(json::has).findFirst().ifPresent(field -> {
            throw new Problem(Status.FORBIDDEN, "fees are the platform's, so this token can't name " + field)
                    .about(field);
        });
        PackedCampaign wanted = wanted(stored);
        Campaign outline = wanted.outline();
        return wanted.withOutline(outline.withOffer(outline.offer().withFees(feesOf(stored))));
    }

    private Approvals.Version versionNamed(@Nullable PackedCampaign stored, PackedCampaign asked) {
        if (stored == null) {
            return Approvals.Version.NONE;
        }
        if (condition.names(stored.version()) || (json.hasNonNull("version") && asked.version() == stored.version())) {
            return Approvals.Version.CURRENT;
        }
        return json.hasNonNull("version") || !condition.allows(stored.version())
                ? Approvals.Version.OTHER
                : Approvals.Version.NONE;
    }

    private Set<Merge.Part> named(int format) {
        return mode == Mode.REPLACE
                ? Merge.Part.ALL
                : Merge.Part.ofFields(
                        json.propertyStream().map(Map.Entry::getKey).filter(field -> !NOT_SETTINGS.contains(field)),
                        format);
    }

    /** Only such an edit minds all else that was written meanwhile. */
    private boolean namesVersion() {
        return condition.mindsChanges() || json.hasNonNull("version");
    }

    private Change change(@Nullable PackedCampaign stored, PackedCampaign wanted, Basis basis, int format) {
        Set<Merge.Part> named = named(format);
        // A sheet's cell may hold a time without an offset, which was read in the stored zone.
        boolean keepsZone = mode == Mode.MERGE
                && !json.has("time_zone")
                && json.valueStream()
                        .anyMatch(cell -> cell instanceof POJONode time && time.getPojo() instanceof Temporal);
        return new Change(
                stored,
                wanted,
                named,
                restFields(),
                named,
                keepsZone ? basis.keeping(NamedFields.of("time_zone")) : basis,
                format);
    }

    private NamedFields restFields() {
        if (mode == Mode.REPLACE) {
            return advertisers.isLimited() ? REST_BUT_FEES : WHOLE_REST;
        }
        return NamedFields.of(json).where(Edit::isOfRest);
    }

    private static boolean isOfRest(String field) {
        return !NOT_SETTINGS.contains(field) && Merge.Part.ofField(field) == Merge.Part.REST;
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
        return withCurrent(VersionCondition.stale("the campaign", version), stored);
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
