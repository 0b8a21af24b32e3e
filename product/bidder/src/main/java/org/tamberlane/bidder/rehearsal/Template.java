package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * Text with random parts. {@code (a|b|)} is one of its alternatives, which may nest, and {@code #} is a digit. Line
 * breaks and the spaces after them are dropped.
 */
final class Template {
    private sealed interface Part {}

    private record Literal(String text) implements Part {}

    private record Choice(List<List<Part>> alternatives) implements Part {}

    private record Digit() implements Part {}

    private final String source;
    private final Choice whole;
    private int parsed;

    Template(String text) {
        source = text.replaceAll("\n *", "") + ")";
        whole = parseChoice();
    }

    static Template load(String resource) throws IOException {
        try (InputStream in = Objects.requireNonNull(Template.class.getResourceAsStream(resource))) {
            return new Template(new String(in.readAllBytes(), UTF_8));
        }
    }

    String draw(RandomGenerator random) {
        var text = new StringBuilder();
        append(whole, random, text);
        return text.toString();
    }

    private static void append(Part part, RandomGenerator random, StringBuilder text) {
        switch (part) {
            case Literal literal -> text.append(literal.text());
            case Digit _ -> text.append((char) ('0' + random.nextInt(10)));
            case Choice(var alternatives) -> {
                for (Part each : alternatives.get(random.nextInt(alternatives.size()))) {
                    append(each, random, text);
                }
            }
        }
    }

    private Choice parseChoice() {
        List<List<Part>> alternatives = new ArrayList<>();
        do {
            alternatives.add(parseAlternative());
        } while (source.charAt(parsed++) == '|');
        return new Choice(alternatives);
    }

    private List<Part> parseAlternative() {
        List<Part> parts = new ArrayList<>();
        while (true) {
            int from = parsed;
            while ("(|)#".indexOf(source.charAt(parsed)) < 0) {
                parsed++;
            }
            parts.add(new Literal(source.substring(from, parsed)));
            char mark = source.charAt(parsed);
            if (mark == '|' || mark == ')') {
                return parts;
            }
            parsed++;
            parts.add(mark == '#' ? new Digit() : parseChoice());
        }
    }
}
