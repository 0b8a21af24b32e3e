package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.CanadaTest.base64;
import static org.tamberlane.auction.CanadaTest.bits;
import static org.tamberlane.auction.CanadaTest.fibonacci;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sections that the IAB's Java encoder lacks, built from their specifications. */
class NewerGppTest {
    private final Market market = Consents.market(Consents.VENDOR);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DBABBg~BVoAAACA.QA     | 3,8   | true
            DBABBg~BVoAAACA.QA     | 8,4   | true
            DBABBg~BVoAAACA.QA     | 3     | true
            DBABBg~BVoAAACA.YA     | 3     | false
            DBABBg~BVoAAACA.YA     | 3,8   | false
            DBABLA~HDABYA.FYBN.QA  | 7     | true
            DBABLA~HDABYA.FYBN.YA  | 7     | false
            DBABLA~HDABYA.FUBN.QA  | 7     | false
            DBABLA~HDABYA.FoBN.QA  | 7     | false
            DBABLA~HDABYA.FYBN     | 7     | false
            DBABLA~HDABYA.FY.QA    | 7     | false
            DBABLA~HDABYA          | 7     | false
            DBABLA~HEABYA.FYBN.QA  | 7     | false
            DBABEYA~BhWg.QA        | 24    | true
            DBABEYA~BhWg.YA        | 24    | false
            DBABEYA~BQAA           | 24    | true
            DBABEYA~AhWg.QA        | 24    | true
            DBABEYA~ZhWg.QA        | 24    | false
            DBABEYA~BVVU.QA        | 24    | false
            DBABEYA~Bh.QA          | 24    | false
            DBABEYA~BVoAAACA.QA    | 24    | false
            DBABEYA~BAAAABAA.QA    | 24    | false
            """)
    void strings(String gpp, String sections, boolean used) {
        assertThat(Consents.segmentsAreUsed(market, "'gpp':'%s','gpp_sid':[%s]".formatted(gpp, sections), ""))
                .isEqualTo(used);
    }

    /** Each digit is a field of two bits. */
    @ParameterizedTest
    @CsvSource({
        "23, 111 22 00000000 0 0 200, '', true",
        "23, 111 21 00000000 0 0 200, '', false",
        "23, 111 22 00000000 1 0 200, '', false",
        "23, 111 22 00000000 0 0 200, 12, false",
        "24, 20 111 22 1, '', true",
        "24, 11 111 22 0, 10, true",
        "24, 20 111 22 0, 12, false",
        "24, 12 111 22 0, '', false",
        "24, 20 112 22 0, '', false",
        "24, 20 111 12 0, '', false",
        "25, 20 111 22 0 1, '', true",
        "25, 20 111 22 2 0, '', false",
        "26, 20 111 22 0 0, 22002200, true",
        "26, 20 111 21 0 0, 22002200, false",
        "27, 20 111 22 0 0, 00100000, false",
        "27, 20 111 22 0 0, '', true",
        "28, 20 111 22 0 0, '', false",
    })
    void statesSinceMinnesota(int id, String core, String optional, boolean used) {
        String header =
                bits(id, 6) + bits(1, 6) + (optional.isEmpty() ? bits(0, 12) : bits(1, 12) + "0" + fibonacci(1));
        String start = base64(bits(3, 6) + bits(1, 6) + bits(1, 12) + "0" + fibonacci(id)) + "~";
        String end = optional.isEmpty() ? "" : "." + base64(fields(optional));
        strings(start + base64(bits(1, 6) + fields(core)) + end, Integer.toString(id), used);
        if (id > 23) {
            strings(start + base64(header) + "." + base64(bits(0, 6) + fields(core)) + end, Integer.toString(id), used);
        }
    }

    private static String fields(String digits) {
        var text = new StringBuilder();
        digits.replace(" ", "").chars().forEach(digit -> text.append(bits(digit - '0', 2)));
        return text.toString();
    }
}
