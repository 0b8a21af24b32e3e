package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

class FeedbackTokensTest {
    private static final long EPOCH = 77;
    private static final Map<String, byte[]> KEYS =
            Map.of("1", "one".getBytes(US_ASCII), "2", "two".getBytes(US_ASCII));

    private final FeedbackTokens signer = new FeedbackTokens(KEYS, "1");
    private final FeedbackTokens reader = new FeedbackTokens(KEYS, "2");
    private final Random random = new Random(1);

    @Test
    void anyBidderReadsTheLossFrom64Bytes() {
        for (int i = 0; i < 1_000; i++) {
            NoticeFields bid = bid();
            byte[] token = signer.sign(bid, "google");

            assertThat(new String(token, US_ASCII)).matches("[\\w-]{64}");
            assertThat(reader.verify(token, 0, "google", _ -> EPOCH, 5).notice())
                    .isEqualTo(bid.notice());
        }
    }

    @Test
    void aChangedTokenOrOneOfOtherBooksOrAnotherExchangeIsNotOurs() {
        byte[] token = signer.sign(bid(), "google");
        assertThat(reader.verify(token, 0, "other", _ -> EPOCH, 5)).isNull();
        assertThat(reader.verify(token, 0, "google", _ -> EPOCH + 1, 5)).isNull();
        for (int at = 0; at < token.length; at++) {
            for (int step = 1; step < 256; step++) {
                byte[] changed = token.clone();
                changed[at] += (byte) step;
                assertThat(reader.verify(changed, 0, "google", _ -> EPOCH, 5)).isNull();
            }
        }
    }

    @Test
    void aBidThatDoesNotFitHasNoToken() {
        assertThat(signer.sign(bid().setAmounts(1L << 54, 0), "google")).isNull();
    }

    @Test
    void signingAndVerifyingLeaveNoGarbage() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        NoticeFields bid = bid();
        long bytes = 0;
        for (int pass = 0; pass < 2; pass++) {
            bytes = -threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 20_000; i++) {
                reader.verify(signer.sign(bid, "google"), 0, "google", _ -> EPOCH, 5);
            }
            bytes += threads.getCurrentThreadAllocatedBytes();
        }
        assertThat(bytes).isLessThan(20_000);
    }

    private NoticeFields bid() {
        return new NoticeFields()
                .setAccount(
                        random.nextInt(64),
                        random.nextInt(1 << 24),
                        random.nextInt() >>> 1,
                        random.nextInt(1 << 17),
                        EPOCH)
                .setBid(
                        random.nextLong() >>> 1,
                        random.nextInt(1 << 10),
                        random.nextLong(1L << 40),
                        random.nextLong(1L << 41),
                        random.nextInt() >>> 1)
                .setAmounts(random.nextLong(1L << 54), 0)
                .setOutcome(Notice.Kind.FINAL_LOSS, 0, 0, 5);
    }
}
