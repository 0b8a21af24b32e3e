package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.Json;

/**
 * A field in which two campaigns' JSON differs. An absent field is null.
 *
 * @param field such as {@code bid_cpm} or {@code targeting.countries}
 */
public record Difference(
        String field, @Nullable JsonNode from, @Nullable JsonNode to) {
    public static List<Difference> between(Campaign before, Campaign after) {
        List<Difference> found = new ArrayList<>();
        compare("", CampaignJson.write(before), CampaignJson.write(after.withVersion(before.version())), found);
        return found;
    }

    /** Every field of a campaign's JSON, named as an edit of it would be. */
    public static List<Difference> ofCreation(JsonNode campaign) {
        List<Difference> found = new ArrayList<>();
        compare("", Json.MAPPER.createObjectNode().set("targeting", Json.MAPPER.createObjectNode()), campaign, found);
        return found;
    }

    /** A creation has no group before it, and sets every field. */
    public static List<Difference> between(@Nullable Group before, Group after) {
        List<Difference> found = new ArrayList<>();
        compare(
                "",
                before == null
                        ? Json.MAPPER.createObjectNode()
                        : GroupJson.write(before.withVersion(Campaign.UNVERSIONED)),
                GroupJson.write(after.withVersion(Campaign.UNVERSIONED)),
                found);
        return found;
    }

    /**
     * The field to blame for a write that others keep overtaking.
     *
     * @param loosened the parts that it loosens
     * @param setSince those that the others have set
     */
    public static String contestedField(List<Difference> differences, Set<Part> loosened, Set<Part> setSince) {
        return differences.stream()
                .filter(each -> loosened.contains(each.part()))
                .min(Comparator.comparing(each -> !setSince.contains(each.part())))
                // Before the rest is split, a new name or an earlier end can be kept out too.
                .or(() -> differences.stream()
                        .filter(each -> Part.WHOLE_REST.contains(each.part()))
                        .findFirst())
                .map(Difference::field)
                .orElse("version");
    }

    private Part part() {
        return Part.ofField(field);
    }

    private static void compare(String prefix, JsonNode before, JsonNode after, List<Difference> found) {
        Set<String> names = new LinkedHashSet<>();
        before.fieldNames().forEachRemaining(names::add);
        after.fieldNames().forEachRemaining(names::add);
        for (String name : names) {
            if (before.path(name).isObject()) {
                compare(name + ".", before.path(name), after.path(name), found);
            } else if (!before.path(name).equals(after.path(name))) {
                found.add(new Difference(prefix + name, before.get(name), after.get(name)));
            }
        }
    }
}
