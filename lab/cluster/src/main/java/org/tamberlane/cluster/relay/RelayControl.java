package org.tamberlane.cluster.relay;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;

/** Both ends of the relay's control port. Each connection carries one order, and gets back the cuts now in force, or the traffic. */
public record RelayControl(int port) {
    private static final Logger LOG = LoggerFactory.getLogger(RelayControl.class);
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final String CUT = "cut";
    private static final String HEAL = "heal";
    private static final String REPLAN = "replan";
    private static final String STATUS = "status";
    private static final String TRAFFIC = "traffic";

    private interface Reply<T> {
        T read(DataInputStream in) throws IOException;
    }

    public void cut(Set<Cut> more) {
        order(CUT, more);
    }

    public void heal() {
        order(HEAL, Set.of());
    }

    /** Returns once the relay listens on every route that is planned now. */
    public void replan() {
        order(REPLAN, Set.of());
    }

    public Set<Cut> cuts() {
        return order(STATUS, Set.of());
    }

    /** As {@link Relay#traffic}. */
    public Map<Integer, Long> traffic() {
        return order(TRAFFIC, Set.of(), in -> {
            Map<Integer, Long> bytesByPort = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                bytesByPort.put(in.readInt(), in.readLong());
            }
            return bytesByPort;
        });
    }

    public boolean answers() {
        try {
            cuts();
            return true;
        } catch (UserError e) {
            return false;
        }
    }

    /** Obeys orders until the process ends. */
    public void serve(Relay relay, Supplier<List<Route>> planned) throws IOException {
        try (ServerSocket server = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
            while (true) {
                try (Socket socket = server.accept()) {
                    socket.setSoTimeout(TIMEOUT_MILLIS);
                    var in = new DataInputStream(socket.getInputStream());
                    var out = new DataOutputStream(socket.getOutputStream());
                    String order = in.readUTF();
                    Set<Cut> more = read(in);
                    if (order.equals(TRAFFIC)) {
                        write(out, relay.traffic());
                    } else if (order.equals(REPLAN)) {
                        relay.serve(planned.get());
                        write(out, relay.cuts());
                    } else {
                        obey(relay, order, more);
                        write(out, relay.cuts());
                    }
                } catch (IOException | UserError e) {
                    LOG.warn("An order broke off: {}", e.toString());
                }
            }
        }
    }

    private static void obey(Relay relay, String order, Set<Cut> more) {
        if (!order.equals(STATUS)) {
            Set<Cut> cuts = new HashSet<>(order.equals(HEAL) ? Set.of() : relay.cuts());
            cuts.addAll(more);
            relay.setCuts(cuts);
            LOG.info("Cuts: {}", cuts);
        }
    }

    private static void write(DataOutputStream out, Set<Cut> cuts) throws IOException {
        out.writeInt(cuts.size());
        for (Cut cut : cuts) {
            out.writeUTF(cut.from());
            out.writeUTF(cut.to());
        }
    }

    private static void write(DataOutputStream out, Map<Integer, Long> bytesByPort) throws IOException {
        out.writeInt(bytesByPort.size());
        for (Map.Entry<Integer, Long> port : bytesByPort.entrySet()) {
            out.writeInt(port.getKey());
            out.writeLong(port.getValue());
        }
    }

    private static Set<Cut> read(DataInputStream in) throws IOException {
        Set<Cut> cuts = new HashSet<>();
        for (int left = in.readInt(); left > 0; left--) {
            cuts.add(new Cut(in.readUTF(), in.readUTF()));
        }
        return cuts;
    }

    private Set<Cut> order(String order, Set<Cut> cuts) {
        return order(order, cuts, RelayControl::read);
    }

    private <T> T order(String order, Set<Cut> cuts, Reply<T> reply) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            var out = new DataOutputStream(socket.getOutputStream());
            out.writeUTF(order);
            write(out, cuts);
            return reply.read(new DataInputStream(socket.getInputStream()));
        } catch (IOException e) {
            throw new UserError("the relay between regions does not answer on port " + port, e);
        }
    }
}
