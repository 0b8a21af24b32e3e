package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.tamberlane.escrow.wire.Format;

/**
 * A later release, compiled from edited copies of the sources. Its format adds a field to every record and snapshot
 * page, and so to each message, token, command, win row and history record, and another to some campaigns.
 */
final class NextVersion {
    static final int FORMAT = Format.NEWEST + 1;

    /** What every record gains. */
    static final String FIELD = "added-field";

    /** Campaigns whose ids start so have the added field. */
    static final String CAMPAIGN_PREFIX = "next-";

    private static final String WRITE_FIELD =
            "if (out.has(%d)) { out.tagged(127, true, \"%s\", WireWriter::text); }".formatted(FORMAT, FIELD);

    /** Puts code before the only occurrence of other code in a class. */
    private record Insertion(String className, String code, String before) {}

    private static final List<Insertion> INSERTIONS = List.of(
            new Insertion("Format", "NEWEST = %d, FORMER_".formatted(FORMAT), "NEWEST = "),
            new Insertion(
                    "WireWriter",
                    "var out = this; if (!\"" + FIELD + "\".equals(value)) " + WRITE_FIELD,
                    "int length = size - start;"),
            new Insertion("WireReader", """
                    if (more()) {
                        throw new AssertionError("a reader stopped short of its record's added field");
                    }""", "position = end;"),
            new Insertion("snapshot/Page", WRITE_FIELD, "return out.toBytes();"),
            new Insertion(
                    "CampaignCodec",
                    "out.putAdded(AddedField.NEXT, offer.id().startsWith(\"%s\"), false, ByteSink::putFlag);"
                            .formatted(CAMPAIGN_PREFIX),
                    "out.putList(offer.creatives(), CreativeCodec::put);"),
            new Insertion("CampaignCodec", "afterAdded(", "getTargeting(in), in.getList(CreativeCodec::get));"),
            new Insertion("CampaignCodec", ", in)", ", in.getList(CreativeCodec::get));"),
            new Insertion("CampaignCodec", """
                    private static Targeting afterAdded(Targeting targeting, ByteSource in) {
                        in.getAdded(AddedField.NEXT, false, ByteSource::getFlag);
                        return targeting;
                    }""", "private CampaignCodec() {}"),
            new Insertion("AddedField", "NEXT(0, %d), ".formatted(FORMAT), "STRATEGY("));

    private NextVersion() {}

    /** Returns the environment in which {@code bin/tamberlane} is that release. */
    static Map<String, String> build(Path folder) throws IOException {
        String classPath = System.getProperty("java.class.path");
        Files.createDirectories(folder);
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", folder.toString()));
        List<Insertion> unused = new ArrayList<>(INSERTIONS);
        for (Path file : productSources()) {
            String source = Files.readString(file);
            List<Insertion> own = INSERTIONS.stream()
                    .filter(insertion -> file.endsWith(insertion.className + ".java"))
                    .toList();
            for (Insertion insertion : own) {
                assertThat(source)
                        .as("if it was rewritten, rewrite this insertion")
                        .containsOnlyOnce(insertion.before);
                source = source.replace(insertion.before, insertion.code + insertion.before);
            }
            unused.removeAll(own);
            // The compiler copies a constant into each class that names it.
            if (!own.isEmpty() || source.contains("Format.NEWEST")) {
                arguments.add(Files.writeString(folder.resolve(file.getFileName()), source)
                        .toString());
            }
        }
        assertThat(unused).isEmpty();
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("javac's exit code")
                .isZero();
        return Map.of("TAMBERLANE_CLASSPATH", folder + File.pathSeparator + classPath);
    }

    private static List<Path> productSources() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("../../product"))) {
            return files.filter(file -> file.toString().matches(".*/src/main/java/.*\\.java"))
                    .toList();
        }
    }
}
