package org.tamberlane.bidder.notice;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.spool.Spool;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;

/** Bytes from 0.1.0 (commit 6ab5048) and commit 346d2d1. Each is a win that an upgrade must not lose, so never redo them. */
class ReleasedFormatsTest {
    private static final Bid BID = new Bid(
            1,
            39_999,
            3,
            20_823,
            8_589_934_593L,
            2,
            70_000,
            86_400_500,
            2_500_000,
            1_000_000,
            1_799_116_000_123L,
            "default",
            "300x250",
            "request-ü",
            "1");

    private static final String WIN_TOKEN = "AQExAAG_uAID16IBgYCAgCAC8KIE9LuZKaDLmAHAhD37lq6drjQHZGVmYXVsdAczMDB4MjUw"
            + "CnJlcXVlc3Qtw7wBMQkf_upZ-vI41DTAHh10YkQ";
    private static final String LOSS_TOKEN = "AQExAQG_uAID16IBgYCAgCAC8KIE9LuZKaDLmAEAAAAAAADC-1aDA9xPK9ce7XrLa6dT";

    private static final String SPOOL_FILE = """
            VE5TAQAAAE4lO7O3AQEHAAEAAb+4AgPXogGBgICAIALwogT0u5kpoMuYAcCEPfuWrp2uNAdkZWZhdWx0BzMwMHgyNTAKcmVx
            dWVzdC3DvAEx8OdqyJmuna40VE5TAQAAAE/yVxCFAQEHAAEBAb+4AgPXogGBgICAIALwogT0u5kpoMuYAcCEPfuWrp2uNAdk
            ZWZhdWx0BzMwMHgyNTAKcmVxdWVzdC3DvAExoMuYAZWcrp2uNA==""";

    private static final String KEY_OF_346D2D1 = "11bba5c4d1862c07dda7d956e24d508f728ae4629cfad1be357af511ee24537b";
    private static final String WIN_TOKEN_OF_346D2D1 =
            "AwExAD4AAAGf7QKAgIACACSpogyAwtcvwIQ9juTxwcd1DGZpbmFsLWxvc3NlcwFj"
                    + "CnJlcXVlc3Qtw7wBMY_3zZjHdQBSp00OZff98Gue2rY8eux7";
    private static final String LOSS_TOKEN_OF_346D2D1 =
            "AwExAR8AAAGf7QKAgIACACSpogyAwtcvAAAAAAAAj_fNmMd1AKHgSK_mZ3P4S1YRC8ctoHs";

    private static final String SPOOL_FILE_OF_346D2D1 = """
            VE5TAQAAAFvSnrfMA1kABwABVAA+AAABn+0CgICAAgAkqaIMgMLXL8CEPY7k8cHHdQxmaW5hbC1sb3NzZXMBYwpyZXF1ZXN0LcO8
            ATGP982Yx3XgjqwInP3xwcd12vzMuqolvLsMAFROUwEAAABbhV9g8QNZAAcAAVQBPgAAAZ/tAoCAgAIAJamiDIDC1y/AhD2Q5PHB
            x3UMZmluYWwtbG9zc2VzAWMKcmVxdWVzdC3DvAExj/fNmMd1gMLXL/eQ8sHHddr8zLqqJby7DAA=""";

    @Test
    void theTokensOf346d2d1Verify() {
        var tokens = new Tokens(Map.of("1", HexFormat.of().parseHex(KEY_OF_346D2D1)), "1");
        Bid bid = bidOf346d2d1(36, 4_039_286_485_518L);

        assertThat(bidIn(WIN_TOKEN_OF_346D2D1, Tokens.Purpose.WIN, tokens)).isEqualTo(bid);
        assertThat(bidIn(LOSS_TOKEN_OF_346D2D1, Tokens.Purpose.LOSS, tokens)).isEqualTo(bid.forLoss());
    }

    @Test
    void theSpoolOf346d2d1IsReadWhole(@TempDir Path dataDir) throws IOException {
        var takenBy = new TakenBy(1_282_707_504_730L, 204_220, false);
        Bid priced = bidOf346d2d1(36, 4_039_286_485_518L);
        Bid unpriced = bidOf346d2d1(37, 4_039_286_485_520L);

        assertThat(winsIn(SPOOL_FILE_OF_346D2D1, 0, dataDir))
                .containsExactly(
                        new Notice(Notice.Kind.WIN, priced, 17_500_000, 4_039_286_488_732L, takenBy),
                        new Notice(Notice.Kind.UNPRICED_WIN, unpriced, 100_000_000, 4_039_286_491_255L, takenBy));
    }

    @Test
    void theFirstReleasesTokensVerify() {
        var tokens = new Tokens(Map.of("1", "a secret for tests".getBytes(US_ASCII)), "1");

        assertThat(bidIn(WIN_TOKEN, Tokens.Purpose.WIN, tokens)).isEqualTo(BID);
        assertThat(bidIn(LOSS_TOKEN, Tokens.Purpose.LOSS, tokens)).isEqualTo(BID.forLoss());
    }

    @Test
    void theFirstReleasesSpoolIsReadWhole(@TempDir Path dataDir) throws IOException {
        assertThat(winsIn(SPOOL_FILE, 1, dataDir))
                .containsExactly(
                        new Notice(Notice.Kind.WIN, BID, 1_750_000, 1_799_116_000_456L),
                        new Notice(Notice.Kind.UNPRICED_WIN, BID, 2_500_000, 1_799_116_000_789L));
    }

    private static List<Notice> winsIn(String spoolFile, int shard, Path dataDir) throws IOException {
        Path folder = Files.createDirectories(dataDir.resolve("notices-" + shard));
        Files.write(
                folder.resolve("000000000000000001.spool"),
                Base64.getMimeDecoder().decode(spoolFile));
        try (Spool spool = SpoolExecutors.open(shard, dataDir, new DiskFiles(), Runnable::run)) {
            List<Notice> wins = spool.read(1).join();
            spool.remove(1);
            while (spool.bytes() > 0) {
                Thread.onSpinWait();
            }
            assertThat(folder).as("nothing is set aside as damaged").isEmptyDirectory();
            return wins;
        }
    }

    private static Bid bidOf346d2d1(long number, long timeMillis) {
        return new Bid(
                0,
                0,
                1,
                46_751,
                4_194_304,
                0,
                number,
                201_001,
                100_000_000,
                1_000_000,
                timeMillis,
                "final-losses",
                "c",
                "request-ü",
                "1",
                4_039_199_914_895L,
                Bid.NO_SOURCE);
    }

    private static Bid bidIn(String text, Tokens.Purpose purpose, Tokens tokens) {
        Token token = tokens.verify(purpose, text.getBytes(US_ASCII), 0, text.length());
        assertThat(token.leastCpmNanoUsd).isZero();
        return token.bid();
    }
}
