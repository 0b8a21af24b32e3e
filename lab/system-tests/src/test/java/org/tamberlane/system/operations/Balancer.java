package org.tamberlane.system.operations;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.TestCluster;

/** HAProxy or nginx on loopback, from the file in {@code deploy/} with only its addresses and folders changed. */
final class Balancer implements AutoCloseable {
    private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");
    private static final Path NGINX = Path.of("/usr/sbin/nginx");
    private static final Path SHIPPED = Path.of("../../deploy/load-balancer");

    private final String name;
    private final int port;
    private final Process process;

    private Balancer(String name, int port, Path dir, String... command) throws Exception {
        this.name = name;
        this.port = port;
        this.process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve(name + ".log").toFile())
                .start();
        TestCluster.await(name + " to listen; see its log in " + dir, Duration.ofSeconds(20), () -> isListening(port));
    }

    static boolean areInstalled() {
        return Files.isExecutable(HAPROXY) && Files.isExecutable(NGINX);
    }

    static Balancer haproxy(Path dir, Map<String, Node> bidderByHost) throws Exception {
        int port = freePort();
        String text = addressed("haproxy.cfg", bidderByHost).replace("bind :8080", "bind 127.0.0.1:" + port);
        Path file = Files.writeString(dir.resolve("haproxy.cfg"), text);
        return new Balancer("haproxy", port, dir, HAPROXY.toString(), "-db", "-f", file.toString());
    }

    static Balancer nginx(Path dir, Map<String, Node> bidderByHost) throws Exception {
        int port = freePort();
        List<String> folders = Stream.of("client_body", "proxy", "fastcgi", "scgi", "uwsgi")
                .map(kind -> kind + "_temp_path " + dir.resolve("nginx-temp") + ";")
                .toList();
        String text = addressed("nginx.conf", bidderByHost)
                .replace("listen 8080", "listen 127.0.0.1:" + port)
                .replace("\nhttp {", "\nhttp { " + String.join(" ", folders));
        Path file = Files.writeString(dir.resolve("nginx.conf"), text);
        String foreground = "daemon off; master_process off; pid " + dir.resolve("nginx.pid") + ";";
        return new Balancer("nginx", port, dir, NGINX.toString(), "-c", file.toString(), "-g", foreground);
    }

    /** A bidder's URL, by way of this balancer. */
    String route(String url) {
        return url.replaceFirst("//[^/]+", "//127.0.0.1:" + port);
    }

    /** Sends the balancer a signal, such as {@code STOP}. */
    void signal(String signal) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor();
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
        process.destroyForcibly();
    }

    static boolean isListening(int port) {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private static String addressed(String file, Map<String, Node> bidderByHost) throws IOException {
        String text = Files.readString(SHIPPED.resolve(file));
        for (Map.Entry<String, Node> bidder : bidderByHost.entrySet()) {
            String bids = URI.create(bidder.getValue().bidUrls().get("default")).getAuthority();
            int health = URI.create(bidder.getValue().url()).getPort();
            text = text.replace(bidder.getKey() + ":9103 check port 9003", bids + " check port " + health)
                    .replace(bidder.getKey() + ":9103", bids);
        }
        if (text.contains("example.com")) {
            throw new AssertionError(file + " names a host that the test has no bidder for");
        }
        return text;
    }

    private static int freePort() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return free.getLocalPort();
        }
    }
}
