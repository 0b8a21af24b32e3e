package org.tamberlane.system.operations;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.TestCluster;

/** HAProxy or nginx on loopback, from the file in {@code deploy/} with only its addresses and folders changed. */
final class Balancer implements AutoCloseable {
    /** How clients reach it. With TLS, the folder must hold {@code region.pem}, a certificate and its key. */
    enum Front {
        PLAIN,
        TLS,
        /** HAProxy with the shipped OpenSSL settings. */
        TLS_WITHOUT_TICKETS
    }

    record Bidder(int bidPort, int healthPort) {
        static Bidder of(Node node) {
            return new Bidder(
                    URI.create(node.bidUrls().get("default")).getPort(),
                    URI.create(node.url()).getPort());
        }
    }

    /** {@code -Dhaproxy=PROGRAM} tries another version. */
    private static final Path HAPROXY = Path.of(System.getProperty("haproxy", "/usr/sbin/haproxy"));

    private static final Path NGINX = Path.of("/usr/sbin/nginx");
    private static final Path NGINX_LUA = Path.of("/usr/share/nginx/modules/ngx_http_lua_module.so");
    private static final Path SHIPPED = Path.of("../../deploy/load-balancer").toAbsolutePath();
    private static final List<String> HOSTS =
            List.of("bidder-1.us-east.example.com", "bidder-2.us-east.example.com", "bidder-1.us-west.example.com");

    private final String name;
    private final int port;
    private final Path dir;
    private final Process process;

    private Balancer(String name, int port, Path dir, ProcessBuilder command) throws Exception {
        this.name = name;
        this.port = port;
        this.dir = dir;
        this.process = command.redirectErrorStream(true)
                .redirectOutput(dir.resolve(name + ".log").toFile())
                .start();
        TestCluster.await(name + " to listen; see its log in " + dir, Duration.ofSeconds(20), () -> isListening(port));
    }

    static boolean areInstalled() {
        return Files.isExecutable(HAPROXY) && Files.isExecutable(NGINX) && Files.exists(NGINX_LUA);
    }

    /** In front of a {@link StandIn}, which may be slow to answer a check, as it shares its process with other tests. */
    static Balancer start(String program, Path dir, List<Bidder> bidders, Front front) throws Exception {
        return program.equals("nginx")
                ? nginx(dir, bidders, front)
                : haproxy(dir, bidders, front, text -> text.replace("timeout check 500ms", "timeout check 20s"));
    }

    /** Waits for a stand-in where it would give up on a bidder, so that every bid request gets there, and only once. */
    static Balancer patientHaproxy(Path dir, List<Bidder> bidders) throws Exception {
        return haproxy(
                dir,
                bidders,
                Front.PLAIN,
                text -> text.replace("timeout connect 20ms", "timeout connect 5s")
                        .replace("timeout server 2s", "timeout server 15s")
                        .replace("timeout check 500ms", "timeout check 20s"));
    }

    /** @param bidders two of this region, and one of another */
    static Balancer haproxy(Path dir, List<Bidder> bidders, Front front) throws Exception {
        return haproxy(dir, bidders, front, UnaryOperator.identity());
    }

    static Balancer haproxy(Path dir, List<Bidder> bidders, Front front, UnaryOperator<String> fault) throws Exception {
        int port = freePort();
        String tls = front == Front.PLAIN ? "" : " ssl crt " + dir.resolve("region.pem");
        String text = addressed("haproxy.cfg", bidders)
                .replace("bind :8080", "bind 127.0.0.1:" + port + tls)
                .replace("deploy/load-balancer", SHIPPED.toString())
                .replace("/etc/haproxy", SHIPPED.toString());
        Path file = Files.writeString(dir.resolve("haproxy.cfg"), fault.apply(text));
        var command = new ProcessBuilder(HAPROXY.toString(), "-db", "-f", file.toString());
        if (front == Front.TLS_WITHOUT_TICKETS) {
            command.environment().put("OPENSSL_CONF", SHIPPED + "/no-tickets.cnf");
        }
        return new Balancer("haproxy", port, dir, command);
    }

    static Balancer nginx(Path dir, List<Bidder> bidders, Front front) throws Exception {
        return nginx(dir, bidders, front, "master_process off;", "");
    }

    /** Signals go to its master process. */
    static Balancer reloadableNginx(Path dir, List<Bidder> bidders) throws Exception {
        return nginx(dir, bidders, Front.PLAIN, "", "");
    }

    /** Ends each connection at this age, and not after an hour. */
    static Balancer nginxWithKeepaliveTime(Path dir, List<Bidder> bidders, int millis) throws Exception {
        return nginx(dir, bidders, Front.PLAIN, "master_process off;", "keepalive_time " + millis + "ms;");
    }

    private static Balancer nginx(Path dir, List<Bidder> bidders, Front front, String settings, String httpSettings)
            throws Exception {
        int port = freePort();
        List<String> folders = Stream.of("client_body", "proxy", "fastcgi", "scgi", "uwsgi")
                .map(kind -> kind + "_temp_path " + dir.resolve("nginx-temp") + ";")
                .toList();
        String tls = "ssl_protocols TLSv1.3; ssl_certificate %1$s; ssl_certificate_key %1$s; listen 8080 ssl"
                .formatted(dir.resolve("region.pem"));
        String text = addressed("nginx.conf", bidders)
                .replace("listen 8080", front == Front.PLAIN ? "listen 8080" : tls)
                .replace("listen 8080", "listen 127.0.0.1:" + port)
                .replace("worker_processes auto", "worker_processes 1")
                .replace("\nhttp {", "\nhttp { " + httpSettings + String.join(" ", folders));
        Path file = Files.writeString(dir.resolve("nginx.conf"), text);
        String foreground = "daemon off; " + settings + " pid " + dir.resolve("nginx.pid") + ";";
        return new Balancer(
                "nginx", port, dir, new ProcessBuilder(NGINX.toString(), "-c", file.toString(), "-g", foreground));
    }

    /** A bidder's URL, by way of this balancer. */
    String route(String url) {
        return url.replaceFirst("//[^/]+", "//127.0.0.1:" + port);
    }

    /** Sends the balancer a signal, such as {@code STOP}. */
    void signal(String signal) throws Exception {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor();
        if (signal.equals("STOP")) {
            TestCluster.await("every thread of " + name + " to stop", Duration.ofSeconds(20), this::isStopped);
        }
    }

    private boolean isStopped() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
                    return false;
                }
            }
            return true;
        }
    }

    /** Begins HAProxy's soft stop, and waits until it has closed its port. */
    void stopSoftly() throws Exception {
        signal("USR1");
        TestCluster.await(name + " to stop listening", Duration.ofSeconds(20), () -> !isListening(port));
    }

    /** Starts the HAProxy that is to take over from this one, by {@code -sf}, with these lines added to its file. */
    Balancer successor(String lines) throws Exception {
        Path file = Files.writeString(dir.resolve("haproxy.cfg"), lines, StandardOpenOption.APPEND);
        var command = new ProcessBuilder(HAPROXY.toString(), "-db", "-f", file.toString(), "-sf", "" + process.pid());
        return new Balancer("successor", port, dir, command);
    }

    int awaitExitStatus() throws Exception {
        TestCluster.await(name + " to exit", Duration.ofSeconds(30), () -> !process.isAlive());
        return process.exitValue();
    }

    Socket connect() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(20_000);
        return socket;
    }

    @Override
    public String toString() {
        return name;
    }

    @Override
    public void close() {
        List<ProcessHandle> workers = process.descendants().toList();
        process.destroyForcibly();
        workers.forEach(ProcessHandle::destroyForcibly);
    }

    static boolean isListening(int port) {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private static String addressed(String file, List<Bidder> bidders) throws IOException {
        String text = Files.readString(SHIPPED.resolve(file));
        for (int i = 0; i < HOSTS.size(); i++) {
            String bids = "127.0.0.1:" + bidders.get(i).bidPort();
            text = text.replace(
                            HOSTS.get(i) + ":9103 check port 9003",
                            bids + " check port " + bidders.get(i).healthPort())
                    .replace(HOSTS.get(i) + ":9103", bids);
        }
        if (text.contains("example.com")) {
            throw new AssertionError(file + " names a host that the test has no bidder for");
        }
        return text;
    }

    static int freePort() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return free.getLocalPort();
        }
    }
}
