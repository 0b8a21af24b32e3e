package org.tamberlane.profiles.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How far a store has been fed. Feeding it anything again changes nothing.
 *
 * @param epoch of the books and the user key, outside which the rest means nothing
 * @param winRows the next row of each shard's win log
 * @param serial the lists before this one are loaded
 * @param page the next one of the list with that serial
 * @param secondFeeds one for each shard, or empty while no cap has ever grown
 * @param dropped for each live list that lacks members, the date of the latest addition for which the store had no room
 */
public record Progress(
        long epoch,
        List<Long> winRows,
        long erasures,
        long serial,
        int page,
        List<SecondFeed> secondFeeds,
        Map<Long, Long> dropped) {
    public static final Progress NONE = new Progress(0, List.of(), 0, 0, 0);

    private static final Tag<List<SecondFeed>> SECOND_FEEDS = Tag.ofList(1, SecondFeed::write, SecondFeed::read);

    private static final Tag<Map<Long, Long>> DROPPED = new Tag<>(
            2,
            Map.of(),
            (out, all) -> out.list(
                    List.copyOf(all.entrySet()),
                    (item, each) -> item.number(each.getKey()).number(each.getValue())),
            in -> in.list(item -> Map.entry(item.number(), item.amount())).stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));

    public Progress {
        secondFeeds = secondFeeds.stream().allMatch(SecondFeed.NONE::equals) ? List.of() : secondFeeds;
    }

    public Progress(long epoch, List<Long> winRows, long erasures, long serial, int page) {
        this(epoch, winRows, erasures, serial, page, List.of());
    }

    public Progress(
            long epoch, List<Long> winRows, long erasures, long serial, int page, List<SecondFeed> secondFeeds) {
        this(epoch, winRows, erasures, serial, page, secondFeeds, Map.of());
    }

    /** The next one of the first shard's win log, which has the additions. */
    public long firstShardRow() {
        return winRows.isEmpty() ? 0 : winRows.getFirst();
    }

    public Progress atFirstShardRow(long row) {
        List<Long> rows = new ArrayList<>(winRows);
        if (!rows.isEmpty()) {
            rows.set(0, row);
        }
        return new Progress(epoch, rows, erasures, serial, page, secondFeeds, dropped);
    }

    public Progress atPage(long ofSerial, int next) {
        return new Progress(epoch, winRows, erasures, ofSerial, next, secondFeeds, dropped);
    }

    public Progress withWinsOf(Progress other) {
        return new Progress(epoch, other.winRows, erasures, serial, page, other.secondFeeds, dropped);
    }

    public Progress withDropped(Map<Long, Long> millisByList) {
        return new Progress(epoch, winRows, erasures, serial, page, secondFeeds, millisByList);
    }

    public SecondFeed secondFeed(int shard) {
        return secondFeeds.isEmpty() ? SecondFeed.NONE : secondFeeds.get(shard);
    }

    /** For a question that wants only the erasures that follow. */
    public Progress forErasures(long count) {
        return new Progress(epoch, winRows, count, Long.MAX_VALUE, 0);
    }

    public boolean isForErasures() {
        return serial == Long.MAX_VALUE;
    }

    /** What both have reached. */
    public Progress least(Progress other) {
        if (epoch != other.epoch || winRows.size() != other.winRows.size()) {
            return NONE;
        }
        Progress ofLists = serial < other.serial || (serial == other.serial && page < other.page) ? this : other;
        List<Long> rows = IntStream.range(0, winRows.size())
                .mapToObj(shard -> Math.min(winRows.get(shard), other.winRows.get(shard)))
                .toList();
        List<SecondFeed> feeds = IntStream.range(0, winRows.size())
                .mapToObj(shard -> secondFeed(shard).least(other.secondFeed(shard)))
                .toList();
        Map<Long, Long> ofEither = new HashMap<>(dropped);
        other.dropped.forEach((list, millis) -> ofEither.merge(list, millis, Math::max));
        return new Progress(
                epoch, rows, Math.min(erasures, other.erasures), ofLists.serial, ofLists.page, feeds, ofEither);
    }

    /** As a store has it. Without the flags, 0.3.0-beta.3 would count its profiles again. */
    public byte[] encode() {
        return writeUntagged(new WireWriter())
                .flag(true)
                .flag(true)
                .tagged(SECOND_FEEDS, secondFeeds)
                .tagged(DROPPED, dropped)
                .toBytes();
    }

    public static Progress decode(byte[] bytes) {
        return read(new WireReader(bytes).inFormat(Format.NEWEST));
    }

    public static void write(WireWriter out, Progress progress) {
        progress.writeUntagged(out).tagged(SECOND_FEEDS, progress.secondFeeds).tagged(DROPPED, progress.dropped);
    }

    public static Progress read(WireReader in) {
        var first = new Progress(in.number(), in.list(WireReader::amount), in.amount(), in.amount(), in.index());
        while (in.more()) {
            var _ = in.flag();
        }
        return new Progress(
                first.epoch,
                first.winRows,
                first.erasures,
                first.serial,
                first.page,
                in.tagged(SECOND_FEEDS),
                in.tagged(DROPPED));
    }

    private WireWriter writeUntagged(WireWriter out) {
        return out.number(epoch)
                .list(winRows, WireWriter::number)
                .number(erasures)
                .number(serial)
                .number(page);
    }
}
