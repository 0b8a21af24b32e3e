package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditCommand.Switch;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.command.Upload;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;

/** Edits that come late, and the numbers of the stop switch's turns. */
class OrderedEditsTest {
    private static final Switch STOP = new Switch(Switch.Scope.EVERYTHING, "", true);
    private static final Switch START = new Switch(Switch.Scope.EVERYTHING, "", false);

    private static final EditCommand.Edit RAISE = new EditCommand.Edit(
                    "dana", List.of(new CampaignWrite(Story.campaign(900), CampaignWrite.ANY_VERSION)))
            .withKey(7);
    private static final Set<Merge.Part> DAILY_BUDGET = Set.of(Merge.Part.DAILY_BUDGET);

    @Test
    void inFormat6ALateEditChangesNothingAndKeepsItsKeyForAFreshOne() {
        var story = new Story(10, Format.ORDERED_EDITS);
        story.apply(new TimeCommand.Step(0, 1_000));

        assertThat(story.apply(raiseUntil(999))).isEqualTo(new Result.Late(1_000));
        assertThat(dailyDollars(story)).isEqualTo(10);

        story.apply(raiseUntil(1_000));
        assertThat(dailyDollars(story)).isEqualTo(900);
        assertThat(story.apply(raiseUntil(999))).isInstanceOf(Result.Edited.class);
    }

    @Test
    void aGraceInALogOfFormat8StillOverridesTheFenceUntilItEnds() {
        var story = new Story(10, Format.SPLIT_REST - 1);
        story.apply(new TimeCommand.Step(0, 1_000));

        story.apply(raiseUntil(999).withFence(EditPosition.UNKNOWN));
        assertThat(dailyDollars(story)).isEqualTo(10);

        story.apply(raiseUntil(1_000).withFence(EditPosition.UNKNOWN));
        assertThat(dailyDollars(story)).isEqualTo(900);
    }

    @Test
    void aRenameThatWasPlannedBeforeTheUpgradeStillMindsTheNameThatItSaw() {
        var story = new Story(10);
        PackedCampaign read = story.book().packed();
        List<String> stored = new ArrayList<>();
        for (String name : List.of("first", "second")) {
            PackedCampaign renamed = read.withOutline(read.outline().withNaming(new Naming(name, List.of())));
            story.apply(new EditCommand.Edit(
                    "dana", List.of(Merge.write(Merge.Part.WHOLE_REST, read, renamed, Format.SPLIT_REST - 1))));
            stored.add(story.book().packed().outline().naming().name());
        }

        assertThat(stored).containsExactly("first", "first");
    }

    /** An end that is later than the one in these books may still be earlier than the leader's. */
    @Test
    void anyNewEndMayBeACut() {
        var story = new Story(10);
        PackedCampaign read = story.book().packed();
        PackedCampaign ending = read.withOutline(
                read.outline().withOffer(read.outline().offer().withEndTime(Instant.parse("2090-01-01T00:00:00Z"))));
        var guard = new Guard(Limits.of(read), Set.of(Merge.Part.END_TIME), Set.of(), false, false);
        var edit = new EditCommand.Edit(
                "dana", List.of(Merge.write(guard.named(), read, ending).with(guard)));

        assertThat(EmbargoPlan.mayCut(edit, story.books.state())).isTrue();
    }

    @Test
    void onlyASingleWriteThatWasOvertakenIsAnsweredWithItsCampaign() {
        var story = new Story(10);
        var cut = new CampaignWrite(
                PackedCampaign.of(Story.campaign(5)),
                CampaignWrite.ANY_VERSION,
                new Merge(Set.of(Merge.Part.DAILY_BUDGET), 0));

        assertThat(((Result.Edited) story.apply(new EditCommand.Edit("dana", List.of(cut, cut)))).outcomes())
                .hasSize(2)
                .allMatch(outcome -> outcome.stored() && outcome.campaign() == null);
        assertThat(((Result.Edited) story.apply(new EditCommand.Edit("dana", List.of(cut)))).outcomes())
                .allMatch(outcome -> outcome.campaign() != null);
    }

    @Test
    void piecesOutlastASnapshotAndMustMakeUpTheirWritesCampaign() throws IOException {
        var story = new Story(10);
        CampaignWrite raise = RAISE.writes().getFirst();
        byte[] bytes = CampaignCodec.encode(raise.campaign());
        byte[] other = CampaignCodec.encode(PackedCampaign.of(Story.campaign(800)));
        story.apply(new EditCommand.Piece(1, 10, Arrays.copyOfRange(bytes, 10, bytes.length)));
        story.apply(new EditCommand.Piece(2, 0, other));
        story.apply(new EditCommand.Piece(3, 0, Arrays.copyOf(bytes, 10)));
        story.apply(new EditCommand.Piece(4, 0, Arrays.copyOf(bytes, 10)));
        var snapshot = new ByteArrayOutputStream();
        story.books.capture().writeTo(snapshot);
        story.books = Books.read(new ByteArrayInputStream(snapshot.toByteArray()), story.history);
        story.apply(new EditCommand.Piece(1, 0, Arrays.copyOf(bytes, 10)));

        for (Upload wrong : List.of(
                new Upload(2, other.length), new Upload(3, bytes.length), new Upload(4, 10), new Upload(5, 1))) {
            story.apply(new EditCommand.Edit("dana", List.of(raise.after(wrong))));
            assertThat(dailyDollars(story)).isEqualTo(10);
        }
        story.apply(new EditCommand.Edit("dana", List.of(raise.after(new Upload(1, bytes.length)))));

        assertThat(story.books.reports().packedCampaign(Story.ID).orElseThrow().sameSettings(raise.campaign()))
                .isTrue();
    }

    @Test
    void anEarlierFormatKnowsNoLateness() {
        var story = new Story(10, Format.ORDERED_EDITS - 1);
        story.apply(new TimeCommand.Step(0, 1_000));

        story.apply(raiseUntil(999));

        assertThat(dailyDollars(story)).isEqualTo(900);
    }

    @Test
    void aStartEndsOnlyTheStopThatItNamesAlsoAfterASnapshot() throws IOException {
        var story = new Story(10);
        story.apply(STOP);
        story.apply(STOP);
        var snapshot = new ByteArrayOutputStream();
        story.books.capture().writeTo(snapshot);
        story.books = Books.read(new ByteArrayInputStream(snapshot.toByteArray()), story.history);

        story.apply(START.onlyAfter(1));
        story.apply(new EditCommand.CopyTurns(List.of(new Turn(START.id(), 2, Command.NO_KEY))));
        assertThat(story.books.reports().stops().everything()).isTrue();

        story.apply(START.onlyAfter(3));
        assertThat(story.books.reports().stops().everything()).isFalse();
    }

    @Test
    void shardsThatAnEarlierFormatLeftApartAgreeOnTheStop() {
        var stopped = new Story(10, Format.ORDERED_EDITS - 1);
        var started = new Story(10, Format.ORDERED_EDITS - 1);
        List.of(START, STOP).forEach(stopped::apply);
        List.of(STOP, START).forEach(started::apply);
        stopped.upgrade();
        started.upgrade();

        stopped.apply(new EditCommand.CopyTurns(started.books.state().turns()));
        started.apply(new EditCommand.CopyTurns(stopped.books.state().turns()));

        assertThat(List.of(stopped, started))
                .allMatch(shard -> shard.books.reports().stops().everything());
    }

    /** The ledger's {@code BlockingEditTest} shows when a node sends such a command. */
    @Test
    void underALateEmbargoAWholeCampaignIsMadeOnlyWhereItIsNoCut() {
        var leader = new Story(10);
        var lagging = new Story(10);
        leader.apply(RAISE);
        var put = new EditCommand.Edit(
                "dana", List.of(new CampaignWrite(Story.campaign(200), CampaignWrite.ANY_VERSION)));
        Command late = EmbargoPlan.unlessChanged(put, lagging.books.state());

        leader.apply(late);
        lagging.apply(late);

        assertThat(dailyDollars(leader)).isEqualTo(900);
        assertThat(dailyDollars(lagging)).isEqualTo(200);
    }

    @Test
    void itJudgesAPatchThatWasPlannedAgainByTheLeadersAnswer() {
        var leader = new Story(10);
        var lagging = new Story(10);
        leader.apply(RAISE);
        var guard = new Guard(Limits.of(leader.book().packed()), DAILY_BUDGET, Set.of(), false, false);
        var cut = new EditCommand.Edit("dana", List.of(budgetPatch(leader, 200).with(guard)));
        var raise =
                new EditCommand.Edit("dana", List.of(budgetPatch(leader, 950).with(guard)));

        assertThat(EmbargoPlan.mayCut(cut, lagging.books.state())).isTrue();
        assertThat(EmbargoPlan.mayCut(raise, lagging.books.state())).isFalse();
        leader.apply(EmbargoPlan.unlessChanged(raise, lagging.books.state()));
        assertThat(dailyDollars(leader)).isEqualTo(950);
    }

    /** A steep raise to $200 is refused, and its copy follows another caller's raise to $900. */
    @Test
    void aSecondCopyOfARefusedWriteIsNotMade() {
        var story = new Story(10);
        var guard = new Guard(Limits.of(story.book().packed()), DAILY_BUDGET, Set.of(), true, false);
        var steep = new EditCommand.Edit("dana", List.of(budgetPatch(story, 200).with(guard))).withAttempt(1);
        story.apply(steep);
        assertThat(dailyDollars(story)).isEqualTo(10);
        story.apply(RAISE);
        story.apply(steep);

        assertThat(dailyDollars(story)).isEqualTo(900);
    }

    private static CampaignWrite budgetPatch(Story read, long dollars) {
        return Merge.write(DAILY_BUDGET, read.book().packed(), PackedCampaign.of(Story.campaign(dollars)));
    }

    private static EditCommand.Edit raiseUntil(long ledgerMillis) {
        return RAISE.lateAfter(ledgerMillis);
    }

    private static long dailyDollars(Story story) {
        return story.books
                        .reports()
                        .campaign(Story.ID)
                        .orElseThrow()
                        .dailyBudget()
                        .nanoUsd()
                / Story.DOLLAR;
    }
}
