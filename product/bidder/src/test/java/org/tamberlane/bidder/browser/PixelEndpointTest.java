package org.tamberlane.bidder.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.settings.CookieSettings;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.token.PixelNames;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.KnownHeads;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.node.config.Secret;

class PixelEndpointTest {
    private static final String KEY = "the user key";
    private static final String ID = "0123456789abcdef0123456789abcdef";
    private static final String COOKIE = "Cookie: tamberlane_id=" + ID + "\r\n";
    private static final long PIXEL = -42;
    private static final String PATH = "/pixel/" + new PixelNames(KEY).sign(PIXEL);

    private final List<Addition> added = new ArrayList<>();
    private final PixelEndpoint endpoint = new PixelEndpoint(
            new Visitors(),
            (addition, _, _) -> added.add(Addition.of(addition)),
            () -> 7,
            new Meters(new PrometheusRegistry()));
    private Secret key = Secret.of(KEY);

    @Test
    void itAddsTheHashOfTheCookiesIdOnceTheBrowserHasReturnedIt() throws Exception {
        assertThat(call("GET " + PATH + "?gdpr=0&amp;us_privacy=1YNN&gpp=", COOKIE))
                .startsWith("HTTP/1.1 204 ")
                .contains("no-store")
                .doesNotContain("Set-Cookie");
        String first = call("GET /prefix" + PATH + "?gdpr=0", "");
        assertThat(first).startsWith("HTTP/1.1 302 ").contains("Location: ?gdpr=0&again=1\r\n", "no-store");
        String id = first.replaceAll("(?s).*tamberlane_id=(\\p{XDigit}{32});.*", "$1");
        assertThat(call("GET /prefix" + PATH + "?gdpr=0&again=1", "Cookie: tamberlane_id=" + id + "\r\n"))
                .startsWith("HTTP/1.1 204 ");

        var hasher = new UserHasher(KEY);
        assertThat(added)
                .containsExactly(new Addition(PIXEL, hasher.hash(ID), 7), new Addition(PIXEL, hasher.hash(id), 7));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gdpr=1                  |
            gdpr=${GDPR}            |
            gdpr_consent=unreadable |
            us_privacy=1YYN         |
            gpp_sid=7               |
            gpp=unreadable          |
            gdpr=0                  | Sec-GPC: 1
            gdpr=0                  | DNT: 1
            cb=1%26gdpr%3D1         |
            gdpr=0                  | Sec-Purpose: prefetch
            """)
    void anOptOutOrAPrefetchAddsNobodyAndSetsNothing(String query, String header) throws Exception {
        for (String cookie : List.of("", COOKIE)) {
            assertThat(call("GET " + PATH + "?" + query, cookie + (header == null ? "" : header + "\r\n")))
                    .startsWith("HTTP/1.1 204 ")
                    .doesNotContain("Set-Cookie");
        }
        assertThat(added).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"?cb=1", "?ord=[timestamp]&gdpr=0", "?0.8237", "?gdpr=0&amp;bust=1736533461"})
    void aCacheBusterIsPassedOver(String query) throws Exception {
        assertThat(call("GET " + PATH + query, COOKIE)).startsWith("HTTP/1.1 204 ");
        assertThat(added).hasSize(1);
    }

    @Test
    void aBrowserThatDropsTheCookieIsRedirectedOnceAndNeverAdded() throws Exception {
        assertThat(call("GET " + PATH, "")).contains("Location: ?again=1\r\n");
        assertThat(call("GET " + PATH + "?again=1", ""))
                .startsWith("HTTP/1.1 204 ")
                .doesNotContain("Set-Cookie");
        assertThat(added).isEmpty();
    }

    @Test
    void aPrerenderedPageAddsItsVisitorSinceItAsksNoSecondTime() throws Exception {
        call("GET " + PATH, COOKIE + "Sec-Purpose: prefetch;prerender\r\n");
        assertThat(added).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1", "3, 0", "4, 0"})
    void itNeedsConsentToTheMakingOfAProfile(int refusedPurpose, int additions) throws Exception {
        String purposes = new StringBuilder("1111").replace(refusedPurpose - 1, refusedPurpose, "0") + "0".repeat(20);
        String ofCmp = "000010" + "0".repeat(72) + "000000001010" + "0".repeat(42) + "0001001" + "0".repeat(13);
        String vendor42 = "0000000000101010" + "0".repeat(42) + "1";
        String bits = ofCmp + purposes + "0".repeat(37) + vendor42 + "0".repeat(32);
        var core = new byte[Math.ceilDiv(bits.length(), 8)];
        for (int at = bits.indexOf('1'); at >= 0; at = bits.indexOf('1', at + 1)) {
            core[at / 8] |= (byte) (0x80 >> (at % 8));
        }
        String consent = Base64.getUrlEncoder().withoutPadding().encodeToString(core);

        call("GET " + PATH + "?gdpr=1&gdpr_consent=" + consent, COOKIE);
        assertThat(added).hasSize(additions);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "/", "/x", ";a", "?gpdr=1", "?gdpr=0&user=ann", "?gdpr", "&gdpr=1", "%3Fgdpr=1"})
    void anyOtherAdditionToTheAddressIsRefused(String more) throws Exception {
        assertRefused(PATH + more);
    }

    @Test
    void soIsAnyChangeOfItsNameAndAnotherFleetsPixel() throws Exception {
        for (int at = "/pixel/".length(); at < PATH.length(); at++) {
            assertRefused(PATH.substring(0, at) + (PATH.charAt(at) == '0' ? '1' : '0') + PATH.substring(at + 1));
            assertRefused(PATH.substring(0, at));
        }
        key = Secret.of("another");
        assertRefused(PATH);
        key = null;
        assertRefused(PATH);
    }

    @Test
    void onlyAGetAdds() throws Exception {
        assertThat(call("HEAD " + PATH, COOKIE)).startsWith("HTTP/1.1 204 ");
        assertThat(call("POST " + PATH, COOKIE)).startsWith("HTTP/1.1 405 ");
        assertThat(added).isEmpty();
    }

    private void assertRefused(String target) throws Exception {
        assertThat(call("GET " + target, ""))
                .as(target)
                .startsWith("HTTP/1.1 403 ")
                .doesNotContain("Set-Cookie");
        assertThat(added).isEmpty();
    }

    private String call(String line, String headers) throws Exception {
        byte[] bytes = (line + " HTTP/1.1\r\n" + headers + "Content-Length: 0\r\n\r\n").getBytes(ISO_8859_1);
        var reader = new RequestReader(1 << 20, new Gunzip(), new KnownHeads());
        reader.feed(bytes, 0, bytes.length);
        var settings = new CookieSettings(new PrivacyTerms(42, false), null, Map.of(), key);
        String name = Target.parse(reader.peek().target()).name();
        return new String(endpoint.answer(name, reader.peek(), settings).bytes(false), ISO_8859_1);
    }
}
