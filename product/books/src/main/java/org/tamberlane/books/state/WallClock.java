package org.tamberlane.books.state;

import java.time.Duration;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.TimeCommand.WallTime.Taken;
import org.tamberlane.books.state.ReplicaClock.State;
import org.tamberlane.escrow.message.BooksTime;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A shard's wall time, which neither leaps nor goes back unless an operator says so. The replicas' wall clocks set it at
 * a founding, a restore or a confirmation. From then on it is the median of what their monotonic clocks have counted,
 * which takes in elections, outages and restarts of every process.
 *
 * <p>A replica whose machine has booted takes the time from the books, once another has brought them up to date. If a
 * majority has booted and no other is heard, the wall clocks say how long that took, unless {@link Witnesses} have counted otherwise.
 * They are believed for {@link #MOST_BELIEVED_MILLIS}. Beyond that the time stands still, and the shard {@link #awaitsTime waits}.
 * If they were believed and are then put back, it stands still until they have caught up.
 */
public final class WallClock {
    /** For all outages together until it has run for an hour without one, so that repeated boots can't creep. */
    private static final long MOST_BELIEVED_MILLIS = Duration.ofMinutes(15).toMillis();

    private static final long RENEWAL_MILLIS = Duration.ofHours(1).toMillis();
    private static final long AGREEING_MILLIS = Duration.ofMinutes(1).toMillis();

    /** For a replica or broker that still counts to be heard, and for dead ones to fall silent. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** Less than the time by which a day opens before its midnight. */
    public static final long MOST_LAG_MILLIS = 8_000;

    /** The ledger time for which a report counts. */
    public static final long REPORT_MILLIS = ReplicaClock.SILENT_MILLIS;

    /** Books that are up to date trail a fresh report by up to a second and its journey. */
    public static final long USUAL_LAG_MILLIS = 2_000;

    private static final Tag<Long> TRUSTED = Tag.ofLong(1);
    private static final Tag<Boolean> DOUBTED = Tag.ofFlag(2);

    private final NavigableMap<String, ReplicaClock> byReplica = new TreeMap<>();
    private int members;
    private long millis;
    private long reachedMillis;

    /** False from a founding, a restore or the upgrade, until the wall clocks agree. */
    private boolean isSet;

    /** The ledger time for which it has awaited the time. */
    private long waitedMillis;

    /** What it has taken on trust since it last went an hour without, and when that last was, by {@link #reachedMillis}. */
    private long believedMillis;

    private long believedAtMillis;

    /** How far ahead it may be: what only the wall clocks vouch for since the last confirmation, up to {@link #MOST_BELIEVED_MILLIS}. */
    private long trustedMillis;

    /** It has awaited the time or fallen behind, and no report has shown since that it has caught up. */
    private boolean wasDoubted;

    /** Those that were heard since a replica lost the time. */
    private final Witnesses witnesses = new Witnesses();

    private int confirmations;

    /** False at format 7, where the latest count of any broker was proof. */
    private final BooleanSupplier needsTwoWitnesses;

    /** That count, since it began to await the time, or zero. */
    private long witnessedMillis;

    /** From {@link Format#HEEDED_CLOCKS} on. */
    private final BooleanSupplier heedsClocks;

    WallClock(BooleanSupplier needsTwoWitnesses, BooleanSupplier heedsClocks) {
        this.needsTwoWitnesses = needsTwoWitnesses;
        this.heedsClocks = heedsClocks;
    }

    /** Older formats kept only what the latest run of outages had added. */
    void startCountingTrust() {
        trustedMillis = believedMillis;
    }

    BooksTime told() {
        return awaitsTime() ? BooksTime.UNKNOWN : new BooksTime(millis, confirmations);
    }

    /** Zero until a majority has reported. */
    long millis() {
        return millis;
    }

    /** The time to within a step of ledger time and a report's journey, where {@link #millis} moves only once a second. */
    public long nowMillis() {
        long[] counts = heard().filter(clock -> clock.state == State.COUNTING)
                .mapToLong(ReplicaClock::nowMillis)
                .sorted()
                .toArray();
        return counts.length < majority() ? millis : Math.max(millis, median(counts));
    }

    /** The time by one machine's monotonic clock, if it has reported since it booted. Of several replicas there, the latest counts. */
    public OptionalLong countedAt(ClockReading now) {
        return byReplica.values().stream()
                .filter(clock -> clock.state == State.COUNTING && now.follows(clock.last))
                .mapToLong(clock -> clock.countedMillis + now.monotonicMillis() - clock.last.monotonicMillis())
                .max();
    }

    /** The first wall time, plus the steps of ledger time since. No later reading of a clock moves it. */
    long reachedMillis() {
        return reachedMillis;
    }

    /** False until the first clocks agree, which are believed whatever they show. */
    public boolean isSet() {
        return isSet;
    }

    /** Only then can it have gone back. */
    public boolean wasEverConfirmed() {
        return confirmations > 0;
    }

    /** Whether an unknown time has passed, so that no day's money may be bid. */
    public boolean awaitsTime() {
        return isSet && countOf(State.LOST) >= majority();
    }

    /** Whether this replica's last report still counts. */
    public boolean hears(String replica) {
        ReplicaClock clock = byReplica.get(replica);
        return clock != null && clock.isHeard();
    }

    public boolean hearsAny() {
        return heard().findAny().isPresent();
    }

    /** The time on which a majority's wall clocks agree, or their median if every member is heard. */
    public OptionalLong clocksMillis() {
        return clocksMillis(AGREEING_MILLIS);
    }

    private OptionalLong clocksMillis(long agreeingMillis) {
        long[] times = wallTimes();
        for (int first = times.length - majority(); first >= 0; first--) {
            if (times[first + majority() - 1] - times[first] <= agreeingMillis) {
                return OptionalLong.of(times[first]);
            }
        }
        return times.length == members && members > 0 ? OptionalLong.of(times[members / 2]) : OptionalLong.empty();
    }

    /** Whether confirming this time would take the books back. */
    public boolean isPast(long wallMillis) {
        return wallMillis < millis - ReplicaClock.LEAP_MILLIS;
    }

    /** Whether it is known to be about this time. */
    public boolean shows(long wallMillis) {
        return !awaitsTime() && Math.abs(millis - wallMillis) <= AGREEING_MILLIS;
    }

    /** Goes on from these times, and lets the next wall clocks that agree move it forward. */
    void restart(long fromMillis, long fromReachedMillis) {
        millis = fromMillis;
        reachedMillis = fromReachedMillis;
        byReplica.clear();
        isSet = false;
    }

    void step(long byMillis) {
        reachedMillis += reachedMillis == 0 ? 0 : byMillis;
        waitedMillis = awaitsTime() ? waitedMillis + byMillis : 0;
        witnessedMillis = awaitsTime() && witnessedMillis > 0 ? witnessedMillis + byMillis : 0;
        if (countOf(State.LOST) > 0) {
            witnesses.step(byMillis);
        } else {
            witnesses.clear();
        }
        for (ReplicaClock clock : byReplica.values()) {
            clock.age(byMillis);
        }
    }

    /** Moves by ledger time, which never runs fast, while too few replicas' reports reach the leader. */
    void runOnIfUnheard(long byMillis) {
        if (lacksMajority() && !awaitsTime()) {
            // Slow commits' steps may cover time that the last reports had covered already.
            long countedMillis = heard().filter(clock -> clock.state == State.COUNTING)
                    .mapToLong(clock -> clock.countedMillis)
                    .min()
                    .orElse(millis);
            millis = Math.clamp(countedMillis, millis, millis + byMillis);
        }
    }

    /** Whether those that are heard meanwhile show that it has missed some time, so that today may have ended. */
    public boolean hasFallenBehind() {
        return lacksMajority()
                && heard().anyMatch(clock -> clock.state == State.COUNTING
                        ? clock.countedMillis - millis > MOST_LAG_MILLIS
                        : Math.abs(clock.last.wallMillis() - millis) > MOST_LAG_MILLIS);
    }

    /** Whether today may have ended. Old reports can fill up a majority after an outage, so that alone ends no doubt. */
    boolean isInDoubt() {
        return wasDoubted || awaitsTime() || hasFallenBehind();
    }

    /** Makes the present doubt outlast what gave rise to it. */
    void keepDoubt() {
        wasDoubted = true;
    }

    private boolean lacksMajority() {
        return isSet && heard().count() < majority();
    }

    void witness(String region, BooksTime counted) {
        if (!needsTwoWitnesses.getAsBoolean()) {
            if (awaitsTime() && counted.millis() > millis) {
                witnessedMillis = Math.max(witnessedMillis, counted.millis());
            }
        } else if (counted.confirmations() == confirmations && !isPast(counted.millis()) && awaitsTime()) {
            witnesses.hearBroker(region, counted.millis());
        }
    }

    void report(TimeCommand.WallTime time, boolean hasBrokers, boolean isRestored) {
        ClockReading reading = time.clocks();
        if (reading.boot() == ClockReading.NO_BOOT || (isSet && time.taken() == Taken.BEFORE_BOOT)) {
            return;
        }
        boolean isOldReport = time.taken() == Taken.UNSTATED || !needsTwoWitnesses.getAsBoolean();
        boolean isNew = !byReplica.containsKey(time.replica());
        ReplicaClock clock = byReplica.computeIfAbsent(time.replica(), _ -> new ReplicaClock(reading));
        byReplica.keySet().retainAll(time.members());
        members = time.members().size();
        // A report that was on its way may have seen the books before an operator took them back.
        long seenMillis = Math.min(time.seenMillis(), millis);
        if (clock.showsOutage(reading)) {
            // All that was heard before it is stale.
            waitedMillis = 0;
            witnessedMillis = 0;
            witnesses.clear();
            if (needsTwoWitnesses.getAsBoolean()) {
                heard().filter(other -> other.state == State.TOLD).forEach(other -> other.state = State.LOST);
            }
            if (!isOldReport && clock.showsGap(reading)) {
                heard().filter(other -> other.state == State.COUNTING).forEach(ReplicaClock::fallSilent);
            }
        }
        clock.hear(reading, seenMillis, isOldReport);
        if (!isSet) {
            clocksMillis().ifPresent(isOldReport || !isRestored ? this::set : this::setFirst);
            wasDoubted &= !isSet;
            return;
        }
        if ((isNew || clock.state == State.TOLD) && clock.isNear(millis)) {
            long firstMillis = isNew ? reading.wallMillis() : firstCountOf(clock, nowMillis());
            clock.countFrom(isOldReport ? firstMillis : Math.max(firstMillis, seenMillis));
        } else if (clock.state == State.TOLD
                && millis - seenMillis <= (isOldReport ? ReplicaClock.LEAP_MILLIS : ReplicaClock.SILENT_MILLIS)) {
            clock.countFrom(seenMillis);
        }
        if (clock.state == State.COUNTING && countOf(State.LOST) > 0 && needsTwoWitnesses.getAsBoolean()) {
            witnesses.hearReplica(time.replica(), clock.countedMillis);
        }
        if (clock.state == State.COUNTING && heard().count() >= majority()) {
            followCounts();
            if (clock.countedMillis <= millis + ReplicaClock.SILENT_MILLIS) {
                tellLostReplicas();
            }
        } else if (awaitsTime()) {
            // The slowest of them sets the time, and only those that are near it can then bring it up.
            clocksMillis(ReplicaClock.LEAP_MILLIS).ifPresent(clocksMillis -> {
                boolean hasHeardAll = countOf(State.LOST) == members && (!hasBrokers || isWitnessed(clocksMillis));
                if (hasHeardAll || waitedMillis >= PATIENCE_MILLIS) {
                    believeIfBrief(clocksMillis);
                }
            });
        }
        wasDoubted &= !showsCaughtUp(clock);
    }

    /**
     * Only the report at hand can end a doubt, since those that were just believed may be from before another outage. A wall
     * clock that is further behind than the books can be ahead shows nothing.
     */
    private boolean showsCaughtUp(ReplicaClock clock) {
        long lagMillis = clock.last.wallMillis() - millis;
        return (clock.state == State.COUNTING && clock.countedMillis - millis <= USUAL_LAG_MILLIS)
                || (lagMillis <= USUAL_LAG_MILLIS
                        && -lagMillis <= ReplicaClock.LEAP_MILLIS + REPORT_MILLIS + trustedMillis);
    }

    /** Takes the wall clocks' time, if that is still what the operator was shown. Returns whether the time went back. */
    boolean confirm(long shownMillis) {
        OptionalLong clocksMillis = clocksMillis();
        if (clocksMillis.isEmpty() || Math.abs(clocksMillis.getAsLong() - shownMillis) > AGREEING_MILLIS) {
            return false;
        }
        boolean goesBack = isPast(clocksMillis.getAsLong());
        millis = goesBack ? clocksMillis.getAsLong() : millis;
        believedMillis = 0;
        trustedMillis = 0;
        wasDoubted = false;
        if (needsTwoWitnesses.getAsBoolean()) {
            confirmations++;
        }
        set(clocksMillis.getAsLong());
        return goesBack;
    }

    private void followCounts() {
        long[] counts = heard().filter(clock -> clock.state == State.COUNTING)
                .mapToLong(clock -> clock.countedMillis)
                .sorted()
                .toArray();
        long countedMillis = counts.length == 0 ? millis : median(counts);
        long[] times = wallTimes();
        long passedMillis = times[times.length - majority()];
        boolean isHeldBack =
                passedMillis < countedMillis && countedMillis - passedMillis <= mostLeadMillis(passedMillis);
        millis = Math.max(millis, isHeldBack ? passedMillis : countedMillis);
    }

    /**
     * How far the counts can be ahead of right clocks' last reports, and so how far a majority's clocks may hold them back.
     * A count follows a wall clock that is a little ahead, and a report may be a few seconds old. Clocks that agree may
     * also take back what was believed on their word.
     */
    private long mostLeadMillis(long passedMillis) {
        if (!heedsClocks.getAsBoolean()) {
            return ReplicaClock.LEAP_MILLIS;
        }
        boolean doAgree = Arrays.stream(wallTimes())
                        .filter(each -> Math.abs(each - passedMillis) <= ReplicaClock.LEAP_MILLIS)
                        .count()
                >= majority();
        return ReplicaClock.LEAP_MILLIS + REPORT_MILLIS + (doAgree ? trustedMillis : 0);
    }

    /**
     * Where a machine that has booted counts from: its wall clock, but no later than the others vouch for. Its count
     * would otherwise keep that clock's lead after the clock is corrected, and may come to be the only one.
     *
     * @param knownMillis a time that has been reached
     */
    private long firstCountOf(ReplicaClock clock, long knownMillis) {
        if (!heedsClocks.getAsBoolean() || !isSet) {
            return clock.last.wallMillis();
        }
        long[] times = heard().mapToLong(ReplicaClock::wallNowMillis).sorted().toArray();
        long vouchedMillis =
                times.length < majority() ? knownMillis : Math.max(knownMillis, times[times.length - majority()]);
        return clock.last.wallMillis() - Math.max(0, clock.wallNowMillis() - vouchedMillis);
    }

    /** One whose clock is later than the books needs two witnesses, as the first may have been suspended. */
    private void tellLostReplicas() {
        boolean isProved = !needsTwoWitnesses.getAsBoolean() || witnesses.prove(millis);
        heard().filter(clock -> clock.state == State.LOST)
                .filter(clock -> isProved || clock.last.wallMillis() - millis <= ReplicaClock.LEAP_MILLIS)
                .forEach(clock -> clock.state = State.TOLD);
    }

    private void believeIfBrief(long clocksMillis) {
        long earlierMillis = reachedMillis - believedAtMillis < RENEWAL_MILLIS ? believedMillis : 0;
        long totalMillis = earlierMillis + Math.max(0, clocksMillis - millis);
        if (isPast(clocksMillis) || totalMillis > MOST_BELIEVED_MILLIS) {
            return;
        }
        long countedMillis = latestCountMillis();
        boolean isRefuted = countedMillis > 0 && !isWitnessed(clocksMillis);
        boolean isProved = !needsTwoWitnesses.getAsBoolean() || witnesses.prove(countedMillis);
        if (isRefuted && isProved && countedMillis - millis <= MOST_BELIEVED_MILLIS) {
            millis = Math.max(millis, countedMillis);
            tellLostReplicas();
        } else if (!isRefuted || !needsTwoWitnesses.getAsBoolean()) {
            if (heedsClocks.getAsBoolean() && countedMillis == 0) {
                trustedMillis = Math.min(trustedMillis + Math.max(0, clocksMillis - millis), MOST_BELIEVED_MILLIS);
            }
            believedMillis = totalMillis;
            believedAtMillis = reachedMillis;
            set(clocksMillis);
        }
    }

    private boolean isWitnessed(long clocksMillis) {
        return Math.abs(clocksMillis - latestCountMillis()) <= ReplicaClock.LEAP_MILLIS;
    }

    private long latestCountMillis() {
        return needsTwoWitnesses.getAsBoolean() ? witnesses.latestMillis() : witnessedMillis;
    }

    /** If a restored backup is later than the clocks, either may be false, so the shard waits. */
    private void setFirst(long clocksMillis) {
        set(clocksMillis);
        if (isPast(clocksMillis)) {
            byReplica.values().forEach(clock -> clock.state = State.LOST);
        }
    }

    /** The replicas that show this time count on from it, and the others will take it from the books. */
    private void set(long clocksMillis) {
        for (ReplicaClock clock : byReplica.values()) {
            if (clock.isHeard() && clock.isNear(clocksMillis)) {
                clock.countFrom(firstCountOf(clock, clocksMillis));
            } else {
                clock.state = State.LOST;
            }
        }
        millis = Math.max(millis, clocksMillis);
        reachedMillis = reachedMillis == 0 ? millis : reachedMillis;
        isSet = true;
        witnesses.clear();
    }

    /** Of sorted counts, the lower of two in the middle. */
    private static long median(long[] counts) {
        return counts[(counts.length - 1) / 2];
    }

    private long[] wallTimes() {
        return heard().mapToLong(clock -> clock.last.wallMillis()).sorted().toArray();
    }

    private Stream<ReplicaClock> heard() {
        return byReplica.values().stream().filter(ReplicaClock::isHeard);
    }

    private int countOf(State state) {
        int count = 0;
        for (ReplicaClock clock : byReplica.values()) {
            count += clock.state == state ? 1 : 0;
        }
        return count;
    }

    private int majority() {
        return members / 2 + 1;
    }

    void write(WireWriter out) {
        out.number(millis).number(reachedMillis).flag(isSet).number(members);
        out.number(waitedMillis).number(believedMillis).number(believedAtMillis);
        out.records(byReplica.entrySet(), (item, each) -> each.getValue().write(item.text(each.getKey())));
        out.number(witnessedMillis);
    }

    void writeWitnesses(WireWriter out) {
        witnesses.write(out.number(confirmations));
    }

    void writeTagged(WireWriter out) {
        out.tagged(TRUSTED, trustedMillis).tagged(DOUBTED, wasDoubted);
    }

    void readTagged(WireReader in) {
        trustedMillis = in.tagged(TRUSTED);
        wasDoubted = in.tagged(DOUBTED);
    }

    void read(WireReader in) {
        millis = in.amount();
        reachedMillis = in.amount();
        isSet = in.flag();
        members = in.index();
        waitedMillis = in.amount();
        believedMillis = in.amount();
        believedAtMillis = in.amount();
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> byReplica.put(item.text(), ReplicaClock.read(item)));
        }
        witnessedMillis = in.more() ? in.amount() : 0;
    }

    void readWitnesses(WireReader in) {
        confirmations = in.more() ? in.index() : 0;
        witnesses.read(in);
    }
}
