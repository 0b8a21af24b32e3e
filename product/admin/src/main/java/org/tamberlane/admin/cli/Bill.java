package org.tamberlane.admin.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.tamberlane.campaign.Money;
import org.tamberlane.command.UserError;

/** Reads an exchange's CSV of what it bills. */
final class Bill {
    private static final CsvMapper CSV = CsvMapper.builder()
            .enable(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.TRIM_SPACES)
            .build();

    private Bill() {}

    /** The nano-dollars by bid id. The rows of one id add up, so a credit offsets its charge and a repeat shows. */
    static Map<String, BigInteger> read(Path file) {
        Map<String, BigInteger> costs = new HashMap<>();
        int number = 0;
        try (MappingIterator<String[]> rows = CSV.readerFor(String[].class).readValues(file.toFile())) {
            List<String> headings = List.of();
            while (rows.hasNextValue()) {
                number++;
                List<String> cells =
                        Stream.of(rows.nextValue()).map(String::strip).toList();
                if (cells.stream().allMatch(String::isEmpty)) {
                    continue;
                }
                if (headings.isEmpty()) {
                    headings = headings(cells);
                } else {
                    add(costs, headings, cells);
                }
            }
            if (headings.isEmpty()) {
                throw new UserError(file + " is empty; it needs at least the header bid_id,cost");
            }
            return costs;
        } catch (IllegalArgumentException e) {
            throw new UserError(file + ", row " + number + ": " + e.getMessage(), e);
        } catch (JsonProcessingException e) {
            throw new UserError(file + " is not valid CSV near row " + number + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    private static List<String> headings(List<String> cells) {
        List<String> headings =
                cells.stream().map(cell -> cell.toLowerCase(Locale.ROOT)).toList();
        for (String name : List.of("bid_id", "cost")) {
            if (headings.stream().filter(name::equals).count() != 1) {
                throw new IllegalArgumentException(
                        "the header needs one column each of bid_id and cost, between commas");
            }
        }
        return headings;
    }

    private static void add(Map<String, BigInteger> costs, List<String> headings, List<String> cells) {
        if (cells.size() != headings.size()) {
            throw new IllegalArgumentException("it has " + cells.size() + " cells, and the header " + headings.size());
        }
        String id = cells.get(headings.indexOf("bid_id"));
        if (id.isEmpty()) {
            throw new IllegalArgumentException("bid_id is empty");
        }
        try {
            costs.merge(
                    id,
                    BigInteger.valueOf(
                            Money.parse(cells.get(headings.indexOf("cost"))).nanoUsd()),
                    BigInteger::add);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("cost " + e.getMessage(), e);
        }
    }
}
