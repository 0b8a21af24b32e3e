package org.tamberlane.bidder.notice;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.notice.PriceCipher;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.notice.PriceUnit;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.StatedPrice;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.Token;

class NoticeUrlsTest {
    // Google's published example.
    private static final PriceCipher GOOGLES_KEYS = new PriceCipher(
            "skU7Ax_NL5pPAFyKdkfZjZz2-VhIN8bjj1rVFOaJ_5o=", "arO23ykdNqUQ5LEoQ0FVmPkBd7xB5CO89PDZlSjpFxo=");
    private static final String GOOGLES_100 = "YWJjMTIzZGVmNDU2Z2hpN7fhCuPemCce_6msaw";

    private final NoticeUrls urls = new NoticeUrls(Samples.SETTINGS);
    private final Bid bid = Samples.bid(1, "plain", 1_000_000);

    @ParameterizedTest
    @CsvSource({
        "1.25, WIN, 1250000",
        "0, UNPRICED_WIN, 0",
        "9, WIN, 9000000",
        "MS4yNQ==, WIN, 1250000",
        "MS4yNQ%3D%3D, WIN, 1250000",
        "MS4yNQ, WIN, 1250000",
        "MS4yN, UNPRICED_WIN, 2500000",
        "NULL, UNPRICED_WIN, 2500000",
        "1.25&added=1, WIN, 1250000",
        "1.25?cb=123, WIN, 1250000",
        "1.25;ord=[timestamp], WIN, 1250000",
        "1.25%3Fcb%3D123, WIN, 1250000",
        "1.25&amp;price=9, WIN, 1250000",
        "1.25/, WIN, 1250000",
        "1.25%26cb=1, WIN, 1250000",
        "1.25&r=https%3A%2F%2Fx%2F%3Fqty%3D5, WIN, 1250000",
        "1.25&r=https://x/?a;qty=5, WIN, 1250000",
        "1.25&qty=5, WIN, 1250000",
        "1.25#top, WIN, 1250000",
        "1.25;scan=1, WIN, 1250000",
        "'1,25', UNPRICED_WIN, 2500000",
        "?cb=123, UNPRICED_WIN, 2500000",
        "'', UNPRICED_WIN, 2500000",
        "${AUCTION_PRICE}, UNPRICED_WIN, 2500000",
        "%24%7BAUCTION_PRICE%7D, UNPRICED_WIN, 2500000",
        "-1, UNPRICED_WIN, 2500000",
        "a/b?c, UNPRICED_WIN, 2500000",
    })
    void pricesAWin(String price, Notice.Kind kind, long costNanoUsd) {
        assertThat(read(urls, winUrl(bid, price))).isEqualTo(new Notice(kind, bid, costNanoUsd, 0));
    }

    @Test
    void aForeignWinCostsItsBillTimesItsRateRoundedUpOnce() {
        var random = new Random(1);
        for (int i = 0; i < 3000; i++) {
            BigDecimal rate = BigDecimal.valueOf(random.nextLong(1L << 26, 1L << random.nextInt(27, 49)), 12);
            BigDecimal quantity = BigDecimal.valueOf(i % 2 == 0 ? 1_000_000 : random.nextLong(1, 90_000_000), 6);
            long bidNanos = random.nextLong(1000, 1L << random.nextInt(20, 46));
            BigDecimal price = BigDecimal.valueOf(i % 3 == 0 ? bidNanos : random.nextLong(1, bidNanos), 9);
            BigDecimal mostBilled = BigDecimal.valueOf(bidNanos, 3).multiply(quantity);
            Token token = Token.of(bid, 0);
            token.setAmounts(
                    roundedUp(mostBilled.multiply(rate)),
                    quantity.unscaledValue().longValue());
            token.set(BidField.CURRENCY, Currencies.of("EUR"));
            token.set(BidField.FOREIGN_COST, roundedUp(mostBilled));
            token.ratePicoUsd = rate.unscaledValue().longValue();
            var out = new JsonOutput();
            urls.writeWin(token, PriceFormat.STANDARD, out);

            var win = (Notice) read(
                    urls,
                    out.toString()
                            .replace("${AUCTION_PRICE}", price.toPlainString())
                            .replace("${AUCTION_MULTIPLIER}", quantity.toPlainString()));

            BigDecimal billed = price.movePointRight(6).multiply(quantity);
            assertThat(win.billedNanos()).isEqualTo(roundedUp(billed));
            assertThat(win.costNanoUsd()).as("%s at %s", billed, rate).isEqualTo(roundedUp(billed.multiply(rate)));
        }
    }

    /** The first bids have the default settings, which have since changed. */
    @ParameterizedTest
    @CsvSource({
        "encrypted, CPM, 0.5",
        "renamed, CPM, 0.5",
        "plain, CPM_MICROS, 500000",
        "plain, IMPRESSION_MICROS, 500",
        "renamed, IMPRESSION, 0.0005"
    })
    void aPriceIsReadAsItsBidAskedForIt(String exchange, PriceUnit unit, String price) {
        Bid open = Samples.bid(1, exchange, 1_000_000);
        assertThat(read(urls, winUrl(open, new PriceFormat("${P}", unit, null)).replace("${P}", price)))
                .isEqualTo(new Notice(Notice.Kind.WIN, open, 500_000, 0));
    }

    @Test
    void aScanIsNotChargedAfterItsMacroHasLeftTheSettings() {
        String url = winUrl(bid, new PriceFormat("${P}", PriceUnit.CPM, null, "${V}"));
        assertThat(read(urls, url.replace("${P}", "1").replace("${V}", "1"))).isEqualTo(NoticeOutcome.NOT_BILLABLE);
    }

    @Test
    void aBidThatAskedForAnEncryptedPriceTakesNoPlainOne() {
        assertThat(read(urls, winUrl(bid, Samples.ENCRYPTED).replace("${P}", "1")))
                .isEqualTo(new Notice(Notice.Kind.UNPRICED_WIN, bid, 2_500_000, 0));
    }

    @ParameterizedTest
    @CsvSource({"encrypted,", "encrypted, ${V}", "removed,"})
    void aPriceIsReadWithTheKeysOfItsBidThoughTheyHaveBeenReplaced(String exchange, String scanMacro) {
        assertThat(((Notice) read(urls, underGooglesKeys(1, exchange, scanMacro))).costNanoUsd())
                .isEqualTo(100_000);
    }

    /** The exchange encrypts with Google's pair, which is the first or the second in the settings. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherOfTwoPairsOfKeysReadsAPriceAndStillDoesOnceBothAreGone(boolean usedPairIsFirst) {
        List<PriceCipher> pairs = List.of(GOOGLES_KEYS, new PriceCipher("Q".repeat(43), "U".repeat(43)));
        var format = new PriceFormat(
                "${P}", PriceUnit.IMPRESSION_MICROS, PriceCipher.anyOf(usedPairIsFirst ? pairs : pairs.reversed()));
        assertThat(format.read(GOOGLES_100.getBytes(US_ASCII), 0, GOOGLES_100.length()))
                .isEqualTo(100_000_000);

        String url = winUrl(Samples.bid(1, "encrypted", 1_000_000), format).replace("${P}", GOOGLES_100);
        assertThat(((Notice) read(urls, url)).costNanoUsd()).isEqualTo(100_000);
    }

    /** Under one pad, whoever knew one pair could work out the other. */
    @Test
    void eachPairIsSealedUnderAPadOfItsOwn() {
        var twice = new PriceFormat("${P}", PriceUnit.CPM, PriceCipher.anyOf(List.of(GOOGLES_KEYS, GOOGLES_KEYS)));
        assertThat(winUrl(bid, twice).replace(";end", "").split(";seal=", -1))
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    /** Keys may have been replaced because they leaked. */
    @Test
    void theKeysOfOneBidSetNoOthersPrice() {
        String[] old = underGooglesKeys(1, "encrypted", null).split(";seal=", -1);
        String[] other = underGooglesKeys(2, "encrypted", null).split(";seal=", -1);

        for (String seal : new String[] {old[1], other[1].substring(4), "!".repeat(86), ""}) {
            assertThat(((Notice) read(urls, other[0] + ";seal=" + seal)).kind()).isEqualTo(Notice.Kind.UNPRICED_WIN);
        }
    }

    private String underGooglesKeys(int number, String exchange, String scanMacro) {
        var format = new PriceFormat("${P}", PriceUnit.IMPRESSION_MICROS, GOOGLES_KEYS, scanMacro);
        return winUrl(Samples.bid(number, exchange, 1_000_000), format)
                .replace("${P}", GOOGLES_100)
                .replace("${V}", "0");
    }

    @Test
    void aForeignTokenWithoutARateCostsItsShareOfTheReservation() {
        Token token = Token.of(bid, 0);
        token.set(BidField.CURRENCY, Currencies.of("EUR"));
        token.set(BidField.FOREIGN_COST, 2_000_000);
        var out = new JsonOutput();
        urls.writeWin(token, PriceFormat.STANDARD, out);

        var win = (Notice) read(urls, out.toString().replace("${AUCTION_PRICE}", "1"));

        assertThat(win.billedNanos()).isEqualTo(1_000_000);
        assertThat(win.costNanoUsd()).isEqualTo(1_250_000);
    }

    private String winUrl(Bid open, PriceFormat askedFor) {
        var out = new JsonOutput();
        urls.writeWin(Token.of(open, 0), askedFor, out);
        return out.toString();
    }

    private static long roundedUp(BigDecimal amount) {
        return amount.setScale(0, RoundingMode.CEILING).longValueExact();
    }

    @Test
    void multipliesByTheQuantity() {
        Bid several = Samples.bid(1, "plain", 30_300_000);
        assertThat(read(urls, winUrl(several, "2.50")))
                .isEqualTo(new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, several, 75_750_000, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "0, UNPRICED_WIN, 0",
        "0.999, UNPRICED_WIN, 999000",
        "1, WIN, 1000000",
    })
    void aPriceUnderTheLeastIsDoubted(String price, Notice.Kind kind, long costNanoUsd) {
        var out = new JsonOutput();
        urls.writeWin(Token.of(bid, 1_000_000_000), PriceFormat.STANDARD, out);
        assertThat(read(urls, out.toString().replace("${AUCTION_PRICE}", price)))
                .isEqualTo(new Notice(kind, bid, costNanoUsd, 0));
    }

    /** The bid is for 40 impressions at a CPM of $0.0625. */
    @ParameterizedTest
    @CsvSource({
        "0.05, 10.5, WIN, 525000, 10500000",
        "0.05, 1e1, WIN, 500000, 10000000",
        "0.05, 40, WIN, 2000000, 0",
        "0.05, 41, WIN, 2050000, 0",
        "1000000, 40, WIN, 40000000000000, 0",
        "'', 50, UNPRICED_WIN, 3125000, 50000000",
        "0.05, 0, UNPRICED_WIN, 0, 0",
        "0.05, -0.0000001, WIN_WITHOUT_MULTIPLIER, 2000000, 0",
        "0.05, -3, WIN_WITHOUT_MULTIPLIER, 2000000, 0",
        "0.05, '', WIN_WITHOUT_MULTIPLIER, 2000000, 0",
        "0.05, ${AUCTION_MULTIPLIER}, WIN_WITHOUT_MULTIPLIER, 2000000, 0",
        "'', 10, UNPRICED_WIN, 625000, 10000000",
        "${AUCTION_PRICE}, ${AUCTION_MULTIPLIER}, UNPRICED_WIN, 2500000, 0",
    })
    void costsWhatTheStatedMultiplierBills(
            String price, String multiplier, Notice.Kind kind, long costNanoUsd, long stated) {
        Bid several = Samples.bid(1, "plain", 40_000_000);
        String url = winUrl(several, price).replace("${AUCTION_MULTIPLIER}", multiplier);
        var expected = new Notice(kind, several, costNanoUsd, 0, TakenBy.NONE, 0, stated);
        assertThat(read(urls, url)).isEqualTo(expected);
        assertThat(read(urls, url.replace(";qty=", "%3Bqty%3D"))).isEqualTo(expected);
        assertThat(read(urls, url + "?cb=7")).isEqualTo(expected);
        assertThat(read(urls, url + ";ord=7")).isEqualTo(expected);
        assertThat(winUrl(bid, price)).doesNotContain("qty=");
    }

    @ParameterizedTest
    @CsvSource({"0.05, '', 50000000", "0.0001, '', 100000", "0, '', 0", "0.05, 3,", "'', '',", "'', 3,"})
    void aPriceThatAwaitsItsMultiplierGoesToTheBooks(String price, String multiplier, Long cpmNanos) {
        Token token = Token.of(Samples.bid(1, "plain", 40_000_000), 125_000);
        token.statesPrice = true;
        var out = new JsonOutput();
        urls.writeWin(token, PriceFormat.STANDARD, out);

        String url = out.toString().replace("${AUCTION_PRICE}", price).replace("${AUCTION_MULTIPLIER}", multiplier);
        assertThat(((Notice) read(urls, url)).price())
                .isEqualTo(cpmNanos == null ? StatedPrice.NONE : new StatedPrice(cpmNanos, Rates.OF_DOLLAR));
    }

    @ParameterizedTest
    @CsvSource({"0.05, 0", "0.05, 0.000000", "0.05, 0e3", "0.05, %30", "0, 0", "'', 0"})
    void aZeroMultiplierGoesToBooksThatKnowIt(String price, String multiplier) {
        Bid several = Samples.bid(1, "plain", 40_000_000);
        Token token = Token.of(several, 0);
        token.statesPrice = true;
        token.statesZero = true;
        var out = new JsonOutput();
        urls.writeWin(token, PriceFormat.STANDARD, out);

        String url = out.toString().replace("${AUCTION_PRICE}", price).replace("${AUCTION_MULTIPLIER}", multiplier);
        assertThat(read(urls, url))
                .isEqualTo(
                        new Notice(Notice.Kind.UNPRICED_WIN, several, 0, 0, TakenBy.NONE, 0, Notice.ZERO_MULTIPLIER));
    }

    @Test
    void digitsThatAreAppendedToAUrlChangeNothing() {
        var loss = new JsonOutput();
        urls.writeLoss(Token.of(bid, 0), ExchangeSettings.standard("plain", true), loss);
        String several = winUrl(Samples.bid(1, "plain", 40_000_000), "2").replace("${AUCTION_MULTIPLIER}", "3");

        for (String url : List.of(
                winUrl(bid, "0.5"),
                winUrl(bid, "AUDIT"),
                several,
                loss.toString().replace("${AUCTION_LOSS}", "0"))) {
            assertThat(read(urls, url + "12345678")).as(url).isEqualTo(read(urls, url));
            assertThat(read(urls, url.replace(";end", "")))
                    .as("as 0.3.0-beta.2 wrote it")
                    .isEqualTo(read(urls, url));
        }
    }

    @Test
    void anyCharacterOfANoticeMayBeEscaped() {
        for (String url : List.of(winUrl(bid, "1.25"), lossUrl("102"))) {
            Object plain = read(urls, url);
            assertThat(plain).isInstanceOf(Notice.class);
            for (int at = 0; at < url.length(); at++) {
                String escaped =
                        url.substring(0, at) + "%%%02x".formatted((int) url.charAt(at)) + url.substring(at + 1);
                assertThat(read(urls, escaped)).as(escaped).isEqualTo(plain);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "?, /?",
        "?, ?r=x%3Fprice%3D0.1%26price%3D0.2&",
        "?, ?r=x?price=0.1&",
        "?, /pixel.gif?",
        "/win/, /bid/win/",
        "?, //?",
        "?, /.?",
        "?, ;jsessionid=7?",
        "?, ?cb=7&",
        "?, &",
        "/win/, //win//",
        "/win/, /./win/./"
    })
    void aRewrittenPathNamesTheSameWin(String part, String rewritten) {
        assertThat(read(urls, winUrl(bid, "1.25").replace(part, rewritten)))
                .isEqualTo(new Notice(Notice.Kind.WIN, bid, 1_250_000, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "1, true",
        "-1, true",
        "TRUE, true",
        "0, false",
        "'', false",
        "false, false",
        "%%?VERIFICATION:1:0%%, false"
    })
    void aScannersCallSettlesNothing(String mark, boolean isScan) {
        var out = new JsonOutput();
        urls.writeWin(Token.of(Samples.bid(1, "encrypted", 1_000_000), 0), Samples.ENCRYPTED, out);
        Object read = read(urls, out.toString().replace("${P}", "").replace("%%?VERIFICATION:1:0%%", mark));
        assertThat(read)
                .isInstanceOf(isScan ? NoticeOutcome.class : Notice.class)
                .isNotEqualTo(NoticeOutcome.NOT_OURS);
    }

    @Test
    void anAbsurdPriceForAnAbsurdQuantityIsStillRead() {
        assertThat(read(urls, winUrl(Samples.bid(1, "plain", 80_000_000_000_000L), "1000000")))
                .isInstanceOf(Notice.class);
    }

    @Test
    void anAuditAndALossThatIsNoLossSettleNothing() {
        assertThat(read(urls, winUrl(bid, "AUDIT"))).isEqualTo(NoticeOutcome.NOT_BILLABLE);
        assertThat(read(urls, lossUrl("0"))).isEqualTo(NoticeOutcome.NOT_BILLABLE);
        assertThat(read(urls, lossUrl("${AUCTION_LOSS}"))).isEqualTo(NoticeOutcome.NOT_BILLABLE);
        assertThat(read(urls, lossUrl("102"))).isEqualTo(new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, 0));
    }

    @Test
    void aTokenServesOnlyItsOwnPurpose() {
        assertThat(read(urls, winUrl(bid, "1&reason=102").replace("/win/", "/loss/")))
                .isEqualTo(NoticeOutcome.NOT_OURS);
        assertThat(read(urls, lossUrl("1&price=1").replace("/loss/", "/win/"))).isEqualTo(NoticeOutcome.NOT_OURS);
    }

    @Test
    void beforeThePinsOnlyAnotherKeysTokenMayBeOurs() {
        Settings own = Samples.SETTINGS;
        var unheard = new NoticeUrls(new Settings(
                own.exchangesByName(),
                own.noticeUrl(),
                own.signingSecretsById(),
                "1",
                Set.of(),
                own.cookies(),
                List.of("1"),
                true,
                () -> false));
        var out = new JsonOutput();
        new NoticeUrls(Samples.settings(Map.of("12", new byte[] {2}), "12"))
                .writeWin(Token.of(bid, 0), PriceFormat.STANDARD, out);
        assertThat(read(unheard, out.toString())).isEqualTo(NoticeOutcome.UNSAVED);
        assertThat(read(urls, out.toString())).isEqualTo(NoticeOutcome.NOT_OURS);

        String url = winUrl(bid, "1");
        for (int at = url.lastIndexOf('/') + 1; at < url.indexOf('?'); at++) {
            var altered = new StringBuilder(url);
            altered.setCharAt(at, url.charAt(at) == 'A' ? 'B' : 'A');
            assertThat(read(unheard, altered.toString())).as("at %d", at).isEqualTo(NoticeOutcome.NOT_OURS);
        }
    }

    @Test
    void anOldKeyVerifiesUntilItIsRemoved() {
        var rotated = new NoticeUrls(Samples.settings(Map.of("1", new byte[] {1}, "2", new byte[] {2}), "2"));
        var retired = new NoticeUrls(Samples.settings(Map.of("2", new byte[] {2}), "2"));
        assertThat(read(rotated, winUrl(bid, "1"))).isInstanceOf(Notice.class);
        assertThat(read(retired, winUrl(bid, "1"))).isEqualTo(NoticeOutcome.NOT_OURS);
    }

    @Test
    void alteredTokensAndRandomUrlsSettleNothing() {
        var random = new Random(1);
        for (int i = 0; i < 2_000; i++) {
            var input = new byte[random.nextInt(1 << random.nextInt(8))];
            random.nextBytes(input);
            NoticeFuzzer.fuzzerTestOneInput(input);
        }
    }

    private String winUrl(Bid won, String price) {
        return winUrl(won, PriceFormat.STANDARD).replace("${AUCTION_PRICE}", price);
    }

    private String lossUrl(String reason) {
        var out = new JsonOutput();
        urls.writeLoss(Token.of(bid, 0), out);
        return out.toString().replace("${AUCTION_LOSS}", reason);
    }

    /** The notice, or why there is none. */
    private static Object read(NoticeUrls reader, String url) {
        NoticeOutcome outcome = reader.read(Target.parse(url), 0);
        return outcome == null ? reader.notice().notice() : outcome;
    }
}
