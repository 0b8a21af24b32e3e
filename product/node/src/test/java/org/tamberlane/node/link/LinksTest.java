package org.tamberlane.node.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.node.TestFleet;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.TlsFiles;
import org.tamberlane.node.setup.Credentials;
import org.tamberlane.node.tls.NodeCertificate;

@Timeout(60)
@Tag("slow")
class LinksTest {
    private static final class Heard implements LinkListener {
        final BlockingQueue<Link> opened = new LinkedBlockingQueue<>();
        final BlockingQueue<Link> closed = new LinkedBlockingQueue<>();
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

        @Override
        public void opened(Link link) {
            opened.add(link);
        }

        @Override
        public void received(Link link, byte[] frame) {
            frames.add(frame);
        }

        @Override
        public void closed(Link link) {
            closed.add(link);
        }
    }

    @TempDir
    Path dir;

    private final Heard atServer = new Heard();
    private final Heard atClient = new Heard();
    private TlsFiles tls;
    private Links server;
    private Links client;
    private Address address;

    @BeforeEach
    void listen() throws IOException {
        tls = FleetConfig.read(TestFleet.create(dir)).tls();
        server = linksOf(tls, Role.LEDGER);
        client = linksOf(tls, Role.BROKER);
        address = new Address("127.0.0.1", server.listen(new Address("127.0.0.1", 0), atServer));
    }

    @AfterEach
    void close() {
        client.close();
        server.close();
    }

    @Test
    void followsAPeerPastAnotherNodeThatHasTakenItsAddress() throws InterruptedException {
        var atOther = new Heard();
        var old = new Address("127.0.0.1", server.listen(new Address("127.0.0.1", 0), "other", atOther));
        var next = new Address("127.0.0.1", server.listen(new Address("127.0.0.1", 0), "wanted_1", atServer));

        Dialer dialer = client.dial(old, "wanted_1", atClient);
        assertThat(atClient.opened.poll(1, TimeUnit.SECONDS)).isNull();
        dialer.expectAt(next);

        atClient.opened.take().send(new byte[] {1});
        assertThat(atServer.frames.take()).containsExactly(1);
        assertThat(atOther.opened).isEmpty();
    }

    @Test
    void linksWithANodeThatSendsOrChecksNoName() throws InterruptedException {
        var named = new Address("127.0.0.1", server.listen(new Address("127.0.0.1", 0), "a", atServer));

        client.dial(named, atClient);
        client.dial(address, "a", atClient);

        assertThat(atClient.opened.take()).isNotSameAs(atClient.opened.take());
    }

    @Test
    void followsAPeerToItsNextAddressOnlyOnceItHasLeftTheOld() throws InterruptedException {
        Dialer dialer = client.dial(address, atClient);
        atClient.opened.take();
        var next = new Address("127.0.0.2", address.port());
        dialer.expectAt(next);
        assertThat(dialer.isConnected()).isTrue();
        atServer.opened.take().close();
        atServer.opened.take();

        server.close();
        server = linksOf(tls, Role.LEDGER);
        server.listen(next, atServer);

        assertThat(atServer.opened.take().role()).isEqualTo(Role.BROKER);
    }

    @Test
    void carriesFramesWholeAndInOrderBothWays() throws InterruptedException {
        client.dial(address, atClient);
        Link link = atClient.opened.take();
        byte[] largest = new byte[Link.MAX_FRAME_BYTES];
        new Random(1).nextBytes(largest);

        link.send(new byte[] {1});
        link.send(largest);
        atServer.opened.take().send(new byte[] {2, 3});

        assertThat(atServer.frames.take()).containsExactly(1);
        assertThat(Arrays.mismatch(atServer.frames.take(), largest)).isEqualTo(-1);
        assertThat(atClient.frames.take()).containsExactly(2, 3);
    }

    @Test
    void controlAndUrgentLanesPassBulkThatWasSentBeforeThem() throws InterruptedException {
        client.dial(address, atClient);
        Link link = atClient.opened.take();

        client.thread().execute(() -> {
            link.send(new byte[8 << 20]);
            link.send(new byte[100_000], Lane.WINS, null);
            link.send(new byte[1], Lane.CONTROL, null);
        });

        for (int length : List.of(1, 100_000, 8 << 20)) {
            assertThat(atServer.frames.take()).hasSize(length);
        }
    }

    @Test
    void aPairIsOneLinkWhoseControlHasAConnectionToItself() throws InterruptedException {
        BlockingQueue<Link> ways = new LinkedBlockingQueue<>();
        var echo = new Address("127.0.0.1", server.listen(new Address("127.0.0.1", 0), "a", (link, frame) -> {
            ways.add(link);
            link.send(frame);
        }));
        List<Dialer> dialers = client.dialPair(echo, "a", atClient);
        Link link = atClient.opened.take();
        link.send(new byte[] {1}, Lane.CONTROL, null);
        Link control = ways.take();
        Link bulk;
        do {
            link.send(new byte[] {2});
            bulk = ways.take();
        } while (bulk.equals(control));
        link.send(new byte[] {3}, Lane.CONTROL, null);
        assertThat(ways.take()).isSameAs(control);
        assertThat(atClient.opened).isEmpty();

        bulk.close();
        assertThat(atClient.closed.take()).isSameAs(link);
        assertThat(atClient.opened.take()).isNotSameAs(link);
        dialers.forEach(Dialer::close);
    }

    @Test
    void dialsAgainUntilClosed() throws InterruptedException {
        Dialer dialer = client.dial(address, atClient);
        Link first = atClient.opened.take();
        atServer.opened.take().close();

        assertThat(atClient.closed.take()).isSameAs(first);
        assertThat(first.send(new byte[] {1})).isFalse();
        assertThat(atClient.opened.take()).isNotSameAs(first);

        dialer.close();
        assertThat(atClient.opened.poll(1, SECONDS)).isNull();
    }

    @Test
    void dialsAgainAfterItCouldNotMakeASocket() throws InterruptedException {
        var attempts = new Semaphore(0);
        ChannelFactory<Channel> outOfFiles = () -> {
            attempts.release();
            throw new ChannelException("Too many open files");
        };
        var loop = (EventLoop) client.thread();
        var bootstrap =
                new Bootstrap().group(loop).channelFactory(outOfFiles).handler(new ChannelInboundHandlerAdapter());

        try (var dialer = new Dialer(address, atClient, loop, _ -> bootstrap)) {
            dialer.connect();
            assertThat(attempts.tryAcquire(3, 30, SECONDS)).isTrue();
        }
    }

    @Test
    void boundsItsQueueAndThenGivesUpOnAFrozenPeer() throws InterruptedException {
        client.dial(address, atClient);
        Link link = atClient.opened.take();
        Semaphore thaw = new Semaphore(0);
        server.thread().execute(thaw::acquireUninterruptibly);

        int queuedMegabytes = 0;
        while (queuedMegabytes < 200 && link.send(new byte[1 << 20])) {
            queuedMegabytes++;
        }
        assertThat(queuedMegabytes).isBetween(15, 64);
        assertThat(atClient.closed.take()).isSameAs(link);

        thaw.release();
        assertThat(atClient.opened.take()).isNotSameAs(link);
    }

    @Test
    void keepsAnIdleLinkOpen() throws InterruptedException {
        client.dial(address, atClient);
        atClient.opened.take();

        assertThat(atClient.closed.poll(4, SECONDS)).isNull();
    }

    @Test
    void refusesAnotherFleetsCertificateOnEitherSide() throws Exception {
        TlsFiles other =
                FleetConfig.read(TestFleet.create(dir.resolve("other"))).tls();
        try (Links stranger =
                linksOf(new TlsFiles(tls.caFile(), other.certPattern(), other.keyPattern()), Role.LEDGER)) {
            stranger.dial(address, atClient);
            client.dial(new Address("127.0.0.1", stranger.listen(new Address("127.0.0.1", 0), atServer)), atClient);

            assertThat(atServer.opened.poll(2, SECONDS)).isNull();
            assertThat(atClient.opened).isEmpty();
        }
    }

    @Test
    void eachEndLearnsTheOthersRole() throws InterruptedException {
        client.dial(address, atClient);

        assertThat(atClient.opened.take().role()).isEqualTo(Role.LEDGER);
        assertThat(atServer.opened.take().role()).isEqualTo(Role.BROKER);
    }

    @Test
    void onlyRolesThatTalkToEachOtherGetALink() throws InterruptedException, IOException {
        Path file = TestFleet.create(Files.createDirectory(dir.resolve("all-roles")));
        String region = FleetConfig.read(file).regions().getFirst().name();
        Files.writeString(
                file,
                "\nuser_key_file: secrets/users\nprofiles: [{name: p, host: localhost, region: " + region + "}]",
                StandardOpenOption.APPEND);
        Credentials.createMissing(FleetConfig.read(file));
        tls = FleetConfig.read(file).tls();
        Map<Role, Links> linksByRole = new EnumMap<>(Role.class);
        Stream.of(Role.values()).forEach(role -> linksByRole.put(role, linksOf(tls, role)));
        Map<String, Heard> heardByPair = new HashMap<>();
        linksByRole.forEach((from, dialling) -> linksByRole.forEach((to, listening) -> {
            Heard eitherEnd = new Heard();
            heardByPair.put(from + " to " + to, eitherEnd);
            dialling.dial(
                    new Address("127.0.0.1", listening.listen(new Address("127.0.0.1", 0), eitherEnd)), eitherEnd);
        }));

        for (String pair : List.of("ledger to ledger", "broker to ledger", "bidder to broker", "profiles to ledger")) {
            heardByPair.remove(pair).opened.take();
        }
        Thread.sleep(1_000);
        linksByRole.values().forEach(Links::close);

        assertThat(heardByPair)
                .hasSize(12)
                .allSatisfy((_, heard) -> assertThat(heard.opened).isEmpty());
    }

    private static Links linksOf(TlsFiles files, Role role) {
        return new Links(new NodeCertificate(files, role, List.of()));
    }

    @Test
    void handshakesTakeNoTimeOfTheThreadOfTheLinks() throws Exception {
        var release = new Semaphore(0);
        server.thread().execute(release::acquireUninterruptibly);
        var certificate = new NodeCertificate(tls, Role.BROKER, List.of());
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(
                new KeyManager[] {certificate.keys()},
                new TrustManager[] {certificate.trusting(Set.of(Role.LEDGER))},
                null);
        try (var socket = (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port())) {
            socket.setSoTimeout(30_000);
            socket.startHandshake();
            assertThat(atServer.opened).isEmpty();
        } finally {
            release.release();
        }
    }

    @Test
    void anAcceptedLinkIsHeardOnlyOnTheThreadOfTheLinks() throws Exception {
        BlockingQueue<Thread> threads = new LinkedBlockingQueue<>();
        int port = server.listen(new Address("127.0.0.1", 0), new LinkListener() {
            @Override
            public void opened(Link link) {
                threads.add(Thread.currentThread());
            }

            @Override
            public void received(Link link, byte[] frame) {
                threads.add(Thread.currentThread());
                link.close();
            }

            @Override
            public void closed(Link link) {
                threads.add(Thread.currentThread());
            }
        });
        client.dial(new Address("127.0.0.1", port), atClient);
        atClient.opened.take().send(new byte[] {1});

        assertThat(List.of(threads.take(), threads.take(), threads.take()))
                .containsOnly(server.thread().submit(Thread::currentThread).get());
    }

    @Test
    void refusesAFrameWithoutTls() throws IOException {
        try (Socket plain = new Socket(address.host(), address.port())) {
            plain.getOutputStream().write(new byte[] {0, 0, 0, 2, 1, 1});
            plain.getInputStream().readAllBytes();
        }

        assertThat(atServer.opened).isEmpty();
        assertThat(atServer.frames).isEmpty();
    }
}
