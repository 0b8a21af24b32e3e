package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.node.web.WebRequest;

/**
 * The path that every admin write takes to the log. It owns the call's key, version, fence and retries, so a route only
 * says how to make one attempt:
 *
 * <pre>{@code
 * ConditionalWrite write = call.write();
 * long key = write.key(json);
 * Result result = write.commit(() -> {
 *     Result answer = shard.submit(new SetSomething(json, key, write.fenceAt(shard)));
 *     if (answer instanceof Result.Fenced(EditPosition position)) {
 *         call.seen().note(shard, position);
 *         return Attempt.fenced("something");
 *     }
 *     return Attempt.made(answer);
 * });
 * }</pre>
 *
 * <p>Every attempt carries a fence, so none can undo what was set after its sender left. The price is that a write which
 * loosens can be overtaken each time, and it then gets 409. The books never fence a write that loosens nothing.
 */
public final class ConditionalWrite {
    /** Writers who race for one setting take turns, so the unluckiest of them needs many attempts. */
    private static final int MOST_ATTEMPTS = 250;

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** However slow the ledger is. The first refusals may only show that this replica lagged. */
    private static final int LEAST_ATTEMPTS = 4;

    private static final ObjectWriter SORTED = Json.MAPPER.writer().with(JsonNodeFeature.WRITE_PROPERTIES_SORTED);

    private final WebRequest request;
    private final String actor;
    private final Seen seen;
    private final @Nullable String givenKey;
    private final Fence fence;

    /** The {@link Router} makes it as soon as the call arrives. */
    ConditionalWrite(WebRequest request, String actor, Seen seen, Stalls stalls) {
        this.request = request;
        this.actor = actor;
        this.seen = seen;
        givenKey = request.header(EditKeys.HEADER)
                .filter(text -> !EditKeys.isUnset(text))
                .orElse(null);
        fence = new Fence(request, seen, stalls);
    }

    /** Whether the caller sent an idempotency key, and so may send the same call again. */
    public boolean isKeyed() {
        return givenKey != null;
    }

    /**
     * The key by which the books tell a repeat. It is the same at every node if the same caller sends the same content
     * under the same idempotency key, and otherwise random.
     */
    public long key(JsonNode content) throws JsonProcessingException {
        return isKeyed() ? key(SORTED.writeValueAsString(content)) : EditKeys.fresh();
    }

    /** The same for content that is text already. */
    public long key(String content) {
        if (givenKey == null) {
            return EditKeys.fresh();
        }
        String text = String.join("\n", givenKey, actor, request.method(), content);
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
    }

    public VersionCondition version() {
        return new VersionCondition(
                request.header("If-Match").orElse(null),
                request.header("If-None-Match").orElse(null));
    }

    /** Whether the caller sent a fence. Such a fence never moves, so its first refusal is final. */
    public boolean hasNamedFence() {
        return fence.isNamed();
    }

    /** Whether that fence keeps the write from changing anything that it names and that was set since, even to cut it. */
    public boolean refusesOvertaken(Query query) {
        boolean refuses = query.flag("refuse_overtaken");
        if (refuses && !hasNamedFence()) {
            throw Problem.invalid(
                    "refuse_overtaken", "needs a " + Position.FENCE_HEADER + " from an earlier read or dry run");
        }
        return refuses;
    }

    /** The refusal of such a write. */
    public static Problem overtaken() {
        return new Problem(Problem.Status.STALE, "another write has set what this one would change, since its fence")
                .about(Position.FENCE_HEADER);
    }

    /** The fence for a command to that shard. Ask once the body is read, and again in each attempt. */
    public EditPosition fenceAt(Shard shard) {
        return fence.at(shard);
    }

    /** Whether the fence is the caller's own. */
    public boolean namesFence() {
        return fence.isNamed();
    }

    /** Judges the fence by this replica's books, before a command is sent. If it fails, the attempt is fenced. */
    public boolean passesFence(Shard shard, BiPredicate<ShardState, EditPosition> test) {
        EditPosition position = fenceAt(shard);
        if (shard.read(books -> test.test(books.state(), position))) {
            return true;
        }
        seen.note(shard, shard.read(books -> books.state().editPosition()));
        return false;
    }

    /** Whether the caller has closed its connection, so that a long write may as well end. */
    public boolean hasCallerLeft() {
        return fence.hasCallerLeft();
    }

    /** For a write that carries no fence. Throws unless its caller is known to wait for the answer. */
    public void requireWaiting() {
        fence.requireWaiting();
    }

    /** Tries until the write is made, or throws why it is given up. An attempt notes the position of its refusal. */
    public <T> T commit(Supplier<Attempt<T>> attempt) {
        long firstRefusalNanos = 0;
        for (int attempts = 1; ; attempts++) {
            switch (attempt.get()) {
                case Attempt.Made<T>(T result) -> {
                    return result;
                }
                case Attempt.Refused<T> refused -> {
                    if (refused.byFence() && fence.isNamed()) {
                        throw refused.withDetails().apply(behindItsFence());
                    }
                    if (refused.byFence()) {
                        fence.moveOn();
                    }
                    if (attempts == 1) {
                        firstRefusalNanos = System.nanoTime();
                    } else if (!isPatient(attempts, System.nanoTime() - firstRefusalNanos)) {
                        throw refused.withDetails()
                                .apply(keptOut(refused.field().get()));
                    }
                }
            }
        }
    }

    /** The refusal of a write whose named fence is behind what it would loosen. */
    public static Problem behindItsFence() {
        return new Problem(
                        Problem.Status.STALE,
                        "it would loosen what was set after its sender last read; read again and redo the edit")
                .about(Position.FENCE_HEADER);
    }

    private static boolean isPatient(int attempts, long waitedNanos) {
        return attempts < LEAST_ATTEMPTS || (attempts < MOST_ATTEMPTS && waitedNanos < PATIENCE.toNanos());
    }

    private static Problem keptOut(String field) {
        return new Problem(
                        Problem.Status.CONFLICT,
                        field + " was not written, because other writes kept overtaking this one;"
                                + " stop their sender, then read again and redo the edit")
                .about(field);
    }
}
