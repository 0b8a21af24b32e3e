package org.tamberlane.admin.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.tamberlane.command.AdminOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that works through the admin API. It takes {@link AdminOptions}. */
public abstract class AdminCommand implements Callable<Integer> {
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

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }
}
