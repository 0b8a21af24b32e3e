package org.tamberlane.auction;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Spells a request in a random untidy way that means the same. */
final class Untidier {
    private static final Set<String> FLAGS =
            Set.of("test", "secure", "dnt", "lmt", "coppa", "gdpr", "private_auction", "required");
    private static final String DECOY = """
            {"id":"decoy","bidfloor":99,"cur":["EUR"],"bcat":["IAB3"],"w":1,"country":"FRA","imp":[{"id":"9"}]}""";

    private final Random random;

    Untidier(Random random) {
        this.random = random;
    }

    String spell(JsonNode request) {
        return (random.nextInt(4) == 0 ? "\uFEFF" : "") + value("", request);
    }

    private String value(String name, JsonNode node) {
        String space = List.of("", "", " ", "\r\n\t").get(random.nextInt(4));
        return space + (node.isObject() ? object(node) : node.isArray() ? array(node) : scalar(name, node)) + space;
    }

    private String object(JsonNode node) {
        List<String> fields = new ArrayList<>();
        node.properties()
                .forEach(field -> fields.add(string(field.getKey()) + ":" + value(field.getKey(), field.getValue())));
        for (String name : List.of("ext", "unknown")) {
            if (!node.has(name) && random.nextInt(3) == 0) {
                fields.add(string(name) + " : "
                        + (name.equals("ext") ? DECOY.replace("bidfloor", "w") : DECOY)); // ext may hold a floor
            }
        }
        for (String name : List.of("bidfloor", "pmp", "badv", "video", "geo", "secure", "cur")) {
            if (!node.has(name) && random.nextInt(5) == 0) {
                fields.add(string(name) + ":null");
            }
        }
        Collections.shuffle(fields, random);
        return "{" + String.join(",", fields) + "}";
    }

    private String array(JsonNode node) {
        if (node.size() == 1 && random.nextInt(4) == 0) {
            return value("", node.get(0));
        }
        List<String> items = new ArrayList<>();
        node.forEach(item -> items.add(value("", item)));
        if (random.nextInt(4) == 0) {
            items.add(random.nextInt(items.size() + 1), "null");
        }
        return "[" + String.join(",", items) + "]";
    }

    private String scalar(String name, JsonNode node) {
        if (!node.isNumber() || name.equals("id")) {
            return node.isTextual() ? string(node.asText()) : node.toString();
        }
        BigDecimal number = node.decimalValue();
        String spelled = switch (random.nextInt(4)) {
            case 0 -> FLAGS.contains(name) ? String.valueOf(node.asInt() == 1) : number.toPlainString();
            case 1 -> number.setScale(Math.max(0, number.scale()) + 2).toPlainString();
            case 2 -> number.movePointRight(1).toPlainString() + "E-1";
            default -> number.toPlainString();
        };
        return random.nextInt(3) == 0 ? string(spelled) : spelled;
    }

    private String string(String text) {
        StringBuilder out = new StringBuilder("\"");
        text.codePoints().forEach(codePoint -> {
            boolean escape = codePoint == '"' || codePoint == '\\' || random.nextInt(10) == 0;
            for (char c : Character.toChars(codePoint)) {
                out.append(escape ? "\\u%04X".formatted((int) c) : String.valueOf(c));
            }
        });
        return out.append('"').toString();
    }
}
