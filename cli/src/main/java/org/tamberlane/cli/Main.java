package org.tamberlane.cli;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.Build;
import org.tamberlane.command.Durations;
import org.tamberlane.command.EarlyStop;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code tamberlane} command. It exits 1 for a failure and 2 for a command line that it cannot read. */
@Command(
        name = "tamberlane",
        description = "A real-time ad bidder that bids only from leased budget.",
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = Main.Version.class)
public final class Main {
    @Option(names = "--version", versionHelp = true, description = "Prints the version.")
    boolean version;

    private Main() {}

    public static void main(String[] args) {
        if (runsNode(args)) {
            EarlyStop.begin();
        }
        // Names of files, logs and reports are the same on every machine.
        Locale.setDefault(Locale.ROOT);
        int status;
        try {
            status = commandLine(args).execute(args);
        } finally {
            EarlyStop.end();
        }
        System.exit(status);
    }

    /** Asked before the arguments are parsed, which takes most of a second. A node has only options and their values. */
    static boolean runsNode(String... args) {
        return args.length > 1
                && List.of("ledger", "broker", "bidder", "profiles").contains(args[0])
                && IntStream.range(1, args.length)
                        .allMatch(at -> args[at].startsWith("--") || args[at - 1].matches("--[^=]+"));
    }

    /** Builds only the subcommand that the arguments name, if they name one, since building each takes time. */
    static CommandLine commandLine(String... args) {
        List<ServiceLoader.Provider<Subcommand>> all = ServiceLoader.load(Subcommand.class).stream()
                .sorted(Comparator.comparing(Main::nameOf))
                .toList();
        List<ServiceLoader.Provider<Subcommand>> named = all.stream()
                .filter(provider -> args.length > 0 && nameOf(provider).equals(args[0]))
                .toList();
        CommandLine root = new CommandLine(new Main());
        (named.isEmpty() ? all : named).forEach(provider -> root.addSubcommand(provider.get()));
        if (root.getSubcommands().containsKey("demo")) {
            root.getCommandSpec().usageMessage().footer("%nTo see it work: tamberlane demo");
        }
        root.addSubcommand(helpCommand());
        addHelp(root);
        return root.registerConverter(Duration.class, Main::duration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(100)
                .setExecutionStrategy(Main::execute)
                .setParameterExceptionHandler(Main::reportUsage)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    private static int execute(ParseResult parsed) {
        CommandLine command = parsed.asCommandLineList().getLast();
        if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
            return fail(command, "an argument is not text in this locale; set LC_ALL=C.UTF-8");
        }
        if (parsed.asCommandLineList().size() > 2) {
            // Options came before a subcommand, so it is no node after all.
            EarlyStop.end();
        }
        int status = new CommandLine.RunLast().execute(parsed);
        boolean lost = command.getOut().checkError() || System.out.checkError();
        return status == 0 && lost ? fail(command, "could not write all of the output") : status;
    }

    private static int fail(CommandLine command, @Nullable String message) {
        command.getErr().println("tamberlane: " + message);
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static String nameOf(ServiceLoader.Provider<Subcommand> provider) {
        return provider.type().getAnnotation(Command.class).name();
    }

    private static CommandLine helpCommand() {
        var help = new CommandLine(new CommandLine.HelpCommand());
        help.getCommandSpec()
                .usageMessage()
                .header(new String[0])
                .synopsisHeading("Usage: ")
                .description("Shows a command's help.");
        return help;
    }

    private static void addHelp(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Shows this help.")
                            .build());
        }
        command.getSubcommands().values().forEach(Main::addHelp);
    }

    private static Duration duration(String text) {
        try {
            return Durations.parse(text);
        } catch (UserError e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static int reportUsage(ParameterException error, String[] args) {
        CommandLine command = error.getCommandLine();
        command.getErr().println("tamberlane: " + error.getMessage());
        if (error.getMessage() != null && error.getMessage().startsWith("Missing required subcommand")) {
            command.usage(command.getErr());
        } else if (!UnmatchedArgumentException.printSuggestions(error, command.getErr())) {
            command.getErr().println("See: " + command.getCommandSpec().qualifiedName() + " --help");
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (!(failure instanceof UserError)) {
            throw failure;
        }
        return fail(command, failure.getMessage());
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tamberlane " + Build.VERSION};
        }
    }
}
