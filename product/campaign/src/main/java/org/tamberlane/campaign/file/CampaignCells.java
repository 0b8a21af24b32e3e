package org.tamberlane.campaign.file;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.meaning.Damage;

/** A campaign as a spreadsheet's row, before {@link FormulaGuard} and quoting. It imports back unchanged. */
public final class CampaignCells {
    public static final List<String> HEADINGS =
            Column.EXPORTED.stream().map(Column::path).toList();

    /** Excel cuts a cell off at 32,767 characters. */
    private static final int LONGEST_SAFE_CELL = 32_000;

    /** Taken for a number, date or truth value, such an id would come back as that of a new campaign. */
    private static final Pattern REWRITTEN_BY_SPREADSHEETS = Pattern.compile(
            "(?i)(?![1-9]\\d{0,10}$)\\d[\\de.:-]*|(?=.*\\d)(\\d+-?)?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[\\d-]*(?<!-)|true|false");

    /** A month's name in any language and a number, as in MAR-1, or a truth value. */
    private static final Pattern DATE_OR_TRUTH =
            Pattern.compile("(?i)(?!IAB)\\p{L}{3,9}[ ./-]*\\d[\\d ,./-]*|true|false");

    private CampaignCells() {}

    public static List<String> of(Campaign campaign) {
        ObjectNode json = CampaignJson.write(campaign);
        if (isRewritten(campaign.id())) {
            json.put("id", "'" + campaign.id());
        }
        if (isRewritten(campaign.offer().pricing().model())) {
            json.put("bid_model", "'" + campaign.offer().pricing().model());
        }
        if (isGuardedName(campaign.advertiser())) {
            json.put("advertiser", "'" + campaign.advertiser());
        }
        for (String field : List.of("order", "name")) {
            if (isGuardedName(json.path(field).asText())) {
                json.put(field, "'" + json.path(field).asText());
            }
        }
        return Column.EXPORTED.stream()
                .map(column -> column.isList()
                        ? list((column.isInTargeting() ? json.path("targeting") : json).path(column.field()))
                        : cell(column, json.path(column.field())))
                .toList();
    }

    /** A name such as 007 is exported after an apostrophe, and so is one that already looks so. */
    static boolean isGuardedName(String name) {
        int first = 0;
        while (name.startsWith("'", first)) {
            first++;
        }
        return isRewritten(name.substring(first));
    }

    static boolean isRewritten(String text) {
        return REWRITTEN_BY_SPREADSHEETS.matcher(text).matches();
    }

    private static String cell(Column column, JsonNode value) {
        if (column.kind() == Column.Kind.MONEY) {
            return Numbers.export(value.asText());
        }
        return value.isContainerNode() ? value.toString() : value.asText();
    }

    /**
     * Values between bars, or JSON where bars are unsafe: a value is an object or would not be read back as it is, a spreadsheet would take a lone value
     * for a number or date, or it may cut the cell off, which only JSON shows.
     */
    private static String list(JsonNode values) {
        if (values.isEmpty()) {
            return "";
        }
        if (values.valueStream().anyMatch(JsonNode::isObject)) {
            return values.toString();
        }
        String joined = values.valueStream().map(JsonNode::asText).collect(Collectors.joining("|"));
        boolean unsafe = joined.length() > LONGEST_SAFE_CELL
                || joined.startsWith("[")
                || (values.size() == 1
                        && (!Character.isLetter(joined.codePointAt(0))
                                || DATE_OR_TRUTH.matcher(joined).matches()
                                || Damage.ofId(joined) != null))
                || !values.valueStream().map(JsonNode::asText).allMatch(Lists::isPlain);
        return unsafe ? values.toString() : joined;
    }
}
