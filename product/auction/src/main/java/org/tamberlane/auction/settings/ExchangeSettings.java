package org.tamberlane.auction.settings;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.ExchangeRules;

/** How one exchange differs from another in what it sends and expects. Immutable. */
public final class ExchangeSettings {
    public static final int DEFAULT_TMAX_MILLIS = 80;

    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final String name;
    private final @Nullable String seat;
    private final @Nullable String bidExt;
    private final int defaultTmaxMillis;
    private final boolean finalLosses;
    private final PriceFormat price;
    private final PrivacyTerms privacy;
    private final OwnCodes ownCodes;
    private final ExchangeRules rules;

    // Worked out once, as every request or bid needs them.
    private final long nameKey;
    private final long seatKey;
    private final String currencyCode;
    private final Text nameText;
    private final @Nullable Text seatText;
    private final List<ExtMember> extMembers;

    /**
     * Throws {@link IllegalArgumentException} for settings that no bid could be made under.
     *
     * @param name what campaigns call it in their targeting
     * @param seat our seat there, or null if it gave us none
     * @param bidExt a JSON object sent as every bid's {@code ext}, or null
     * @param defaultTmaxMillis stands in for a missing {@code tmax}
     * @param finalLosses whether a loss notice rules out a later win, in which case bids carry {@code lurl}
     */
    public ExchangeSettings(
            String name,
            @Nullable String seat,
            @Nullable String bidExt,
            int defaultTmaxMillis,
            boolean finalLosses,
            PriceFormat price,
            PrivacyTerms privacy,
            OwnCodes ownCodes,
            ExchangeRules rules) {
        if (defaultTmaxMillis <= 0) {
            throw new IllegalArgumentException("the default tmax must be positive");
        }
        if (bidExt != null) {
            requireObject(bidExt);
        }
        this.name = name;
        this.seat = seat;
        this.bidExt = bidExt;
        this.defaultTmaxMillis = defaultTmaxMillis;
        this.finalLosses = finalLosses;
        this.price = price;
        this.privacy = privacy;
        this.ownCodes = ownCodes;
        this.rules = rules;
        nameKey = Kind.EXCHANGE.key(name);
        seatKey = seat == null ? Kind.NO_KEY : Kind.SEAT.key(seat);
        currencyCode = Currencies.code(rules.currency());
        nameText = Text.of(name);
        seatText = seat == null ? null : Text.of(seat);
        extMembers = ExtMember.allOf(bidExt == null ? "" : bidExt);
    }

    /** An exchange that follows the specification and needs no seat. */
    public static ExchangeSettings standard(String name, boolean finalLosses) {
        return new ExchangeSettings(
                name,
                null,
                null,
                DEFAULT_TMAX_MILLIS,
                finalLosses,
                PriceFormat.STANDARD,
                PrivacyTerms.DEFAULT,
                OwnCodes.NONE,
                ExchangeRules.STANDARD);
    }

    public ExchangeSettings withPrivacy(PrivacyTerms terms) {
        return new ExchangeSettings(name, seat, bidExt, defaultTmaxMillis, finalLosses, price, terms, ownCodes, rules);
    }

    public ExchangeSettings withOwnCodes(OwnCodes codes) {
        return new ExchangeSettings(name, seat, bidExt, defaultTmaxMillis, finalLosses, price, privacy, codes, rules);
    }

    public ExchangeSettings withRules(ExchangeRules others) {
        return new ExchangeSettings(
                name, seat, bidExt, defaultTmaxMillis, finalLosses, price, privacy, ownCodes, others);
    }

    public ExchangeRules rules() {
        return rules;
    }

    public String name() {
        return name;
    }

    public int defaultTmaxMillis() {
        return defaultTmaxMillis;
    }

    public boolean finalLosses() {
        return finalLosses;
    }

    public PriceFormat price() {
        return price;
    }

    public PrivacyTerms privacy() {
        return privacy;
    }

    public OwnCodes ownCodes() {
        return ownCodes;
    }

    public String currencyCode() {
        return currencyCode;
    }

    public long nameKey() {
        return nameKey;
    }

    public long seatKey() {
        return seatKey;
    }

    /** Not to be changed, nor are the two below. */
    public Text nameText() {
        return nameText;
    }

    public @Nullable Text seat() {
        return seatText;
    }

    public List<ExtMember> bidExt() {
        return extMembers;
    }

    private static void requireObject(String bidExt) {
        JsonNode parsed;
        try {
            parsed = JSON.readTree(bidExt);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the bid ext is not JSON: " + e.getOriginalMessage(), e);
        }
        if (!parsed.isObject()) {
            throw new IllegalArgumentException("the bid ext must be a JSON object");
        }
    }
}
