package org.tamberlane.books.leader;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.Books;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.pacing.Pacer;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.FetchDefinitions;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Outbox;

/**
 * What a shard's leader does beside applying the log: it gathers the brokers' messages into entries, adds the steps
 * of ledger time and the pacer's grants, and sends the answers once they are committed.
 *
 * <p>Make one when the first entry of the leader's term has been applied, and drop it when the term ends. It runs on
 * the thread that owns the books. An entry that fails to commit can simply be forgotten.
 */
public final class Leader {
    private static final long BATCH_NANOS = 20 * Terms.NANOS_PER_MILLI;

    /** With nothing else to log, ledger time advances in steps of this length. */
    private static final long IDLE_STEP_MILLIS = 100;

    private static final long ZONE_CHECK_NANOS = 60_000 * Terms.NANOS_PER_MILLI;

    private final ShardState state;
    private final BooksSettings settings;
    private final Pacer pacer;
    private final Outbox outbox;
    private final LedgerClock clock;
    private final Backlog backlog = new Backlog();
    private long lastEntryNanos;
    private long lastZoneCheckNanos;

    public Leader(Books books, BooksSettings settings, Pacer pacer, Outbox outbox, long nowNanos) {
        this.state = books.state();
        this.settings = settings;
        this.pacer = pacer;
        this.outbox = outbox;
        this.clock = new LedgerClock(nowNanos);
        this.lastZoneCheckNanos = nowNanos - ZONE_CHECK_NANOS;
        this.lastEntryNanos = nowNanos - BATCH_NANOS;
    }

    /** Takes a broker's message. One that no broker should send is ignored. */
    public void receive(String peer, Message message) {
        switch (message) {
            case Open open -> backlog.add(peer, open);
            case Renewal renewal -> backlog.add(peer, renewal);
            case Notices notices -> backlog.add(peer, notices);
            case FetchDefinitions fetch -> outbox.send(peer, state.definitions(fetch));
            default -> {}
        }
    }

    /**
     * The commands of the next entry, or none if it is not yet due. Call it every few milliseconds, unless too many
     * entries are uncommitted.
     */
    public List<Command> poll(long nowNanos) {
        return poll(nowNanos, Integer.MAX_VALUE);
    }

    /** The same, but it stops adding batches of notices once it has this many notices. Renewals never wait for them. */
    public List<Command> poll(long nowNanos, int noticeRoom) {
        if (nowNanos - lastEntryNanos < BATCH_NANOS) {
            return List.of();
        }
        List<Command> entry = new ArrayList<>();
        Command.Step step =
                clock.step(state.timeline().ledgerMillis(), backlog.isEmpty() ? IDLE_STEP_MILLIS : 1, nowNanos);
        if ((step != null || !backlog.isEmpty())
                && !settings.equals(state.timeline().settings())) {
            entry.add(new Command.Configure(settings));
        }
        if (step != null) {
            entry.add(step);
        }
        if (nowNanos - lastZoneCheckNanos >= ZONE_CHECK_NANOS) {
            lastZoneCheckNanos = nowNanos;
            offerNewerZones(entry);
        }
        entry.addAll(pacer.review(state));
        backlog.drainTo(entry, noticeRoom, this::withGrants);
        if (!entry.isEmpty()) {
            lastEntryNanos = nowNanos;
        }
        return entry;
    }

    /** Sends the answers among an applied entry's results. Its wins must be in the log on a quorum's disks. */
    public void applied(List<Result> results) {
        for (Result result : results) {
            if (result instanceof Result.Answer answer) {
                outbox.send(answer.peer(), answer.message());
            }
        }
    }

    /** This is how an upgrade of the JDK reaches campaigns that nobody edits. */
    private void offerNewerZones(List<Command> entry) {
        List<Zone> newer = state.zones().stream()
                .flatMap(known -> Zone.inThisJdk(known.name()).filter(own -> own.isNewerThan(known)).stream())
                .toList();
        if (!newer.isEmpty()) {
            entry.add(new Command.LearnZones(newer));
        }
    }

    private Command.Renew withGrants(Command.Renew renew) {
        BrokerLease lease = state.lease(renew.renewal().lease());
        if (lease == null || lease.hasEnded()) {
            return renew;
        }
        return new Command.Renew(renew.peer(), renew.renewal(), pacer.propose(state, lease, renew.renewal()));
    }
}
