package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.admin.http.Reply;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand.PutModel;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.state.ModelTable;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.campaign.model.ModelCodec;
import org.tamberlane.campaign.model.ModelColumn;
import org.tamberlane.campaign.model.ModelFile;
import org.tamberlane.escrow.message.ModelPiece;

/** Models: the tables of factors that campaigns name in {@code bid_model}. */
public final class ModelRoutes {
    /** About how much more heap a file takes while it is read than its own size. */
    private static final int EXPANSION = 3;

    /** The heap that an unpacked cell takes if no other has its value. */
    private static final int CELL_BYTES = 100;

    private final Shards shards;
    private final Shard home;

    private final BulkGate gate;
    private final BidderRoom bidders;

    public ModelRoutes(Shards shards, Map<Shard, BulkGate> gates, BidderRoom bidders) {
        this.shards = shards;
        this.bidders = bidders;
        home = shards.all().getFirst();
        gate = Objects.requireNonNull(gates.get(home));
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/models", this::list),
                Route.get("/v1/models/{id}", this::get),
                Route.get("/v1/models/{id}/rows", this::rows, "format"),
                Route.write("PUT", "/v1/models/{id}", this::put, "default", "force"),
                Route.write("DELETE", "/v1/models/{id}", this::delete).in(Lane.SEARCH));
    }

    /**
     * Throws if a change would newly name a model that does not exist.
     *
     * @param isCaughtUp this node's replicas have all that was acknowledged before the call
     */
    static Change requireModel(Shards shards, Change change, boolean isCaughtUp) {
        String name = ModelTable.newlyNamed(change.before(), change.after());
        if (name.isEmpty()) {
            return change;
        }
        Shard home = shards.all().getFirst();
        if (stored(home, name).isPresent()) {
            return change;
        }
        if (isCaughtUp) {
            throw new InvalidFieldException(
                    "bid_model", "is '" + name + "', and no model has that name; import it first");
        }
        home.catchUpOrRefuse();
        return requireModel(shards, change, true);
    }

    private void list(Call call) throws IOException {
        List<ModelTable.Stored> models = Shards.catchUp(home, call.seen())
                .read(books -> books.state().models().all());
        OutputStream out = call.reply().stream(Table.Format.JSONL.contentType());
        for (ModelTable.Stored model : models) {
            out.write(Reply.line(json(model)));
        }
    }

    private void rows(Call call) throws IOException {
        ModelTable.Stored model = existing(call);
        ModelCodec.Header header = Objects.requireNonNull(model.header);
        call.ticket()
                .moveTo(
                        Lane.LARGE_READ,
                        (long) CELL_BYTES * header.rows() * header.columns().size());
        List<List<String>> rows = ModelCodec.rows(ModelPiece.join(model.pieces));
        Table table = call.tableOfNames(
                Stream.concat(header.columns().stream().map(ModelColumn::heading), Stream.of("factor"))
                        .toList());
        for (List<String> row : rows) {
            for (int i = 0; i < header.columns().size(); i++) {
                table.text(table.isCsv() ? ModelFile.cell(header.columns().get(i), row.get(i)) : row.get(i));
            }
            table.text(row.getLast());
        }
        table.finish();
    }

    private void get(Call call) throws IOException {
        send(call, 200, json(existing(call)));
    }

    private void put(Call call) throws IOException {
        String name = new Value(TextNode.valueOf(call.id()), "name").id();
        Factor byDefault = call.query()
                .parsed("default", "a number from 0 to 1", Factor::parse)
                .orElse(Factor.ONE);
        boolean mayEmpty = call.query().flag("force");
        InputStream body = call.body(ModelFile.MAX_MIB);
        home.catchUpOrRefuse();
        call.ticket().moveTo(Lane.BULK, EXPANSION * call.declaredBytes().orElse((long) ModelFile.MAX_MIB << 20));
        byte[] model = read(body, byDefault);
        if (model.length > ModelTable.MOST_MIB << 20) {
            throw full();
        }
        long key = call.write().key(TextNode.valueOf(name + ' ' + UUID.nameUUIDFromBytes(model)));
        ModelCodec.Header header = ModelCodec.header(new ByteArrayInputStream(model));
        boolean isRepeat = home.read(books -> books.state().knowsKey(key));
        if (!isRepeat) {
            bidders.requireModel(stored(home, name).orElse(null), header.rows(), model.length);
        }
        boolean mustHaveNoRows = header.rows() == 0 && !mayEmpty && !isRepeat;
        WriteOutcome outcome =
                commit(call, key, model, mustHaveNoRows ? versionWithNoRows(call) : basedOnVersion(call));
        send(
                call,
                outcome.kind() == WriteOutcome.Kind.CREATED ? 201 : 200,
                json(name, outcome.version(), header, model.length));
    }

    private void delete(Call call) throws IOException {
        shards.catchUpOrRefuse(call.seen());
        long key = call.write().key(TextNode.valueOf(call.id()));
        if (!home.read(books -> books.state().knowsKey(key))) {
            requireUnused(existing(call).name());
            commit(call, key, null, basedOnVersion(call));
        }
        call.reply()
                .json(200, Json.MAPPER.createObjectNode().put("name", call.id()).put("deleted", true));
    }

    private void requireUnused(String name) {
        shards.scan("", (reports, id) -> reports.packedCampaign(id))
                .flatMap(Optional::stream)
                .filter(campaign -> modelOf(campaign).equals(name))
                .findFirst()
                .ifPresent(campaign -> {
                    throw new Problem(Status.CONFLICT, "the campaign '" + campaign.id() + "' has it as its bid_model");
                });
    }

    private long basedOnVersion(Call call) {
        return call.write()
                .version()
                .basedOn(stored(home, call.id()).map(each -> each.version).orElse(CampaignWrite.ABSENT));
    }

    /** A failed export leaves only a header. The books hold the write to this version, so no table slips in before it. */
    private long versionWithNoRows(Call call) {
        Optional<ModelTable.Stored> seen = stored(home, call.id());
        long version = seen.map(each -> each.version).orElse(CampaignWrite.ABSENT);
        if (!call.write().version().allows(version)) {
            return call.write().version().basedOn(version);
        }
        int rows = seen.map(each -> Objects.requireNonNull(each.header).rows()).orElse(0);
        if (rows > 0) {
            throw Problem.wouldEmpty("the upload has no rows, and the model has %,d".formatted(rows));
        }
        return version;
    }

    /** Stores a model, or deletes it if there is none. */
    private WriteOutcome commit(Call call, long key, byte @Nullable [] model, long basedOn) {
        ConditionalWrite write = call.write();
        return write.commit(() -> {
            EditPosition fence = write.fenceAt(home);
            if (model == null) {
                new ModelBars(shards).bar(call.id());
                requireUnused(call.id());
            }
            var edited = (Result.Edited) home.submit(
                    new PutModel(call.id(), model == null ? null : gate.upload(model), basedOn, key, fence));
            call.seen().note(home, edited.position());
            WriteOutcome outcome = edited.outcomes().getFirst();
            return switch (outcome.kind()) {
                case FENCED -> Attempt.fenced("rows");
                case FULL -> throw full();
                case STALE ->
                    throw outcome.version() == basedOn
                            ? new UnavailableException("other uploads crowded this one out")
                            : VersionCondition.stale("the model", outcome.version());
                default -> Attempt.made(outcome);
            };
        });
    }

    private static byte[] read(InputStream body, Factor byDefault) throws IOException {
        try {
            return ModelFile.read(body, byDefault);
        } catch (ModelFile.BadModelException e) {
            // A sender that is cut off may never read the answer.
            body.transferTo(OutputStream.nullOutputStream());
            var problem = new Problem(Status.BAD_REQUEST, String.valueOf(e.getMessage())).with("row", e.row);
            throw e.column.isEmpty() ? problem : problem.about(e.column);
        }
    }

    private ModelTable.Stored existing(Call call) {
        return stored(Shards.catchUp(home, call.seen()), call.id())
                .orElseThrow(() -> new Problem(Status.NOT_FOUND, "no model has the name '" + call.id() + "'"));
    }

    private static Optional<ModelTable.Stored> stored(Shard home, String name) {
        return home.read(books -> books.state().models().get(name));
    }

    private static String modelOf(PackedCampaign campaign) {
        return campaign.outline().offer().pricing().model();
    }

    private static Problem full() {
        return new Problem(
                Status.FULL,
                "all models together may have %d names, %d rows and %d MiB as stored"
                        .formatted(ModelTable.MOST_NAMES, ModelTable.MOST_ROWS, ModelTable.MOST_MIB));
    }

    private static ObjectNode json(ModelTable.Stored model) {
        return json(model.name(), model.version, Objects.requireNonNull(model.header), model.bytes());
    }

    private static ObjectNode json(String name, long version, ModelCodec.Header header, long bytes) {
        ObjectNode json = Json.MAPPER.createObjectNode().put("name", name).put("version", version);
        header.columns().stream().map(ModelColumn::heading).forEach(json.putArray("columns")::add);
        return json.put("default", header.byDefault().toString())
                .put("rows", header.rows())
                .put("stored_bytes", bytes);
    }

    private static void send(Call call, int status, ObjectNode json) throws IOException {
        call.reply().header("ETag", "\"" + json.get("version") + "\"");
        call.reply().json(status, json);
    }
}
