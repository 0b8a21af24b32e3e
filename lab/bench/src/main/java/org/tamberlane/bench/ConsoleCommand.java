package org.tamberlane.bench;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.command.Subcommand;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that tells of its progress on a {@link Console}. */
abstract class ConsoleCommand implements Subcommand, Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        return run(new Console(command.commandLine().getOut())) ? 0 : 1;
    }

    /** Returns whether the run passed. */
    abstract boolean run(Console console) throws IOException, InterruptedException;
}
