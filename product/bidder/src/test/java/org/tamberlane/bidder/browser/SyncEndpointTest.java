package org.tamberlane.bidder.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.settings.CookieSettings;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.KnownHeads;
import org.tamberlane.http.framing.RequestReader;

class SyncEndpointTest {
    private static final String ID = "0123456789abcdef0123456789abcdef";
    private static final String COOKIE = "Cookie: a=b; tamberlane_id=" + ID + "; c=d\r\n";
    private static final String URL = "https://x.example/m?id=${TAMBERLANE_USER_ID}"
            + "&g=${GDPR}&c=${GDPR_CONSENT_42}&u=${US_PRIVACY}&p=${GPP_STRING_42}&s=${GPP_SID}";

    private final SyncEndpoint endpoint = new SyncEndpoint(new Visitors(), new Meters(new PrometheusRegistry()));

    @Test
    void aNewBrowserGetsAnIdOfItsOwnAndTakesItToTheExchange() throws Exception {
        String answer = call("GET /sync/x", "");
        String id = answer.replaceAll("(?s).*tamberlane_id=(\\p{XDigit}{32});.*", "$1");

        assertThat(answer)
                .startsWith("HTTP/1.1 302 ")
                .contains("Location: https://x.example/m?id=" + id + "&g=&c=&u=&p=&s=\r\n", "no-store")
                .contains("Domain=ads.example;", "Path=/;", "Secure;", "SameSite=None\r\n");
        assertThat(call("GET /sync/x", "")).doesNotContain(id);
    }

    @Test
    void aKnownBrowserKeepsItsId() throws Exception {
        assertThat(call("GET /sync/x", COOKIE)).contains("id=" + ID + "&").doesNotContain("Set-Cookie");
    }

    @Test
    void everyLineOfAHeaderIsRead() throws Exception {
        for (String cookies :
                new String[] {"Cookie: a=b\r\n" + COOKIE, "Cookie: a=b, tamberlane_id=" + ID + ", c=d\r\n"}) {
            assertThat(call("GET /sync/x", cookies)).contains("id=" + ID + "&").doesNotContain("Set-Cookie");
        }
        assertThat(call("GET /sync/x", "DNT: 0\r\ndnt: 1\r\n")).startsWith("HTTP/1.1 204 ");
        assertThat(call("GET /sync/x", "DNT: 0\r\ndnt: 0\r\n")).startsWith("HTTP/1.1 302 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tamberlane_id=<b>", "xtamberlane_id=" + ID, "tamberlane_id=" + ID + "0"})
    void aCookieThatWeDidNotSetIsReplaced(String cookie) throws Exception {
        assertThat(call("GET /sync/x", "Cookie: " + cookie + "\r\n"))
                .contains("Set-Cookie")
                .doesNotContain(ID, "<b>");
    }

    @Test
    void signalsArePassedOnAsTextAndNothingElseIs() throws Exception {
        String query =
                "?gdpr=0&gdpr_consent=a%0D%0Ab%26$1&us_privacy=1YNN&gpp=&gpp_sid=-1&redirect=https://evil.example";
        assertThat(call("GET /sync/x" + query, COOKIE))
                .contains("?id=" + ID + "&g=0&c=a%0D%0Ab%26%241&u=1YNN&p=&s=-1\r\n")
                .doesNotContain("evil");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gdpr=1                   |
            gdpr=0&gdpr=1            |
            gdpr=${GDPR}             |
            gdpr_consent=unreadable  |
            a=b&amp;us_privacy=1YYN  |
            gpp_sid=7                |
            gpp_sid=seven            |
            gpp=unreadable           |
            GDPR=1                   |
            gdpr=0&US_Privacy=1YYN   |
            cb=17?gdpr=1             |
            cb=17;us_privacy=1YYN    |
            gdpr%3D1                 |
            gdpr=0                   | Sec-GPC: 1
            gdpr=0                   | DNT: 1
            gdpr=0                   | Sec-GPC: 0, 1
            gdpr=0                   | Sec-GPC: true
            cb=1&amp%3Bgdpr=1        |
            cb=1%26gdpr%3D1          |
            cb=1&%20gdpr=1           |
            """)
    void anOptOutOrAnUnreadableSignalGetsNoCookieAndNoRedirect(String query, String header) throws Exception {
        for (String cookie : new String[] {"", COOKIE}) {
            assertThat(call("GET /sync/x?" + query, cookie + (header == null ? "" : header + "\r\n")))
                    .startsWith("HTTP/1.1 204 ")
                    .doesNotContain("Set-Cookie", "Location");
        }
        assertThat(call("GET /sync/x", "")).as("the next browser's").startsWith("HTTP/1.1 302 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cb=17", "my_gdpr=1", "gdpr_pd=1", "r=https%3A%2F%2Fx.example%3Fgdpr%3D1&gdpr=0"})
    void anExchangesOwnParametersAreNoSignals(String query) throws Exception {
        assertThat(call("GET /sync/x?" + query, "")).startsWith("HTTP/1.1 302 ");
    }

    @ParameterizedTest
    @CsvSource({"GET /sync/y, 404", "POST /sync/x, 405", "HEAD /prefix/sync/x/, 302"})
    void otherCalls(String line, int status) throws Exception {
        assertThat(call(line, "")).startsWith("HTTP/1.1 " + status);
    }

    private String call(String line, String headers) throws Exception {
        byte[] bytes = (line + " HTTP/1.1\r\n" + headers + "Content-Length: 0\r\n\r\n").getBytes(ISO_8859_1);
        var reader = new RequestReader(1 << 20, new Gunzip(), new KnownHeads());
        reader.feed(bytes, 0, bytes.length);
        var settings = new CookieSettings(new PrivacyTerms(42, false), "ads.example", Map.of("x", URL));
        String exchange = Target.parse(reader.peek().target()).name();
        return new String(endpoint.answer(exchange, reader.peek(), settings).bytes(false), ISO_8859_1);
    }
}
