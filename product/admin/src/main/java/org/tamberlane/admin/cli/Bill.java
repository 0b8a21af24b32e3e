package org.tamberlane.admin.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.math.BigInteger;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.file.Amounts;
import org.tamberlane.campaign.file.CsvRows;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.command.UserError;

/** Reads an exchange's CSV of what it bills. */
final class Bill {
    private static final String ID = "bidid";
    private static final String COST = "cost";

    /** Also with a currency, or in a row that other separators than commas divide. */
    private static final Pattern AMOUNT = Pattern.compile(
            "(^|[;|\\t])[-+(\\p{Sc} \"]{0,4}([A-Z]{3} ?)?\\.?\\d[\\d,]*+(\\.\\d*+(,\\d++)?)?([eE][-+]?\\d++)?( ?[A-Z]{3})?[)\\p{Sc} \"]{0,4}($|[;|\\t])");

    /** Joined files have byte order marks in their middle, and one hides the quotation marks of its cell from the parser. */
    private static final Pattern MARKED = Pattern.compile("^\uFEFF+(?:\"(.*)\"$)?");

    /**
     * A row that sums others.
     *
     * @param section the sum of the bids since the last such row or header
     */
    private record Total(int row, boolean isNamed, BigInteger stated, BigInteger section) {}

    private final Map<String, BigInteger> costs = new HashMap<>();
    private final Amounts amounts;
    private final List<Total> totals = new ArrayList<>();
    private List<String> headings = List.of();
    private BigInteger section = BigInteger.ZERO;
    private int number;
    private int lastBid;
    private int firstUnheadedAmount;

    private Bill(char separator) {
        amounts = new Amounts(separator);
    }

    /** The nano-dollars by bid id. The rows of one id add up, so a credit offsets its charge and a repeat shows. */
    static Map<String, BigInteger> read(Path file) {
        try (BufferedReader text = open(file)) {
            var rows = new CsvRows(
                    text, CsvRows.LONGEST_CELL_CHARS, cells -> headingsIn(cells).contains(ID) ? 1 : 0);
            return new Bill(rows.separator()).read(rows, file);
        } catch (CsvRows.BadRowException e) {
            throw new UserError(file + ": " + e.getMessage(), e);
        } catch (CharacterCodingException e) {
            throw new UserError(file + " is not UTF-8 text; in a spreadsheet, save it as CSV UTF-8", e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** A spreadsheet's "Unicode text" is UTF-16, and starts with its byte order mark. */
    private static BufferedReader open(Path file) throws IOException {
        var bytes = new PushbackInputStream(new FileInputStream(file.toFile()));
        int first = bytes.read();
        if (first >= 0) {
            bytes.unread(first);
        }
        return new BufferedReader(new InputStreamReader(bytes, (first >= 0xfe ? UTF_16 : UTF_8).newDecoder()));
    }

    private static List<String> headingsIn(List<String> cells) {
        return cells.stream().map(CsvRows::bare).toList();
    }

    private Map<String, BigInteger> read(CsvRows rows, Path file) throws IOException {
        try {
            int firstRow = 0;
            for (List<String> row = rows.next(); row != null; row = rows.next()) {
                number = rows.number();
                List<String> cells = row.stream()
                        .map(cell -> MARKED.matcher(cell)
                                .replaceFirst("$1")
                                .replace('\u00a0', ' ')
                                .strip())
                        .toList();
                if (!cells.stream().allMatch(String::isEmpty)) {
                    firstRow = firstRow == 0 ? number : firstRow;
                    take(cells);
                }
            }
            if (firstRow == 0) {
                throw new UserError(file + " is empty; it needs at least the header bid_id,cost");
            }
            if (headings.isEmpty()) {
                number = firstRow;
                throw badHeader();
            }
            if (firstUnheadedAmount > 0) {
                number = firstUnheadedAmount;
                throw new IllegalArgumentException(
                        "it has an amount, and no header with bid_id and cost above it; if it is a title, leave it out");
            }
            checkTotals();
            return costs;
        } catch (IllegalArgumentException e) {
            throw new UserError(file + ", row " + number + ": " + e.getMessage(), e);
        }
    }

    /** Rows above the first header are titles, unless they could be charges. */
    private void take(List<String> cells) {
        List<String> folded = headingsIn(cells);
        if (folded.contains(ID)) {
            if (Collections.frequency(folded, ID) != 1 || Collections.frequency(folded, COST) != 1) {
                throw badHeader();
            }
            headings = folded;
            section = BigInteger.ZERO;
        } else if (!headings.isEmpty()) {
            add(cells);
        } else if (firstUnheadedAmount == 0 && cells.stream().anyMatch(AMOUNT.asPredicate())) {
            firstUnheadedAmount = number;
        }
    }

    private void add(List<String> cells) {
        if (cells.size() != headings.size()) {
            throw new IllegalArgumentException("it has " + cells.size() + " cells, and the header " + headings.size());
        }
        String id = cells.get(headings.indexOf(ID));
        BigInteger cost = cost(cells.get(headings.indexOf(COST)));
        boolean isNamedTotal = (id.isEmpty() ? cells.stream() : Stream.of(id)).anyMatch(TotalLabel::namesTotal);
        if (id.isEmpty() && !isNamedTotal && cells.stream().anyMatch(TotalLabel::mayNameCharge)) {
            throw noId();
        }
        if (isNamedTotal || id.isEmpty()) {
            totals.add(new Total(number, isNamedTotal, cost, section));
            section = BigInteger.ZERO;
        } else {
            costs.merge(id, cost, BigInteger::add);
            section = section.add(cost);
            lastBid = number;
        }
    }

    /** A total that is no sum of bids would bill money that nothing is compared with. */
    private void checkTotals() {
        BigInteger all = costs.values().stream().reduce(BigInteger.ZERO, BigInteger::add);
        for (Total total : totals) {
            number = total.row;
            if (!total.isNamed && (total.row < lastBid || !total.stated.equals(all))) {
                throw noId();
            }
            if (!total.stated.equals(all) && !total.stated.equals(total.section)) {
                throw new IllegalArgumentException(
                        "its total is %s, and the bids come to %s; leave the row out to compare the bids alone"
                                .formatted(Money.format(total.stated), Money.format(all)));
            }
        }
    }

    private BigInteger cost(String cell) {
        try {
            return BigInteger.valueOf(Money.parse(amounts.nextCost(cell)).nanoUsd());
        } catch (InvalidFieldException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("cost " + e.getMessage(), e);
        }
    }

    private static IllegalArgumentException noId() {
        return new IllegalArgumentException("bid_id is empty; if the row is a total, leave it out");
    }

    private static IllegalArgumentException badHeader() {
        return new IllegalArgumentException("the header needs one column each of bid_id and cost");
    }
}
