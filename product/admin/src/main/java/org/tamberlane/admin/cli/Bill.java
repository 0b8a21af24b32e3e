package org.tamberlane.admin.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tamberlane.campaign.Money;
import org.tamberlane.command.UserError;

/** Reads an exchange's CSV of what it bills. */
final class Bill {
    private static final CsvMapper CSV = CsvMapper.builder()
            .enable(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.TRIM_SPACES)
            .build();

    /** Also with a currency, or in a row that other separators than commas divide. */
    private static final Pattern AMOUNT = Pattern.compile(
            "(^|[;|\\t])[-+(\\p{Sc} \"]{0,4}([A-Z]{3} ?)?\\.?\\d[\\d,]*+(\\.\\d*+)?([eE][-+]?\\d++)?( ?[A-Z]{3})?[)\\p{Sc} \"]{0,4}($|[;|\\t])");

    /** Joined files have byte order marks in their middle, and one hides the quotation marks of its cell from the parser. */
    private static final Pattern MARKED = Pattern.compile("^\uFEFF+(?:\"(.*)\"$)?");

    /**
     * A row that sums others.
     *
     * @param section the sum of the bids since the last such row or header
     */
    private record Total(int row, boolean isNamed, BigInteger stated, BigInteger section) {}

    private final Map<String, BigInteger> costs = new HashMap<>();
    private final List<Total> totals = new ArrayList<>();
    private List<String> headings = List.of();
    private BigInteger section = BigInteger.ZERO;
    private int number;
    private int lastBid;
    private int firstUnheadedAmount;

    private Bill() {}

    /** The nano-dollars by bid id. The rows of one id add up, so a credit offsets its charge and a repeat shows. */
    static Map<String, BigInteger> read(Path file) {
        var bill = new Bill();
        try (MappingIterator<String[]> rows = CSV.readerFor(String[].class).readValues(file.toFile())) {
            int firstRow = 0;
            while (rows.hasNextValue()) {
                bill.number++;
                List<String> cells = Stream.of(rows.nextValue())
                        .map(cell -> MARKED.matcher(cell)
                                .replaceFirst("$1")
                                .replace('\u00a0', ' ')
                                .strip())
                        .toList();
                if (!cells.stream().allMatch(String::isEmpty)) {
                    firstRow = firstRow == 0 ? bill.number : firstRow;
                    bill.take(cells);
                }
            }
            if (firstRow == 0) {
                throw new UserError(file + " is empty; it needs at least the header bid_id,cost");
            }
            if (bill.headings.isEmpty()) {
                bill.number = firstRow;
                throw badHeader();
            }
            if (bill.firstUnheadedAmount > 0) {
                bill.number = bill.firstUnheadedAmount;
                throw new IllegalArgumentException(
                        "it has an amount, and no header with bid_id and cost above it; if it is a title, leave it out");
            }
            bill.checkTotals();
            return bill.costs;
        } catch (IllegalArgumentException e) {
            throw new UserError(file + ", row " + bill.number + ": " + e.getMessage(), e);
        } catch (JsonProcessingException e) {
            throw new UserError(file + " is not valid CSV near row " + bill.number + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** Rows above the first header are titles, unless they could be charges. */
    private void take(List<String> cells) {
        List<String> folded =
                cells.stream().map(cell -> cell.toLowerCase(Locale.ROOT)).toList();
        if (folded.contains("bid_id")) {
            if (Collections.frequency(folded, "bid_id") != 1 || Collections.frequency(folded, "cost") != 1) {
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
        String id = cells.get(headings.indexOf("bid_id"));
        BigInteger cost = cost(cells.get(headings.indexOf("cost")));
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

    private static BigInteger cost(String cell) {
        try {
            return BigInteger.valueOf(Money.parse(cell).nanoUsd());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("cost " + e.getMessage(), e);
        }
    }

    private static IllegalArgumentException noId() {
        return new IllegalArgumentException("bid_id is empty; if the row is a total, leave it out");
    }

    private static IllegalArgumentException badHeader() {
        return new IllegalArgumentException("the header needs one column each of bid_id and cost, between commas");
    }
}
