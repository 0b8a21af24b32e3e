package org.tamberlane.bidder.browser;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.privacy.PrivacySignals;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.bidder.settings.CookieSettings;
import org.tamberlane.bidder.url.Parameters;
import org.tamberlane.bidder.url.PrivacyHeaders;
import org.tamberlane.campaign.Macro;
import org.tamberlane.http.framing.Request;

/** Judges a browser's call by the privacy rules of bid requests, and reads or makes its id. Belongs to one thread. */
public final class Visitors {
    private static final String COOKIE = "tamberlane_id";
    private static final int ID_BYTES = 16;

    /** Under the 13 months that European regulators allow, and the 400 days that browsers do. */
    private static final Duration COOKIE_LIFE = Duration.ofDays(390);

    private static final Pattern SENT_ID =
            Pattern.compile("(?:^|[;,])\\s*+" + COOKIE + "=(?!0++\\b)([0-9a-f]{" + 2 * ID_BYTES + "})\\s*+(?:[;,]|$)");

    /** The privacy parameters' names. */
    static final String SIGNALS = "(?:gdpr|gdpr_consent|us_privacy|gpp|gpp_sid)";

    private static final Predicate<String> HIDES_SIGNAL = Parameters.hiding(SIGNALS);

    private final SecureRandom random = new SecureRandom();
    private final Context context = new Context();
    private final Effort effort = new Effort();

    /**
     * Null if the call's signals forbid the use of an id. Of its query, only the privacy parameters are read.
     *
     * @param makesProfile the id will be filed with what its user has done, which needs a consent of its own
     */
    public @Nullable Visitor of(Request request, CookieSettings settings, boolean makesProfile) {
        readSignals(request, context.privacy);
        context.privacy.makesProfile = makesProfile;
        context.applyPrivacy(settings.privacy());
        if (!context.allowsPersonalData()) {
            return null;
        }
        Matcher sent = SENT_ID.matcher(Objects.requireNonNullElse(request.foldedHeader("cookie"), ""));
        if (sent.find()) {
            return new Visitor(sent.group(1), null);
        }
        var bytes = new byte[ID_BYTES];
        random.nextBytes(bytes);
        String id = HexFormat.of().formatHex(bytes);
        String domain = settings.domain() == null ? "" : "; Domain=" + settings.domain();
        return new Visitor(
                id,
                COOKIE + "=" + id + domain + "; Path=/; Max-Age=" + COOKIE_LIFE.toSeconds()
                        + "; Secure; HttpOnly; SameSite=None");
    }

    /** What a consent macro becomes for the last call. */
    String valueOf(Macro macro) {
        var out = new Output.Plain();
        context.macros.write(macro, out);
        return new String(out.bytes(), 0, out.length(), US_ASCII);
    }

    private void readSignals(Request request, PrivacySignals signals) {
        String target = request.target();
        String query = target.substring(target.indexOf('?') + 1);
        signals.clear();
        effort.allow(Long.MAX_VALUE); // A head's limit bounds it.
        signals.forbidIf(PrivacyHeaders.optsOut(request, "sec-gpc") || PrivacyHeaders.optsOut(request, "dnt"));
        signals.forbidIf(Parameters.pairs(query).anyMatch(HIDES_SIGNAL));
        read("gdpr", query, value -> {
            signals.gdprAffirmed |= value.equals("1") || value.equals("true");
            signals.gdprDenied |= value.equals("0") || value.equals("false");
            signals.forbidIf(!value.matches("[01]|true|false"));
        });
        read("gdpr_consent", query, value -> signals.addConsent(Text.of(value), effort));
        read("us_privacy", query, value -> signals.addUsPrivacy(Text.of(value)));
        read("gpp", query, value -> signals.addGpp(Text.of(value), effort));
        read("gpp_sid", query, value -> {
            for (String section : Splitter.on(',').trimResults().split(value)) {
                Integer id = Ints.tryParse(section);
                signals.forbidIf(id == null);
                signals.addGppSection(id == null ? 0 : id);
            }
        });
    }

    /** An empty value is what a page leaves of a signal that it lacks. */
    private static void read(String name, String query, Consumer<String> reader) {
        Parameters.named(name, query).filter(value -> !value.isEmpty()).forEach(reader);
    }
}
