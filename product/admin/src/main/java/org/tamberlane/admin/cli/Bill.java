package org.tamberlane.admin.cli;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.file.CsvRows;
import org.tamberlane.campaign.file.CurrencyMarks;
import org.tamberlane.campaign.file.FileText;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.file.Numbers;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.meaning.Damage;
import org.tamberlane.command.UserError;

/** Reads an exchange's CSV of what it bills. */
final class Bill {
    private static final String ID = "bidid";
    private static final String COST = "cost";

    private static final String CURRENCY = "currency";
    private static final Pattern CURRENCY_MARK = Pattern.compile("[A-Za-z]{3}|\\p{Lu}{0,2}\\p{Sc}");

    /** What a total may have in a column that sums or averages something else, as in 1,200 and 0.5%. */
    private static final Pattern FIGURE = Pattern.compile("[\\d.,\\h]++%?");

    private static final Pattern WORD = Pattern.compile("[\\w-]++");

    /** Of most that make a heading, a label or a remark. A bid's id is longer, and has a digit. */
    private static final int LONGEST_WORD = 15;

    /**
     * A row that sums others.
     *
     * @param section the sum of the bids since the last such row or header
     */
    private record Total(int row, boolean isNamed, BigInteger stated, BigInteger section) {}

    private final Path file;
    private final CsvRows rows;
    private final Numbers numbers;
    private final Map<String, BigInteger> costs = new HashMap<>();
    private final Map<String, Set<String>> idsByCurrencyMark = new HashMap<>();
    private final List<Total> totals = new ArrayList<>();
    private List<String> headings = List.of();
    private List<String> lastBidsCells = List.of();
    private BigInteger section = BigInteger.ZERO;
    private int number;
    private int lastBid;
    private int firstUnheadedAmount;

    /** The first row of text since the last bid or header, or 0. No bid may follow it under the same header. */
    private int firstRemark;

    private int remarks;

    private Bill(Path file, CsvRows rows) {
        this.file = file;
        this.rows = rows;
        numbers = new Numbers(rows.separator());
    }

    static Bill read(Path file) {
        try (InputStream bytes = new FileInputStream(file.toFile())) {
            var rows = new CsvRows(
                    FileText.of(bytes),
                    CsvRows.LONGEST_CELL_CHARS,
                    cells -> headingsIn(cells).contains(ID) ? 1 : 0);
            return new Bill(file, rows).readRows();
        } catch (CsvRows.BadRowException e) {
            throw new UserError(file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** In billionths, by bid id. The rows of one id add up, so a credit offsets its charge and a repeat shows. */
    Map<String, BigInteger> costs() {
        return costs;
    }

    /** How many rows of text under a table were passed over. */
    int remarks() {
        return remarks;
    }

    /** Refuses a bill that states another currency for this bid than the one in which it was made. */
    void requireCurrency(String id, String code) {
        idsByCurrencyMark.forEach((mark, ids) -> {
            if (ids.contains(id) && !CurrencyMarks.fits(mark, code)) {
                throw new UserError("%s states the cost of %s in %s, but it was bid in %s; ask for a bill in %4$s"
                        .formatted(file, id, mark, code));
            }
        });
    }

    private static List<String> headingsIn(List<String> cells) {
        return cells.stream().map(CsvRows::bare).toList();
    }

    private Bill readRows() throws IOException {
        try {
            int firstRow = 0;
            for (List<String> cells = rows.next(); cells != null; cells = rows.next()) {
                number = rows.number();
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
            return this;
        } catch (CsvRows.BadRowException e) {
            throw e;
        } catch (IllegalArgumentException e) {
            throw new UserError(file + ", row " + number + ": " + e.getMessage(), e);
        }
    }

    /** Rows above the first header are titles, unless they could be charges. */
    private void take(List<String> cells) {
        if (isBidId(cell(cells, ID))) {
            add(cells);
            return;
        }
        List<String> folded = headingsIn(cells);
        if (folded.contains(ID)) {
            if (Collections.frequency(folded, ID) != 1 || Collections.frequency(folded, COST) != 1) {
                throw badHeader();
            }
            headings = folded;
            section = BigInteger.ZERO;
            lastBidsCells = List.of();
            firstRemark = 0;
        } else if (headings.isEmpty()) {
            if (firstUnheadedAmount == 0 && Remarks.mayHoldCharge(cells)) {
                firstUnheadedAmount = number;
            }
        } else if (isRemark(cells)) {
            firstRemark = firstRemark == 0 ? number : firstRemark;
            remarks++;
        } else {
            add(cells);
        }
    }

    /** Whether it is text such as a report has under its table, and neither a charge nor a bid whose cost is lost. */
    private boolean isRemark(List<String> cells) {
        String id = cell(cells, ID);
        String cost = cell(cells, COST);
        boolean adjoinsBids = number == lastBid + 1 || costs.isEmpty();
        boolean mayBeBid = isWord(id) && adjoinsBids && cells.size() == headings.size();
        return !mayBeBid && Damage.ofId(cost) == null && Remarks.isFooter(cells);
    }

    private static boolean isBidId(String cell) {
        return cell.length() > LONGEST_WORD && isWord(cell) && cell.chars().anyMatch(Character::isDigit);
    }

    private static boolean isWord(String cell) {
        return WORD.matcher(cell).matches();
    }

    private String cell(List<String> cells, String heading) {
        int place = headings.indexOf(heading);
        return place >= 0 && place < cells.size() ? cells.get(place) : "";
    }

    private void add(List<String> cells) {
        if (cells.size() != headings.size() && !differInPadding(cells)) {
            throw new IllegalArgumentException("it has " + cells.size() + " cells, and the header " + headings.size());
        }
        rows.requireText(List.of(cell(cells, ID), cell(cells, COST)));
        String id = FormulaGuard.remove(cell(cells, ID));
        Numbers.Amount amount = amount(FormulaGuard.remove(cell(cells, COST)));
        BigInteger cost = nanos(amount.number());
        boolean isNamedTotal =
                !isBidId(id) && (id.isEmpty() ? cells.stream() : Stream.of(id)).anyMatch(TotalLabel::namesTotal);
        if (isNamedTotal || id.isEmpty()) {
            requireOnlyTotal(cells, isNamedTotal);
            totals.add(new Total(number, isNamedTotal, cost, section));
            section = BigInteger.ZERO;
            markCurrency(cell(lastBidsCells, ID), amount.mark(), cells);
            return;
        }
        String damage = FormulaGuard.isMarked(cell(cells, ID)) ? null : Damage.ofId(id);
        if (damage != null) {
            throw new IllegalArgumentException("bid_id '" + id + "' " + damage);
        }
        if (firstRemark > 0) {
            number = firstRemark;
            throw new IllegalArgumentException(
                    "it stands among the bids, and has no cost; if it is a note, leave it out");
        }
        costs.merge(id, cost, BigInteger::add);
        markCurrency(id, amount.mark(), cells);
        section = section.add(cost);
        lastBid = number;
        lastBidsCells = cells;
    }

    /** Programs add or drop empty cells at the end of a row. */
    private boolean differInPadding(List<String> cells) {
        return cells.size() > headings.size()
                ? cells.stream().skip(headings.size()).allMatch(String::isEmpty)
                : cells.size() > Math.max(headings.indexOf(ID), headings.indexOf(COST));
    }

    /** Any cell could make a charge of it. One that repeats the bid above it, as an account's name does, makes none. */
    private void requireOnlyTotal(List<String> cells, boolean isNamed) {
        for (int i = 0; i < cells.size(); i++) {
            String cell = cells.get(i);
            boolean isPlain = i == headings.indexOf(COST)
                    || (isNamed && i < lastBidsCells.size() && cell.equals(lastBidsCells.get(i)))
                    || Numbers.isAmount(cell)
                    || (isNamed && FIGURE.matcher(cell).matches())
                    || !TotalLabel.mayNameCharge(cell);
            if (!isPlain) {
                throw cell(cells, ID).isEmpty()
                        ? noId()
                        : new IllegalArgumentException(
                                "'" + cell + "' could name a charge; if the row is only a total, leave it out");
            }
        }
    }

    private void markCurrency(String id, String ofCost, List<String> cells) {
        String ofColumn = cell(cells, CURRENCY);
        boolean isMark = CURRENCY_MARK.matcher(ofColumn).matches() || CurrencyMarks.isName(ofColumn);
        for (String mark : List.of(ofCost, isMark ? ofColumn : "")) {
            if (!mark.isEmpty()) {
                idsByCurrencyMark.computeIfAbsent(mark, _ -> new HashSet<>()).add(id);
            }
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

    private Numbers.Amount amount(String cell) {
        try {
            return numbers.nextCost(cell);
        } catch (InvalidFieldException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static BigInteger nanos(String cost) {
        try {
            return BigInteger.valueOf(Money.parse(cost).nanoUsd());
        } catch (IllegalArgumentException e) {
            // Money's own words name dollars.
            throw new IllegalArgumentException(
                    Numbers.isAmount(Numbers.withoutMinus(cost))
                            ? "cost " + e.getMessage()
                            : "cost must be an amount such as 0.0025, not '%.60s'; if the row is a note, leave it out"
                                    .formatted(cost),
                    e);
        }
    }

    private static IllegalArgumentException noId() {
        return new IllegalArgumentException("bid_id is empty; if the row is a total, leave it out");
    }

    private static IllegalArgumentException badHeader() {
        return new IllegalArgumentException("the header needs one column each of bid_id and cost");
    }
}
