package org.tamberlane.books.command;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A list of numbers in any order, which take a byte each if they rise in small steps. */
final class RisingNumbers {
    private RisingNumbers() {}

    static void write(WireWriter out, List<Integer> numbers) {
        out.number(numbers.size());
        int last = 0;
        for (int number : numbers) {
            out.difference((long) number - last);
            last = number;
        }
    }

    static List<Integer> read(WireReader in) {
        List<Integer> numbers = new ArrayList<>();
        int last = 0;
        for (long step : in.list(WireReader::difference)) {
            last += (int) step;
            numbers.add(last);
        }
        return numbers;
    }
}
