package org.tamberlane.auction.notice;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PriceFormatTest {
    private static final PriceFormat GOOGLE =
            new PriceFormat("%%WINNING_PRICE%%", PriceUnit.IMPRESSION_MICROS, PriceFuzzer.GOOGLE_EXAMPLE_KEYS);

    @ParameterizedTest
    @CsvSource({
        "2.5, CPM, 2500000000",
        "2, CPM, 2000000000",
        ".5, CPM, 500000000",
        "0, CPM, 0",
        "2., CPM, 2000000000",
        "0.0000000005, CPM, 1",
        "0.00000000049, CPM, 0",
        "5e-11, CPM, 0",
        "1000000, CPM, 1000000000000000",
        "2%2E50, CPM, 2500000000",
        "%202.5, CPM, 2500000000",
        "1.0E-4, CPM, 100000",
        "1e+1, CPM, 10000000000",
        "5.000000E-001, CPM, 500000000",
        "1.5e+000, CPM, 1500000000",
        "2.5e%2B00000000000000000001, CPM, 25000000000",
        "2.500000E+006, CPM_MICROS, 2500000000",
        "4.9E-324, CPM, 0",
        "2.4999999999999996, CPM, 2500000000",
        "2500000, CPM_MICROS, 2500000000",
        "0.0025, IMPRESSION, 2500000000",
        "2500, IMPRESSION_MICROS, 2500000000"
    })
    void numbers(String text, PriceUnit unit, long cpmNanoUsd) {
        assertThat(read(new PriceFormat("${P}", unit, null), text)).isEqualTo(cpmNanoUsd);
    }

    @ParameterizedTest
    @CsvSource({
        "'', EMPTY",
        "${AUCTION_PRICE}, UNEXPANDED",
        "%24%7BAUCTION_PRICE%7D, UNEXPANDED",
        "${AUCTION_PRICE:B64}, UNEXPANDED",
        "-1, UNREADABLE",
        "'2,50', UNREADABLE",
        "., UNREADABLE",
        "1.2.3, UNREADABLE",
        "99999999999999999999999999, UNREADABLE",
        "NaN, UNREADABLE",
        "NA, UNREADABLE",
        "No, UNREADABLE",
        "OK, UNREADABLE",
        "%zz, UNREADABLE",
        "1e99, UNREADABLE",
        "1e999999999, UNREADABLE",
        "1000000.000000001, UNREADABLE",
        "٢, UNREADABLE"
    })
    void unknownPrices(String text, String expected) throws ReflectiveOperationException {
        assertThat(read(PriceFormat.STANDARD, text))
                .isEqualTo(PriceFormat.class.getField(expected).getLong(null));
    }

    @Test
    void aShortPriceInBase64IsReadWhereTheMacroAsksForIt() {
        var before = new PriceFormat("${AUCTION_PRICE:B64}", PriceUnit.CPM, null);
        var after = new PriceFormat(before.macro(), PriceUnit.CPM, null, "${SCAN}");
        assertThat(List.of(read(before, "NA"), read(after.under(before.terms()), "NA")))
                .containsOnly(4_000_000_000L);
    }

    @Test
    void auditIsNoPriceEvenWherePricesAreEncrypted() {
        assertThat(List.of(read(PriceFormat.STANDARD, "AUDIT"), read(GOOGLE, "audit")))
                .containsOnly(PriceFormat.AUDIT);
    }

    /** The examples in Google's guide to decrypting prices, in micros per impression. */
    @ParameterizedTest
    @CsvSource({
        "YWJjMTIzZGVmNDU2Z2hpN7fhCuPemCce_6msaw, 100",
        "YWJjMTIzZGVmNDU2Z2hpN7fhCuPemCAWJRxOgA, 1900",
        "YWJjMTIzZGVmNDU2Z2hpN7fhCuPemC32prpWWw, 2700"
    })
    void googlesPublishedVectors(String message, long micros) {
        for (String padding : List.of("", "==", "%3D%3D", "..")) {
            assertThat(read(GOOGLE, message + padding)).isEqualTo(micros * 1_000_000);
        }
        for (int i = 0; i < message.length() - 1; i++) {
            String altered =
                    message.substring(0, i) + (message.charAt(i) == 'x' ? 'y' : 'x') + message.substring(i + 1);
            assertThat(read(GOOGLE, altered)).isEqualTo(PriceFormat.UNREADABLE);
        }
    }

    @Test
    void keysInHexAreTheSameKeys() {
        var cipher = new PriceCipher(
                hex("skU7Ax_NL5pPAFyKdkfZjZz2-VhIN8bjj1rVFOaJ_5o=") + "\r\n",
                hex("arO23ykdNqUQ5LEoQ0FVmPkBd7xB5CO89PDZlSjpFxo=").toUpperCase(Locale.ROOT));
        var format = new PriceFormat("${P}", PriceUnit.IMPRESSION_MICROS, cipher);
        assertThat(read(format, "YWJjMTIzZGVmNDU2Z2hpN7fhCuPemCce_6msaw")).isEqualTo(100_000_000);
    }

    private static String hex(String base64) {
        return HexFormat.of().formatHex(Base64.getUrlDecoder().decode(base64));
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 40, 60, 63})
    void aKeyThatWasCutShortIsRefused(int length) {
        assertThatThrownBy(() -> new PriceCipher("a".repeat(64), "a".repeat(length)))
                .hasMessageContaining("integrity key");
    }

    @Test
    void anEncryptingExchangeCannotBeToldAPlainPrice() {
        assertThat(read(GOOGLE, "0.01")).isEqualTo(PriceFormat.UNREADABLE);
        assertThat(read(GOOGLE, "%%WINNING_PRICE%%")).isEqualTo(PriceFormat.UNEXPANDED);
    }

    @Test
    void badSettingsAreRefusedWithoutShowingKeys() {
        assertThatThrownBy(() -> new PriceCipher("secret!", "AAAA"))
                .hasMessage("the price encryption key is not base64 or hex of 32 bytes");
        assertThatThrownBy(() -> new PriceFormat("\"}", PriceUnit.CPM, null)).hasMessageContaining("price macro");
    }

    @ParameterizedTest
    @CsvSource({
        "102, true",
        "2, true",
        "0, false",
        "00, false",
        "'', false",
        "${AUCTION_LOSS}, false",
        "AUDIT, false",
        "-1, false"
    })
    void onlyANonzeroCodeIsALoss(String code, boolean lost) {
        assertThat(LossReason.meansLost(inUrl(code), 1, inUrl(code).length - 1)).isEqualTo(lost);
    }

    @Test
    void theFuzzTargetsChecksHoldOnSeededText() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] alphabet = "0011259..eE+-%${} ".getBytes(UTF_8);
        for (int i = 0; i < 20_000; i++) {
            byte[] input = new byte[random.nextInt(8)];
            for (int at = 0; at < input.length; at++) {
                input[at] = alphabet[random.nextInt(alphabet.length)];
            }
            PriceFuzzer.fuzzerTestOneInput(input);
        }
    }

    private static long read(PriceFormat format, String text) {
        return format.read(inUrl(text), 1, inUrl(text).length - 1);
    }

    /** Between digits, which a reader that strayed would take in. */
    private static byte[] inUrl(String text) {
        return ("1" + text + "1").getBytes(UTF_8);
    }
}
