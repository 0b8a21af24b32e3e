package org.tamberlane.bench.rig;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;

/** Builds the C sources that ship in this module, with the machine's {@code cc}. */
public final class CCompiler {
    private CCompiler() {}

    /**
     * Builds the resource of this name beside the class, and returns a file that lasts as long as this process.
     *
     * @throws IOException with the compiler's first line, if there is no compiler or it fails
     */
    public static Path build(Class<?> owner, String name, String... options) throws IOException {
        Path source = Files.createTempFile("tamberlane-", name);
        Path built = Files.createTempFile("tamberlane-", null);
        built.toFile().deleteOnExit();
        try (InputStream text = Objects.requireNonNull(owner.getResourceAsStream(name))) {
            Files.copy(text, source, StandardCopyOption.REPLACE_EXISTING);
            var command = new ProcessBuilder("cc", "-O2", "-o", built.toString(), source.toString());
            command.command().addAll(List.of(options));
            Process compiler = command.redirectErrorStream(true).start();
            String output = new String(compiler.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (compiler.onExit().join().exitValue() != 0) {
                throw new IOException(
                        output.lines().findFirst().orElse("cc failed").replace(source.toString(), name));
            }
            return built;
        } finally {
            Files.delete(source);
        }
    }
}
