package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.model.ModelFile;

class ModelFileTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            deal     | 4.61169E+18           | has rounded
            deal     | 4,61169E+18           | has rounded
            deal     | 4.611686018427388e+18 | has rounded
            deal     | 12345.0               | has rounded
            deal     | #N/A                  | error value
            deal     | NULL                  | missing value
            deal     | MÃ¼nchen              | garbled
            exchange | #REF!                 | error value
            property | 1234567890.0          | has rounded
            property | 1.23456789E9          | has rounded
            property | NaN                   | missing value
            """)
    void aKeyThatASpreadsheetHasRewrittenIsRefusedUnlessItIsMarkedAsText(String column, String key, String reason)
            throws IOException {
        assertThatThrownBy(() -> read("%s;factor\n%s;0.1".formatted(column, key), UTF_8))
                .hasMessageStartingWith("row 2, column " + column)
                .hasMessageContaining(reason);
        assertThat(read("%s;factor\n=\"%s\";0.1".formatted(column, key), UTF_8)).isNotEmpty();
    }

    @Test
    void aSpreadsheetsTotalIsNoKey() {
        assertThatThrownBy(() -> read("property,factor\na.example,0.1\nTotal,0.1", UTF_8))
                .hasMessageStartingWith("row 3 looks like a total");
    }

    @Test
    void aMarkedKeyVouchesForNoOtherRow() {
        assertThatThrownBy(() -> read("deal,country,factor\n=\"12.0\",DEU,0.1\n12.0,FRA,0.1", UTF_8))
                .hasMessageStartingWith("row 3, column deal");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "null", "0", "1.0", "error", "undefined"})
    void aPropertyAsTheAuctionLogWritesItIsTaken(String property) throws IOException {
        assertThat(read("property,factor\n" + property + ",0.1", UTF_8)).isNotEmpty();
    }

    @Test
    void encodingsNoiseAndTextMarksChangeNothing() throws IOException {
        byte[] clean = read("deal,hour_of_week,factor\n007,21,1\n", UTF_8);
        assertThat(read("\ufeffdeal\thour_of_week\tfactor\r\n007\t21\t1\r\n", UTF_16LE))
                .isEqualTo(clean);
        assertThat(read("Modèle\ndeal;hour_of_week;factor\n007;21,00;1\n", ISO_8859_1))
                .isEqualTo(clean);
        assertThat(read("deal,hour_of_week,factor\n'007,21.000,1.0000000000000002\n", UTF_8))
                .isEqualTo(clean);
        assertThatThrownBy(() -> read("deal,factor\nété,1\n", ISO_8859_1))
                .hasMessage("row 2 is not UTF-8 text; in a spreadsheet, save it as CSV UTF-8");
    }

    private static byte[] read(String csv, Charset charset) throws IOException {
        return ModelFile.read(new ByteArrayInputStream(csv.getBytes(charset)), Factor.ONE);
    }
}
