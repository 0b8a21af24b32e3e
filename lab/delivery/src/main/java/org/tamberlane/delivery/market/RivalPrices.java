package org.tamberlane.delivery.market;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/** How often the best rival bid has each price, in units of the table's own. Most auctions are out of reach at any of them. */
public final class RivalPrices {
    /** The share of auctions that the highest price wins. */
    private static final double REACH = 0.21;

    private static final int HIGHEST_INVENTED = 300;

    /** By price, the share of the auctions within reach that it wins. */
    private final double[] shares;

    private RivalPrices(double[] counts) {
        shares = counts.clone();
        Arrays.setAll(shares, price -> counts[price] + (price == 0 ? 0 : shares[price - 1]));
        double all = shares[shares.length - 1];
        Arrays.setAll(shares, price -> shares[price] / all);
    }

    /** Log-normal around 60, with a fifth of the auctions on multiples of ten, as floors are. */
    public static RivalPrices invented() {
        double[] counts = new double[HIGHEST_INVENTED + 1];
        for (int price = 1; price < counts.length; price++) {
            counts[price] = Math.exp(-Math.pow(Math.log(price / 60.0), 2) / 2) / price * (price % 10 == 0 ? 2.25 : 1);
        }
        return new RivalPrices(counts);
    }

    /** From CSV with a header, and a row for each whole price from 0 up: the price, and counts that are added together. */
    public static RivalPrices read(Path file) throws IOException {
        return new RivalPrices(Files.readAllLines(file).stream()
                .skip(1)
                .mapToDouble(row -> Arrays.stream(row.split(","))
                        .skip(1)
                        .mapToDouble(Double::parseDouble)
                        .sum())
                .toArray());
    }

    /** The lowest price that wins this share of the auctions within reach. */
    public int percentile(double share) {
        int found = Arrays.binarySearch(shares, share);
        return found < 0 ? -found - 1 : found;
    }

    public double winShare(int price) {
        return REACH * shares[price];
    }

    double draw(SplittableRandom random) {
        double share = random.nextDouble() / REACH;
        return share < 1 ? percentile(share) : Double.POSITIVE_INFINITY;
    }
}
