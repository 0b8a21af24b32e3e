package org.tamberlane.bench.rig;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Prints a run's progress and its report. */
public final class Console {
    private final PrintWriter out;
    private final long startNanos = System.nanoTime();
    private final Map<String, Double> kept = new LinkedHashMap<>();
    private String section = "";

    public Console(PrintWriter out) {
        this.out = out;
    }

    public PrintWriter out() {
        return out;
    }

    /** What is about to happen, with the time since the command began. */
    public void step(String format, Object... values) {
        line(String.format(Locale.ROOT, "%4d s  ", (System.nanoTime() - startNanos) / 1_000_000_000), format, values);
    }

    public void figure(String label, String format, Object... values) {
        line(String.format("%-26s ", label), format, values);
    }

    /** A figure beside the condition that it is meant to meet. */
    public void check(String label, boolean met, String format, Object... values) {
        line(String.format("%-26s %-14s ", label, met ? "met" : "MISSED"), format, values);
    }

    /** Keeps a figure for {@code figures.json}, and prints nothing. */
    public void keep(String name, double value) {
        if (Double.isFinite(value)) {
            kept.put(section + "." + name, value);
        }
    }

    /** Starts the names of the figures that are kept from here on. */
    public void section(String name) {
        section = name;
    }

    public Map<String, Double> kept() {
        return kept;
    }

    public void gap() {
        out.println();
    }

    private void line(String start, String format, Object[] values) {
        out.println(start + String.format(Locale.ROOT, format, values));
        out.flush();
    }
}
