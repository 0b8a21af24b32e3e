package org.tamberlane.simulator.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;

/** The product with one rule edited out of copies of its sources, and the runs in which that should show. */
public record Mutant(String rule, List<Edit> edits, Scenario scenario, List<Fault> faults) {
    /**
     * Replaces the only occurrence of some code, however that is spaced.
     *
     * @param source a class, by its name under {@code org.tamberlane}
     */
    public record Edit(String source, String code, String replacement) {}

    public Mutant(String rule, Edit... edits) {
        this(rule, List.of(edits), Scenario.FAULTS, List.of());
    }

    Mutant in(Scenario other) {
        return new Mutant(rule, edits, other, List.of());
    }

    /** Any mix of faults would find it in the end. These find it sooner. */
    Mutant under(Fault... kinds) {
        return new Mutant(rule, edits, Scenario.FAULTS, List.of(kinds));
    }

    /** Compiles the edited copies into a folder, and loads them ahead of the real classes. */
    public URLClassLoader load(Path folder) throws IOException {
        String classPath = System.getProperty("java.class.path");
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", folder.toString()));
        for (Map.Entry<Path, String> source : editedSources().entrySet()) {
            arguments.add(Files.writeString(folder.resolve(source.getKey().getFileName()), source.getValue())
                    .toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("javac's exit code")
                .isZero();
        List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    Map<Path, String> editedSources() throws IOException {
        Map<Path, String> sources = new LinkedHashMap<>();
        for (Edit edit : edits) {
            String module = edit.source.substring(0, edit.source.indexOf('/'));
            Path file = Path.of("../../product", module, "src/main/java/org/tamberlane", edit.source + ".java");
            sources.put(file, apply(edit, sources.containsKey(file) ? sources.get(file) : Files.readString(file)));
        }
        return sources;
    }

    private static String apply(Edit edit, String source) {
        Pattern code = Pattern.compile(
                Arrays.stream(edit.code.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s*")));
        assertThat(code.matcher(source).results().count())
                .as("occurrences of '%s' in %s; if it was rewritten, rewrite this edit", edit.code, edit.source)
                .isOne();
        return code.matcher(source).replaceFirst(Matcher.quoteReplacement(edit.replacement));
    }

    @Override
    public String toString() {
        return rule;
    }
}
