package org.tamberlane.command;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Hands out ports to clusters on one machine, from blocks that nothing listens in. They lie below the kernel's range for outgoing connections,
 * where a stopped node's port could be taken before the node came back.
 *
 * <p>Nodes listen only seconds after their ports are chosen. So a process claims a block by listening on its first port,
 * which only one can do, and keeps the claim until it ends.
 */
public final class Ports {
    private static final int LOWEST = 10_000;
    private static final int MOST_BLOCKS = 280;
    private static final int BLOCK_SIZE = 80;
    private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int BLOCKS = blocksBelowOutgoingRange();

    private static final Queue<ServerSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    private int block;
    private int blocksTried;
    private int next;
    private int end;

    public Ports() {
        this(ThreadLocalRandom.current().nextInt(BLOCKS));
    }

    /** Starts to look after this block. */
    public Ports(int block) {
        this.block = block;
    }

    public synchronized int take() {
        while (next == end) {
            if (blocksTried++ == BLOCKS) {
                throw new UserError("this machine has too few free ports for the cluster");
            }
            block = (block + 1) % BLOCKS;
            int first = LOWEST + block * BLOCK_SIZE;
            if (claim(first)) {
                next = first + 1;
                end = first + BLOCK_SIZE;
            }
        }
        return next++;
    }

    /** All of them where the range is unknown, or leaves no room. */
    private static int blocksBelowOutgoingRange() {
        try (var range = new Scanner(OUTGOING_RANGE, StandardCharsets.US_ASCII)) {
            int blocks = (range.nextInt() - LOWEST) / BLOCK_SIZE;
            return blocks > 0 ? Math.min(blocks, MOST_BLOCKS) : MOST_BLOCKS;
        } catch (IOException notLinux) {
            return MOST_BLOCKS;
        }
    }

    private static boolean claim(int first) {
        try {
            var claim = new ServerSocket(first, 1, InetAddress.getLoopbackAddress());
            if (IntStream.range(first + 1, first + BLOCK_SIZE).allMatch(Ports::isFree)) {
                return CLAIMS.add(claim);
            }
            claim.close();
            return false;
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
