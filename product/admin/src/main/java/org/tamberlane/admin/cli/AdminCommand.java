package org.tamberlane.admin.cli;

import java.io.IOException;
import java.io.PrintWriter;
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
    /** With the start of the JVM, this comes to under 3 s. */
    private static final long UNCONFIRMED_MILLIS = 2_000;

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
        return CompletableFuture.runAsync(
                () -> err().println(
                                edit + " is not confirmed yet, so bidding may be going on as before. Still waiting."),
                CompletableFuture.delayedExecutor(UNCONFIRMED_MILLIS, TimeUnit.MILLISECONDS));
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }
}
