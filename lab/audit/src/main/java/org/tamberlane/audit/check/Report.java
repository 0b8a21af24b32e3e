package org.tamberlane.audit.check;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.audit.reference.Delivery;

/** An audit's result: a finding for each {@link Rule}, in their order. A worst time is zero if nothing was timed. */
public record Report(List<Finding> findings, Duration worstCut, Duration worstMoneyReturn, Delivery delivery) {
    public boolean violated() {
        return has(Verdict.VIOLATED);
    }

    /** Nothing was violated, and the record is good enough to show that. */
    public boolean passed() {
        return !violated() && !has(Verdict.UNDECIDED);
    }

    public Finding finding(Rule rule) {
        return findings.stream()
                .filter(finding -> finding.rule() == rule)
                .findFirst()
                .orElseThrow();
    }

    public void print(PrintWriter out) {
        for (Finding finding : findings) {
            out.printf("%-26s %-14s %s%n", finding.rule().title, finding.verdict(), finding.figures());
            finding.evidence().forEach(offence -> out.println("    " + offence));
            if (finding.offences() > finding.evidence().size()) {
                out.println(
                        "    and " + (finding.offences() - finding.evidence().size()) + " more");
            }
        }
        if (delivery.total().referenceBids() > 0) {
            out.printf(
                    "%n%-26s %12s %12s %14s %10s %10s %10s %7s%n",
                    "Against a central counter",
                    "bids",
                    "its bids",
                    "spend",
                    "delivered",
                    "capped",
                    "money bid",
                    "lead");
            delivery.byClass().forEach((name, line) -> print(out, name, line));
            print(out, "all", delivery.total());
        }
        out.flush();
    }

    @Override
    public String toString() {
        StringWriter text = new StringWriter();
        print(new PrintWriter(text));
        return text.toString();
    }

    private boolean has(Verdict verdict) {
        return findings.stream().anyMatch(finding -> finding.verdict() == verdict);
    }

    private static void print(PrintWriter out, String name, Delivery.Line line) {
        out.printf(
                Locale.ROOT,
                "%-26s %,12d %,12d %14s %10s %10s %10s %7s%n",
                name,
                line.bids(),
                line.referenceBids(),
                String.format(Locale.ROOT, "$%,.2f", line.spend() / 1e9),
                percent(line.share()),
                percent(line.cappedShare()),
                percent(line.moneyBidShare()),
                percent(line.lead()));
    }

    private static String percent(double share) {
        return Double.isFinite(share) ? String.format(Locale.ROOT, "%.1f%%", 100 * share) : "-";
    }
}
