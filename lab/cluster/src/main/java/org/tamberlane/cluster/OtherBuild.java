package org.tamberlane.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Role;

/** A checkout or unpacked release of another version, whose nodes a cluster runs so that the two can be compared. */
record OtherBuild(Path home) {
    static final String OPTION = "--servers";

    OtherBuild {
        if (!Files.isExecutable(home.resolve("bin/tamberlane"))) {
            throw new UserError(
                    OPTION + " needs a checkout or an unpacked release, and " + home + " has no bin/tamberlane");
        }
    }

    static Optional<OtherBuild> of(Plan plan) {
        return Optional.ofNullable(plan.options().get(OPTION))
                .filter(home -> !home.isEmpty())
                .map(home -> new OtherBuild(Path.of(home)));
    }

    Path launcher() {
        return home.resolve("bin/tamberlane");
    }

    /** Only that build knows which settings and data it takes, so its own {@code cluster up} makes the folder. */
    ClusterFile found(Path dir, ClusterSpec spec) throws IOException {
        Map<String, String> options = Blueprint.optionsOf(spec);
        String known = run(List.of("cluster", "up", "--help"));
        var up = new ArrayList<>(List.of("cluster", "up", "--dir", dir.toString()));
        options.forEach((option, value) -> {
            if (!value.isEmpty() && !option.equals(OPTION) && known.contains(option)) {
                up.add(option + "=" + value);
            }
        });
        run(up);
        LocalCluster.open(dir).killAll();

        ClusterFile file = ClusterFile.read(dir);
        Plan theirs = Plan.read(dir);
        var launches = new LinkedHashMap<>(theirs.launches());
        for (Role role : spec.javaOptions().keySet()) {
            for (ClusterFile.Node node : file.withRole(role.toString())) {
                launches.computeIfPresent(
                        node.name(),
                        (_, launch) -> new Plan.Launch(
                                launch.arguments(), spec.javaOptions().getOrDefault(role, "")));
            }
        }
        new Plan(Plan.VERSION, options, launches, theirs.relayPort(), theirs.routes()).write(dir);
        return file;
    }

    private String run(List<String> arguments) throws IOException {
        var builder = new ProcessBuilder(launcher().toString()).redirectErrorStream(true);
        builder.command().addAll(arguments);
        builder.environment().remove(Processes.CLASSPATH);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new UserError(launcher() + " failed:\n" + output.strip());
        }
        return output;
    }
}
