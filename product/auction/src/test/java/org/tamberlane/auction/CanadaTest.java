package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Canada's section with the lists of vendors that the IAB's Java encoder does not write. */
class CanadaTest {
    private static final int VENDOR = Consents.VENDOR;
    private static final String PURPOSE_4 = "0001" + "0".repeat(20);

    private final Random random = new Random(5);
    private final Market market = Consents.market(VENDOR);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fibonacciRangesAreReadWithOrWithoutTheHighestIdBeforeThem(boolean highestFirst) {
        int consents = 0;
        int missed = 0;
        for (int i = 0; i < 3000; i++) {
            BitSet express = vendors();
            BitSet implied = vendors();
            BitSet disclosed = vendors();
            boolean restricts = random.nextInt(4) == 0;
            BitSet restricted = vendors();
            int purpose = 3 + random.nextInt(2);
            int type = random.nextInt(3);
            String core = bits(1, 6)
                    + bits(random.nextInt(), 32)
                    + "0".repeat(113)
                    + PURPOSE_4
                    + PURPOSE_4
                    + list(express, highestFirst)
                    + list(implied, highestFirst)
                    + (restricts
                            ? bits(1, 12) + bits(purpose, 6) + bits(type, 2) + list(restricted, highestFirst)
                            : bits(0, 12));
            boolean discloses = random.nextInt(4) == 0;
            String gpp =
                    "DBABDA~" + base64(core) + (discloses ? "." + base64("001" + list(disclosed, highestFirst)) : "");

            boolean free = !restricts || purpose != 4 || !restricted.get(VENDOR);
            boolean consent =
                    ((express.get(VENDOR) && (free || type == 1)) || (implied.get(VENDOR) && (free || type == 2)))
                            && (!discloses || disclosed.isEmpty() || disclosed.get(VENDOR));
            boolean used = Consents.segmentsAreUsed(market, "'gpp':'" + gpp + "','gpp_sid':[5]", "");
            assertThat(used && !consent).as(gpp).isFalse();
            consents += consent ? 1 : 0;
            missed += consent && !used ? 1 : 0;
        }
        assertThat(consents).isBetween(600, 2400);

        // A few strings are valid in two codings, and give consent in only one.
        assertThat(missed).isLessThan(consents / 200);
    }

    private BitSet vendors() {
        BitSet vendors = new BitSet();
        for (int runs = random.nextInt(6); runs > 0; runs--) {
            int first = 1 + random.nextInt(random.nextInt(4) == 0 ? 1200 : 50);
            vendors.set(first, first + 1 + random.nextInt(2) * random.nextInt(40));
        }
        return vendors;
    }

    private String list(BitSet vendors, boolean highestFirst) {
        int highest = Math.max(0, vendors.length() - 1);
        var text = new StringBuilder();
        if (random.nextInt(3) == 0) {
            for (int id = 1; id <= highest; id++) {
                text.append(vendors.get(id) ? '1' : '0');
            }
            return (highestFirst ? bits(highest, 16) + "0" : "0" + bits(highest, 16)) + text;
        }
        int ranges = 0;
        for (int last = 0, first; (first = vendors.nextSetBit(last + 1)) > 0; ranges++) {
            int end = vendors.nextClearBit(first) - 1;
            text.append(
                    end > first
                            ? "1" + fibonacci(first - last) + fibonacci(end - first)
                            : "0" + fibonacci(first - last));
            last = end;
        }
        return (highestFirst ? bits(highest, 16) : "") + "1" + bits(ranges, 12) + text;
    }

    static String fibonacci(int number) {
        List<Integer> weights = new ArrayList<>();
        for (int weight = 1, next = 2; weight <= number; next += weight, weight = next - weight) {
            weights.add(weight);
        }
        var code = new StringBuilder("1");
        int rest = number;
        for (int weight : weights.reversed()) {
            code.append(weight <= rest ? '1' : '0');
            rest -= weight <= rest ? weight : 0;
        }
        return code.reverse().toString();
    }

    static String bits(int value, int count) {
        String digits = Integer.toBinaryString(value);
        return "0".repeat(count - digits.length()) + digits;
    }

    static String base64(String bits) {
        byte[] bytes = new byte[Math.ceilDiv(bits.length(), 8)];
        for (int i = 0; i < bits.length(); i++) {
            bytes[i / 8] |= (byte) ((bits.charAt(i) - '0') << (7 - i % 8));
        }
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
