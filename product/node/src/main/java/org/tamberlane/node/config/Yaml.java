package org.tamberlane.node.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import org.tamberlane.command.UserError;

/** Reads and writes YAML files. JSON is YAML too. */
public final class Yaml {
    private static final YAMLMapper MAPPER = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .build();

    private Yaml() {}

    public static JsonNode read(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            refuseAliases(file, bytes);
            JsonNode root = onlyDocument(file, bytes);
            keepAsWritten(bytes, root);
            return root;
        } catch (JacksonException e) {
            throw new UserError(
                    file + " is not valid YAML: " + e.getOriginalMessage().strip(), e);
        } catch (NoSuchFileException e) {
            throw new UserError("there is no file " + file, e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file, e);
        }
    }

    /** Jackson reads one as its own name, and its factory that replays them loses those within an anchor. */
    private static void refuseAliases(Path file, byte[] yaml) throws IOException {
        try (YAMLParser parser = MAPPER.getFactory().createParser(yaml)) {
            while (parser.nextToken() != null) {
                if (parser.isCurrentAlias()) {
                    throw new UserError("%s, line %d: the alias *%s can't be read; write out its value"
                            .formatted(file, parser.currentTokenLocation().getLineNr(), parser.getText()));
                }
            }
        }
    }

    private static JsonNode onlyDocument(Path file, byte[] yaml) throws IOException {
        try (JsonParser parser = MAPPER.createParser(yaml)) {
            List<JsonNode> documents = MAPPER.readValues(parser, JsonNode.class).readAll();
            if (!documents.stream().skip(1).allMatch(JsonNode::isEmpty)) {
                throw new UserError(
                        file + " has settings after a line of ---, which ends the document; remove that line");
            }
            return documents.isEmpty() ? MAPPER.missingNode() : documents.getFirst();
        }
    }

    /** YAML would read the id 0042 as 34. A whole number or a flag that is not in its plain form stays text. */
    private static void keepAsWritten(byte[] yaml, JsonNode root) throws IOException {
        try (JsonParser parser = MAPPER.createParser(yaml)) {
            for (JsonToken token;
                    (token = parser.nextToken()) != null
                            && !parser.getParsingContext().inRoot(); ) {
                JsonPointer at = parser.getParsingContext().pathAsPointer();
                if ((token.isNumeric() || token.isBoolean())
                        && !root.at(at).asText().equalsIgnoreCase(parser.getText())) {
                    JsonNode written = token == JsonToken.VALUE_NUMBER_FLOAT
                            ? new WrittenDecimal(parser.getDecimalValue(), parser.getText())
                            : TextNode.valueOf(parser.getText());
                    switch (root.at(at.head())) {
                        case ObjectNode group -> group.set(at.last().getMatchingProperty(), written);
                        case ArrayNode list -> list.set(at.last().getMatchingIndex(), written);
                        default -> throw new IllegalStateException("a value outside any group or list");
                    }
                }
            }
        }
    }

    /** The whole number that this text is in any of YAML's forms, or else the text. */
    static String inDigits(String text) {
        try {
            JsonNode value = MAPPER.readTree(text);
            return value.canConvertToExactIntegral() && value.canConvertToInt() ? "" + value.intValue() : text;
        } catch (JacksonException _) {
            return text;
        }
    }

    /** It stays a number where JSON is wanted, and is 7301e45 where an id is. */
    private static final class WrittenDecimal extends DecimalNode {
        private static final long serialVersionUID = 1;

        private final String text;

        WrittenDecimal(BigDecimal value, String text) {
            super(value);
            this.text = text;
        }

        @Override
        public String asText() {
            return text;
        }
    }

    /** Replaces the file in one step, so that a node never reloads half of it. */
    public static void write(Path file, Object content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
        MAPPER.writeValue(draft.toFile(), content);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
