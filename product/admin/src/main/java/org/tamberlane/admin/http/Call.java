package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.node.web.WebRequest;

/**
 * One request, past its token check.
 *
 * @param actor the token's name
 * @param advertisers those that the token is limited to
 * @param id the path's {@code {id}} segment
 * @param write null for a {@code GET}
 */
public record Call(
        WebRequest request,
        String actor,
        Advertisers advertisers,
        String id,
        Query query,
        Reply reply,
        Admission.Ticket ticket,
        @Nullable ConditionalWrite write) {
    private static final int MAX_JSON_MIB = 16;

    /** A body that takes longer than this to read is waiting for its sender. */
    private static final Duration SLOW_BODY = Duration.ofSeconds(1);

    /** An edit that must take effect in time however long it queues here, but not while its own sender keeps it waiting. */
    public interface Arrival {
        Arrival NONE = new Arrival() {};

        /** What the edit would change, or null if this replica has no such thing. */
        default Urgency.@Nullable Standing standing() {
            return null;
        }

        /** The body is here, or waits only for this node. It may be called again. */
        default void embargo() {}

        /** The sender is slow, so the edit has not arrived after all. Any thread may call it. */
        default void release() {}

        /** Throws if there is no point in waiting longer. */
        default void check() {}
    }

    @Override
    public ConditionalWrite write() {
        return Objects.requireNonNull(write, "a GET writes nothing");
    }

    /** What the answer's {@link Position} will be. */
    public Seen seen() {
        return reply.seen();
    }

    /** The one that the {@code advertiser} parameter names, or else all that the token may see. */
    public Advertisers askedAdvertisers() {
        Optional<String> named = query.line("advertiser");
        named.ifPresent(advertisers::require);
        return named.map(name -> new Advertisers(Set.of(name))).orElse(advertisers);
    }

    /** Asks about one campaign as of now. One that the token may not see is answered as if there were none. */
    public <T> T readCampaign(Shards shards, String campaign, Function<Books, Optional<T>> question) {
        return shards.readLatest(seen(), campaign, question)
                .filter(_ -> advertisers.own(shards.of(campaign), campaign))
                .orElseThrow(() -> Problem.noCampaign(campaign).about(id.isEmpty() ? "campaign" : "id"));
    }

    public Optional<String> header(String name) {
        return request.header(name);
    }

    /** The group that the path names. */
    public GroupId groupId(GroupId.Kind kind) {
        return GroupJson.id(kind, new Value(TextNode.valueOf(id), "id"));
    }

    /** The body's type in lower case, without its parameters. */
    public String contentType() {
        return header("Content-Type").orElse("").split(";", -1)[0].strip().toLowerCase(Locale.ROOT);
    }

    /** The body, which throws a {@link Problem} rather than give more than the limit. */
    public InputStream body(int maxMib) {
        if (!header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
            throw new Problem(Status.UNSUPPORTED_TYPE, "send the body uncompressed").about("Content-Encoding");
        }
        return new LimitedBody(reply.request(), declaredBytes().orElse(0L), maxMib);
    }

    public Optional<Long> declaredBytes() {
        return header("Content-Length").map(Long::parseLong);
    }

    /** Unpacks a campaign for a reader, who waits its turn if the campaign is large. */
    public Campaign unpack(PackedCampaign campaign) {
        if (campaign.offer().length > Lane.SMALL_BYTES) {
            ticket.moveTo(Lane.LARGE_READ, (long) Lane.EXPANSION * campaign.offer().length);
        }
        return campaign.unpack();
    }

    /** The body as an object, whatever type it claims to be. */
    public ObjectNode json() throws IOException {
        return json(Arrival.NONE);
    }

    /** A small body takes its place among the edits only when it is all here, so that no slow sender keeps a cut waiting. */
    public ObjectNode json(Arrival arrival) throws IOException {
        InputStream body = body(MAX_JSON_MIB);
        byte[] bytes = body.readNBytes(Lane.SMALL_BYTES + 1);
        ticket.whileWaiting(arrival::check);
        if (bytes.length <= Lane.SMALL_BYTES) {
            return admit(parse(bytes), arrival);
        }
        arrival.embargo();
        ticket.moveTo(Lane.UPLOAD, Lane.EXPANSION * declaredBytes().orElse((long) MAX_JSON_MIB << 20));
        var slow =
                new CompletableFuture<Boolean>().completeOnTimeout(true, SLOW_BODY.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture<Void> released = slow.thenAccept(isSlow -> {
            if (isSlow) {
                arrival.release();
            }
        });
        try {
            bytes = new SequenceInputStream(new ByteArrayInputStream(bytes), body).readAllBytes();
        } finally {
            slow.complete(false);
            released.join();
        }
        arrival.embargo();
        return parse(bytes);
    }

    private ObjectNode admit(ObjectNode json, Arrival arrival) {
        if (arrival.equals(Arrival.NONE)) {
            ticket.moveTo(Lane.EDIT, 0);
        } else {
            ticket.enterRoom(request.path(), () -> Urgency.of(json, arrival.standing(), Instant.now()));
            arrival.embargo();
        }
        return json;
    }

    /** A small body as an object, for a call that no queue may delay. */
    public ObjectNode jsonAtOnce() throws IOException {
        return parse(body(1).readAllBytes());
    }

    private static ObjectNode parse(byte[] bytes) {
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            return Json.parseObject(text.startsWith("\uFEFF") ? text.substring(1) : text);
        } catch (CharacterCodingException e) {
            throw new Problem(Status.BAD_REQUEST, "the body is not UTF-8 text");
        }
    }

    /** The form of table asked for, by the {@code format} parameter or else the {@code Accept} header. */
    public Optional<Table.Format> format() {
        String accept = header("Accept").orElse("").toLowerCase(Locale.ROOT);
        return query.choice("format", Table.Format.values()).or(() -> Table.Format.acceptedBy(accept));
    }

    /** Starts an answer of many rows, in JSON Lines unless CSV was asked for. */
    public Table table(List<String> columns) throws IOException {
        return start(columns).headings();
    }

    /** As {@link #table}, for rows with names that may lie outside ASCII. */
    public Table tableOfNames(List<String> columns) throws IOException {
        return start(columns).byteOrderMark().headings();
    }

    private Table start(List<String> columns) throws IOException {
        Table.Format format = format().orElse(Table.Format.JSONL);
        return new Table(format, columns, reply.stream(format.contentType()), advertisers);
    }
}
