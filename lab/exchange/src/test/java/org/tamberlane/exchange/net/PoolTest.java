package org.tamberlane.exchange.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.tamberlane.exchange.record.Event;

@EnabledOnOs(OS.LINUX)
class PoolTest {
    private static final String NO_CONTENT = "HTTP/1.1 204 No Content\r\n\r\n";

    private final Sockets sockets = new Sockets();
    private ServerSocket server;
    private Socket peer;
    private Pool pool;

    @AfterEach
    void close() throws IOException {
        sockets.close();
        peer.close();
        server.close();
    }

    @Test
    void aPauseOfTheGeneratorDoesNotMoveTheTimeOfAnAnswer() throws Exception {
        connect(1);
        Probe call = sent();
        Thread.sleep(200);
        long before = WallClock.micros();
        reply(NO_CONTENT);
        Thread.sleep(200);
        long pauseEnd = WallClock.micros();
        turnUntil(call::ended);

        assertThat(call.endMicros).isBetween(before, pauseEnd);
    }

    @Test
    void aPromptAnswerIsNotMadeLateByACloseThatFollowsIt() throws Exception {
        connect(1);
        Probe call = sent();
        peer.getInputStream().readNBytes("GET / HTTP/1.1\r\n\r\n".length());
        reply(NO_CONTENT);
        Thread.sleep(300);
        peer.close();
        turnUntil(call::ended);

        assertThat(call.status).isEqualTo(204);
        assertThat(call.endMicros - call.writtenMicros).isLessThan(300_000);
    }

    @Test
    void aSlowAnswerIsNotExcusedByACloseThatFollowsIt() throws Exception {
        connect(1);
        Probe call = sent();
        peer.getInputStream().readNBytes("GET / HTTP/1.1\r\n\r\n".length());
        Thread.sleep(300);
        sockets.poll();
        reply(NO_CONTENT);
        peer.close();
        turnUntil(call::ended);

        assertThat(call.endMicros - call.writtenMicros).isGreaterThanOrEqualTo(300_000);
    }

    @Test
    void aConnectionCarriesOneRequestAtATime() throws Exception {
        connect(1);
        Probe first = sent();
        var second = new Probe(Long.MAX_VALUE);
        pool.submit(second, WallClock.micros());
        assertThat(second.sentMicros).isZero();
        reply(NO_CONTENT);
        turnUntil(() -> second.sentMicros > 0);

        assertThat(first.status).isEqualTo(204);
    }

    @Test
    void aCallThatWaitsTooLongForAConnectionIsNotSent() throws Exception {
        connect(1);
        sent();
        var second = new Probe(WallClock.micros() + 10_000);
        pool.submit(second, WallClock.micros());
        turnUntil(second::ended);

        assertThat(second.status).isEqualTo(Event.NOT_SENT);
    }

    @Test
    void pipelinedAnswersArePairedHoweverTheyAreSplit() throws Exception {
        connect(2);
        Probe first = sent();
        Probe second = sent();
        for (char c : ("HTTP/1.1 200 OK\r\nCONTENT-length: 5\r\n\r\na\r\n\r\n" + NO_CONTENT).toCharArray()) {
            reply(String.valueOf(c));
            sockets.poll();
        }
        turnUntil(second::ended);

        assertThat(first.body).isEqualTo("a\r\n\r\n");
        assertThat(second.status).isEqualTo(204);
    }

    @Test
    void aBrokenConnectionFailsItsCallAndIsReplaced() throws Exception {
        connect(1);
        Probe call = sent();
        peer.close();
        turnUntil(call::ended);
        assertThat(call.status).isEqualTo(Event.BROKEN);

        Probe next = sent();
        peer = server.accept();
        reply("garbage\r\n\r\n");
        turnUntil(next::ended);
        assertThat(next.status).isEqualTo(Event.UNREADABLE);
    }

    private void connect(int depth) throws IOException {
        server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        pool = new Pool(
                sockets,
                (InetSocketAddress) server.getLocalSocketAddress(),
                null,
                new Pool.Limits(1, 1, depth, Long.MAX_VALUE));
        pool.tend(WallClock.micros());
        peer = server.accept();
        peer.setTcpNoDelay(true);
    }

    private Probe sent() throws InterruptedException {
        var call = new Probe(Long.MAX_VALUE);
        pool.submit(call, WallClock.micros());
        turnUntil(() -> call.sentMicros > 0);
        return call;
    }

    private void reply(String text) throws IOException {
        peer.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private void turnUntil(BooleanSupplier done) throws InterruptedException {
        for (int turn = 0; turn < 20_000 && !done.getAsBoolean(); turn++) {
            sockets.poll();
            pool.tend(WallClock.micros());
            Thread.sleep(1);
        }
        assertThat(done.getAsBoolean()).isTrue();
    }

    private static final class Probe extends Call {
        private final long sendByMicros;
        private int status;
        private long endMicros;
        private String body;

        Probe(long sendByMicros) {
            this.sendByMicros = sendByMicros;
        }

        boolean ended() {
            return endMicros > 0;
        }

        @Override
        protected long sendByMicros() {
            return sendByMicros;
        }

        @Override
        protected void write(Text request) {
            request.add("GET / HTTP/1.1\r\n\r\n");
        }

        @Override
        protected void answered(ResponseHead head, byte[] bytes, long kernelMicros) {
            this.status = head.status();
            this.body = new String(bytes, head.bodyStart(), head.bodyEnd() - head.bodyStart(), US_ASCII);
            this.endMicros = kernelMicros;
        }

        @Override
        protected void failed(int status, long nowMicros) {
            this.status = status;
            this.endMicros = nowMicros;
        }
    }
}
