package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.command.Zone;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.NewerFormatException;

/** Whatever the log holds, the books apply or refuse it, go on working, and can be read back from a snapshot. */
class AbsurdEntryTest {
    private static final long NOON = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final Campaign IN_TOKYO =
            Story.campaign("other", 5, 50L, "Asia/Tokyo", "2027-01-01T00:00:00Z", "2027-02-01T00:00:00Z");

    private final Story story = withTwoCampaigns();
    private final Story.Holder holder = story.holder().want(5);
    private final Bid bid = holder.bid();
    private final byte[] before = Story.bytes(story.books.capture());

    @Test
    void noFieldOfAnyCommandCanBreakTheBooks() {
        List<byte[]> entries = new ArrayList<>();
        for (Command command : samples()) {
            for (Command absurd : Absurd.variantsOf(command)) {
                // One replica's clock decides nothing.
                entries.add(CommandCodec.encode(
                        absurd instanceof TimeCommand.WallTime time ? fromEveryReplica(time) : List.of(absurd)));
            }
        }

        assertThat(entries).hasSizeGreaterThan(700);
        assertThat(failuresOf(entries)).isEmpty();
    }

    @Test
    void noRepeatOfAWinCanBreakTheBooks() {
        List<byte[]> entries = new ArrayList<>();
        for (long cost : List.of(1L, Story.DOLLAR, Long.MAX_VALUE)) {
            for (Bid other : Absurd.variantsOf(bid)) {
                var both = List.of(
                        new Notice(Notice.Kind.UNPRICED_WIN, bid, cost, NOON),
                        new Notice(Notice.Kind.WIN, other, 1, NOON));
                entries.add(CommandCodec.encode(
                        List.of(new NoticeCommand.Settle("broker", new NoticeMessage.Notices(0, 1, both)))));
            }
        }

        assertThat(failuresOf(entries)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.FIRST, Format.NEWEST})
    void noDamagedEntryCanBreakTheBooks(int format) {
        assertThat(failuresOf(samples().stream()
                        .map(command -> CommandCodec.encode(new LogEntry(format, List.of(command))))
                        .flatMap(entry -> Absurd.variantsOfBytes(entry).stream())
                        .toList()))
                .isEmpty();
    }

    @Test
    void anEditWithoutItsZonesRulesIsRefusedWhole() {
        var writes = List.of(new CampaignWrite(Story.campaign(99), -1), new CampaignWrite(IN_TOKYO, -1));

        assertThat(story.apply(new EditCommand.Edit("admin", writes, List.of())))
                .isEqualTo(new Result.Refused("the time zone Asia/Tokyo comes without its rules"));
        assertThat(Story.bytes(story.books.capture())).isEqualTo(before);
    }

    @Test
    void aNewerFormatStopsTheReplica() {
        byte[] upgrade = CommandCodec.encode(List.of(new EpochCommand.Upgrade(Format.NEWEST + 1)));

        for (byte[] entry : List.of(upgrade, new byte[] {Format.NEWEST + 1, 0})) {
            assertThatThrownBy(() -> story.books.applyLogged(entry, _ -> {})).hasMessageContaining("is unknown");
        }
    }

    @Test
    void aLaterRevisionStopsTheReplicaBeforeAnyCommandOfItsEntry() {
        var win = new NoticeMessage.Notices(0, 1, List.of(new Notice(Notice.Kind.WIN, bid, 1, 0)));
        var step = new TimeCommand.Step(0, 100, false, true, Format.REVISION + 1);
        byte[] entry = CommandCodec.encode(List.of(new NoticeCommand.Settle("broker", win), step));

        assertThatThrownBy(() -> story.books.applyLogged(entry, _ -> {}))
                .isInstanceOf(NewerFormatException.class)
                .hasMessageContaining("revision " + (Format.REVISION + 1));
        assertThat(Story.bytes(story.books.capture())).isEqualTo(before);
    }

    @Test
    void soDoesASnapshotOfOne() {
        long now = story.books.state().timeline().ledgerMillis();
        story.books.apply(List.of(new TimeCommand.Step(now, 100, false, true, Format.REVISION + 1)), _ -> {});
        byte[] snapshot = Story.bytes(story.books.capture());

        assertThatThrownBy(() -> Books.read(new ByteArrayInputStream(snapshot)))
                .isInstanceOf(NewerFormatException.class)
                .hasMessageContaining("revision " + (Format.REVISION + 1));
    }

    @Test
    void aCommandThatFailsHalfwayStopsBiddingAndNotTheLedger() {
        var win = new NoticeMessage.Notices(0, 1, List.of(new Notice(Notice.Kind.WIN, bid, 1, 0)));
        byte[] entry =
                CommandCodec.encode(List.of(new NoticeCommand.Settle("broker", win), new TimeCommand.Step(0, 100)));

        List<Result> results = story.books.applyLogged(entry, _ -> {
            throw new IllegalStateException("a bug");
        });

        assertThat(results).first().isInstanceOf(Result.Failed.class);
        assertThat(story.books.reports().stops().everything()).isTrue();
        assertThat(Turn.newest(List.of(story.books.state().turns())))
                .as("what other shards copy")
                .isEmpty();
        assertThat(story.books.state().timeline().ledgerMillis()).isEqualTo(100);
    }

    @Test
    void aWinWhoseCommandFailsBeforeItsRowIsNotCharged() {
        var win = new NoticeMessage.Notices(0, 1, List.of(new Notice(Notice.Kind.WIN, bid, 1, 0)));
        byte[] entry = CommandCodec.encode(List.of(new NoticeCommand.Settle("broker", win)));

        List<Result> results = story.books.applyLogged(entry, _ -> {
            throw new IllegalStateException("a bug");
        });

        assertThat(results).first().isInstanceOf(Result.Failed.class);
        long charged = story.books.state().campaign(bid.campaign()).today().chargedNanoUsd();
        expectToFail(() -> assertThat(charged).isZero());
    }

    private static Story withTwoCampaigns() {
        Story story = new Story(10);
        story.put(Story.campaign("second", 10, null, "UTC", null, null));
        return story;
    }

    private List<Command> samples() {
        var report = new Report(0, 1, Story.DOLLAR, Story.DOLLAR, 8 * Story.DOLLAR, true, bid.stampMillis());
        var renewal = new LeaseMessage.Renewal(0, holder.lease, 9, 1, 0, false, 1_000, List.of(report), Story.KEY, 3);
        var claim = new Claim(new AccountId(holder.lease, 0, 1), Story.DOLLAR);
        var claims =
                new NoticeMessage.Claims(0, 7, bid.stampMillis(), List.of(claim), BitSet.valueOf(new long[] {1}), 1);
        List<Command> samples = new ArrayList<>(List.of(
                new TimeCommand.Step(0, 100),
                new TimeCommand.WallTime("a", NOON + 1, List.of("a"), BooksSettings.DEFAULT),
                new TimeCommand.Configure(BooksSettings.DEFAULT),
                new LeaseCommand.OpenLease("broker", new LeaseMessage.Open(0, 2, "broker", "east")),
                new LeaseCommand.Renew(
                        "broker", renewal, List.of(new Allotment(0, 1, 8 * Story.DOLLAR, Long.MAX_VALUE))),
                new PacerCommand.MarkScarce(0, 1, true),
                new PacerCommand.SetStanding(0, 1, new Standing(12, 300, 40)),
                new PacerCommand.MarkPlan(0, 20_000, new PlanMark(1, 2, 3, 4, 5, 6)),
                new PacerCommand.RestartPlan(0),
                new PacerCommand.Recall(0, 1),
                new NoticeCommand.Keep(claims),
                new EditCommand.Edit("admin", List.of(new CampaignWrite(IN_TOKYO, -1))),
                new EditCommand.Edit("admin", List.of(new CampaignWrite(Story.campaign(1), -1))),
                new TimeCommand.LearnZones(List.of(new Zone(
                        "UTC",
                        "2999z",
                        Zone.onThisNode("Europe/Berlin").orElseThrow().rules()))),
                new EditCommand.Switch(EditCommand.Switch.Scope.REGION, "east", true),
                new EpochCommand.Restore(NOON + 1_000, 0)));
        for (Notice.Kind kind : Notice.Kind.values()) {
            var notices = new NoticeMessage.Notices(0, 1, List.of(new Notice(kind, bid, Story.DOLLAR, NOON)));
            samples.add(new NoticeCommand.Settle("broker", notices));
        }
        return samples;
    }

    private static List<Command> fromEveryReplica(TimeCommand.WallTime time) {
        return Stream.concat(Stream.of(time.replica()), time.members().stream())
                .<Command>map(
                        name -> new TimeCommand.WallTime(name, time.wallMillis(), time.members(), time.settings()))
                .toList();
    }

    /** One example for each place that throws. */
    private Map<String, String> failuresOf(List<byte[]> entries) {
        Map<String, String> failures = new TreeMap<>();
        for (byte[] entry : entries) {
            try {
                liveOnAfter(entry);
            } catch (NewerFormatException e) {
                assertThat(e).hasMessageContaining("revision");
                assertThat(Story.bytes(story.books.capture())).isEqualTo(before);
            } catch (IOException | RuntimeException | AssertionError e) {
                String commands =
                        String.valueOf(CommandCodec.decode(entry).commands()).replaceAll("x{99,}", "x…");
                failures.putIfAbsent(
                        "\n" + Stream.of(e.getStackTrace()).limit(4).toList(), e + " after " + commands);
            }
        }
        return failures;
    }

    private void liveOnAfter(byte[] entry) throws IOException {
        story.books = Books.read(new ByteArrayInputStream(before));
        // Twice, as senders repeat themselves.
        for (int repeat = 0; repeat < 2; repeat++) {
            for (Result result : story.books.applyLogged(entry, _ -> {})) {
                if (result instanceof Result.Failed failed) {
                    throw failed.cause();
                }
            }
        }
        restart();
        story.win(bid, 0.5);
        story.holder().want(1);
        story.pass(12_000);
        story.wall("2027-01-06T12:00:00Z");
        story.put(Story.campaign(20));
        restart();
        story.books.reports().ids("", 10).forEach(id -> {
            assertThat(story.books.reports().campaign(id)).isPresent();
            assertThat(story.books.reports().standing(id)).isPresent();
        });
    }

    private void restart() throws IOException {
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
    }
}
