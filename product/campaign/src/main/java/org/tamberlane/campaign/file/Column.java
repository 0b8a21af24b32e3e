package org.tamberlane.campaign.file;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A CSV column of campaigns.
 *
 * @param field the JSON field's name, within {@code targeting} if the column {@link #isInTargeting}
 * @param optional whether an empty cell means "none"; otherwise it means that the row does not give the field
 */
record Column(String field, Kind kind, boolean optional) {
    enum Kind {
        ID,
        TEXT,
        WORD,
        NUMBER,
        MONEY,
        PERCENT,
        ZONE,
        TIME,
        JSON,
        TEXT_LIST,
        WORD_LIST,
        NUMBER_LIST
    }

    static final Column ID = new Column("id", Kind.ID, false);

    /** All of the targeting in one cell, which is read but never written. */
    static final Column TARGETING = new Column("targeting", Kind.JSON, true);

    /** An export of flagged campaigns has it, and an import ignores it. */
    static final Column WARNINGS = new Column("warnings", Kind.TEXT, false);

    private static final Column LABELS = new Column("labels", Kind.TEXT_LIST, false);

    static final List<Column> EXPORTED = List.of(
            ID,
            new Column("version", Kind.NUMBER, false),
            new Column("advertiser", Kind.TEXT, false),
            new Column("status", Kind.WORD, false),
            new Column("daily_budget", Kind.MONEY, false),
            new Column("total_budget", Kind.MONEY, true),
            new Column("bid_cpm", Kind.MONEY, false),
            new Column("pacing", Kind.WORD, false),
            new Column("time_zone", Kind.ZONE, false),
            new Column("start_time", Kind.TIME, true),
            new Column("end_time", Kind.TIME, true),
            textList("countries"),
            textList("blocked_countries"),
            textList("regions"),
            textList("cities"),
            new Column("device_types", Kind.WORD_LIST, true),
            textList("operating_systems"),
            textList("properties"),
            textList("blocked_properties"),
            textList("categories"),
            textList("blocked_categories"),
            textList("segments"),
            textList("blocked_segments"),
            textList("exchanges"),
            textList("deals"),
            new Column("hours_of_week", Kind.NUMBER_LIST, true),
            new Column("creatives", Kind.JSON, false),
            new Column("bid_strategy", Kind.WORD, true),
            new Column("min_bid_cpm", Kind.MONEY, true),
            new Column("bid_model", Kind.TEXT, true),
            new Column("bid_modifiers", Kind.JSON, true),
            new Column("seats", Kind.JSON, false),
            new Column("order", Kind.ID, false),
            new Column("name", Kind.TEXT, false),
            LABELS,
            textList("audiences"),
            textList("blocked_audiences"),
            new Column("frequency_caps", Kind.JSON, false),
            new Column("unknown_users", Kind.WORD, false),
            new Column("fee_percent", Kind.PERCENT, false),
            new Column("fee_cpm", Kind.MONEY, false));

    private static final Map<String, Column> BY_HEADING = byHeading();

    /** The column that a heading names, whatever its case and punctuation. */
    static @Nullable Column named(String heading) {
        return BY_HEADING.get(CsvRows.bare(heading));
    }

    boolean isList() {
        return kind == Kind.TEXT_LIST || kind == Kind.WORD_LIST || kind == Kind.NUMBER_LIST;
    }

    boolean isInTargeting() {
        return isList() && !equals(LABELS);
    }

    /** The field's path, which is also the column's heading in an export. */
    String path() {
        return isInTargeting() ? "targeting." + field : field;
    }

    private static Column textList(String field) {
        return new Column(field, Kind.TEXT_LIST, true);
    }

    private static Map<String, Column> byHeading() {
        Map<String, Column> columns = new HashMap<>();
        for (Column column : EXPORTED) {
            columns.put(CsvRows.bare(column.field), column);
            columns.put(CsvRows.bare(column.path()), column);
        }
        columns.put(TARGETING.field, TARGETING);
        columns.put(WARNINGS.field, WARNINGS);
        return columns;
    }
}
