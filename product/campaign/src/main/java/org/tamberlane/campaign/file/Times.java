package org.tamberlane.campaign.file;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.text.Normalizer;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tamberlane.campaign.json.InvalidFieldException;

/** Reads times as spreadsheets write them. A cell that two spellings read differently is refused. */
final class Times {
    /** What an export writes. It reads only one way, so no other spelling need be tried. */
    private static final DateTimeFormatter ISO = withTime("uuuu-M-d");

    private static final List<DateTimeFormatter> SPELLINGS = Stream.of(
                    "uuuu/M/d",
                    "uuuu.M.d",
                    "M/d/uuuu",
                    "d/M/uuuu",
                    "M/d/uu",
                    "d/M/uu",
                    "M-d-uuuu",
                    "d-M-uuuu",
                    "d.M.uuuu",
                    "d.M.uu",
                    "d-MMM-uuuu",
                    "d-MMM-uu",
                    "d MMM uuuu",
                    "d MMMM uuuu",
                    "MMM d[,] uuuu",
                    "MMMM d[,] uuuu")
            .map(Times::withTime)
            .toList();

    /** Never taken, but 27/01/15 is as likely to be one of these as to have its day first. */
    private static final List<DateTimeFormatter> SHORT_YEAR_FIRST = List.of(withTime("uu/M/d"), withTime("uu.M.d"));

    /** As in 09:00-11:00. A T, seconds, a space before the dash, midnight or the form -1100 show that it is an offset. */
    private static final Pattern LIKE_RANGE =
            Pattern.compile("(?i)(?<![T:\\d])(?!0?0:00)\\d?\\d:\\d\\d-\\d\\d(?::\\d\\d)?$");

    private static final int MOST_SECONDS_WEST = 12 * 3600;

    private static final int MAX_LENGTH = 64;

    private Times() {}

    /**
     * RFC 3339 text, a {@link LocalDateTime} if the cell gives no offset, or an {@link OffsetDateTime} for a start that reads
     * only one way if its zone has that offset. A date alone means its first moment.
     */
    static JsonNode read(String cell, String field) {
        if (cell.length() > MAX_LENGTH) {
            return TextNode.valueOf(cell);
        }
        String text = Normalizer.normalize(cell, Normalizer.Form.NFKC).replace(" UTC", "Z");
        Set<Temporal> readings = new LinkedHashSet<>();
        parse(text, ISO)
                .ifPresentOrElse(
                        readings::add,
                        () -> SPELLINGS.forEach(
                                spelling -> parse(text, spelling).ifPresent(readings::add)));
        if (readings.size() > 1) {
            throw new InvalidFieldException(
                    field,
                    "'" + cell + "' could have the day or the month first; write the year first, as in 2027-01-31");
        }
        Temporal reading = readings.stream().findFirst().orElse(null);
        if (reading != null
                && SHORT_YEAR_FIRST.stream()
                        .flatMap(spelling -> parse(text, spelling).stream())
                        .anyMatch(other -> !other.equals(reading))) {
            throw new InvalidFieldException(
                    field,
                    "'" + cell + "' could have the day or the year first; write all of the year, as in 2027-01-31");
        }
        if (reading instanceof OffsetDateTime time
                && (mayBeRange(text, time) || (mayEndAfterNoon(text, time) && !field.equals("start_time")))) {
            throw new InvalidFieldException(
                    field,
                    "'" + cell
                            + "' could be a range of hours; write one time, as in 2027-01-31 09:00 or 2027-01-31T09:00-10:00");
        }
        return switch (reading) {
            case OffsetDateTime time when mayEndAfterNoon(text, time) -> new POJONode(time);
            case OffsetDateTime time -> TextNode.valueOf(time.toInstant().toString());
            case LocalDateTime local -> new POJONode(local);
            case null, default -> TextNode.valueOf(cell);
        };
    }

    /** Whether its offset is no zone's, or could be a later hour of that day. */
    private static boolean mayBeRange(String text, OffsetDateTime time) {
        int secondsWest = -time.getOffset().getTotalSeconds();
        return secondsWest > MOST_SECONDS_WEST
                || (secondsWest > time.toLocalTime().toSecondOfDay()
                        && LIKE_RANGE.matcher(text).find());
    }

    /** As in 09:00-05:00, for nine to five. */
    private static boolean mayEndAfterNoon(String text, OffsetDateTime time) {
        return time.getOffset().getTotalSeconds() < 0
                && time.getHour() <= 12
                && LIKE_RANGE.matcher(text).find();
    }

    private static Optional<Temporal> parse(String text, DateTimeFormatter spelling) {
        var position = new ParsePosition(0);
        try {
            // Most spellings fail here, which is far cheaper than an exception.
            if (spelling.parseUnresolved(text, position) == null || position.getIndex() < text.length()) {
                return Optional.empty();
            }
            TemporalAccessor parsed = spelling.parse(text);
            LocalTime time = parsed.query(TemporalQueries.localTime());
            LocalDateTime local = LocalDate.from(parsed).atTime(time == null ? LocalTime.MIDNIGHT : time);
            var offset = parsed.query(TemporalQueries.offset());
            return Optional.of(offset == null ? local : local.atOffset(offset));
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }

    private static DateTimeFormatter withTime(String date) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(date)
                .appendPattern("[[,] h:mm[:ss][ ]a]")
                .optionalStart()
                .appendPattern("[,][ ]['T']H:mm[:ss")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .optionalEnd()
                .optionalEnd()
                .appendPattern("[ ][XXX][XX][X]")
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
