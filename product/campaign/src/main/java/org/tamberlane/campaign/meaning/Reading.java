package org.tamberlane.campaign.meaning;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one entry of a list stands for.
 *
 * @param values those that are clear, which may be several or none
 * @param fault why the entry can't do all that it seems to say; it reads on from the field's name
 */
public record Reading(List<String> values, @Nullable String fault) {
    public static Reading of(String value) {
        return new Reading(List.of(value), null);
    }

    static Reading unusable(String fault) {
        return new Reading(List.of(), fault);
    }
}
