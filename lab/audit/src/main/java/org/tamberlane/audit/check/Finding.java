package org.tamberlane.audit.check;

import java.util.List;
import java.util.Locale;
import org.tamberlane.audit.summary.Tally;

/** The verdict on one rule, with the figures behind it and the first few offences. */
public record Finding(Rule rule, Verdict verdict, String figures, long offences, List<String> evidence) {
    public enum Verdict {
        HELD,
        VIOLATED,
        /** The exchange stalled too often for the record to show either. It fails the audit. */
        UNDECIDED,
        NOT_EXERCISED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    static Finding of(Rule rule, Tally offences, boolean exercised, String figures) {
        Verdict verdict = offences.count > 0 ? Verdict.VIOLATED : exercised ? Verdict.HELD : Verdict.NOT_EXERCISED;
        return new Finding(rule, verdict, figures, offences.count, offences.examples);
    }

    /** An offence that was seen stands, whatever else is in doubt. */
    Finding inDoubt() {
        return verdict == Verdict.VIOLATED ? this : new Finding(rule, Verdict.UNDECIDED, figures, offences, evidence);
    }
}
