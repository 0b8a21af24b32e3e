package org.tamberlane.promisecheck.judge;

import static org.tamberlane.promisecheck.history.History.SECOND;

import org.tamberlane.promisecheck.history.History.Command;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Request;

/** Cuts that are made with the product's own commands, while ledger nodes are frozen. */
final class CommandChecks {
    private CommandChecks() {}

    /** A command waits 0.5 s for a node, and has as long again to dial the next. */
    static Verdict asksAnother(Evidence evidence) {
        var verdict = new Verdict("5 A command does not wait for a frozen node");
        for (Command command : evidence.history.commands()) {
            long waited = command.askedOnlyFirst() - command.askedFirst();
            verdict.expect(command.status() == 0 && waited <= SECOND, command::toString);
            verdict.note(command.words() + " asked another").closest(waited, SECOND);
        }
        return verdict;
    }

    static Verdict speaksUp(Evidence evidence) {
        var verdict = new Verdict("5 A command confirms a cut in 3 s, or says that it has not");
        for (Command command : evidence.history.commands()) {
            long silent = command.lastSilent() - command.askedFirst();
            verdict.expect(silent <= 3 * SECOND, command::toString);
            verdict.note(command.output().lines().findFirst().orElse("")).closest(silent, 3 * SECOND);
        }
        return verdict;
    }

    static Verdict stopSwitch(Evidence evidence) {
        var verdict = new Verdict("5 The stop switch takes hold in 2 s");
        long lastBid = 0;
        for (Episode stopped : evidence.episodes(Condition.STOPPED).toList()) {
            for (Request request : evidence.history.requests()) {
                if (request.exchange().equals(stopped.subject()) && request.answeredBy() < stopped.until()) {
                    long after = request.lastSilent() - stopped.from();
                    lastBid = Math.max(lastBid, request.bid() == null ? 0 : after);
                    if (after > Evidence.CUT_TIME) {
                        verdict.expect(request.bid() == null, () -> stopped + " " + request);
                    }
                }
            }
        }
        return verdict.closest(lastBid, Evidence.CUT_TIME);
    }
}
