package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.escrow.token.Tokens.Purpose.LOSS;
import static org.tamberlane.escrow.token.Tokens.Purpose.WIN;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ForeignBid;
import org.tamberlane.escrow.message.NoticeFields;

class FeeMaskTest {
    private static final Map<String, byte[]> KEYS =
            Map.of("1", "a secret".getBytes(US_ASCII), "2", "another".getBytes(US_ASCII));
    private static final Fees LEAST = new Fees(1, 0);
    private static final Fees MOST = new Fees(Fees.MOST_BASIS_POINTS, Fees.MOST_CPM_STEPS);
    private static final int BIDS = 2_000;

    private final Tokens tokens = new Tokens(KEYS, "1");
    private final FeedbackTokens feedback = new FeedbackTokens(KEYS, "1");

    @Test
    void anyBidderWithTheKeyReadsTheFeesAndWhatWasReserved() {
        Bid bid = bid(7, MOST);
        byte[] win = tokens.sign(WIN, Token.of(bid, 5)).clone();
        var other = new Tokens(KEYS, "2");
        Token read = other.verify(WIN, win, 0, win.length);
        assertThat(read.bid()).isEqualTo(bid);
        assertThat(read.leastCpmNanoUsd).isEqualTo(5);

        byte[] plain = tokens.sign(WIN, Token.of(bid(8, Fees.NONE), 0));
        assertThat(other.verify(WIN, plain, 0, plain.length).bid()).isEqualTo(bid(8, Fees.NONE));

        NoticeFields loss = new FeedbackTokens(KEYS, "2")
                .verify(feedback.sign(Token.of(bid, 0), "exchange"), 0, "exchange", _ -> bid.epoch(), 0);
        assertThat(loss.notice().bid()).isEqualTo(bid.forLoss());
    }

    @Test
    void itStartsWithANumberThatNoEarlierBuildReads() {
        assertThat(Base64.getUrlDecoder().decode(tokens.sign(WIN, Token.of(bid(7, LEAST), 0)))[0])
                .isEqualTo((byte) 92);
    }

    /** Each bit is either the same under both fees, or as likely to differ as not. */
    @Test
    void noLengthAndNoBitOfAnyTokenTellsTheLeastFeesFromTheMost() {
        List<Function<Token, byte[]>> kinds = List.of(
                token -> tokens.sign(WIN, token),
                token -> {
                    token.trimForLoss();
                    return tokens.sign(LOSS, token);
                },
                token -> feedback.sign(token, "exchange"));
        for (Function<Token, byte[]> kind : kinds) {
            int[] ofLeast = countOnes(kind, LEAST);
            int[] ofMost = countOnes(kind, MOST);
            assertThat(ofLeast).hasSameSizeAs(ofMost);
            for (int bit = 0; bit < ofLeast.length; bit++) {
                assertThat(Math.abs(ofLeast[bit] - ofMost[bit]))
                        .as("bit %d", bit)
                        .isLessThan(BIDS / 8);
            }
        }
    }

    @Test
    void maskingMakesNoGarbage() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Token token = Token.of(bid(7, MOST), 0);
        byte[] text = tokens.sign(WIN, token).clone();
        tokens.verify(WIN, text, 0, text.length);
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 10_000; i++) {
            tokens.sign(WIN, token);
            tokens.verify(WIN, text, 0, text.length);
        }
        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 10_000).isLessThan(8);
    }

    private static int[] countOnes(Function<Token, byte[]> sign, Fees fees) {
        int[] ones = null;
        for (int i = 0; i < BIDS; i++) {
            byte[] bytes = Base64.getUrlDecoder().decode(sign.apply(Token.of(bid(1_000 + i, fees), 0)));
            ones = ones == null ? new int[Byte.SIZE * bytes.length] : ones;
            for (int bit = 0; bit < Byte.SIZE * bytes.length; bit++) {
                ones[bit] += (bytes[bit / Byte.SIZE] >> (bit % Byte.SIZE)) & 1;
            }
        }
        return ones;
    }

    private static Bid bid(long number, Fees fees) {
        long gross = Fees.grossNanoUsd(fees.packed(), 2_000_000, Fees.ONE_IMPRESSION);
        return new Bid(
                1,
                2,
                3,
                4,
                5,
                6,
                number,
                8,
                gross,
                Fees.ONE_IMPRESSION,
                11,
                "exchange",
                "c",
                "r",
                "1",
                12,
                13,
                0,
                ForeignBid.NONE,
                List.of(),
                fees.packed());
    }
}
