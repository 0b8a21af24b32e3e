package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Naming;

/** Advertisers and orders as JSON. Reading validates, and throws {@link InvalidFieldException} for the first fault. */
public final class GroupJson {
    private static final int MAX_LABELS = 20;

    private GroupJson() {}

    /** An advertiser's id is any name that a campaign may give. */
    public static GroupId id(GroupId.Kind kind, Value value) {
        return new GroupId(kind, kind == GroupId.Kind.ORDER ? value.id() : value.line());
    }

    public static Group read(GroupId.Kind kind, ObjectNode json) {
        return new Value(json, "").object(fields -> group(id(kind, fields.required("id")), fields));
    }

    /** The group that results from a JSON merge patch. Nothing that is stored can refuse a pause or a cut. */
    public static Group patch(Group stored, ObjectNode patch) {
        if (patch.propertyStream().allMatch(field -> CampaignJson.BRAKES.contains(field.getKey()))) {
            Group limits = Group.unlimited(stored.id(), "any")
                    .withLimits(stored.status(), stored.dailyBudget(), stored.totalBudget())
                    .withVersion(stored.version());
            Group patched = read(stored.id().kind(), Json.merge(write(limits), patch));
            if (patched.id().equals(stored.id())) {
                return stored.withLimits(patched.status(), patched.dailyBudget(), patched.totalBudget())
                        .withVersion(patched.version());
            }
        }
        return read(stored.id().kind(), Json.merge(write(stored), patch));
    }

    public static ObjectNode write(Group group) {
        ObjectNode json = Json.MAPPER.createObjectNode().put("id", group.id().name());
        if (group.version() != Campaign.UNVERSIONED) {
            json.put("version", group.version());
        }
        if (group.id().kind() == GroupId.Kind.ORDER) {
            json.put("advertiser", group.advertiser());
        }
        write(group.naming(), json);
        json.put("status", Json.name(group.status()));
        putIfSet(json, "daily_budget", group.dailyBudget());
        putIfSet(json, "total_budget", group.totalBudget());
        json.put("time_zone", group.zoneName());
        putIfSet(json, "start_time", group.startTime());
        putIfSet(json, "end_time", group.endTime());
        CapsJson.write(group.caps(), json);
        return json;
    }

    static Naming naming(Fields fields) {
        return new Naming(fields.optional("name", Value::line), fields.list("labels", MAX_LABELS, Value::line));
    }

    static void write(Naming naming, ObjectNode json) {
        putIfSet(json, "name", naming.name());
        if (!naming.labels().isEmpty()) {
            naming.labels().forEach(json.putArray("labels")::add);
        }
    }

    static void putIfSet(ObjectNode json, String field, @Nullable Object value) {
        if (value != null) {
            json.put(field, value.toString());
        }
    }

    private static Group group(GroupId id, Fields fields) {
        boolean isOrder = id.kind() == GroupId.Kind.ORDER;
        String zone = fields.optional("time_zone", "UTC", CampaignJson::zone);
        Instant start = isOrder ? CampaignJson.start(fields, zone) : null;
        return new Group(
                id,
                isOrder ? fields.required("advertiser").line() : id.name(),
                fields.optional("status", Campaign.Status.ACTIVE, value -> value.oneOf(Campaign.Status.values())),
                fields.optional("daily_budget", value -> value.money(CampaignJson.MAX_BUDGET)),
                fields.optional("total_budget", value -> value.money(CampaignJson.MAX_BUDGET)),
                zone,
                start,
                isOrder ? CampaignJson.end(fields, zone, start) : null,
                naming(fields),
                fields.optional("version", Campaign.UNVERSIONED, value -> value.wholeNumber(0, Long.MAX_VALUE)),
                CapsJson.read(fields));
    }
}
