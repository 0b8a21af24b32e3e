package org.tamberlane.books.state;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Holds the writes of audiences, and erasures, to their {@link Conditions} before the {@link UserBook} gets them. */
public final class UserEdits {
    private final Timeline timeline;
    private final EditOrder order;
    private final RecentEdits recentEdits;
    private final UserBook users;
    private final AudienceMarks marks = new AudienceMarks();

    /** By user. They fence erasures, and a flood of additions keeps out only one whose fence is older than all of them. */
    final RecentMarks additionMarks = new RecentMarks();

    /** The additions that had no key. There can be too many to keep each for as long as a key is kept. */
    final RecentMarks unkeyedAdditions = new RecentMarks();

    private long erasureMark;

    UserEdits(Timeline timeline, EditOrder order, RecentEdits recentEdits, UserBook users) {
        this.timeline = timeline;
        this.order = order;
        this.recentEdits = recentEdits;
        this.users = users;
    }

    /** Whether it was set or removed after the fence. */
    public boolean isSetAfter(String audience, @Nullable EditPosition fence) {
        long mark = marks.of(audience);
        return fence != null && (mark > 0 || users.audience(audience).isPresent()) && order.isAfter(mark, fence);
    }

    public boolean isErasedAfter(long user, EditPosition fence) {
        long mark = users.erasures().markOf(user);
        return mark > 0 && order.isAfter(mark, fence);
    }

    /** Whether one of them was erased while the live audience had its present version. */
    public boolean isErasedSinceVersion(String audience, long[] members) {
        long versionMark = marks.of(audience);
        return erasureMark > versionMark
                && LongStream.of(members).anyMatch(user -> users.erasures().markOf(user) > versionMark);
    }

    /** The count of edits up to the latest erasure. */
    public long erasureMark() {
        return erasureMark;
    }

    Result apply(UserCommand command) {
        if (timeline.format() < Format.FENCED_USERS) {
            return make(command);
        }
        return switch (command) {
            case UserCommand.SetAudience set -> {
                Result result = once(set.conditions(), () -> set(set));
                // Its writer may try again with a later fence.
                if (!(result instanceof Result.Fenced)) {
                    users.abandon(set.list());
                }
                yield result;
            }
            case UserCommand.RemoveAudience remove -> once(remove.conditions(), () -> remove(remove));
            case UserCommand.Erase erase -> once(erase.conditions(), () -> erase(erase));
            case UserCommand.SetLiveAudience set -> once(set.conditions(), () -> setLive(set));
            case UserCommand.AddMembers _, UserCommand.AddToAudience _, UserCommand.ErasuresCopied _ -> make(command);
        };
    }

    /** An addition changes no version, and fences only its users' erasures. */
    Result add(UserCommand.AddToAudience add, BooleanSupplier make) {
        boolean isTold = add.nonce() != Command.NO_KEY && timeline.format() >= Format.ONE_ERASURE_RULE;
        if (isTold && unkeyedAdditions.has(add.nonce())) {
            return Result.DONE;
        }
        Result result = once(add.conditions(), () -> {
            Result refusal = refusal(add.id(), add.conditions());
            if (refusal != null) {
                return refusal;
            }
            if (add.mindsErasures()
                    && isErasedSinceVersion(add.id(), add.members().users())) {
                // The books don't know a live audience's members, so only now can the erasure change its version.
                users.raiseVersion(add.id());
                marks.set(add.id(), order.nextMark());
                return stale(add.id());
            }
            return make.getAsBoolean() ? Result.DONE : stale(add.id());
        });
        if (isTold && result.equals(Result.DONE)) {
            unkeyedAdditions.set(add.nonce(), order.nextMark());
        }
        return result;
    }

    void noteAddition(long user) {
        if (timeline.format() >= Format.ONE_ERASURE_RULE) {
            additionMarks.set(user, order.nextMark());
        }
    }

    /** Earlier formats did not mark additions, so anybody may have been added after any position of theirs. */
    void startMarkingAdditions() {
        if (users.live().longestTtlMillis() > 0) {
            additionMarks.startAt(order.nextMark());
        }
    }

    void hear(TimeCommand.WallTime report) {
        additionMarks.age(timeline.ledgerMillis());
        unkeyedAdditions.age(timeline.ledgerMillis());
        if (followWallTime()) {
            users.provisionalEnds().hear(report);
            users.live().expire(Math.min(timeline.reachedWallMillis(), timeline.wallMillis()), timeline.wallMillis());
        }
    }

    /**
     * A list gets its end in wall time at the first call after it was set. The books may be behind the clocks then, and leap later.
     * Returns false if the time is not known.
     */
    boolean followWallTime() {
        WallClock clock = timeline.wallClock;
        OptionalLong clocksMillis = clock.isSet() ? clock.clocksMillis() : OptionalLong.empty();
        if (timeline.format() < Format.STAMPED_USERS || (clocksMillis.isEmpty() && clock.awaitsTime())) {
            return false;
        }
        long latestMillis = Math.max(clock.nowMillis(), clocksMillis.orElse(0));
        users.followWallTime(timeline.wallMillis(), latestMillis - timeline.ledgerMillis());
        return true;
    }

    /** Earlier formats kept no marks, so any list may have been set after any position of theirs. */
    void markAll() {
        users.audiences().stream()
                .map(audience -> audience.id())
                .sorted()
                .forEach(id -> marks.set(id, order.nextMark()));
    }

    void write(WireWriter out) {
        marks.write(out.number(erasureMark));
    }

    void read(WireReader in) {
        erasureMark = in.amount();
        marks.read(in);
    }

    private Result set(UserCommand.SetAudience set) {
        Result refusal = refusal(set.id(), set.conditions());
        if (refusal != null && !users.changesNothing(set)) {
            return refusal;
        }
        if (!users.canTake(set)) {
            return stale(set.id());
        }
        marks.set(set.id(), order.nextMark());
        if (refusal == null) {
            make(set);
            if (timeline.format() >= Format.REPORTED_ENDS
                    && set.ttlMillis() != 0
                    && Math.abs(set.senderMillis() - timeline.wallClock.nowMillis()) > Profile.MOST_CLOCK_LEAD_MILLIS) {
                users.provisionalEnds().add(set.list());
            }
            followWallTime();
        }
        return Result.DONE;
    }

    private Result setLive(UserCommand.SetLiveAudience set) {
        Result refusal = refusal(set.id(), set.conditions());
        if (refusal != null) {
            return refusal;
        }
        if (!users.setLive(set, timeline.wallMillis())) {
            return stale(set.id());
        }
        marks.set(set.id(), order.nextMark());
        return Result.DONE;
    }

    private Result remove(UserCommand.RemoveAudience remove) {
        Result refusal = refusal(remove.id(), remove.conditions());
        if (refusal != null) {
            return refusal;
        }
        if (users.audience(remove.id())
                .filter(stored -> stored.list() == remove.list())
                .isEmpty()) {
            return stale(remove.id());
        }
        marks.set(remove.id(), order.nextMark());
        return make(remove);
    }

    /** Taking a user out of a list lifts that list's blocks. */
    private Result erase(UserCommand.Erase erase) {
        Map<String, Long> membersById = new TreeMap<>();
        List<Long> named = Stream.concat(erase.erasures().stream().map(Erasure::user), erase.hidden().stream())
                .toList();
        users.audiencesListing(named).forEach(audience -> membersById.put(audience.id(), membersOf(audience.id())));
        EditPosition fence = erase.conditions().fence();
        if (membersById.keySet().stream().anyMatch(id -> isSetAfter(id, fence))
                || named.stream().anyMatch(user -> isAddedAfter(user, fence))) {
            return fenced();
        }
        erasureMark = order.nextMark();
        if (timeline.format() < Format.ORDERED_ERASURES) {
            make(erase);
        } else {
            users.erase(
                    datedAtItsPlace(erase),
                    latestBidMillis(timeline),
                    timeline.format() >= Format.FORWARDED_EVENTS ? erasureMark : 0);
        }
        Set<String> hiding = users.audiencesListing(erase.hidden()).stream()
                .map(audience -> audience.id())
                .collect(Collectors.toSet());
        membersById.forEach((id, before) -> {
            if (membersOf(id) < before || hiding.contains(id)) {
                users.raiseVersion(id);
            }
        });
        return Result.DONE;
    }

    private boolean isAddedAfter(long user, @Nullable EditPosition fence) {
        long mark = additionMarks.of(user);
        return fence != null && mark > 0 && order.isAfter(mark, fence);
    }

    /**
     * A running store loses all that came before an erasure, and a rebuilt one all that its dates cover. These are the same only if
     * the dates are past all that came while the erasure was on its way.
     */
    private UserCommand.Erase datedAtItsPlace(UserCommand.Erase erase) {
        if (erase.bidsUntilMillis() == 0
                || !timeline.wallClock.isSet()
                || timeline.format() < Format.ONE_ERASURE_RULE) {
            return erase;
        }
        long untilMillis =
                Math.max(erase.bidsUntilMillis(), timeline.wallClock.nowMillis() + Profile.MOST_CLOCK_LEAD_MILLIS);
        List<Erasure> dated = erase.erasures().stream()
                .map(each -> new Erasure(
                        each.user(),
                        Math.max(
                                Math.max(each.wallMillis(), untilMillis),
                                users.erasures().dateOf(each.user()) + 1)))
                .toList();
        return new UserCommand.Erase(dated, erase.conditions(), erase.hidden(), untilMillis);
    }

    /** No bid so far has a later date, unless its bidder's clock has just leapt. */
    static long latestBidMillis(Timeline timeline) {
        WallClock clock = timeline.wallClock;
        return clock.isSet() && !clock.awaitsTime()
                ? clock.nowMillis() + Profile.MOST_CLOCK_LEAD_MILLIS
                : Long.MAX_VALUE;
    }

    private long membersOf(String audience) {
        return users.membersOf(users.audience(audience).orElseThrow().list());
    }

    private @Nullable Result refusal(String id, Conditions conditions) {
        if (conditions.basedOnVersion() != CampaignWrite.ANY_VERSION
                && conditions.basedOnVersion() != users.versionOf(id)) {
            return stale(id);
        }
        return isSetAfter(id, conditions.fence()) ? fenced() : null;
    }

    private Result stale(String id) {
        return new Result.Edited(
                List.of(new WriteOutcome(WriteOutcome.Kind.STALE, users.versionOf(id))), order.position());
    }

    private Result fenced() {
        return new Result.Fenced(Objects.requireNonNull(order.position()));
    }

    private Result once(Conditions conditions, Supplier<Result> apply) {
        return recentEdits.once(conditions.key(), apply, earlier -> earlier);
    }

    private Result make(UserCommand command) {
        return users.apply(command, timeline.ledgerMillis());
    }
}
