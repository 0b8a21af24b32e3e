package org.tamberlane.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tamberlane.cluster.relay.Cut;
import org.tamberlane.cluster.relay.RelayControl;
import org.tamberlane.command.UserError;

/** The process that carries a local cluster's traffic between nodes. */
final class RelayProcess {
    private static final Duration START_LIMIT = Duration.ofSeconds(60);

    private final Path pidFile;
    private final Path log;
    private final List<String> arguments;
    private final RelayControl control;

    RelayProcess(Path dir, Plan plan, Path log) {
        this.pidFile = dir.resolve("relay.pid");
        this.log = log;
        this.arguments = List.of("cluster", "relay", "--dir", dir.toString());
        this.control = new RelayControl(plan.relayPort());
    }

    /** Starts it unless it is running, and waits until it listens. */
    void start() throws IOException {
        if (isRunning()) {
            return;
        }
        Files.writeString(pidFile, String.valueOf(Processes.start(arguments, "", Map.of(), log)));
        Processes.await(
                START_LIMIT, () -> control.answers() || !Processes.await(Duration.ofSeconds(1), this::isRunning));
        if (!control.answers()) {
            kill();
            throw new UserError("the relay between regions did not start: "
                    + Files.readString(log).strip());
        }
    }

    boolean isRunning() {
        return process().isPresent();
    }

    void kill() {
        process().ifPresent(ProcessHandle::destroyForcibly);
        Processes.await(START_LIMIT, () -> !isRunning());
    }

    void cut(Set<Cut> more) {
        runningControl().cut(more);
    }

    void replan() {
        runningControl().replan();
    }

    void heal() {
        runningControl().heal();
    }

    Map<Integer, Long> traffic() {
        return runningControl().traffic();
    }

    Set<Cut> cuts() {
        return isRunning() ? control.cuts() : Set.of();
    }

    private RelayControl runningControl() {
        if (!isRunning()) {
            throw new UserError("the cluster is not running");
        }
        return control;
    }

    private Optional<ProcessHandle> process() {
        try {
            String pid = Files.exists(pidFile) ? Files.readString(pidFile) : "";
            return pid.isEmpty() ? Optional.empty() : Processes.find(Long.parseLong(pid), arguments);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
