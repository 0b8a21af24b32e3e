package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;

/** How the spool's files outlast torn writes, bad sectors and full disks. */
final class SpoolMutants {
    private static final String SEGMENT = "escrow/spool/Segment";
    private static final String PAGE = "escrow/spool/Page";

    private SpoolMutants() {}

    static List<Mutant> all() {
        return List.of(
                losesAWin("torn writes: an append is synced before it is answered", SEGMENT, "output.sync();", ""),
                losesAWin("torn writes: so is a new file's name", SEGMENT, "folder.sync();", ""),
                losesAWin("torn writes: a page is synced", PAGE, "output.sync();", ""),
                losesAWin(
                        "torn writes: a torn file gives its sound records",
                        SEGMENT,
                        "if (owed.touches(batch.start(), batch.end()))",
                        "if (condition != Condition.DAMAGED && owed.touches(batch.start(), batch.end()))"),
                losesAWin(
                        "bad sectors: the copy gives what the file has lost",
                        "escrow/spool/SegmentScan",
                        "SpoolRecords.payloadAt(copy.bytes, at)",
                        "null"),
                losesAWin(
                        "bad sectors: a file that can't be read is kept until it can",
                        SEGMENT,
                        "if (condition == Condition.PARTLY_READ)",
                        "if (false)"),
                losesAWin(
                        "full disks: a write that runs out of room is refused",
                        SEGMENT,
                        "folder.room.make(); throw e;",
                        "if (!e.getMessage().contains(\"space\")) { throw e; }"),
                losesAWin(
                        "full disks: only spare copies make room",
                        "escrow/spool/SpoolRoom",
                        "differsAt < 0 || differsAt == copied.limit()",
                        "true"));
    }

    private static Mutant losesAWin(String rule, String source, String code, String replacement) {
        return new Mutant(rule, new Edit(source, code, replacement)).in(Scenario.SPOOLS);
    }
}
