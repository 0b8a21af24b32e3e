package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.History.SECOND;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.cluster.WallClocks;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Day;
import org.tamberlane.promisecheck.history.Scenario;

/** The campaigns' time zone and true date, and the record of when that date was beyond doubt. */
final class Calendar {
    private static final long SECONDS_TO_MIDNIGHT = 45;
    private final History history;
    private final ZoneId zone;
    private final long secondsAhead;
    private long certainFrom;

    private Calendar(History history, ZoneId zone, long secondsAhead) {
        this.history = history;
        this.zone = zone;
        this.secondsAhead = secondsAhead;
    }

    /** It is about noon. For {@code DAYS}, all clocks are instead moved on to just before midnight. */
    static Calendar begin(Cluster cluster, History history) throws IOException, InterruptedException {
        if (history.scenario() != Scenario.DAYS) {
            return new Calendar(history, zoneWhereHourIs(12, Instant.now()), 0);
        }
        var clocks = new WallClocks(cluster);
        List<Node> nodes = cluster.nodes();
        clocks.set(nodes, 0);
        cluster.kill(nodes);
        for (Node node : nodes) {
            cluster.start(node);
        }
        cluster.awaitReady();
        Instant soon = Instant.now().plusSeconds(SECONDS_TO_MIDNIGHT);
        Instant midnight = soon.truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.HOURS);
        long secondsAhead = soon.until(midnight, ChronoUnit.SECONDS);
        clocks.set(nodes, secondsAhead);
        Thread.sleep(3500);
        cluster.run(List.of(
                "bin/tamberlane",
                "ledger",
                "confirm-time",
                "--dir",
                cluster.dir().toString()));
        return new Calendar(history, zoneWhereHourIs(0, midnight), secondsAhead);
    }

    ZoneId zone() {
        return zone;
    }

    /** How far the run's true time is ahead of this machine's clock. */
    long secondsAhead() {
        return secondsAhead;
    }

    /** On the history's clock. */
    long nextMidnight() {
        Instant midnight = dateAt(History.now()).plusDays(1).atStartOfDay(zone).toInstant();
        return Instant.now().until(midnight, ChronoUnit.MICROS) + History.now() - secondsAhead * SECOND;
    }

    void beginCertainty(long from) {
        certainFrom = from;
    }

    void endCertainty(long until) {
        history.days().add(new Day(dateAt(until).toString(), certainFrom, until));
    }

    private LocalDate dateAt(long time) {
        return LocalDate.ofInstant(
                Instant.now().plusSeconds(secondsAhead).plus(time - History.now(), ChronoUnit.MICROS), zone);
    }

    private static ZoneId zoneWhereHourIs(int hour, Instant instant) {
        int hoursWest = Math.floorMod(instant.atZone(ZoneOffset.UTC).getHour() - hour + 12, 24) - 12;
        return ZoneId.of("Etc/GMT%+d".formatted(hoursWest));
    }
}
