package org.tamberlane.books.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.leader.NoticeBacklog.BatchId;
import org.tamberlane.books.pacing.Pacer;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.CommandCheck;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.MessageLimits;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;

/**
 * What a shard's leader does beside applying the log: it gathers the brokers' messages into entries, adds the steps
 * of ledger time and the pacer's grants, and sends the answers once they are committed.
 *
 * <p>Make one when the first entry of the leader's term has been applied, and drop it when the term ends. It runs on
 * the thread that owns the books.
 */
public final class Leader {
    /** There is no use in calling {@link #poll} more often. */
    public static final long POLL_NANOS = 10 * Terms.NANOS_PER_MILLI;

    /** With nothing else to log, ledger time advances in steps of this length. */
    private static final long IDLE_STEP_MILLIS = 100;

    /** Ended ones count until they have settled. Past this, a broker goes unanswered and asks again. */
    private static final int MOST_LEASES = 4_096;

    private static final long ZONE_CHECK_NANOS = 60_000 * Terms.NANOS_PER_MILLI;

    /** @param stopsBids it was proposed while the date was in doubt */
    private record InFlight(List<BatchId> batches, boolean stopsBids) {
        static final InFlight NONE = new InFlight(List.of(), false);
    }

    private final ShardState state;

    private final Pacer pacer;
    private final Outbox outbox;
    private final LedgerClock clock;
    private final Backlog backlog;
    private final ClockBacklog clockReports;
    private final EntryFlow flow;
    private final DateWait dateWait;
    private final Deque<InFlight> inFlight = new ArrayDeque<>();
    private long lastZoneCheckNanos;

    public Leader(Books books, Pacer pacer, Outbox outbox, long nowNanos) {
        this.state = books.state();
        this.backlog = new Backlog(state);
        this.clockReports = new ClockBacklog(state.timeline().wallClock());
        this.pacer = pacer;
        this.outbox = outbox;
        this.clock = new LedgerClock(nowNanos);
        this.lastZoneCheckNanos = nowNanos - ZONE_CHECK_NANOS;
        this.flow = new EntryFlow(nowNanos);
        this.dateWait = new DateWait(state.timeline());
    }

    /** Takes a broker's message. One that no broker should send is ignored. */
    public void receive(String peer, Message message) {
        if (!MessageLimits.admitFromBroker(message)) {
            return;
        }
        flow.count(message);
        switch (message) {
            case Open open when state.leases().size() < MOST_LEASES -> backlog.add(peer, open);
            case Renewal renewal -> receive(peer, renewal);
            case Notices notices -> backlog.notices.add(new NoticeCommand.Settle(peer, notices));
            case Claims claims -> backlog.add(claims);
            case NoticeMessage.BidsSent sent when state.isNews(sent) -> backlog.add(sent);
            case DefinitionMessage.FetchPiece fetch ->
                outbox.send(peer, state.models().answer(fetch));
            case FetchDefinitions fetch -> outbox.send(peer, state.definitions(fetch));
            default -> {}
        }
    }

    /** Logs a replica's wall time, as a rule with the next entry. See {@link ClockBacklog}. */
    public void report(TimeCommand.WallTime time) {
        if (CommandCheck.whyRefused(time, state).isEmpty()) {
            clockReports.add(time);
        }
    }

    /** Must come before each {@link #poll}, with this machine's clocks. See {@link DateWait}. */
    public void checkDate(ClockReading now) {
        if (dateWait.check(now)) {
            clockReports.afterOutage();
        }
    }

    /** Whether admins' commands must wait, but for those that {@link DateWait#lets} go. A cut's hold does not wait for the log. */
    public boolean holdsEditsAt(ClockReading now) {
        checkDate(now);
        return dateWait.holdsEdits();
    }

    /** Whether, at the last {@link #checkDate}, the commands that {@link DateWait#needsTime need the time} had to wait. */
    public boolean doubtsTime() {
        return dateWait.doubtsTime();
    }

    /** What must come before admins' commands in an entry, as of the last {@link #checkDate}. */
    public List<Command> beforeEdits() {
        return dateWait.reachedMillis() > 0 && state.timeline().format() >= Format.TRUE_DATES
                ? List.of(new TimeCommand.DateEdits(dateWait.reachedMillis()))
                : List.of();
    }

    /** Only its holder may renew a lease. That is checked here, as a renewal displaces an older one in the backlog. */
    private void receive(String peer, Renewal renewal) {
        BrokerLease lease = state.lease(renewal.lease());
        if (lease == null) {
            // Only the log can say that it has ended. Should it be about to open, this leaves it untouched.
            backlog.add(peer, new Renewal(renewal.shard(), renewal.lease(), 0, 0, 0, false, List.of()));
        } else if (lease.isHeldBySenderOf(renewal)) {
            backlog.add(peer, renewal);
        } else {
            outbox.send(peer, new LeaseMessage.Ended(renewal.shard(), renewal.lease()));
        }
    }

    /**
     * The commands of the next entry, or none if it is not yet due. Each entry is in flight until {@link #applied} or
     * {@link #failed} is called for it.
     */
    public List<Command> poll(long nowNanos) {
        flow.tick(nowNanos);
        if (!flow.isDue(nowNanos)) {
            return List.of();
        }
        List<Command> entry = new ArrayList<>(clockReports.take());
        entry.addAll(clock.steps(state.timeline().ledgerMillis(), backlog.isEmpty() ? IDLE_STEP_MILLIS : 1, nowNanos));
        if (nowNanos - lastZoneCheckNanos >= ZONE_CHECK_NANOS) {
            lastZoneCheckNanos = nowNanos;
            offerNewerZones(entry);
        }
        entry.addAll(pacer.review(state));
        int items = backlog.drainTo(entry, flow, dateWait.doubtsTime(), this::withGrants);
        if (!entry.isEmpty()) {
            proposed(entry, items, nowNanos);
        }
        return entry;
    }

    /** When to call {@link #poll} again, after a call at {@code nowNanos}. Thousands of wins make an entry due sooner. */
    public long nextPollNanos(long nowNanos) {
        return nowNanos + Math.max(POLL_NANOS, flow.dueNanos() - nowNanos);
    }

    /** Sends the answers among an applied entry's results. Its wins must be in the log on a quorum's disks. */
    public void applied(List<Result> results, long nowNanos) {
        boolean stopsBids = Objects.requireNonNullElse(inFlight.peek(), InFlight.NONE).stopsBids;
        for (Result result : results) {
            if (result instanceof Result.Answer answer) {
                outbox.send(
                        answer.peer(),
                        answer.message() instanceof NoticeMessage.Receipts receipts
                                ? backlog.notices.complete(answer.peer(), receipts, flow.usualMillis())
                                : asLeader(answer.message(), stopsBids));
            }
        }
        completed(nowNanos);
    }

    /** An entry may not have committed. Its senders repeat what gets no answer. */
    public void failed(long nowNanos) {
        completed(nowNanos);
    }

    private Message asLeader(Message answer, boolean stopsBids) {
        return answer instanceof LeaseMessage.Reply reply
                ? reply.inFleetOf(pacer.bidders()).stopping(stopsBids ? Stops.EVERYTHING : Stops.NONE)
                : answer;
    }

    private void proposed(List<Command> entry, int items, long nowNanos) {
        List<BatchId> batches = new ArrayList<>();
        for (Command command : entry) {
            if (command instanceof NoticeCommand.Settle batch) {
                batches.add(new BatchId(batch));
            }
        }
        inFlight.add(new InFlight(batches, dateWait.stopsBids()));
        flow.proposed(items, backlog.hasWinsOrRenewals(), nowNanos);
    }

    private void completed(long nowNanos) {
        List<BatchId> batches = Objects.requireNonNullElse(inFlight.poll(), InFlight.NONE).batches;
        flow.completed(nowNanos);
        backlog.notices.completed(batches);
    }

    /** This is how an upgrade of the JDK reaches campaigns that nobody edits. */
    private void offerNewerZones(List<Command> entry) {
        List<Zone> newer = state.zones().stream()
                .flatMap(known -> Zone.onThisNode(known.name()).filter(own -> own.isNewerThan(known)).stream())
                .toList();
        if (!newer.isEmpty()) {
            entry.add(new TimeCommand.LearnZones(newer));
        }
    }

    private LeaseCommand.Renew withGrants(LeaseCommand.Renew renew) {
        BrokerLease lease = state.lease(renew.renewal().lease());
        if (lease == null || lease.hasEnded()) {
            return renew;
        }
        return new LeaseCommand.Renew(renew.peer(), renew.renewal(), pacer.propose(state, lease, renew.renewal()));
    }
}
