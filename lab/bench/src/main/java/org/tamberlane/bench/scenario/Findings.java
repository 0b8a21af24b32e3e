package org.tamberlane.bench.scenario;

import java.util.function.Consumer;
import org.tamberlane.audit.check.Report;
import org.tamberlane.bench.rig.Trial;

/**
 * What a scenario measured.
 *
 * @param answersPerCpuSecond on-time answers, against the CPU time of all server processes
 * @param details prints the scenario's figures, once the audit is in
 */
public record Findings(double answersPerCpuSecond, Consumer<Report> details) {
    static Findings of(Trial trial, int fromSecond, int toSecond, Consumer<Report> details) {
        return new Findings(trial.answersPerCpuSecond(_ -> true, fromSecond, toSecond), details);
    }
}
