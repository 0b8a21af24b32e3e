package org.tamberlane.profiles.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;

/** The store inside a profiles node. It is in memory only, so each start rebuilds it. {@link OwnStoreReader} is the other end. */
public final class OwnStore implements Store, LinkListener {
    /** So many that neither growing nor listing one keeps a look-up waiting. */
    private static final int TABLES = 1 << 14;

    private static final byte[] NOTHING = {};

    /** An array's header, and a place in a table that has just grown. */
    private static final int BYTES_A_PROFILE = 64;

    /** For the rest of the node, and a batch. */
    private static final long FIXED_BYTES = 32 << 20;

    /** Each is its own lock. */
    private final List<Long2ObjectOpenHashMap<byte[]>> tables = Stream.generate(
                    () -> new Long2ObjectOpenHashMap<byte[]>(0))
            .limit(TABLES)
            .toList();

    private volatile State state = new State(Progress.NONE, Catalog.EMPTY, new Seal(0, 0, 0, false), System.nanoTime());
    private final long mostBytes;
    private long bytes;
    private int nextListed;

    /** @param heapBytes a quarter of which is left to the collector */
    public OwnStore(long heapBytes) {
        mostBytes = Math.max(heapBytes / 4 * 3 - FIXED_BYTES, heapBytes / 4);
    }

    @Override
    public Progress progress() {
        return state.progress();
    }

    @Override
    public Catalog catalog() {
        return state.catalog();
    }

    @Override
    public Memory memory() {
        return new Memory(mostBytes, bytes);
    }

    @Override
    public int newProfileBytes() {
        return BYTES_A_PROFILE + Profile.ENTRY_BYTES;
    }

    @Override
    public byte[][] read(long[] users) {
        return LongStream.of(users).mapToObj(this::profileOf).toArray(byte[][]::new);
    }

    @Override
    public void write(long[] users, byte[][] profiles, State next) throws FullException {
        long growth = 0;
        for (int i = 0; i < users.length; i++) {
            growth += bytesOf(profiles[i]) - bytesOf(profileOf(users[i]));
        }
        if (growth > 0 && bytes + growth > mostBytes) {
            throw new FullException("this node's heap");
        }
        tidy(users, profiles, next);
    }

    @Override
    public void tidy(long[] users, byte[][] profiles, State next) {
        put(users, profiles);
        state = next;
    }

    @Override
    public void prune(long[] users, byte[][] profiles) {
        put(users, profiles);
    }

    private void put(long[] users, byte[][] profiles) {
        for (int i = 0; i < users.length; i++) {
            Long2ObjectOpenHashMap<byte[]> table = tableOf(users[i]);
            synchronized (table) {
                byte[] replaced = profiles[i].length == 0 ? table.remove(users[i]) : table.put(users[i], profiles[i]);
                bytes += bytesOf(profiles[i]) - (replaced == null ? 0 : bytesOf(replaced));
            }
        }
    }

    private static long bytesOf(byte[] profile) {
        return profile.length == 0 ? 0 : BYTES_A_PROFILE + profile.length;
    }

    @Override
    public long[] someUsers() {
        var users = new LongArrayList();
        for (int left = TABLES; left > 0 && users.size() < 1_000; left--) {
            Long2ObjectOpenHashMap<byte[]> table = tableOf(nextListed++);
            synchronized (table) {
                users.addAll(table.keySet());
            }
        }
        return users.toLongArray();
    }

    @Override
    public void visitUsers(UserVisitor visitor) throws IOException {
        for (Long2ObjectOpenHashMap<byte[]> table : tables) {
            long[] users;
            synchronized (table) {
                users = table.keySet().toLongArray();
            }
            if (users.length > 0) {
                visitor.visit(users);
            }
        }
    }

    /** A question is a number and some users, or no users for the catalog. The answer starts with the same number. */
    @Override
    public void received(Link link, byte[] frame) {
        ByteBuffer question = ByteBuffer.wrap(frame);
        WireWriter answer = new WireWriter().number(question.getLong());
        State now = state;
        if (!question.hasRemaining()) {
            answer.bytes(now.catalog().encode());
        } else {
            answer.bytes(
                    now.sealedUntilNanos() - System.nanoTime() > 0 ? now.seal().encode() : NOTHING);
        }
        while (question.hasRemaining()) {
            answer.bytes(profileOf(question.getLong()));
        }
        // Bulk waits for acknowledgements, which no request has time for.
        link.send(answer.toBytes(), answer.size() <= Line.MOST_ANSWER_BYTES ? Lane.CONTROL : Lane.LARGE_CONTROL, null);
    }

    private byte[] profileOf(long user) {
        Long2ObjectOpenHashMap<byte[]> table = tableOf(user);
        synchronized (table) {
            return table.getOrDefault(user, NOTHING);
        }
    }

    private Long2ObjectOpenHashMap<byte[]> tableOf(long user) {
        return tables.get((int) user & (TABLES - 1));
    }
}
