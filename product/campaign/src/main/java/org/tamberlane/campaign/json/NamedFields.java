package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * Some settings, by their names in the API, such as {@code time_zone} or {@code targeting.countries}. Log entries hold these
 * names. Both sides of a comparison are written by one build, so its result does not depend on how they are written.
 */
public record NamedFields(List<String> paths) {
    public static final NamedFields NONE = new NamedFields(List.of());

    public static NamedFields of(String... paths) {
        return new NamedFields(List.of(paths));
    }

    /** Those that a merge patch sets. */
    public static NamedFields of(ObjectNode patch) {
        return new NamedFields(patch.propertyStream()
                .flatMap(field -> field.getValue().isObject()
                        ? field.getValue().propertyStream().map(inner -> field.getKey() + "." + inner.getKey())
                        : Stream.of(field.getKey()))
                .toList());
    }

    public boolean isEmpty() {
        return paths.isEmpty();
    }

    public NamedFields where(Predicate<String> test) {
        return new NamedFields(paths.stream().filter(test).toList());
    }

    public NamedFields and(NamedFields more) {
        return new NamedFields(
                Stream.concat(paths.stream(), more.paths.stream()).distinct().toList());
    }

    /** It unpacks them only if it must. */
    public boolean agreeIn(PackedCampaign one, PackedCampaign other) {
        if (isEmpty()) {
            return true;
        }
        ObjectNode outer = Json.MAPPER.createObjectNode();
        paths.forEach(path -> outer.putNull(path.split("\\.", 2)[0]));
        boolean unpacks = CampaignJson.needsDetails(outer) && !CampaignCodec.sameDetails(one.offer(), other.offer());
        return unpacks
                ? agreeIn(CampaignJson.write(one.unpack()), CampaignJson.write(other.unpack()))
                : agreeIn(CampaignJson.write(one.outline()), CampaignJson.write(other.outline()));
    }

    public boolean agreeIn(Group one, Group other) {
        return isEmpty() || agreeIn(GroupJson.write(one), GroupJson.write(other));
    }

    private boolean agreeIn(JsonNode one, JsonNode other) {
        return paths.stream().allMatch(path -> at(one, path).equals(at(other, path)));
    }

    private static JsonNode at(JsonNode json, String path) {
        String[] names = path.split("\\.", 2);
        return names.length == 1 ? json.path(path) : json.path(names[0]).path(names[1]);
    }
}
