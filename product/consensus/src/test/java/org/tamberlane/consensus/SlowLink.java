package org.tamberlane.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Relays connections to a local port. Like a tunnel, it buffers megabytes of each, and passes them on at its own pace. */
final class SlowLink implements AutoCloseable {
    private static final int PIECE_BYTES = 16 << 10;
    private static final int BUFFERED_PIECES = 256;
    private static final int TRANSFER_BYTES = 1 << 20;

    /** Connections that have been sent a megabyte. */
    final AtomicInteger transfers = new AtomicInteger();

    /** What all connections have been sent. */
    final AtomicLong bytes = new AtomicLong();

    volatile boolean isSlow;
    volatile int pieceMillis = 30;
    private volatile List<Socket> stalled = List.of();
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    SlowLink(String address) throws IOException {
        int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
        start(listener, () -> {
            while (true) {
                Socket caller = listener.accept();
                sockets.add(caller);
                start(caller, () -> relay(caller, port));
            }
        });
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    /** The connections that are open now pass nothing on. New ones work. */
    void stall() {
        stalled = List.copyOf(sockets);
    }

    void resume() {
        stalled = List.of();
        isSlow = false;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void relay(Socket caller, int port) throws IOException, InterruptedException {
        long total = 0;
        try (var callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
            BlockingQueue<byte[]> pieces = new ArrayBlockingQueue<>(BUFFERED_PIECES);
            start(caller, () -> callee.getInputStream().transferTo(caller.getOutputStream()));
            Thread writer = start(caller, () -> {
                while (true) {
                    byte[] piece = pieces.take();
                    while (stalled.contains(caller)) {
                        Thread.sleep(10);
                    }
                    callee.getOutputStream().write(piece);
                    Thread.sleep(isSlow ? (long) pieceMillis * piece.length / PIECE_BYTES : 0);
                }
            });
            try {
                byte[] piece = new byte[PIECE_BYTES];
                for (int length; (length = caller.getInputStream().read(piece)) >= 0; total += length) {
                    bytes.addAndGet(length);
                    pieces.put(Arrays.copyOf(piece, length));
                    if (total < TRANSFER_BYTES && total + length >= TRANSFER_BYTES) {
                        transfers.incrementAndGet();
                    }
                }
            } finally {
                writer.interrupt();
            }
        }
    }

    private static Thread start(AutoCloseable closedAtEnd, Work work) {
        return Thread.ofPlatform().daemon().start(() -> {
            try (closedAtEnd) {
                work.run();
            } catch (Exception _) {
                // One of the two ends has left.
            }
        });
    }
}
