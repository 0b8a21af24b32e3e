package org.tamberlane.admin.users;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.users.Audience;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.command.Durations;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.ProfilesConfig;
import org.tamberlane.node.config.Secret;

/**
 * Uploads audiences and erases users. Ids are hashed as they arrive.
 *
 * @param shard the first, which keeps both
 */
public record UserRoutes(Shard shard, StoreBoard stores, Supplier<FleetConfig> fleet) {
    private static final int MAX_MIB = 2_000;
    private static final int PAGES_UNDER_WAY = 16;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/audiences", this::list),
                Route.get("/v1/audiences/{id}", call -> call.reply().json(200, describe(existing(call)))),
                Route.write("DELETE", "/v1/audiences/{id}", this::remove).in(Lane.EDIT),
                Route.write("PUT", "/v1/audiences/{id}/members", this::upload, "ttl")
                        .in(Lane.AUDIENCE),
                Route.write("DELETE", "/v1/users/{id}", this::erase).in(Lane.EDIT));
    }

    private void list(Call call) throws IOException {
        ObjectNode json = Json.MAPPER.createObjectNode();
        ArrayNode all = json.putArray("audiences");
        latest(call, UserBook::audiences).forEach(audience -> all.add(describe(audience)));
        call.reply().json(200, json);
    }

    private void remove(Call call) throws IOException {
        submit(new UserCommand.RemoveAudience(call.id(), existing(call).list()));
        call.reply()
                .json(200, Json.MAPPER.createObjectNode().put("id", call.id()).put("deleted", true));
    }

    private void upload(Call call) throws IOException {
        String id = new Value(TextNode.valueOf(call.id()), "id").id();
        Duration ttl = call.query()
                .parsed("ttl", "a time from 1s to 3650d, such as 30d", UserRoutes::ttl)
                .orElse(Duration.ZERO);
        if (call.contentType().contains("json") || call.contentType().startsWith("multipart/")) {
            throw new Problem(Problem.Status.UNSUPPORTED_TYPE, "send one id a line, as text/plain")
                    .about("Content-Type");
        }
        UserHasher hasher = hasher();
        long beganMillis = System.currentTimeMillis();
        LongArrayList users = IdFile.read(call.body(MAX_MIB), hasher, IdFile.MOST_IDS);
        if (latest(
                call,
                book -> book.members() + users.size() > UserBook.MOST_MEMBERS
                        || (book.audience(id).isEmpty() && book.audiences().size() >= UserBook.MOST_AUDIENCES))) {
            throw new Problem(
                    Problem.Status.FULL,
                    "the ledger holds %,d audiences and %,d members at most, counting the list to be replaced; delete one first"
                            .formatted(UserBook.MOST_AUDIENCES, UserBook.MOST_MEMBERS));
        }
        long list = Profile.keyOf(UUID.randomUUID().toString());
        int pages = Math.max(1, Math.ceilDiv(users.size(), Members.MOST));
        var _ = IntStream.range(0, pages)
                .mapToObj(page -> new Members(
                        list,
                        beganMillis,
                        page,
                        users.subList(page * Members.MOST, Math.min((page + 1) * Members.MOST, users.size()))
                                .toLongArray()))
                .gather(Gatherers.mapConcurrent(PAGES_UNDER_WAY, page -> submit(new UserCommand.AddMembers(page))))
                .toList();
        submit(new UserCommand.SetAudience(id, list, pages, ttl.toMillis(), hasher.fingerprint()));
        Audience audience = latest(call, book -> book.audience(id))
                .filter(set -> set.list() == list
                        || (set.list() == Audience.EXPIRED && set.uploadedWallMillis() == beganMillis))
                .orElseThrow(() -> new Problem(
                        Problem.Status.CONFLICT,
                        "another call changed this audience or took its room meanwhile, so this list is not in force"));
        call.reply().json(200, describe(audience));
    }

    private void erase(Call call) throws IOException {
        UserHasher hasher = hasher();
        long wallMillis = System.currentTimeMillis();
        // It may be a device's id, whose case does not matter.
        List<Erasure> erasures = LongStream.of(
                        hasher.hash(call.id()), hasher.hash(call.id().toLowerCase(Locale.ROOT)))
                .distinct()
                .filter(user -> user != UserHasher.NO_USER)
                .mapToObj(user -> new Erasure(user, wallMillis))
                .toList();
        if (erasures.isEmpty()) {
            throw Problem.invalid(
                    "id", "must have at most " + UserHasher.MOST_ID_BYTES + " bytes, and not be all zeros");
        }
        submit(new UserCommand.Erase(erasures));
        call.reply().json(200, Json.MAPPER.createObjectNode().put("erased", true));
    }

    private ObjectNode describe(Audience audience) {
        return shard.read(books -> {
            long epoch = UserBook.storeEpoch(books.state().epochs().getLast().tag(), audience.fingerprint());
            List<String> waiting = fleet.get().profiles().stream()
                    .map(ProfilesConfig::region)
                    .filter(region -> !stores.has(region, epoch, audience.serial()))
                    .toList();
            boolean isOfOtherKey = fleet.get().userKey() == null || hasher().fingerprint() != audience.fingerprint();
            ObjectNode json = Json.MAPPER
                    .createObjectNode()
                    .put("id", audience.id())
                    .put("members", books.state().users().membersOf(audience.list()))
                    .put(
                            "ready",
                            waiting.isEmpty()
                                    && !isOfOtherKey
                                    && !fleet.get().profiles().isEmpty())
                    .put(
                            "uploaded_at",
                            Instant.ofEpochMilli(audience.uploadedWallMillis()).toString());
            waiting.forEach(json.putArray("waiting_for")::add);
            if (audience.expiresMillis() != Audience.NEVER) {
                long leftMillis =
                        audience.expiresMillis() - books.state().timeline().ledgerMillis();
                json.put("expires_in_seconds", Math.max(0, Math.ceilDiv(leftMillis, 1_000)));
            }
            return isOfOtherKey
                    ? json.put("warning", "it was hashed under another user key, so upload it again")
                    : json;
        });
    }

    private Audience existing(Call call) {
        return latest(call, book -> book.audience(call.id()))
                .orElseThrow(() -> new Problem(Problem.Status.NOT_FOUND, "there is no audience '" + call.id() + "'"));
    }

    private <T> T latest(Call call, Function<UserBook, T> query) {
        return Shards.catchUp(shard, call.seen())
                .read(books -> query.apply(books.state().users()));
    }

    private Result submit(UserCommand command) {
        // An older leader could not even read it.
        if (shard.read(books -> books.state().timeline().formatToWrite()) < Format.USERS) {
            throw new Problem(Problem.Status.CONFLICT, "audiences and erasures need `ledger upgrade` first");
        }
        Result result = shard.submit(command);
        if (!result.equals(Result.DONE)) {
            throw new IllegalStateException("the books answered " + result);
        }
        return result;
    }

    private UserHasher hasher() {
        Secret key = fleet.get().userKey();
        if (key == null) {
            throw new Problem(
                    Problem.Status.CONFLICT,
                    "the fleet keeps no users: its file lists no profiles node and no user_key_file");
        }
        return new UserHasher(key.text());
    }

    private static Duration ttl(String text) {
        Duration ttl = FrequencyCap.DURATION.matcher(text).matches() ? Durations.parse(text) : Duration.ZERO;
        if (ttl.isZero() || ttl.toDays() > 3_650) {
            throw new IllegalArgumentException(text);
        }
        return ttl;
    }
}
