package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.escrow.token.Tokens.Purpose.LOSS;
import static org.tamberlane.escrow.token.Tokens.Purpose.WIN;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ForeignBid;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;

class TokensTest {
    private static final byte[] OLD = "an old secret".getBytes(US_ASCII);
    private static final byte[] NEW = "a new secret".getBytes(US_ASCII);
    private static final Bid BID = new Bid(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, "exchange", "creative", "\"&ü", "1");

    private final Tokens tokens = new Tokens(Map.of("old", OLD), "old");

    @Test
    void carriesTheBidInPlainCharacters() {
        byte[] token = sign(WIN, BID);
        assertThat(new String(token, US_ASCII)).matches("[A-Za-z0-9_-]+");
        assertThat(verify(tokens, WIN, token)).contains(BID);
    }

    @Test
    void carriesNothingOverFromALongerToken() {
        for (int length = 60; length >= 0; length--) {
            var bid = new Bid(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, "exchange", "creative", "z".repeat(length), "1");
            assertThat(verify(tokens, WIN, sign(WIN, bid))).contains(bid);
        }
    }

    @Test
    void aBidsIdHasItsLeaseAndNumberInBase36() {
        for (long n : new long[] {0, 35, 36, 1_295, 1_296, Long.MAX_VALUE}) {
            var bid = new Bid(12, 2, 3, 4, n, 10, n / 2, 8, 9, 10, 11, "", "", "", "");
            assertThat(bid.id()).isEqualTo("12-" + Long.toString(n, 36) + "-10-" + Long.toString(n / 2, 36));
        }
    }

    @Test
    void servesOnlyItsOwnPurpose() {
        assertThat(verify(tokens, LOSS, sign(WIN, BID))).isEmpty();
        assertThat(verify(tokens, WIN, sign(LOSS, BID))).isEmpty();
        assertThat(verify(tokens, LOSS, sign(LOSS, BID))).contains(BID);
    }

    @Test
    void anyChangeVoidsIt() {
        byte[] token = sign(WIN, BID);
        for (int at = 0; at < token.length; at++) {
            assertThat(verify(tokens, WIN, Arrays.copyOf(token, at))).isEmpty();
            for (int other = 0; other < 128; other++) {
                byte[] altered = token.clone();
                altered[at] = (byte) other;
                assertThat(verify(tokens, WIN, altered).isPresent()).isEqualTo(other == token[at]);
            }
        }
    }

    @Test
    void verifiesWhileItsKeyIsListed() {
        byte[] token = sign(WIN, BID);
        assertThat(verify(new Tokens(Map.of("old", OLD, "new", NEW), "new"), WIN, token))
                .contains(BID);
        assertThat(verify(new Tokens(Map.of("new", NEW), "new"), WIN, token)).isEmpty();
        assertThat(verify(new Tokens(Map.of("old", NEW), "old"), WIN, token)).isEmpty();
    }

    @Test
    void hasTheWiresBytesUnderTheJdksHmacForNumbersAndTextsOfEveryLength() throws GeneralSecurityException {
        var random = new Random(1);
        for (int i = 0; i < 5_000; i++) {
            byte[] secret = new byte[1 + random.nextInt(100)];
            random.nextBytes(secret);
            LongSupplier any = () -> random.nextLong() >>> (1 + random.nextInt(63));
            long user = random.nextInt(2) * random.nextLong();
            var bid = new Bid(
                    1,
                    (int) (any.getAsLong() >>> 32),
                    3,
                    4,
                    any.getAsLong(),
                    6,
                    any.getAsLong(),
                    any.getAsLong(),
                    any.getAsLong(),
                    any.getAsLong(),
                    random.nextLong(),
                    "exchange",
                    "c",
                    "r".repeat(random.nextInt(257)),
                    "i".repeat(random.nextInt(2) * 256),
                    random.nextLong(),
                    random.nextInt(1 << 30),
                    user,
                    random.nextBoolean()
                            ? ForeignBid.NONE
                            : new ForeignBid(random.nextInt(1, 1 << 15), random.nextLong(1, Long.MAX_VALUE)),
                    random.longs(user == 0 ? 0 : i % 4).boxed().toList());
            long least = any.getAsLong();
            var out = new WireWriter()
                    .forRows()
                    .number(bid.user() == 0 && !bid.foreign().exists() ? Format.RECORDS : Format.ADDED_NUMBERS)
                    .text("k")
                    .choice(WIN);
            byte[] signed = out.record(bid, Bid::write).number(least).toBytes();
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, "HmacSHA256"));
            byte[] whole = Arrays.copyOf(signed, signed.length + 16);
            System.arraycopy(mac.doFinal(signed), 0, whole, signed.length, 16);
            byte[] expected = Base64.getUrlEncoder().withoutPadding().encode(whole);

            var ofSecret = new Tokens(Map.of("k", secret), "k");
            assertThat(ofSecret.sign(WIN, Token.of(bid, least))).isEqualTo(expected);
            Token read = ofSecret.verify(WIN, expected, 0, expected.length);
            assertThat(read.bid()).isEqualTo(bid);
            assertThat(read.leastCpmNanoUsd).isEqualTo(least);
        }
    }

    @Test
    void signingAndVerifyingMakeNoGarbage() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Token token = Token.of(BID, 0);
        byte[] text = sign(WIN, BID);
        int rounds = 10_000;
        long before = threads.getCurrentThreadAllocatedBytes();
        long numbers = 0;
        for (int i = 0; i < rounds; i++) {
            tokens.sign(WIN, token);
            numbers += tokens.verify(WIN, text, 0, text.length).number();
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / rounds).isLessThan(8);
        assertThat(numbers).isEqualTo(rounds * BID.number());
    }

    @Test
    void textOfAnyLengthIsRefusedInPeace() {
        for (int length = 0; length < 3_000; length++) {
            assertThat(verify(tokens, WIN, "_".repeat(length).getBytes(US_ASCII)))
                    .isEmpty();
        }
    }

    private byte[] sign(Tokens.Purpose purpose, Bid bid) {
        return tokens.sign(purpose, Token.of(bid, 0)).clone();
    }

    private static Optional<Bid> verify(Tokens tokens, Tokens.Purpose purpose, byte[] text) {
        return Optional.ofNullable(tokens.verify(purpose, text, 0, text.length)).map(Token::bid);
    }
}
