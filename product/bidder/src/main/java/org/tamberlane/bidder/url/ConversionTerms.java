package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Crid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.ShownBid;

/** What an advertiser says of a conversion. */
public record ConversionTerms(String ref, long valueNanoUsd) {
    /** Longer than any pixel's. */
    public static final int MOST_BODY_BYTES = 8_192;

    private static final BigDecimal MOST_DOLLARS = BigDecimal.valueOf(1_000_000_000);
    private static final Pattern DOLLARS = Pattern.compile("\\d{1,30}(?:\\.\\d{0,30})?|\\.\\d{1,30}");

    /** A pair of a form, or none. Some scripts send an empty object for no body. */
    private static final Pattern OF_FORM = Pattern.compile("[\\w.%+*\\[\\]-]++=.*|\\{}|");

    private static final Pattern QUERY_IN_PATH = Pattern.compile("(?i)[&;=]|%(?:3F|3B|26|3D)|/(?:ref|value)/[^/]*+/?$");

    /** As shops' plug-ins name it. */
    private static final String CURRENCY =
            "(?i:[\\w.-]{0,20}currency[\\w.-]{0,20}|(?:\\w{1,20}[_.-])?(?:curr?|ccy)(?:[_.-]?(?:code|iso|id))?)";

    private static final Pattern OTHER_CURRENCY = Pattern.compile("^" + CURRENCY + "=(?!(?i:usd)?$)");
    private static final Predicate<String> HIDES_TERM = Parameters.hiding("ref|value|" + CURRENCY);

    /**
     * From a request's target and its body, which may be a form. Each character stands for one byte.
     *
     * @throws IllegalArgumentException with the cause, for the sender
     */
    public static ConversionTerms read(String target, String body) {
        if (!Parameters.pairs(body.strip()).allMatch(OF_FORM.asMatchPredicate())) {
            throw new IllegalArgumentException("ref and value go in the query, or in a URL-encoded form");
        }
        int query = target.indexOf('?');
        if (QUERY_IN_PATH
                .matcher(query < 0 ? target : target.substring(0, query))
                .find()) {
            throw new IllegalArgumentException("the query must start with a question mark that is not escaped");
        }
        String all = (query < 0 ? "" : target.substring(query + 1)) + "&" + body.strip();
        var terms =
                new ConversionTerms(only("ref", all), nanoUsd(only("value", all).strip()));
        if (Parameters.pairs(all).anyMatch(HIDES_TERM)) {
            throw new IllegalArgumentException(
                    "ref and value must be in lower case, with a plain ampersand between parameters");
        }
        if (Parameters.pairs(all).anyMatch(OTHER_CURRENCY.asPredicate())) {
            throw new IllegalArgumentException("currency must be USD, so convert the value to dollars first");
        }
        return terms;
    }

    /** Hashed with the bid's id, so that the ledger holds no order's number, and can't link two bids by one. */
    public Notice of(ShownBid bid) {
        byte[] hash = Crid.sha256().digest((bid.id() + " " + ref).getBytes(ISO_8859_1));
        return bid.conversion(ByteBuffer.wrap(hash).getLong(), valueNanoUsd);
    }

    private static String only(String name, String query) {
        List<String> values = Parameters.named(name, query).distinct().toList();
        if (values.size() > 1) {
            throw new IllegalArgumentException(name + " is given twice");
        }
        return values.isEmpty() ? "" : values.getFirst();
    }

    /** A script's sum can have any number of decimals, so it is rounded. */
    private static long nanoUsd(String dollars) {
        if (dollars.isEmpty()) {
            return 0;
        }
        if (!DOLLARS.matcher(dollars).matches() || new BigDecimal(dollars).compareTo(MOST_DOLLARS) > 0) {
            throw new IllegalArgumentException("value must be dollars from 0 to " + MOST_DOLLARS + ", such as 19.99");
        }
        return new BigDecimal(dollars)
                .movePointRight(9)
                .setScale(0, RoundingMode.HALF_EVEN)
                .longValueExact();
    }
}
