package org.tamberlane.simulator.world;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Leads;

/** A ledger replica. It logs its wall time, and runs the real {@link Leader} of each shard that it believes it leads. */
public final class LedgerNode extends Node {
    private static final long ANNOUNCE_MILLIS = 250;
    private static final long WALL_TIME_MILLIS = 1_000;
    private static final long WALL_TIME_RETRY_MILLIS = 200;

    private record Term(long number, Leader leader) {}

    private final SortedMap<Integer, Term> termByShard = new TreeMap<>();
    private long wallErrorMillis;
    private long nextAnnounceMillis;
    private long nextWallTimeMillis;

    LedgerNode(World world, String name, int region) {
        super(world, name, region);
    }

    /** Steps the wall clock to this far ahead of the truth. */
    public void setWallError(long millis) {
        wallErrorMillis = millis;
    }

    void lead(int shard, long term, Books books) {
        var leader = new Leader(
                books, world.layout().settings(), world.layout().pacer().get(), this::send, clockNanos());
        termByShard.put(shard, new Term(term, leader));
        nextAnnounceMillis = 0;
    }

    boolean leads(int shard, long term) {
        Term held = termByShard.get(shard);
        return held != null && held.number == term;
    }

    void stepDown(int shard) {
        termByShard.remove(shard);
    }

    void applied(int shard, List<Result> results) {
        Term term = termByShard.get(shard);
        if (term != null) {
            term.leader.applied(results);
        }
    }

    /** Says whether the shard had a leader to send it to. */
    boolean reportWallTime(ShardLog shard) {
        List<String> members = world.ledgers().stream().map(Node::name).toList();
        return shard.forward(this, new Command.WallTime(name(), world.wallMillis() + wallErrorMillis, members));
    }

    @Override
    void onStart() {
        termByShard.clear();
        nextWallTimeMillis = 0;
    }

    @Override
    void onTick() {
        long now = world.scheduler().millis();
        termByShard.forEach(
                (shard, term) -> world.shards().get(shard).append(term.number, term.leader.poll(clockNanos())));
        if (now >= nextAnnounceMillis) {
            nextAnnounceMillis = now + ANNOUNCE_MILLIS;
            termByShard.forEach((shard, term) ->
                    world.brokers().forEach(broker -> send(broker.name(), new Leads(shard, term.number))));
        }
        if (now >= nextWallTimeMillis) {
            boolean sent = true;
            for (ShardLog shard : world.shards()) {
                sent &= reportWallTime(shard);
            }
            nextWallTimeMillis = now + (sent ? WALL_TIME_MILLIS : WALL_TIME_RETRY_MILLIS);
        }
    }

    @Override
    void onMessage(Node from, Message message) {
        Term term = termByShard.get(message.shard());
        if (term != null) {
            term.leader.receive(from.name(), message);
        }
    }
}
