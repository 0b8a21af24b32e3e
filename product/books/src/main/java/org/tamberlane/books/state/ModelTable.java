package org.tamberlane.books.state;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand.GuardModel;
import org.tamberlane.books.command.EditCommand.PutModel;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.model.ModelCodec;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.ModelFeed;
import org.tamberlane.escrow.message.ModelPiece;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The models of bid factors. Only the first shard has any, and they serve the campaigns of all. */
public final class ModelTable {
    /** With the deleted ones. */
    public static final int MOST_NAMES = 10_000;

    public static final int MOST_ROWS = 10_000_000;
    public static final int MOST_MIB = 96;

    /** One version of a model, which never changes. */
    public static final class Stored extends Page {
        public final long version;
        private final long mark;

        /** Of the last {@link GuardModel.Step#KEEP} since it was written, or 0. It fences only a deletion. */
        private final long keptMark;

        public final List<ModelPiece> pieces;

        /** Null once it is deleted. */
        public final ModelCodec.@Nullable Header header;

        private Stored(long version, long mark, List<ModelPiece> pieces) {
            this(version, mark, pieces, 0);
        }

        private Stored(long version, long mark, List<ModelPiece> pieces, long keptMark) {
            this.version = version;
            this.keptMark = keptMark;
            this.mark = mark;
            this.pieces = pieces;
            header = headerOf(pieces.getFirst().bytes());
        }

        public String name() {
            return pieces.getFirst().name();
        }

        public long bytes() {
            return (pieces.size() - 1L) * ModelPiece.MOST_BYTES
                    + pieces.getLast().bytes().length;
        }

        private boolean hasContentOf(Stored other) {
            return bytes() == other.bytes()
                    && pieces.stream()
                            .allMatch(piece -> Arrays.equals(
                                    piece.bytes(),
                                    other.pieces.get(piece.index()).bytes()));
        }

        @Override
        protected void write(WireWriter out) {
            out.number(version).number(mark).records(pieces, ModelPiece::write);
            out.number(keptMark);
        }

        private static ModelCodec.@Nullable Header headerOf(byte[] start) {
            return start.length == 0 ? null : ModelCodec.header(new ByteArrayInputStream(start));
        }
    }

    /** Keeps this shard's campaigns from newly naming a model. Its page has no version, unlike a model's. */
    private static final class Bar extends Page {
        private final String name;
        private final long mark;

        Bar(long mark, String name) {
            this.mark = mark;
            this.name = name;
        }

        @Override
        protected void write(WireWriter out) {
            out.number(CampaignWrite.ABSENT).number(mark).text(name);
        }
    }

    private final NavigableMap<String, Bar> bars = new TreeMap<>();
    private final ModelFeed feed = new ModelFeed();
    private final NavigableMap<String, Stored> byName = new TreeMap<>();
    private final Timeline timeline;
    private final EditOrder order;
    private final Uploads uploads;

    ModelTable(Timeline timeline, EditOrder order, Uploads uploads) {
        this.timeline = timeline;
        this.order = order;
        this.uploads = uploads;
    }

    public Optional<Stored> get(String name) {
        return Optional.ofNullable(byName.get(name)).filter(model -> model.header != null);
    }

    /** By name. */
    public List<Stored> all() {
        return byName.values().stream().filter(model -> model.header != null).toList();
    }

    public DefinitionMessage.NextPiece answer(DefinitionMessage.FetchPiece fetch) {
        return feed.answer(fetch);
    }

    /** The mark of the bar on a name, if it has one. */
    public OptionalLong bar(String name) {
        Bar bar = bars.get(name);
        return bar == null ? OptionalLong.empty() : OptionalLong.of(bar.mark);
    }

    /** The model that a write newly names, or the empty text. */
    public static String newlyNamed(@Nullable PackedCampaign before, PackedCampaign after) {
        String name = after.outline().offer().pricing().model();
        return before != null && name.equals(before.outline().offer().pricing().model()) ? "" : name;
    }

    boolean bars(@Nullable PackedCampaign before, PackedCampaign after) {
        return bars.containsKey(newlyNamed(before, after));
    }

    Result apply(GuardModel guard) {
        String name = guard.name();
        switch (guard.step()) {
            case BAR -> bars.put(name, new Bar(order.nextMark(), name));
            case KEEP ->
                get(name)
                        .ifPresent(model -> byName.put(
                                name, new Stored(model.version, model.mark, model.pieces, order.nextMark())));
            case LIFT -> bars.computeIfPresent(name, (_, bar) -> bar.mark == guard.bar() ? null : bar);
        }
        WriteOutcome outcome = get(name)
                .map(model -> new WriteOutcome(WriteOutcome.Kind.UNCHANGED, model.version))
                .orElse(new WriteOutcome(WriteOutcome.Kind.STALE, CampaignWrite.ABSENT));
        return new Result.Edited(List.of(outcome), order.position());
    }

    Result apply(PutModel put) {
        WriteOutcome outcome = write(put);
        return new Result.Edited(List.of(outcome), order.position());
    }

    private WriteOutcome write(PutModel put) {
        byte[] bytes = put.upload() == null ? new byte[0] : uploads.take(put.upload());
        Stored before = byName.get(put.name());
        long version = get(put.name()).map(model -> model.version).orElse(CampaignWrite.ABSENT);
        if (bytes == null) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, put.basedOnVersion());
        }
        var after = new Stored(
                Math.max(before == null ? 1 : before.version + 1, timeline.restoreWait.leastVersion()),
                order.nextMark(),
                split(put.name(), bytes));
        if (before != null && before.hasContentOf(after)) {
            byName.put(put.name(), new Stored(before.version, after.mark, before.pieces));
            return new WriteOutcome(WriteOutcome.Kind.UNCHANGED, version);
        }
        if (put.basedOnVersion() != CampaignWrite.ANY_VERSION && put.basedOnVersion() != version) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, version);
        }
        if (before != null
                && put.fence() != null
                && order.isAfter(
                        after.header == null ? Math.max(before.mark, before.keptMark) : before.mark, put.fence())) {
            return new WriteOutcome(WriteOutcome.Kind.FENCED, version);
        }
        if (!hasRoomFor(after)) {
            return new WriteOutcome(WriteOutcome.Kind.FULL, version);
        }
        add(after);
        return new WriteOutcome(
                version == CampaignWrite.ABSENT ? WriteOutcome.Kind.CREATED : WriteOutcome.Kind.UPDATED, after.version);
    }

    private boolean hasRoomFor(Stored added) {
        List<Stored> kept = Stream.concat(
                        byName.values().stream().filter(model -> !model.name().equals(added.name())), Stream.of(added))
                .toList();
        return kept.size() <= MOST_NAMES
                && kept.stream().mapToLong(Stored::bytes).sum() <= MOST_MIB << 20
                && kept.stream()
                                .mapToLong(model -> model.header == null ? 0 : model.header.rows())
                                .sum()
                        <= MOST_ROWS;
    }

    private List<ModelPiece> split(String name, byte[] bytes) {
        int size = ModelPiece.MOST_BYTES;
        int count = Math.max(1, Math.ceilDiv(bytes.length, size));
        return IntStream.range(0, count)
                .mapToObj(i -> new ModelPiece(
                        timeline.modelSequence + 1 + i,
                        name,
                        i,
                        count,
                        Arrays.copyOfRange(bytes, i * size, Math.min(bytes.length, (i + 1) * size))))
                .toList();
    }

    private void add(Stored model) {
        byName.put(model.name(), model);
        model.pieces.forEach(feed::add);
        timeline.modelSequence =
                Math.max(timeline.modelSequence, model.pieces.getLast().sequence());
    }

    int addPagesTo(List<Page> pages) {
        pages.addAll(byName.values());
        pages.addAll(bars.values());
        return byName.size() + bars.size();
    }

    void read(SnapshotReader snapshot, int pageCount, boolean keepPages) throws IOException {
        for (int left = pageCount; left > 0; left--) {
            WireReader in = snapshot.next();
            long version = in.amount();
            if (version == CampaignWrite.ABSENT) {
                var bar = new Bar(in.amount(), in.text());
                bars.put(bar.name, bar);
            } else {
                var model = new Stored(version, in.amount(), in.records(ModelPiece::read), in.more() ? in.amount() : 0);
                if (keepPages) {
                    add(model);
                }
            }
        }
    }
}
