package org.tamberlane.cluster.relay;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;

/** Both ends of the relay's control port. Each connection carries one order, and gets back the regions now cut off. */
public record RelayControl(int port) {
    private static final Logger LOG = LoggerFactory.getLogger(RelayControl.class);
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final String PARTITION = "partition ";
    private static final String HEAL = "heal";
    private static final String STATUS = "status";

    public void partition(String region) {
        order(PARTITION + region);
    }

    public void heal() {
        order(HEAL);
    }

    public Set<String> partitioned() {
        String regions = order(STATUS);
        return regions.isEmpty() ? Set.of() : Set.of(regions.split(" "));
    }

    public boolean answers() {
        try {
            order(STATUS);
            return true;
        } catch (UserError e) {
            return false;
        }
    }

    /** Obeys orders until the process ends. */
    public void serve(Relay relay) throws IOException {
        try (ServerSocket server = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
            while (true) {
                try (Socket socket = server.accept()) {
                    socket.setSoTimeout(TIMEOUT_MILLIS);
                    obey(relay, new DataInputStream(socket.getInputStream()).readUTF());
                    new DataOutputStream(socket.getOutputStream()).writeUTF(String.join(" ", relay.cutOff()));
                } catch (IOException e) {
                    LOG.warn("An order broke off: {}", e.toString());
                }
            }
        }
    }

    private static void obey(Relay relay, String order) {
        if (order.equals(HEAL)) {
            relay.cutOff(Set.of());
        } else if (order.startsWith(PARTITION)) {
            Set<String> regions = new HashSet<>(relay.cutOff());
            regions.add(order.substring(PARTITION.length()));
            relay.cutOff(regions);
        } else {
            return;
        }
        LOG.info("Cut off: {}", relay.cutOff());
    }

    private String order(String order) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            new DataOutputStream(socket.getOutputStream()).writeUTF(order);
            return new DataInputStream(socket.getInputStream()).readUTF();
        } catch (IOException e) {
            throw new UserError("the relay between regions does not answer on port " + port, e);
        }
    }
}
