package org.tamberlane.admin.users;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Condition;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.users.Audience;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;

/** Erases a user. An erasure covers all that came before its call, and nothing that comes after its answer. */
record ErasureRoute(UserShard home) {
    /** The books' time is no further behind that of any capped bid, since seals run out within 2 s of its standing still. */
    private static final long MOST_LAG_MILLIS = 3_000;

    /** It can be ahead by one step of ledger time. */
    private static final long MOST_LEAD_MILLIS = TimeCommand.Step.LONGEST_MILLIS;

    /** For a bidder whose clock is a little behind, and so goes uncorrected. */
    private static final long MARGIN_MILLIS = 250;

    /** Replicas report their clocks each second. */
    private static final Duration REPORTING = Duration.ofSeconds(3);

    private static final Duration COPYING = Duration.ofSeconds(5);

    Route route() {
        return Route.write("DELETE", "/v1/users/{id}", this::erase).honouring(Condition.FENCE);
    }

    private void erase(Call call) throws IOException {
        home.beginWrite(call);
        UserHasher hasher = home.hasher();
        List<Long> users = usersOf(call.id(), hasher);
        long key = call.write().key(TextNode.valueOf("user " + users.getFirst()));
        awaitLostTime();
        long nowMillis = home.nowMillis();
        long readNanos = System.nanoTime();
        // This node's clock only narrows down a time that the books bear out.
        long leadMillis = System.currentTimeMillis() - nowMillis;
        boolean agrees = leadMillis >= -MOST_LEAD_MILLIS && leadMillis < MOST_LAG_MILLIS;
        long lagMillis = agrees
                ? Math.min(Math.max(leadMillis, 0) + Profile.MOST_CLOCK_LEAD_MILLIS, MOST_LAG_MILLIS)
                : MOST_LAG_MILLIS;
        long doubtMillis = lagMillis + (agrees ? Math.max(-leadMillis, 0) : 0) + MARGIN_MILLIS;
        List<Long> hidden = hasher.spellings(call.id(), true)
                .distinct()
                .boxed()
                .filter(user -> !users.contains(user))
                .toList();
        long bidsUntilMillis = nowMillis + lagMillis;
        call.ticket().moveTo(Lane.ERASURE, 0);
        long erasedMillis = Stream.concat(users.stream(), hidden.stream())
                .mapToLong(user -> home.read(state -> pastAllOf(user, bidsUntilMillis, state)))
                .max()
                .orElseThrow();
        List<Erasure> erasures =
                users.stream().map(user -> new Erasure(user, erasedMillis)).toList();

        home.commit(
                call,
                CampaignWrite.ANY_VERSION,
                key,
                conditions -> new UserCommand.Erase(erasures, conditions, hidden, bidsUntilMillis));
        // However long the commit took, the books have dated it no further ahead of their own time than a bid can be.
        long booksLeadMillis = Math.clamp(home.nowMillis() - System.currentTimeMillis(), 0, MOST_LEAD_MILLIS);
        Duration doubt = Collections.max(List.of(
                Duration.ofMillis(doubtMillis).minusNanos(System.nanoTime() - readNanos),
                Duration.ofMillis(booksLeadMillis + Profile.MOST_CLOCK_LEAD_MILLIS + MARGIN_MILLIS)));
        long committedNanos = System.nanoTime();
        // The waits cost the books nothing.
        call.ticket().moveTo(Lane.NONE, 0);
        awaitCopy();
        UserShard.sleep(doubt.minusNanos(System.nanoTime() - committedNanos));
        requireNoListOfOtherKey(hasher);
        call.reply().json(200, Json.MAPPER.createObjectNode().put("erased", true));
    }

    /**
     * Just after an outage the books' time still lacks it, and would date the erasure before pixels that have waited.
     * If they stay behind, it is this node's clock that is wrong.
     */
    private void awaitLostTime() {
        var _ = home.comesWithin(REPORTING, state -> {
            long booksMillis = state.timeline().wallClock().nowMillis();
            return System.currentTimeMillis() - booksMillis < MOST_LAG_MILLIS;
        });
    }

    private List<Long> usersOf(String id, UserHasher hasher) {
        // Nodes of 0.4.0-beta.2 don't work these out, and no profiles node does once the exchange has left the fleet
        // file.
        LongStream asExchangesOwn = home.fleet().get().exchanges().stream()
                .filter(exchange -> exchange.users().usesUserId())
                .mapToLong(exchange -> UserHasher.scopeOf(exchange.name()))
                .flatMap(scope -> hasher.spellings(id, false).map(user -> UserHasher.within(scope, user)));
        List<Long> users = LongStream.concat(hasher.erasedWith(id), asExchangesOwn)
                .distinct()
                .boxed()
                .toList();
        if (users.isEmpty()) {
            throw Problem.invalid(
                    "id",
                    "must have at most " + UserHasher.MOST_ID_BYTES + " bytes, and not be all zeros or a placeholder");
        }
        return users;
    }

    /** That time, or the later date of a list that has the user or of their last erasure. Such a date may be false. */
    private static long pastAllOf(long user, long nowMillis, ShardState state) {
        UserBook book = state.users();
        // At format 8 this date would also end the user's later wins.
        long wallMillis = state.timeline().format() < Format.ORDERED_ERASURES
                ? nowMillis
                : Math.max(nowMillis, book.erasures().dateOf(user) + 1);
        return book.audiencesListing(List.of(user)).stream()
                .mapToLong(Audience::uploadedWallMillis)
                .reduce(wallMillis, Math::max);
    }

    /** Such a list comes back with its key, and has the user under a hash that this node can't compute. */
    private void requireNoListOfOtherKey(UserHasher hasher) {
        long fingerprint = hasher.fingerprint();
        List<String> missed = home.read(state -> state.users().audiences().stream()
                .filter(audience -> audience.fingerprint() != fingerprint && audience.list() != Audience.EXPIRED)
                .map(Audience::id)
                .toList());
        if (!missed.isEmpty()) {
            throw new Problem(
                    Problem.Status.CONFLICT,
                    "the user is erased under this user key, but may still be in these lists of another: "
                            + String.join(", ", missed) + ". Upload them again or delete them, and repeat this call");
        }
    }

    private void awaitCopy() {
        String unsafe =
                "the ledger has erased the user, but a restore would undo that until a profiles node has a copy";
        if (home.fleet().get().profiles().isEmpty()) {
            throw new Problem(Problem.Status.CONFLICT, unsafe + ", and the fleet file lists none");
        }
        long count = home.read(state -> state.users().erasures().count());
        if (!home.comesWithin(COPYING, state -> state.users().copies().count() >= count)) {
            throw new UnavailableException(unsafe + "; each is down or cut off");
        }
    }
}
