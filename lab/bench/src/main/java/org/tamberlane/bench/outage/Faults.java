package org.tamberlane.bench.outage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.tamberlane.audit.witness.Event.Fault.Kind;
import org.tamberlane.audit.witness.Event.Fault.Scope;
import org.tamberlane.bench.outage.Drill.Measure;
import org.tamberlane.command.ClusterFile.Node;

/** The drills that look for a gap in the bidding. */
public final class Faults {
    private static final double NO_GAP = 0.25;
    private static final Duration AFTERMATH = Duration.ofSeconds(10);
    private static final String NO_REGION = "";

    private Faults() {}

    public static List<Measure> leaderLosesBrokers(Stage stage) throws IOException, InterruptedException {
        return cut(stage, stage.rig().leader().name(), "broker", false);
    }

    public static List<Measure> leaderHearsNothing(Stage stage) throws IOException, InterruptedException {
        Node leader = stage.rig().leader();
        return cut(stage, stage.allBut(leader), leader.name(), true);
    }

    public static List<Measure> twoRegionsApart(Stage stage) throws IOException, InterruptedException {
        Node leader = stage.rig().leader();
        return cut(stage, leader.region(), stage.farFrom(leader).region(), false);
    }

    public static List<Measure> leadersRegionCutOff(Stage stage) throws IOException, InterruptedException {
        String region = stage.rig().leader().region();
        Runnable noted = stage.witness().fault(Kind.PARTITION, Scope.REGION, region);
        stage.cluster().partition(region);
        return endure(stage, region, stage.cluster()::heal, noted);
    }

    /** Its spools fill meanwhile. Once it bids again, it must not stop. */
    public static List<Measure> farRegionHeals(Stage stage) throws IOException, InterruptedException {
        String region = stage.farFrom(stage.rig().leader()).region();
        Runnable noted = stage.witness().fault(Kind.PARTITION, Scope.REGION, region);
        stage.cluster().partition(region);
        Thread.sleep(stage.length());
        stage.cluster().heal();
        noted.run();
        long mended = Stage.now();
        Thread.sleep(AFTERMATH.multipliedBy(2));
        long end = Stage.now();
        return List.of(
                new Measure("gap elsewhere", NO_GAP, seen -> seen.longestGap(mended, end, region)),
                new Measure("back after the heal", Double.POSITIVE_INFINITY, seen -> seen.backAfter(mended, mended)),
                new Measure("gap once it is back", NO_GAP, seen -> seen.longestNewGap(mended, end)));
    }

    public static List<Measure> leadersDiskSlow(Stage stage) throws IOException, InterruptedException {
        Node leader = stage.rig().leader();
        Runnable noted = stage.witness().fault(Kind.OTHER, Scope.LEDGER, leader.name());
        Path flag = Files.createFile(SlowDisk.flagOf(leader));
        return endure(stage, NO_REGION, () -> flag.toFile().delete(), noted);
    }

    /** Kills every node of a role, and starts them again once every permit has run out. */
    public static Drill restart(String role, double mostSeconds) {
        return stage -> {
            List<Node> nodes = stage.withRole(role);
            Runnable noted = stage.witness().fault(Kind.KILL, Scope.NAMED, role);
            nodes.forEach(node -> stage.cluster().kill(node.name()));
            Thread.sleep(Duration.ofSeconds(2));
            long launched = Stage.now();
            nodes.forEach(node -> stage.cluster().start(node.name()));
            for (Node node : nodes) {
                stage.awaitListening(node);
            }
            noted.run();
            long listening = Stage.now();
            stage.cluster().awaitReady();
            Thread.sleep(Duration.ofSeconds(5));
            long end = Stage.now();
            return List.of(
                    new Measure("back after launch", Double.POSITIVE_INFINITY, seen -> seen.backAfter(launched, end)),
                    new Measure("back after all listen", mostSeconds, seen -> seen.backAfter(listening, end)));
        };
    }

    private static List<Measure> cut(Stage stage, String from, String to, boolean oneWay) throws InterruptedException {
        Runnable noted = stage.witness().fault(Kind.CUT, Scope.NAMED, from + "/" + to);
        stage.cluster().cut(from, to, oneWay);
        return endure(stage, NO_REGION, stage.cluster()::heal, noted);
    }

    private static List<Measure> endure(Stage stage, String lostRegion, Runnable mend, Runnable noted)
            throws InterruptedException {
        long start = Stage.now();
        Thread.sleep(stage.length());
        mend.run();
        noted.run();
        long mended = Stage.now();
        Thread.sleep(AFTERMATH);
        long end = Stage.now();
        return List.of(
                new Measure("gap in the fault", NO_GAP, seen -> seen.longestGap(start, mended, lostRegion)),
                new Measure("gap after it", NO_GAP, seen -> seen.longestGap(mended, end, lostRegion)));
    }
}
