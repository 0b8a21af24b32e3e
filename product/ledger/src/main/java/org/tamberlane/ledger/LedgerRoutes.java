package org.tamberlane.ledger;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.consensus.LogStatus;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.backup.Moment;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.config.AdminToken.Role;
import org.tamberlane.node.config.LedgerConfig;

/**
 * The calls behind the {@code ledger} commands.
 *
 * @param start a random name of this run of the node
 */
record LedgerRoutes(
        String self,
        List<HostedShard> shards,
        Supplier<List<LedgerConfig>> listed,
        Supplier<List<String>> reachablePeers,
        Runnable upgrade,
        String start) {
    static final String PATH = "/v1/ledger/";

    private static final Logger LOG = LoggerFactory.getLogger(LedgerRoutes.class);

    private interface Change {
        void make(Call call, Membership membership) throws IOException;
    }

    LedgerRoutes(
            String self,
            List<HostedShard> shards,
            Supplier<List<LedgerConfig>> listed,
            Supplier<List<String>> reachablePeers,
            Runnable upgrade) {
        this(self, shards, listed, reachablePeers, upgrade, UUID.randomUUID().toString());
    }

    List<Route> routes() {
        return List.of(
                Route.get(PATH + "members", this::ownView, "node").in(Lane.STATUS),
                new Route("POST", PATH + "add", Role.OPERATE, List.of("node"), once(this::add)),
                new Route("POST", PATH + "remove", Role.OPERATE, List.of("node"), once(this::remove)),
                new Route("POST", PATH + "replace", Role.OPERATE, List.of("old", "new"), once(this::replace)),
                new Route("POST", PATH + "vouch", Role.OPERATE, List.of("node", "start"), this::vouch),
                new Route(
                        "POST",
                        PATH + "confirm-time",
                        Role.OPERATE,
                        List.of("back"),
                        once((call, _) -> confirmTime(call))),
                new Route("POST", PATH + "lead", Role.OPERATE, List.of("region", "any"), this::lead),
                new Route("POST", PATH + "upgrade", Role.OPERATE, List.of(), this::upgrade),
                new Route(
                        "POST",
                        PATH + "settle",
                        Role.OPERATE,
                        List.of(),
                        new SettleRoute(new Shards(List.copyOf(shards)))::handle),
                new Route("GET", PATH + "backup", Role.OPERATE, List.of(), this::backup).in(Lane.BACKUP));
    }

    private void ownView(Call call) throws IOException {
        call.query().text("node").ifPresent(this::requireSelf);
        members(call);
    }

    private void requireSelf(String node) {
        if (!node.equals(self)) {
            // So that a client with several URLs goes on to the right one.
            throw new UnavailableException("this node is " + self);
        }
    }

    /** This node's own view, which needs no leader. */
    private void members(Call call) throws IOException {
        ObjectNode view = JsonNodeFactory.instance
                .objectNode()
                .put("node", self)
                .put("start", start)
                .put("newest_format", Format.NEWEST);
        reachablePeers.get().forEach(view.putArray("reachable")::add);
        ObjectNode regions = view.putObject("regions");
        listed.get().forEach(node -> regions.put(node.name(), node.region()));
        String chosen =
                shards.getFirst().read(books -> books.state().leaderRegion().region());
        if (!chosen.isEmpty()) {
            view.put("leader_region", chosen);
        }
        ArrayNode rows = view.putArray("shards");
        for (HostedShard shard : shards) {
            LogStatus status = shard.log().status();
            ObjectNode row = rows.addObject()
                    .put("shard", shard.books().shard())
                    .put("format", shard.books().format())
                    .put("term", status.term())
                    .put("leader", status.leader())
                    .put("applied_index", status.appliedIndex())
                    .put("state", shard.whyNotReady().orElse("ready"));
            status.members().forEach(row.putArray("members")::add);
            shard.log().refilling().forEach(row.putArray("refilling")::add);
            shard.read(books -> putTimes(row, books.state().timeline()));
        }
        call.reply().json(200, view);
    }

    private static ObjectNode putTimes(ObjectNode row, Timeline timeline) {
        if (timeline.wallMillis() > 0) {
            row.put("time", Instant.ofEpochMilli(timeline.wallMillis()).toString());
        }
        timeline.wallClock()
                .clocksMillis()
                .ifPresent(
                        millis -> row.put("clocks", Instant.ofEpochMilli(millis).toString()));
        return row;
    }

    /**
     * For a change whose repeat could undo a later one. Under a key, it succeeds only once the first shard remembers that it
     * was made, or, if it takes this node out, that it was begun.
     */
    private Route.Handler once(Change change) {
        return call -> {
            if (!call.write().isKeyed()) {
                change.make(call, new Membership(self, shards, () -> {}));
            } else {
                long made =
                        call.write().key(TextNode.valueOf(call.request().uri().toString()));
                long begun = call.write()
                        .key(TextNode.valueOf("begun " + call.request().uri()));
                shards.getFirst().catchUp();
                if (!knows(made)) {
                    if (knows(begun)) {
                        requireInEffect(call);
                    }
                    var hasLeft = new AtomicBoolean();
                    change.make(call, new Membership(self, shards, () -> {
                        note(call, begun);
                        hasLeft.set(true);
                    }));
                    if (!hasLeft.get()) {
                        note(call, made);
                    }
                }
            }
            members(call);
        };
    }

    /** Members change first in the first shard. If that doesn't show a change that was begun, it may have been undone. */
    private void requireInEffect(Call call) {
        var members = shards.getFirst().log().members();
        String leaving = call.query().text("old").orElseGet(() -> required(call, "node"));
        if (members.contains(leaving)
                || !call.query().text("new").map(members::contains).orElse(true)) {
            throw new UnavailableException(
                    leaving
                            + " began to leave under this key, and that is under way, has failed or was undone. To start anew, use another key or run the command again");
        }
    }

    private boolean knows(long key) {
        return shards.getFirst().read(books -> books.state().knowsKey(key));
    }

    private void note(Call call, long key) {
        var _ = shards.getFirst().submit(EditCommand.Edit.noteOf(call.actor(), key));
    }

    private void add(Call call, Membership membership) {
        String joining = required(call, "node");
        membership.add(joining);
        LOG.info("{} added the member {}", call.actor(), joining);
    }

    private void remove(Call call, Membership membership) throws IOException {
        String leaving = required(call, "node");
        membership.remove(leaving);
        LOG.info("{} removed the member {}", call.actor(), leaving);
    }

    private void replace(Call call, Membership membership) throws IOException {
        String leaving = required(call, "old");
        String joining = required(call, "new");
        membership.replace(leaving, joining);
        LOG.info("{} replaced the member {} with {}", call.actor(), leaving, joining);
    }

    /** A waiting node has no majority that could remember a key, so a call that may be repeated names the start that it means. */
    private void vouch(Call call) throws IOException {
        requireSelf(required(call, "node"));
        String meant = call.query().text("start").orElse(null);
        if (meant == null && call.write().isKeyed()) {
            throw Problem.invalid(
                    "start",
                    "is required with an " + EditKeys.HEADER
                            + ", which a waiting node can't remember; take it from GET " + PATH + "members");
        }
        if (meant != null && !meant.equals(start)) {
            throw new Problem(
                            Problem.Status.CONFLICT,
                            "start is not the present one: " + self
                                    + " has restarted since, so check its disk and vouch again")
                    .about("start");
        }
        for (HostedShard shard : shards) {
            try {
                if (shard.log().status().stage() != Gate.Stage.OPEN) {
                    shard.log().vouch();
                    LOG.warn(
                            "{} vouched for this node's log of shard {}",
                            call.actor(),
                            shard.books().shard());
                }
            } catch (IOException e) {
                throw new Problem(Problem.Status.STALE, "shard " + shard.books().shard() + ": " + e.getMessage());
            }
        }
        members(call);
    }

    private void confirmTime(Call call) {
        try {
            Instant time = TimeConfirmation.confirm(shards, call.query().flag("back"));
            LOG.info("{} confirmed that the time is {}", call.actor(), time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private void lead(Call call) throws IOException {
        String region = call.query().text("region").orElse("");
        if (region.isEmpty() != call.query().flag("any")) {
            throw Problem.invalid("region", "or any=true is required, and not both");
        }
        HostedShard first = shards.getFirst();
        first.catchUp();
        List<String> regions = listed.get().stream()
                .filter(node -> first.log().members().contains(node.name()))
                .map(LedgerConfig::region)
                .distinct()
                .toList();
        if (!region.isEmpty() && !regions.contains(region)) {
            throw Problem.invalid("region", "has no member of the ledger; those are in " + String.join(", ", regions));
        }
        if (!first.read(books -> books.state().timeline().hasRevision(Format.LEADER_REGION_REVISION))) {
            throw new Problem(Problem.Status.CONFLICT, "that needs `ledger upgrade` first");
        }
        var _ = first.submit(new EpochCommand.PreferLeaders(region, call.write().key(PATH + "lead " + region)));
        first.catchUp();
        LOG.info("{} wants the leaders in {}", call.actor(), region.isEmpty() ? "any region" : region);
        members(call);
    }

    private void upgrade(Call call) throws IOException {
        upgrade.run();
        LOG.info("{} moved every shard to format {}", call.actor(), Format.NEWEST);
        members(call);
    }

    private void backup(Call call) throws IOException {
        try (Moment moment = Moment.capture(shards)) {
            Backup.write(moment, call.reply().stream("application/zip"));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private static String required(Call call, String name) {
        return call.query().text(name).orElseThrow(() -> Problem.invalid(name, "is required"));
    }
}
