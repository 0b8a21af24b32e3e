package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

class ZoneTest {
    private static final String NEW_YORK = "America/New_York";

    private static EditCommand.Edit edit(String id, String zone) {
        var write = new CampaignWrite(Story.campaign(id, 10, null, zone, null, null), CampaignWrite.ANY_VERSION);
        return new EditCommand.Edit("dana", List.of(write));
    }

    private static Command wall(Instant time) {
        return new TimeCommand.WallTime("a", time.toEpochMilli(), List.of("a"));
    }

    private static Zone newYorkOnUtc(String edition) {
        return new Zone(NEW_YORK, edition, ZoneOffset.UTC.getRules());
    }

    @Test
    void loggedRulesGiveTheMidnightsOfJodaTimeInEveryZone() {
        for (String name : DateTimeZone.getAvailableIDs()) {
            var out = new WireWriter();
            Zone.write(out, Zone.onThisNode(name).orElseThrow());
            Zone zone = Zone.read(new WireReader(out.toBytes()));
            for (LocalDate date = LocalDate.of(2022, 1, 1); date.getYear() < 2032; date = date.plusDays(1)) {
                long start = org.joda.time.LocalDate.parse(date.toString())
                        .toDateTimeAtStartOfDay(DateTimeZone.forID(name))
                        .getMillis();
                if (zone.startMillis(date) != start
                        || !zone.dateAt(start).equals(date)
                        || !zone.dateAt(start - 1).isBefore(date)) {
                    throw new AssertionError(name + " on " + date);
                }
            }
        }
    }

    @Test
    void replicasWhoseJdksDisagreeAboutAZoneOrLackItKeepTheSameBooks(@TempDir Path folder) throws Exception {
        Instant start = Instant.parse("2027-03-10T12:00:00Z");
        List<Command> log = new ArrayList<>(List.of(wall(start), edit("ny", NEW_YORK), edit("moves", "Asia/Tokyo")));
        for (int hour = 1; hour < 200; hour++) {
            log.add(wall(start.plusSeconds(3_600L * hour)));
            if (hour == 50) {
                log.add(edit("moves", "America/Havana"));
            }
        }
        Path file = Files.write(folder.resolve("log"), CommandCodec.encode(log));

        List<String> elsewhere = replayInOtherJdk(file);

        assertThat(elsewhere.getFirst()).as("the zones of that JDK").isEqualTo("[America/New_York] +09:00");
        assertThat(elsewhere.getLast()).isEqualTo(OtherJdk.replay(file));
    }

    @Test
    void newerRulesTakeHoldFromTheNextDayAndOlderOnesNever() {
        var story = new Story();
        story.apply(edit(Story.ID, NEW_YORK));

        story.apply(new TimeCommand.LearnZones(List.of(newYorkOnUtc("2001a"))));
        story.wall("2027-01-05T05:00:00Z");
        assertThat(endOfToday(story)).isEqualTo("2027-01-06T05:00:00Z");

        story.apply(new TimeCommand.LearnZones(List.of(newYorkOnUtc("2999a"))));
        assertThat(endOfToday(story)).isEqualTo("2027-01-06T05:00:00Z");
        story.wall("2027-01-06T05:00:00Z");
        assertThat(endOfToday(story)).isEqualTo("2027-01-07T00:00:00Z");
    }

    @Test
    void aLeaderWithNewerRulesLogsThemOnce() {
        var story = new Story();
        story.apply(new EditCommand.Edit("dana", edit(Story.ID, NEW_YORK).writes(), List.of(newYorkOnUtc("2001a"))));
        var leader = new Leader(story.books, (_, _, _) -> List.of(), (_, _) -> {}, 0);
        List<Command> logged = new ArrayList<>();

        for (long second = 0; second < 200; second++) {
            List<Command> entry = leader.poll(second * 1_000_000_000);
            entry.forEach(story::apply);
            logged.addAll(entry);
        }

        assertThat(logged).filteredOn(TimeCommand.LearnZones.class::isInstance).hasSize(1);
        story.wall("2027-01-05T06:00:00Z");
        assertThat(endOfToday(story)).isEqualTo("2027-01-06T05:00:00Z");
    }

    private static Instant endOfToday(Story story) {
        return Instant.ofEpochMilli(story.book().today().endMillis());
    }

    private static List<String> replayInOtherJdk(Path log) throws IOException, InterruptedException {
        Path output = log.resolveSibling("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.time.zone.DefaultZoneRulesProvider=" + OtherJdk.Rules.class.getName(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OtherJdk.class.getName(),
                        log.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        assertThat(process.waitFor()).as(() -> "see " + output).isZero();
        return Files.readAllLines(output);
    }
}
