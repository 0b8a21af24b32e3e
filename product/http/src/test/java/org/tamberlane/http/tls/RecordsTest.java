package org.tamberlane.http.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Against the JDK's client. */
class RecordsTest {
    private static final byte[] NONE = {};
    private static final byte[] TEXT = {1, 2, 3};
    /** As short as a no-bid. */
    private static final int LEAST = 27;

    private final Random random = new Random(1);
    private final Records.Scratch scratch = new Records.Scratch();
    private final ByteBuffer wire = ByteBuffer.allocateDirect(1 << 18);
    private final long address = MemorySegment.ofBuffer(wire).address();
    private final byte[] plain = new byte[1 << 18];
    private SSLEngine client;
    private Records records;

    @AfterEach
    void release() {
        records.release();
    }

    @ParameterizedTest
    @CsvSource({
        "ecp256, TLS_AES_128_GCM_SHA256",
        "ecp384, TLS_AES_256_GCM_SHA384",
        "rsa2048, TLS_CHACHA20_POLY1305_SHA256",
        "ecp256, TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
        "rsa2048, TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
        "rsa2048, TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256"
    })
    void carriesBytesBothWaysHoweverThePacketsFall(Algorithm keys, String suite) throws Exception {
        connect(keys, suite);
        assertThat(client.getSession().getPeerCertificates()).hasSize(2);
        for (int i = 0; i < 60; i++) {
            byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(17))];
            random.nextBytes(bytes);
            if (i % 7 == 0 && !suite.contains("WITH")) {
                client.beginHandshake(); // A key update, which asks for ours.
            }
            assertThat(receiveInPieces(say(bytes))).isEqualTo(bytes);
            assertThat(records.isInRecord()).isFalse();
            assertThat(answer(bytes)).isEqualTo(bytes);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ecp256, TLS_AES_128_GCM_SHA256",
        "ecp256, TLS_AES_256_GCM_SHA384",
        "ecp256, TLS_CHACHA20_POLY1305_SHA256",
        "ecp256, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
        "ecp256, TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
        "ecp256, TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
        "rsa2048, TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"
    })
    void otherBytesTakeThePlaceOfThoseThatAreTakenBack(Algorithm keys, String suite) throws Exception {
        connect(keys, suite);
        for (int i = 0; i < 60; i++) {
            if (i % 7 == 6 && !suite.contains("WITH")) {
                client.beginHandshake();
            }
            assertThat(receiveInPieces(say(TEXT))).isEqualTo(TEXT);
            byte[] bytes = new byte[LEAST + random.nextInt(1 << (8 + random.nextInt(9)))];
            for (int times = (i + 1) % 3; times > 0; times--) {
                random.nextBytes(bytes);
                assertThat(takeBack(bytes)).isTrue();
                bytes = new byte[LEAST + random.nextInt(bytes.length - LEAST + 1) / (i % 2 == 0 ? 1 : 1_000)];
            }
            random.nextBytes(bytes);
            assertThat(answer(bytes)).isEqualTo(bytes);
        }
        records.closeNotify(wire.clear(), address);
        hear();
        assertThat(client.isInboundDone()).isTrue();
    }

    @Test
    void offersNoCipherInCbcModeWhoseRecordsCouldNotBeTakenBack() {
        assertThatThrownBy(() -> connect(Algorithm.rsa2048, "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA"))
                .isInstanceOf(SSLException.class);
    }

    @Test
    void knowsWhenItHoldsPartOfARecord() throws Exception {
        connect(Algorithm.ecp256, "TLS_AES_128_GCM_SHA256");
        byte[] record = say(TEXT);
        for (int i = 0; i < record.length; i++) {
            assertThat(records.isInRecord()).isEqualTo(i > 0);
            assertThat(receive(record, i, i + 1)).isEqualTo(i == record.length - 1 ? TEXT : NONE);
        }
    }

    @Test
    void partOfARecordCountsAsTheWholeOfItAndNotAsTheLargest() throws Exception {
        connect(Algorithm.ecp256, "TLS_AES_128_GCM_SHA256");
        byte[] record = say(new byte[5_000]);
        receive(record, 0, 100);
        assertThat(records.heldBytes()).isBetween(record.length, record.length + 100);
    }

    @Test
    void givesWhatCameBeforeADamagedRecordAndNothingAfter() throws Exception {
        connect(Algorithm.ecp256, "TLS_AES_128_GCM_SHA256");
        byte[] three = say(new byte[40_000]);
        three[20_000] ^= 1;
        assertThat(receive(three, 0, three.length).length).isBetween(16_000, 16_384);
        assertThat(records.hasEnded()).isTrue();
        assertThat(receiveInPieces(say(TEXT))).isEmpty();
    }

    @Test
    void answersAClientThatHasSaidThatItIsDone() throws Exception {
        connect(Algorithm.ecp256, "TLS_AES_128_GCM_SHA256");
        assertThat(receiveInPieces(say(TEXT))).isEqualTo(TEXT);
        client.closeOutbound();
        receiveInPieces(say(NONE));
        assertThat(records.hasEnded()).isTrue();
        assertThat(answer(TEXT)).isEqualTo(TEXT);
        records.closeNotify(wire.clear(), address);
        hear();
        assertThat(client.isInboundDone()).isTrue();
    }

    @Test
    void endsTheSessionOfAClientThatRenegotiates() throws Exception {
        connect(Algorithm.ecp256, "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256");
        client.beginHandshake();
        receiveInPieces(say(NONE));
        assertThat(records.hasEnded()).isTrue();
    }

    /** Anything that it sent unasked would reset a sender that has closed without reading. */
    @Test
    void saysNothingBetweenTheHandshakeAndItsFirstAnswer() throws Exception {
        connect(Algorithm.ecp256, "TLS_AES_128_GCM_SHA256");
        receiveInPieces(say(TEXT));
        records.encrypt(NONE, 0, 0, wire.clear(), address, scratch);
        assertThat(wire.position()).isZero();
    }

    @Test
    void leavesNoGarbage() throws Exception {
        connect(Algorithm.ecp256, "TLS_AES_128_GCM_SHA256");
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long least = Long.MAX_VALUE;
        for (int i = 0; i < 20; i++) { // The first calls link methods.
            wire.clear().put(say(new byte[1_400])).flip();
            long before = threads.getCurrentThreadAllocatedBytes();
            int length = records.decrypt(wire, address, plain, 0, scratch);
            records.encrypt(plain, 0, length, wire.clear(), address, scratch);
            least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
            assertThat(hear()).hasSize(1_400);
        }
        assertThat(least).isZero();
    }

    private void connect(Algorithm keys, String suite) throws Exception {
        CertificateBuilder builder = new CertificateBuilder().algorithm(keys);
        X509Bundle authority =
                builder.copy().subject("CN=ca").setIsCertificateAuthority(true).buildSelfSigned();
        X509Bundle own = builder.subject("CN=localhost").buildIssuedBy(authority);
        records = new Records(new TlsServer(
                Arrays.asList(own.getCertificatePathWithRoot()),
                own.getKeyPair().getPrivate()));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        client = context.createSSLEngine();
        client.setUseClientMode(true);
        client.setEnabledCipherSuites(new String[] {suite});
        receiveInPieces(say(NONE));
        answer(NONE);
        receiveInPieces(say(NONE));
        assertThat(records.isEstablished()).isTrue();
        assertThat(records.hasReply()).isEqualTo(suite.contains("WITH")); // Only TLS 1.2 has the last word.
        answer(NONE);
    }

    private byte[] say(byte[] bytes) throws SSLException {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        ByteBuffer out = ByteBuffer.allocate(1 << 18);
        while (client.wrap(in, out).bytesProduced() > 0) {}
        return Arrays.copyOf(out.array(), out.position());
    }

    private byte[] receiveInPieces(byte[] ciphertext) {
        var all = new ByteArrayOutputStream();
        for (int from = 0, to; from < ciphertext.length; from = to) {
            to = Math.min(ciphertext.length, from + 1 + random.nextInt(1 << random.nextInt(17)));
            all.writeBytes(receive(ciphertext, from, to));
        }
        return all.toByteArray();
    }

    private byte[] receive(byte[] ciphertext, int from, int to) {
        wire.clear().put(ciphertext, from, to - from).flip();
        return Arrays.copyOfRange(plain, 7, records.decrypt(wire, address, plain, 7, scratch));
    }

    private byte[] answer(byte[] bytes) throws SSLException {
        wire.clear().limit(records.mostEncryptedBytes(bytes.length));
        assertThat(records.encrypt(bytes, 0, bytes.length, wire, address, scratch))
                .isTrue();
        return hear();
    }

    private boolean takeBack(byte[] bytes) {
        wire.clear().limit(records.mostEncryptedBytes(bytes.length));
        assertThat(records.encrypt(bytes, 0, bytes.length, wire, address, scratch))
                .isTrue();
        return records.takeBack(bytes, 0, bytes.length, wire.flip());
    }

    private byte[] hear() throws SSLException {
        ByteBuffer out = ByteBuffer.allocate(1 << 18);
        for (wire.flip(); wire.hasRemaining(); ) {
            if (client.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                ByteBuffer step = ByteBuffer.allocate(1 << 15);
                client.wrap(ByteBuffer.wrap(NONE), step); // A ChangeCipherSpec, which TLS 1.3 ignores.
                assertThat(step.position()).isEqualTo(6);
            }
            client.unwrap(wire, out);
            for (Runnable task; (task = client.getDelegatedTask()) != null; ) {
                task.run();
            }
        }
        return Arrays.copyOf(out.array(), out.position());
    }
}
