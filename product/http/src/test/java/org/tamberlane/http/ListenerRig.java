package org.tamberlane.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.tamberlane.http.RawClient.post;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.RefusedLine;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.tls.TlsServer;

/** A listener with one worker and a handler that tests control, and its clients. */
abstract class ListenerRig {
    static final int MAX_BODY_BYTES = 8 << 20;
    static final int SHORT_DEADLINE_MILLIS = 200;
    static final int SHED_MILLIS = 3;
    static final byte[] MEGABYTE = new byte[1 << 20];
    static final Answer GONE = Answer.error(410, "gone");
    static final Answer LARGE = Answer.error(410, "x".repeat(MAX_BODY_BYTES));

    @Parameter(0)
    boolean https;

    @Parameter(1)
    boolean kernelGuard;

    final BlockingQueue<Consumer<Answer>> deferred = new LinkedBlockingQueue<>();
    final BlockingQueue<Boolean> outcomes = new LinkedBlockingQueue<>();
    final Semaphore frozen = new Semaphore(0);
    final Semaphore thaw = new Semaphore(0);
    final List<RawClient> clients = new ArrayList<>();
    final List<Socket> tcpSockets = new ArrayList<>();
    final Set<Thread> workers = ConcurrentHashMap.newKeySet();
    final AtomicInteger served = new AtomicInteger();
    final AtomicInteger shed = new AtomicInteger();
    final BlockingQueue<Integer> bodyLengths = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> echoedLengths = new LinkedBlockingQueue<>();
    final BlockingQueue<RefusedLine> refusedLines = new LinkedBlockingQueue<>();
    final BlockingQueue<Long> dates = new LinkedBlockingQueue<>();
    final AtomicInteger wins = new AtomicInteger();
    final AtomicInteger patientHandled = new AtomicInteger();
    final BlockingQueue<Integer> patientCounts = new LinkedBlockingQueue<>();
    volatile boolean patientMustWait;
    volatile boolean wasShortOfPlaces;
    volatile int waitMillis = 1;
    int threads = 1;
    Duration maxAge = Duration.ofDays(1);
    int maxConnections = HttpListener.MAX_CONNECTIONS;
    HttpListener listener;
    boolean splitsWrites;
    CertificateBuilder.Algorithm keys = CertificateBuilder.Algorithm.ecp256;

    @BeforeEach
    void start() throws Exception {
        listener = start(Duration.ofMinutes(1));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket tcp : tcpSockets) {
            tcp.close(); // Closing TLS would wait for answers that are still deferred.
        }
        for (RawClient client : clients) {
            client.close();
        }
        listener.close();
    }

    /**
     * {@code /echo/N} returns the body if it can within N ms of the request's arrival. It, {@code /win}, {@code /defer} and
     * {@code /patient} count as showing a key.
     */
    private final class Handler implements RequestHandler {
        private final Answers answers;
        private final ArrayDeque<Integer> tickets = new ArrayDeque<>();
        private long dueNanos;
        private int resumed = Responder.NO_TICKET;

        Handler(Answers answers) {
            this.answers = answers;
        }

        @Override
        public Kind handle(Request request, Responder responder) throws RefusedException {
            switch (request.target().split("\\?")[0]) {
                case "/win", "/defer" -> {
                    int ticket = responder.defer();
                    wasShortOfPlaces = responder.isShortOfPlaces();
                    wins.incrementAndGet();
                    bodyLengths.add(request.body().remaining());
                    deferred.add(answer -> answers.give(ticket, answer));
                    return Kind.PATIENT;
                }
                case "/surplus" -> {
                    int ticket = responder.defer();
                    (request.body().hasRemaining() ? patientHandled : wins).incrementAndGet();
                    deferred.add(answer -> answers.give(ticket, answer));
                    return Kind.SURPLUS;
                }
                case "/patient" -> {
                    patientHandled.incrementAndGet();
                    responder.send(GONE);
                    return Kind.PATIENT;
                }
                case "/wait" -> {
                    if (resumed != Responder.NO_TICKET && responder.ticket() == resumed) {
                        echo(request, responder, Long.MAX_VALUE / 2);
                    } else if (!responder.postponeIfBehind()) {
                        tickets.add(responder.postpone());
                        dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
                    }
                }
                case "/gone" -> {
                    responder.send(GONE);
                    return Kind.KEYLESS;
                }
                case "/work" -> {
                    workers.add(Thread.currentThread());
                    sleep(Duration.ofNanos(500_000));
                    responder.send(Answer.NO_CONTENT);
                }
                case "/shed" -> {
                    sleep(Duration.ofMillis(SHED_MILLIS));
                    if (responder.shedIfOverloaded(TimeUnit.MILLISECONDS.toNanos(SHORT_DEADLINE_MILLIS), 1)) {
                        shed.incrementAndGet();
                    } else {
                        served.incrementAndGet();
                        responder.send(GONE);
                    }
                }
                case "/large" -> {
                    responder.send(LARGE);
                    outcomes.add(true);
                }
                case "/hurry" -> {
                    long micros = Long.parseLong(request.target().substring("/hurry?".length()));
                    responder.sendBefore(System.nanoTime() + 1_000 * micros, MEGABYTE, MEGABYTE.length, 0);
                }
                case "/count" -> {
                    patientCounts.add(patientHandled.get());
                    responder.send(Answer.NO_CONTENT);
                }
                case "/date" -> {
                    dates.add(responder.arrivalNanos());
                    responder.send(Answer.NO_CONTENT);
                }
                case "/die" -> throw new StackOverflowError("planned");
                case "/freeze" -> {
                    frozen.release();
                    thaw.acquireUninterruptibly();
                    responder.send(Answer.NO_CONTENT);
                }
                default -> echo(request, responder);
            }
            return Kind.URGENT;
        }

        @Override
        public Kind handleRefused(RefusedLine line, Answer refusal, Responder responder) {
            refusedLines.add(line);
            responder.send(refusal);
            return Kind.KEYLESS;
        }

        private void echo(Request request, Responder responder) throws RefusedException {
            if (!responder.postponeIfBehind()) {
                long allowed = TimeUnit.MILLISECONDS.toNanos(
                        Long.parseLong(request.target().substring("/echo/".length())));
                echo(request, responder, allowed);
            }
        }

        private void echo(Request request, Responder responder, long allowedNanos) throws RefusedException {
            ByteBuffer body = request.body();
            var json = new byte[body.remaining()];
            body.get(json);
            echoedLengths.add(json.length);
            responder.sendBefore(responder.arrivalNanos() + allowedNanos, json, json.length, 0);
        }

        @Override
        public long tend(Postponed postponed) {
            while (!tickets.isEmpty() && (waitMillis == 0 || System.nanoTime() - dueNanos >= 0)) {
                resumed = tickets.remove();
                postponed.resume(resumed);
                resumed = Responder.NO_TICKET;
            }
            return tickets.isEmpty() ? Long.MAX_VALUE : dueNanos - System.nanoTime();
        }

        @Override
        public Kind kindOf(Request head) {
            return switch (head.target().split("\\?")[0]) {
                case "/gone" -> Kind.KEYLESS;
                case "/win", "/defer", "/patient", "/surplus" -> Kind.PATIENT;
                default -> Kind.URGENT;
            };
        }

        @Override
        public boolean hasRoom() {
            return !patientMustWait;
        }

        @Override
        public void settle(int tag, boolean maybeSent) {
            outcomes.add(maybeSent);
        }
    }

    /** Stops the worker in the middle of a turn, until {@link #thaw} is released. */
    void freeze() throws Exception {
        connect().send(post("/freeze", "", ""));
        frozen.acquire();
    }

    /** One park can end at once, as it does when the thread has been unparked before. */
    static void sleep(Duration time) {
        long endNanos = System.nanoTime() + time.toNanos();
        while (endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    HttpListener start(Duration idleTimeout) throws Exception {
        TlsServer tls = null;
        if (https) {
            var certificate = new CertificateBuilder()
                    .algorithm(keys)
                    .subject("CN=localhost")
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned();
            tls = new TlsServer(
                    certificate.getCertificatePathList(),
                    certificate.getKeyPair().getPrivate());
        }
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpListener.start(
                new ListenerSettings(
                        address, tls, threads, maxConnections, MAX_BODY_BYTES, idleTimeout, maxAge, kernelGuard),
                Handler::new);
    }

    Socket connectTcp() throws IOException {
        return new Socket(listener.address().getAddress(), listener.address().getPort()) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int from, int length) throws IOException {
                        int early = splitsWrites ? length / 2 : 0;
                        out.write(bytes, from, early);
                        sleep(Duration.ofMillis(splitsWrites ? 2 * SHORT_DEADLINE_MILLIS : 0));
                        out.write(bytes, from + early, length - early);
                    }
                };
            }
        };
    }

    RawClient connect() throws Exception {
        Socket socket = connectTcp();
        tcpSockets.add(socket);
        if (https) {
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            socket = tls.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true);
        }
        clients.add(new RawClient(socket));
        return clients.getLast();
    }

    static String echo(String body) {
        return post("/echo/60000", "", body);
    }

    static String gzip(String text) throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(compressed)) {
            out.write(text.getBytes(ISO_8859_1));
        }
        return compressed.toString(ISO_8859_1);
    }
}
