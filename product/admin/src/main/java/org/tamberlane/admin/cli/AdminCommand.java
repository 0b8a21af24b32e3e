package org.tamberlane.admin.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.tamberlane.command.AdminOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that works through the admin API. It takes {@link AdminOptions}. */
public abstract class AdminCommand implements Callable<Integer> {
    /** From the start of the JVM, which itself takes seconds on a busy machine. */
    private static final long UNCONFIRMED_MILLIS = 2_500;

    /** A healthy ledger gets this long, however late the call is made. */
    private static final long LEAST_PATIENCE_MILLIS = 700;

    @Spec
    private CommandSpec spec;

    @Mixin
    private AdminOptions options;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (var client = new AdminClient(options)) {
            run(client);
        } finally {
            out().flush();
        }
        return 0;
    }

    protected abstract void run(AdminClient client) throws IOException, InterruptedException;

    /** Says soon that an edit may not be in force, unless the result is cancelled first. */
    protected final Future<?> warnUnlessConfirmed(String edit) {
        long leftMillis =
                UNCONFIRMED_MILLIS - ManagementFactory.getRuntimeMXBean().getUptime();
        return CompletableFuture.runAsync(
                () -> err().println(
                                edit + " is not confirmed yet, so bidding may be going on as before. Still waiting."),
                CompletableFuture.delayedExecutor(Math.max(leftMillis, LEAST_PATIENCE_MILLIS), TimeUnit.MILLISECONDS));
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }
}
