package org.tamberlane.campaign.model;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Targeting.DeviceType;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.file.Numbers;
import org.tamberlane.campaign.file.TextMarks;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.TargetingJson;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.campaign.meaning.Damage;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Reading;

/** What a model's rows can be keyed by. The order is part of the format. An empty value stands for an imp that has none. */
public enum ModelColumn {
    PROPERTY,
    COUNTRY,
    DEVICE_TYPE,
    FORMAT,
    SIZE,
    EXCHANGE,
    DEAL,
    HOUR_OF_WEEK;

    public static final List<String> FORMATS = List.of("banner", "video", "audio", "native");

    private static final Pattern ANY_FORMAT = Pattern.compile(String.join("|", FORMATS));
    private static final Pattern ANY_SIZE = Pattern.compile("[1-9]\\d{0,4}x[1-9]\\d{0,4}");
    private static final Pattern PLAIN_NAME = Pattern.compile("[\\w-]([\\w.-]*[\\w-])?");

    /** Requests really name properties such as "null" and "1.0", and the auction log writes them so. An app's number with decimals is damage. */
    private static final Pattern AS_LOGGED = Pattern.compile("(?!\\d{9,10}\\.0+$)[a-z\\d._-]+");

    /** Bidders compare properties without it. */
    private static final Pattern IGNORED_START = Pattern.compile("^(www\\.|id(?=\\d+$))");

    private static final int LAST_HOUR_OF_WEEK = 7 * 24 - 1;

    public String heading() {
        return Json.name(this);
    }

    /** The {@link #value} of a file's cell. A key that a spreadsheet has rewritten would match nothing, so it is refused. */
    String read(String cell) {
        // An export guards a key's mark, as it does any formula.
        String unguarded = cell.startsWith("'=") ? cell.substring(1) : cell;
        if (FormulaGuard.isMarked(unguarded)) {
            return value(FormulaGuard.remove(unguarded));
        }
        String text = TextMarks.hasApostrophe(cell) ? cell.substring(1) : FormulaGuard.remove(cell);
        String damage = damage(text);
        if (damage != null) {
            throw new InvalidFieldException(
                    heading(), "'%.60s' %s, or write =\"ID\" if it is meant as it stands".formatted(text, damage));
        }
        return value(text);
    }

    /** Whether {@link #read} would refuse or change a stored key that has no mark. */
    boolean needsMark(String key) {
        return damage(key) != null || TextMarks.hasApostrophe(key) || FormulaGuard.isMarked(key);
    }

    private @Nullable String damage(String key) {
        String damage = this == DEAL || this == EXCHANGE || this == PROPERTY ? Damage.ofKey(key) : null;
        return damage != null && this == PROPERTY && AS_LOGGED.matcher(key).matches() ? null : damage;
    }

    /** The one spelling in which a cell is stored. A device type becomes its code. */
    private String value(String cell) {
        if (cell.isEmpty() && this != FORMAT && this != EXCHANGE && this != HOUR_OF_WEEK) {
            return "";
        }
        var text = new Value(TextNode.valueOf(this == DEAL ? cell : cell.toLowerCase(Locale.ROOT)), heading());
        return switch (this) {
            case PROPERTY -> property(text);
            case COUNTRY -> TargetingJson.country(text);
            case DEVICE_TYPE ->
                Integer.toString(
                        number(cell).node().isNumber()
                                ? number(cell).integer(1, DeviceType.values().length)
                                : text.oneOf(DeviceType.values()).code());
            case FORMAT -> text.matching(ANY_FORMAT, "one of " + String.join(", ", FORMATS));
            case SIZE -> text.matching(ANY_SIZE, "a size such as 300x250");
            case EXCHANGE, DEAL -> text.line();
            case HOUR_OF_WEEK -> Integer.toString(number(cell).integer(0, LAST_HOUR_OF_WEEK));
        };
    }

    /** The spelling of a property that a model's file can have and that is stored unchanged, or "" if there is none. */
    public static String settledProperty(String name) {
        try {
            String stored = PROPERTY.value(name);
            return stored.equals(PROPERTY.read(stored)) ? stored : "";
        } catch (InvalidFieldException _) {
            return "";
        }
    }

    private Value number(String cell) {
        return new Value(Numbers.whole(Numbers.small(cell)), heading());
    }

    private static String property(Value text) {
        // Requests have properties that no campaign could target, such as "-", and a table that is made from a log has
        // them too.
        Reading reading = PLAIN_NAME.matcher(text.line()).matches()
                ? Reading.of(text.line())
                : PropertyNames.targeted(text.line());
        if (reading.fault() != null) {
            throw text.invalid(reading.fault());
        }
        if (reading.values().size() != 1) {
            throw text.mustBe("one domain or app bundle");
        }
        return IGNORED_START.matcher(reading.values().getFirst()).replaceFirst("");
    }
}
