package org.tamberlane.campaign.file;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.json.InvalidFieldException;

/** One campaign, or one patch, in a file. It keeps only its text, so that a large file fits in memory. */
public interface Row {
    /** The line of a JSON Lines file, or the row as a spreadsheet numbers it. */
    int number();

    /** The size of its text. */
    int bytes();

    /**
     * Parses the row afresh.
     *
     * @throws InvalidFieldException if it cannot be read
     */
    ObjectNode json();

    /** The heading of the column that holds a field, if the file has columns and that is one. */
    default @Nullable String columnOf(String field) {
        return null;
    }
}
