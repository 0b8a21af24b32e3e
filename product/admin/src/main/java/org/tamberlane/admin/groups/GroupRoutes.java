package org.tamberlane.admin.groups;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ExpectedAmounts;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.Json;

/** Reads and writes advertisers, or orders. */
public record GroupRoutes(GroupId.Kind kind, Shards shards, ShareKeeper keeper) {
    private static final int DEFAULT_PAGE = 100;
    private static final int MAX_PAGE = 1_000;

    public List<Route> routes() {
        String all = "/v1/" + plural();
        return List.of(
                Route.get(all, this::list, "after", "limit", "advertiser", "status", "label")
                        .scoped(),
                Route.get(all + "/{id}", this::get).scoped(),
                Route.write("PUT", all + "/{id}", call -> write(call, false)).scoped(),
                Route.write(
                                "PATCH",
                                all + "/{id}",
                                call -> write(call, true),
                                "if_daily_budget",
                                "if_total_budget",
                                "refuse_overtaken")
                        .scoped());
    }

    private void get(Call call) throws IOException {
        GroupId id = call.groupId(kind);
        shards.catchUp(call.seen());
        send(
                call,
                200,
                keeper.level(id)
                        .filter(group -> call.advertisers().includes(group.advertiser()))
                        .orElseThrow(() -> Problem.noGroup(id)));
    }

    private void write(Call call, boolean isPatch) throws IOException {
        GroupId id = call.groupId(kind);

        // Before its embargo can cost another's campaigns any bids.
        if (kind == GroupId.Kind.ADVERTISER) {
            call.advertisers().require(id.name());
        } else if (call.advertisers().isLimited()) {
            shards.all()
                    .getFirst()
                    .read(books -> books.reports().group(id))
                    .map(Group::advertiser)
                    .ifPresent(call.advertisers()::require);
        }
        Result.GroupWritten written;
        try (var editor = new GroupEditor(shards, id, call)) {
            ObjectNode json = call.json(editor);
            if (json.hasNonNull("id") && !id.name().equals(json.get("id").textValue())) {
                throw Problem.invalid("id", "must be the id in the path, '" + id.name() + "'");
            }
            json.put("id", id.name());
            // A campaign, an order and an advertiser may share an id, and then a body.
            long key = call.write().key(Json.MAPPER.createObjectNode().set(plural(), json));
            written = editor.write(
                    new GroupEdit(
                            id,
                            isPatch,
                            json,
                            call.write().version(),
                            ExpectedAmounts.of(call.query()),
                            call.advertisers(),
                            call.write().refusesOvertaken(call.query())),
                    key);
        }
        call.ticket().whileWaiting(() -> {});
        send(call, written.kind() == WriteOutcome.Kind.CREATED ? 201 : 200, Objects.requireNonNull(written.group()));
    }

    private static void send(Call call, int status, Group group) throws IOException {
        call.advertisers().require(group.advertiser());
        call.reply().header("ETag", "\"" + group.version() + "\"");
        call.reply().json(status, GroupJson.write(group));
    }

    private void list(Call call) throws IOException {
        Advertisers asked = call.askedAdvertisers();
        Optional<Campaign.Status> status = call.query().choice("status", Campaign.Status.values());
        Optional<String> label = call.query().line("label");
        int limit = call.query().integer("limit", DEFAULT_PAGE, MAX_PAGE);
        shards.catchUp(call.seen());
        call.ticket().moveTo(Lane.PAGE, 0);
        List<Group> found = Stream.iterate(
                        after(call.query().text("after").orElse("")),
                        some -> !some.isEmpty(),
                        some -> after(some.getLast().id().name()))
                .flatMap(List::stream)
                .filter(group -> asked.includes(group.advertiser()))
                .filter(group -> status.map(group.status()::equals).orElse(true))
                .filter(group -> label.map(group.naming().labels()::contains).orElse(true))
                .limit(limit + 1L)
                .toList();
        keeper.levelAll();
        ObjectNode page = Json.MAPPER.createObjectNode();
        found.stream().limit(limit).map(GroupJson::write).forEach(page.putArray(plural())::add);
        page.put("next", found.size() > limit ? found.get(limit - 1).id().name() : null);
        call.reply().json(200, page);
    }

    private String plural() {
        return Json.name(kind) + "s";
    }

    private List<Group> after(String name) {
        return shards.all()
                .getFirst()
                .read(books -> books.state().groups().byId().tailMap(new GroupId(kind, name), false).keySet().stream()
                        .takeWhile(id -> id.kind() == kind)
                        .limit(Shards.QUERY_SIZE)
                        .flatMap(id -> books.reports().group(id).stream())
                        .toList());
    }
}
