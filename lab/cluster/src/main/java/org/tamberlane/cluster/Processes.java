package org.tamberlane.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tamberlane.command.UserError;

/** Starts, finds and signals {@code tamberlane} processes that outlive this one. */
final class Processes {
    static final String CLASSPATH = "TAMBERLANE_CLASSPATH";

    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration FREEZE_POLL_INTERVAL = Duration.ofMillis(1);
    private static final Duration FREEZE_LIMIT = Duration.ofSeconds(10);

    private Processes() {}

    /** Runs the launcher on this process's own JDK and classes, and returns the pid. */
    static long start(List<String> arguments, String javaOptions, Map<String, String> variables, Path log) {
        var own = new HashMap<>(variables);
        own.putIfAbsent(CLASSPATH, System.getProperty("java.class.path"));
        return start(launcher(), arguments, javaOptions, own, log);
    }

    /** Runs a launcher on this process's JDK, and on its own classes unless the variables name others. */
    static long start(
            Path launcher, List<String> arguments, String javaOptions, Map<String, String> variables, Path log) {
        List<String> command = new ArrayList<>();
        if (Files.isExecutable(SETSID)) {
            // In its own session, a node survives the terminal that started it.
            command.add(SETSID.toString());
        }
        command.add(launcher.toString());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()));
        Map<String, String> environment = builder.environment();
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.remove(CLASSPATH);
        environment.putAll(variables);
        environment.merge("TAMBERLANE_JAVA_OPTS", javaOptions, (users, ours) -> ours + " " + users);
        try {
            Files.createDirectories(Objects.requireNonNull(log.getParent()));
            return builder.start().pid();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The process, if it still runs with these arguments: a pid alone may be a zombie's, or have been reused. */
    static Optional<ProcessHandle> find(long pid, List<String> arguments) {
        String expected = String.join(" ", arguments);
        return ProcessHandle.of(pid)
                .filter(process -> process.info().commandLine().orElse("").endsWith(expected));
    }

    static void signal(ProcessHandle process, String signal) {
        try {
            Process kill = new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid()).start();
            if (kill.onExit().join().exitValue() != 0 && process.isAlive()) {
                throw new UserError("cannot send SIG" + signal + " to process " + process.pid());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The signal is only queued when {@code kill} ends, and on a busy machine the process runs on for some milliseconds. */
    static void freeze(ProcessHandle process) {
        signal(process, "STOP");
        File threads = new File("/proc/" + process.pid() + "/task");
        long deadlineNanos = System.nanoTime() + FREEZE_LIMIT.toNanos();
        while (Stream.ofNullable(threads.listFiles()).flatMap(Arrays::stream).anyMatch(Processes::mayRun)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new UserError("process " + process.pid() + " did not stop");
            }
            LockSupport.parkNanos(FREEZE_POLL_INTERVAL.toNanos());
        }
    }

    /** A thread that is waiting for the disk stops before it runs again. */
    private static boolean mayRun(File thread) {
        try {
            String stat = Files.readString(thread.toPath().resolve("stat"));
            char state = stat.charAt(stat.lastIndexOf(')') + 2);
            return state == 'R' || state == 'S';
        } catch (IOException ended) {
            return false;
        }
    }

    /** Returns whether the condition came true in time. */
    static boolean await(Duration limit, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }

    /** The launcher that started this process or, in a test, the one in the checkout around the working folder. */
    private static Path launcher() {
        String named = System.getProperty("tamberlane.launcher");
        if (named != null) {
            return Path.of(named);
        }
        for (Path folder = Path.of("").toAbsolutePath(); folder != null; folder = folder.getParent()) {
            if (Files.isExecutable(folder.resolve("bin/tamberlane"))) {
                return folder.resolve("bin/tamberlane");
            }
        }
        throw new UserError("cannot find bin/tamberlane; set the property tamberlane.launcher to its path");
    }
}
