package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.consensus.LogStatus;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.consensus.gate.Gate.Stage;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.NotFetchedException;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.ledger.link.PeerCopies;
import org.tamberlane.ledger.link.Peers;

/** One shard as this node serves it: reads from its own replica, and writes by way of the leader. Methods block. */
public final class HostedShard implements Shard {
    private static final Logger LOG = LoggerFactory.getLogger(HostedShard.class);

    /** A new member first fetches the whole win log. */
    private static final Duration MEMBER_CHANGE_TIMEOUT = Duration.ofHours(1);

    private static final Duration RETRY = Duration.ofMillis(50);
    /** Replicas log their wall time each second, so a replica that applies nothing for this long is cut off. */
    private static final Duration STALL = Duration.ofSeconds(3);

    /** A restarted follower gets what it missed in one burst, and that should not make its readiness flap. */
    private static final Duration BRIEF_REPLAY = Duration.ofSeconds(1);

    /** A bid is dated by its bidder's clock, and the win log by the ledger's, which may be behind that. */
    private static final long CLOCK_SLACK_MILLIS = 60_000;

    /** A node that knows no such format would close the link at a call to pause its edits. */
    private static final int KNOWS_PAUSES = Format.PLANNED_VERSIONS;

    private static final String NO_MEMBER = "this node is not a member of the ledger";

    public static final String AWAITS_TIME =
            "the whole ledger was down, and can't tell for how long; check its clocks and run `ledger confirm-time`";

    private static final String LACKS_CLOCKS =
            "bidding waits for the time, as too few ledger nodes reach the leader's link_port";

    private final String self;
    private final ShardBooks books;
    private final ReplicatedLog<List<Result>> log;
    private final ShardLeader leader;
    private final Peers peers;
    private final ShardEndpoint endpoint;
    private final Submitter submitter;

    /** Readers queue here, so that an entry waits for the books behind one of them at most. */
    private final Lock readers = new ReentrantLock(true);

    private volatile long caughtUpUntilNanos = System.nanoTime();

    public HostedShard(
            String self,
            ShardBooks books,
            ReplicatedLog<List<Result>> log,
            ShardLeader leader,
            Peers peers,
            ShardEndpoint endpoint) {
        this.self = self;
        this.books = books;
        this.log = log;
        this.leader = leader;
        this.peers = peers;
        this.endpoint = endpoint;
        this.submitter = new Submitter(self, books, log, leader, peers, endpoint, new BulkCredit());
    }

    public ShardBooks books() {
        return books;
    }

    public ReplicatedLog<List<Result>> log() {
        return log;
    }

    public ShardLeader leader() {
        return leader;
    }

    @Override
    public Result submit(Command command) {
        try (BlockingEdit edit = begin(EmbargoPlan.scopeOf(command, books.campaignNumbers()))) {
            Result result = edit.submit(command);
            edit.finish();
            return result;
        }
    }

    @Override
    public @Nullable EditPosition position() {
        return books.editPosition();
    }

    @Override
    public int bulkCredit() {
        return submitter.credit().bytes(System.nanoTime());
    }

    @Override
    public EmbargoedEdit embargo(String campaignId) {
        return begin(books.campaignNumbers().scopeOf(campaignId));
    }

    @Override
    public EmbargoedEdit embargo(GroupId group) {
        return begin(EmbargoPlan.scopeOf(group));
    }

    @Override
    public void catchUpOrRefuse() {
        try (BlockingEdit edit = begin(EditScope.NOTHING)) {
            catchUp(() -> {
                edit.checkMajority();
                if (books.isStuck()) {
                    throw new UnavailableException("shard " + books.shard() + ": this node waits for its disk");
                }
                if (!hearsLeader()) {
                    // It commits once any replica has a leader, which tells an election from a broken link.
                    var _ = edit.submit(new EditCommand.Edit(self, List.of(CampaignWrite.read(""))));
                    if (!hearsLeader()) {
                        throw new UnavailableException("shard " + books.shard() + ": this node can't reach the leader");
                    }
                }
            });
        }
    }

    @Override
    public boolean hearsLeader() {
        return endpoint.leaderInReach() != null && !books.isStuck();
    }

    /** Another node is quicker than one that is starting. Neither the check nor the embargo waits for the books or the disk. */
    private BlockingEdit begin(EditScope scope) {
        requireMember();
        // An edit needs no current books, but ones that are far behind would embargo many campaigns for an id that they
        // lack.
        boolean embargoesTooMuch = scope.kind() == EditScope.Kind.UNKNOWN_CAMPAIGN && log.isReplaying();
        if (log.stage() != Stage.OPEN || embargoesTooMuch || !books.isInService()) {
            throw new UnavailableException("shard " + books.shard() + ": " + books.whyNotInService());
        }
        return new BlockingEdit(scope, new EditHost(books, endpoint, submitter));
    }

    /** Passes a wall time to the leader, and waits for nothing: the leader may be one that will never answer. */
    void report(TimeCommand.WallTime time) throws IOException {
        String leaderName = leaderName();
        if (leaderName.equals(self)) {
            leader.report(time);
        } else if (!peers.tell(leaderName, PeerCall.Kind.SUBMIT, books.shard(), books.encode(List.of(time)))) {
            throw new IOException("no link to " + leaderName);
        }
    }

    @Override
    public void catchUp() {
        catchUp(() -> {});
    }

    private void catchUp(Runnable whileWaiting) {
        requireMember();
        var patience = new ReadPatience(log.appliedIndex(), System.nanoTime());
        patiently(patience, () -> {
            try {
                Future<Void> current = log.awaitCurrent();
                do {
                    whileWaiting.run();
                    if (!current.isDone()) {
                        patience.note(log.appliedIndex(), System.nanoTime());
                    }
                } while (!endsSoon(current));
            } catch (ExecutionException e) {
                throw new IOException(whyNotReady().orElse("no leader confirmed the read"), e);
            }
            if (!books.isUsable()) {
                throw new IOException("this replica is fetching its win log and history");
            }
            if (!books.isInService()) {
                throw new IOException(books.whyNotInService());
            }
            return true;
        });
    }

    @Override
    public <T> T read(Function<Books, T> query) {
        readers.lock();
        try {
            return books.withBooksOrRefuse(query);
        } finally {
            readers.unlock();
        }
    }

    @Override
    public void scanWins(long fromRow, WinVisitor visitor) throws IOException {
        scanWins(fromRow, _ -> true, visitor);
    }

    @Override
    public void scanWins(long fromRow, Predicate<WinSpan> isWanted, WinVisitor visitor) throws IOException {
        try {
            books.scanWins(fromRow, isWanted, visitor);
        } catch (NotFetchedException e) {
            throw unavailable(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    @Override
    public OptionalLong winsExpiredUntilMillis() throws IOException {
        // Blocks are dated by a time that stands still in outages.
        long lagMillis = read(now ->
                Math.max(0, now.reports().wallMillis() - now.state().timeline().reachedWallMillis()));
        try {
            return books.winLog().expiredUntilMillis().stream()
                    .map(millis -> millis + lagMillis + CLOCK_SLACK_MILLIS)
                    .findAny();
        } catch (NotFetchedException e) {
            throw unavailable(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** Changes the voters, unless they are no longer those {@code before}. */
    public void changeMembers(Set<String> before, Set<String> after) throws IOException, InterruptedException {
        String leaderName = leaderName();
        if (leaderName.equals(self)) {
            log.changeMembers(before, after);
        } else {
            byte[] body = new WireWriter()
                    .list(after, WireWriter::text)
                    .list(before, WireWriter::text)
                    .toBytes();
            peers.call(leaderName, PeerCall.Kind.SET_MEMBERS, books.shard(), body, MEMBER_CHANGE_TIMEOUT);
        }
    }

    /** Asks the leader to hand the shard to this node. */
    public void askToLead() throws IOException, InterruptedException {
        byte[] body = new WireWriter().text(self).toBytes();
        peers.call(leaderName(), PeerCall.Kind.HAND_OVER, books.shard(), body, Submitter.COMMIT_TIMEOUT);
    }

    /** Asks the leader to let edits wait for a moment, or to go on. It may not hear, and one of an older release is not asked. */
    public void pauseEdits(boolean pauses) {
        try {
            String leaderName = leaderName();
            if (leaderName.equals(self)) {
                leader.pauseEdits(pauses);
            } else if (newestFormatOf(leaderName) >= KNOWS_PAUSES) {
                byte[] body = new WireWriter().flag(pauses).toBytes();
                peers.call(leaderName, PeerCall.Kind.PAUSE_EDITS, books.shard(), body, ShardLeader.LONGEST_EDIT_PAUSE);
            }
        } catch (IOException e) {
            LOG.info("Shard {}'s leader did not hear of a pause for a backup: {}", books.shard(), e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** At least. */
    private int newestFormatOf(String member) throws IOException, InterruptedException {
        int format = books.format();
        if (format >= KNOWS_PAUSES) {
            return format;
        }
        byte[] answer = peers.call(member, PeerCall.Kind.FORMATS, 0, new byte[0], ShardLeader.LONGEST_EDIT_PAUSE);
        return new WireReader(answer)
                .record(in -> Map.entry(in.text(), in.index()))
                .getValue();
    }

    /** Zero once this replica is whole. Before that it is at least 1, since only a snapshot tells how much there is. */
    public long lackingBytes() {
        long known = books.winLog().lackingBytes() + books.history().blocks().lackingBytes();
        return Math.max(known, log.isWhole() ? 0 : 1);
    }

    /** Carries out another ledger node's call. */
    public byte[] answer(PeerCall call) throws IOException, InterruptedException {
        return switch (call.kind()) {
            case SUBMIT -> submitter.commitHere(call.body());
            case PASS_ON -> submitter.passOn(call.body());
            case FETCH_HISTORY -> PeerCopies.serve(books.history().blocks().segments(), call.body());
            case FETCH_WINS -> PeerCopies.serve(books.winLog().segments(), call.body());
            case SET_MEMBERS -> {
                var in = new WireReader(call.body());
                Set<String> after = Set.copyOf(in.list(WireReader::text));
                log.changeMembers(Set.copyOf(in.more() ? in.list(WireReader::text) : log.members()), after);
                yield new byte[0];
            }
            case HAND_OVER -> {
                log.handOver(new WireReader(call.body()).text());
                yield new byte[0];
            }
            case PAUSE_EDITS -> {
                leader.pauseEdits(new WireReader(call.body()).flag());
                yield new byte[0];
            }
            case DONE, FAILED, SUSPICION, FORMATS -> throw new IOException(call.kind() + " is not a call to a shard");
        };
    }

    public Optional<String> whyNotReady() {
        LogStatus status = log.status();
        return Optional.ofNullable(
                switch (status.stage()) {
                    case POLLING -> "this replica is waiting for its peers: it " + log.pollProgress();
                    case CATCHING_UP -> "this replica is catching up, or is new and waits for `ledger add`";
                    case OPEN -> {
                        if (!status.members().contains(self)) {
                            yield NO_MEMBER;
                        }
                        if (status.leader() == null) {
                            yield "there is no leader";
                        }
                        if (!books.isInService()) {
                            yield books.whyNotInService();
                        }
                        if (!books.hasAppliedWithin(STALL)) {
                            yield "nothing has committed here for " + STALL.toSeconds() + " s";
                        }
                        if (!log.isReplaying()) {
                            caughtUpUntilNanos = System.nanoTime() + BRIEF_REPLAY.toNanos();
                        } else if (System.nanoTime() - caughtUpUntilNanos > 0) {
                            yield "this replica is replaying its log";
                        }
                        if (books.awaitsTime()) {
                            yield AWAITS_TIME;
                        }
                        yield books.lacksClocks() ? LACKS_CLOCKS : null;
                    }
                });
    }

    /** For an answer that needs every win, and can't be taken back once it has begun. */
    public void requireEveryWin() {
        if (!books.winLog().isWhole()) {
            throw unavailable(new NotFetchedException(books.winLog().lackingBytes()));
        }
    }

    private UnavailableException unavailable(IOException cause) {
        return new UnavailableException("shard " + books.shard() + ": " + cause.getMessage(), cause);
    }

    private void requireMember() {
        if (!log.members().contains(self)) {
            throw new UnavailableException("shard " + books.shard() + ": " + NO_MEMBER);
        }
    }

    private static boolean endsSoon(Future<?> future) throws ExecutionException, InterruptedException {
        try {
            future.get(RETRY.toMillis(), TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException e) {
            return false;
        }
    }

    private String leaderName() throws IOException {
        String name = log.status().leader();
        if (name == null) {
            throw new IOException(whyNotReady().orElse("there is no leader"));
        }
        return name;
    }

    private <T> T patiently(ReadPatience patience, Attempt<T> attempt) {
        try {
            while (true) {
                try {
                    return attempt.run();
                } catch (IOException e) {
                    if (patience.hasRunOut(System.nanoTime())) {
                        throw unavailable(e);
                    }
                    Thread.sleep(RETRY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private interface Attempt<T> {
        T run() throws IOException, InterruptedException;
    }
}
