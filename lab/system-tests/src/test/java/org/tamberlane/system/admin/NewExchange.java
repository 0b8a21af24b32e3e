package org.tamberlane.system.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** What an engineer tries on an exchange that was connected by settings alone, and that encrypts its prices. */
public record NewExchange(String bidUrl) {
    static final String NAME = "ssp";

    private static final byte[] ENCRYPTION_KEY = "an encryption key for this test.".getBytes(US_ASCII);
    private static final byte[] INTEGRITY_KEY = "the integrity key for this test.".getBytes(US_ASCII);
    private static final String AUDIO = "\"audio\": {\"mimes\": [\"audio/mp4\"]}";

    /** Writes the file for {@code --exchanges}, and the keys that it names. */
    public static Path settings(Path dir) throws IOException {
        Files.write(dir.resolve("encryption"), Base64.getUrlEncoder().encode(ENCRYPTION_KEY));
        Files.write(dir.resolve("integrity"), Base64.getUrlEncoder().encode(INTEGRITY_KEY));
        return Files.writeString(dir.resolve("exchanges.yaml"), """
                - name: ssp
                  bid_ext: {billing_id: 123}
                  price_macro: "%%WINNING_PRICE%%"
                  price_unit: impression_micros
                  price_encryption: {encryption_key_file: encryption, integrity_key_file: integrity}
                """);
    }

    /** One campaign for each format, a deal and a list of the greatest length. Each bids $10. */
    static String campaigns() {
        String sites = IntStream.range(0, 100_000)
                .mapToObj("\"site%d.example\""::formatted)
                .collect(Collectors.joining(","));
        return campaign("video", "", """
                        "type": "video", "mimes": ["video/mp4"], "duration": 15, "protocol": 3, \
                        "markup": "<Impression><![CDATA[${TAMBERLANE_BILLING_URL}]]></Impression>\"""")
                + campaign("audio", "", """
                        "type": "audio", "mimes": ["audio/mp4"], "duration": 15, "protocol": 9, "markup": "<VAST/>\"""")
                + campaign("native", "", """
                        "type": "native", "assets": [{"type": "title", "text": "Sale"}]""")
                + campaign("deal", "\"deals\": [\"D1\"]", """
                        "type": "banner", "sizes": ["728x90"], "markup": "ad\"""")
                + campaign("listed", "\"properties\": [" + sites + "]", """
                        "type": "banner", "sizes": ["160x600"], "markup": "ad\"""");
    }

    /** Wins an impression of each campaign at a CPM of $2; the audio one counts for 2.5. */
    void winsEveryFormat() throws Exception {
        JsonNode video = awaitBid("\"video\": {\"mimes\": [\"video/mp4\"], \"protocols\": [3]}");
        assertThat(video.at("/ext/billing_id").asInt()).isEqualTo(123);
        assertThat(video.get("adm").asText())
                .isEqualTo("<Impression><![CDATA[" + video.get("burl").asText() + "]]></Impression>");

        JsonNode audio = awaitBid(AUDIO + ", \"qty\": {\"multiplier\": 2.5}");

        JsonNode nativeAd = awaitBid("""
                "native": {"request": {"assets": [{"id": 5, "required": 1, "title": {"len": 90}}]}}""");
        assertThat(nativeAd.get("adm").asText()).contains("{\"id\":5,\"title\":{\"text\":\"Sale\"}}");

        JsonNode deal = awaitBid("""
                "banner": {"w": 728, "h": 90}, "pmp": {"deals": [{"id": "D1", "at": 3, "bidfloor": 4}]}""");
        assertThat(deal.get("dealid").asText()).isEqualTo("D1");
        assertThat(deal.get("price").decimalValue()).isEqualByComparingTo("4");

        String tall = request("\"banner\": {\"w\": 160, \"h\": 600}");
        JsonNode listed = Http.awaitBid(bidUrl, tall);
        assertThat(Http.bid(bidUrl, tall.replace("site99999", "site100000"))).isEmpty();

        for (JsonNode bid : new JsonNode[] {video, audio, nativeAd, deal, listed}) {
            Http.win(bid, encrypted(2_000));
        }
    }

    void winsWhatNeverCharges() throws Exception {
        Http.win(awaitBid(AUDIO), "AUDIT");
        Http.win(Http.awaitBid(bidUrl, request(AUDIO).replace("\"tmax\"", "\"test\": 1, \"tmax\"")), encrypted(2_000));
    }

    void sendsGzipInChunksAfterExpect() throws Exception {
        var body = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(body)) {
            gzip.write(request(AUDIO).getBytes(UTF_8));
        }
        var request = HttpRequest.newBuilder(URI.create(bidUrl))
                .header("Content-Encoding", "gzip")
                .expectContinue(true)
                .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body.toByteArray())));
        TestCluster.await(
                "a bid on a compressed request",
                Duration.ofSeconds(60),
                () -> Http.send(request).body().contains("\"cid\":\"audio\""));
    }

    void getsAStatusForEachMistake() throws Exception {
        assertThat(Http.post(bidUrl, "{").statusCode()).isEqualTo(400);
        assertThat(Http.post(bidUrl + "x", request(AUDIO)).statusCode()).isEqualTo(401);
        assertThat(Http.get(URI.create(bidUrl).resolve("/win/x?price=1").toString())
                        .statusCode())
                .isEqualTo(403);
        assertThat(Http.post(bidUrl.replace(NAME, "other"), request(AUDIO)).statusCode())
                .isEqualTo(404);
        assertThat(Http.get(bidUrl).statusCode()).isEqualTo(405);
    }

    private JsonNode awaitBid(String impFields) throws Exception {
        return Http.awaitBid(bidUrl, request(impFields));
    }

    private static String request(String impFields) {
        return """
                {"id": "r", "tmax": 5000, "imp": [{"id": "1", %s}], "site": {"domain": "site99999.example"}}""".formatted(impFields);
    }

    private static String campaign(String id, String targeting, String creativeFields) {
        return """
                {"id": "%s", "advertiser": "beta", "daily_budget": "100", "bid_cpm": "10", "pacing": "asap", \
                "targeting": {%s}, "creatives": [{"id": "c", "domain": "beta.example", %s}]}
                """.formatted(id, targeting, creativeFields);
    }

    public static String encrypted(long micros) throws GeneralSecurityException {
        byte[] nonce = "sixteen bytes...".getBytes(US_ASCII);
        byte[] signed = ByteBuffer.allocate(24).putLong(micros).put(nonce).array();
        ByteBuffer price = ByteBuffer.allocate(28)
                .put(nonce)
                .putLong(micros ^ hmac(ENCRYPTION_KEY, nonce).getLong())
                .putInt(hmac(INTEGRITY_KEY, signed).getInt());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(price.array());
    }

    private static ByteBuffer hmac(byte[] key, byte[] text) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA1");
        mac.init(new SecretKeySpec(key, "HmacSHA1"));
        return ByteBuffer.wrap(mac.doFinal(text));
    }
}
