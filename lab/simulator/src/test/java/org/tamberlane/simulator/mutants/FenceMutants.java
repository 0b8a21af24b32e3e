package org.tamberlane.simulator.mutants;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules that keep a late write from undoing a newer one. */
final class FenceMutants {
    private static final String EDITS = "books/state/CampaignEdits";
    private static final String ORDER = "books/state/EditOrder";
    private static final String SWITCHES = "books/state/Switches";

    private FenceMutants() {}

    static List<Mutant> all() {
        return Stream.of(
                        new Mutant("a write minds its fence", new Edit(EDITS, "&& fence != null", "&& false")),
                        new Mutant(
                                "a fence guards the end of a flight",
                                new Edit(
                                        "books/command/Merge",
                                        "other != null && (end == null || end.isAfter(other))",
                                        "false")),
                        new Mutant(
                                "a fence lets an earlier end through",
                                new Edit("books/command/Merge", "end.isAfter(other)", "!end.equals(other)")),
                        new Mutant(
                                "a snapshot keeps the marks of the ends",
                                new Edit("books/state/Marks", " + leads.get(row)", "")),
                        new Mutant(
                                "a write that changes nothing is marked",
                                new Edit(
                                        EDITS,
                                        "book != null && outcome.stored()",
                                        "book != null && outcome.stored() && outcome.kind() != WriteOutcome.Kind.UNCHANGED")),
                        new Mutant(
                                "an import's unchanged rows are marked",
                                new Edit(EDITS, "marks.set(number, command.parts(), false);", "")),
                        new Mutant(
                                "an unchanged row must still be so",
                                new Edit(EDITS, "&& !marks.changedSince(number, command.seen())", "")),
                        new Mutant(
                                "a fence lets a cut through",
                                new Edit(
                                        "books/command/Merge",
                                        "addAll(Limits.of(after).looserThan(",
                                        "addAll(Limits.of(after).otherThan(")),
                        new Mutant(
                                "a fence guards the other settings",
                                new Edit("books/command/Merge", "among.contains(Part.REST)", "false")),
                        new Mutant(
                                "a fence from before a restore is behind everything",
                                new Edit(ORDER, "|| fence.epoch() != timeline.epochs.tag()", "")),
                        new Mutant(
                                "a snapshot keeps the count of edits",
                                new Edit(ORDER, "count = in.amount();", "in.amount();")),
                        new Mutant(
                                "a write minds the settings that its plan relied on",
                                new Edit(EDITS, "!guard.kept().agreeIn(stored, write.campaign())", "false")),
                        new Mutant(
                                "a previewed write minds what has overtaken it",
                                new Edit(EDITS, "(guard.refusesOvertaken()", "(false")),
                        new Mutant("a start minds its fence", new Edit(SWITCHES, "fence != null", "false")))
                .map(mutant -> mutant.in(Scenario.LATE_EDITS))
                .toList();
    }
}
