package org.tamberlane.node.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.Durations;
import org.tamberlane.command.UserError;

/**
 * One place in the fleet file. Each way of reading it fails with an error that names the place.
 *
 * @param folder what relative file names start from
 */
record Setting(String path, JsonNode value, Path folder) {
    Setting get(String key) {
        return new Setting(path.isEmpty() ? key : path + "." + key, value.path(key), folder);
    }

    boolean isAbsent() {
        return value.isMissingNode() || value.isNull();
    }

    <T> T or(T fallback, Function<Setting, T> reader) {
        return isAbsent() ? fallback : reader.apply(this);
    }

    <T> @Nullable T optional(Function<Setting, T> reader) {
        return isAbsent() ? null : reader.apply(this);
    }

    /** Refuses any other key, so that a misspelt setting is never taken for an absent one. */
    Setting allowing(String... keys) {
        List<String> known = List.of(keys);
        for (String key : keys()) {
            get(key).require(
                            known.contains(key), "is not a setting; the settings here are " + String.join(", ", known));
        }
        return this;
    }

    List<String> keys() {
        require(isAbsent() || value.isObject(), "must be a group of settings");
        return value.propertyStream().map(entry -> entry.getKey()).toList();
    }

    <T> List<T> list(Function<Setting, T> reader) {
        require(!isAbsent(), "is required");
        require(value.isArray() && !value.isEmpty(), "must be a list of one or more");
        return IntStream.range(0, value.size())
                .mapToObj(index -> reader.apply(new Setting(path + "[" + index + "]", value.get(index), folder)))
                .toList();
    }

    String text() {
        require(!isAbsent(), "is required");
        require(value.isValueNode() && !value.asText().isBlank(), "must be one value, and not empty");
        return value.asText();
    }

    String matching(String form, String description) {
        require(text().matches(form), "must be " + description + ", not '" + text() + "'");
        return text();
    }

    String name() {
        return matching(FleetConfig.NAME_FORM, FleetConfig.NAME_RULE);
    }

    String host() {
        return matching(
                "[A-Za-z0-9._-]+|[0-9A-Fa-f.]*:[0-9A-Fa-f.]*:[0-9A-Fa-f:.]*", "a host name or IP address with no port");
    }

    /** A ledger node's host also goes in URLs, and is compared with the names in certificates. */
    String urlHost() {
        String host = host();
        require(
                URI.create("//" + new Address(host, 1)).getHost() != null && !host.endsWith("."),
                "must be a host name with no underscore, no label that starts or ends with a dash, and no dot at its end");
        return host;
    }

    int number(int least, int most) {
        String range = "a whole number from " + least + " to " + most;
        String digits = text().matches("\\d+") ? text() : Yaml.inDigits(text());
        require(digits.matches("\\d{1,9}"), "must be " + range + ", not '" + text() + "'");
        int number = Integer.parseInt(digits);
        require(
                !digits.matches("0+[1-7][0-7]+"),
                "must have no leading zero, since YAML lets '" + digits + "' mean " + Yaml.inDigits(digits) + " or "
                        + number);
        require(number >= least && number <= most, "must be " + range + ", not " + number);
        return number;
    }

    int port() {
        return number(1, 65_535);
    }

    boolean flag() {
        return matching("(?i)true|yes|y|on|false|no|n|off", "true or false").matches("(?i)true|yes|y|on");
    }

    Duration duration(String least, String most) {
        String text = text();
        Duration duration;
        try {
            duration = Durations.parse(text);
        } catch (UserError e) {
            throw error(e.getMessage() + "");
        }
        require(
                duration.compareTo(Durations.parse(least)) >= 0 && duration.compareTo(Durations.parse(most)) <= 0,
                "must be from " + least + " to " + most + ", not " + text);
        return duration;
    }

    <E extends Enum<E>> E choice(Class<E> type) {
        List<String> names = Arrays.stream(type.getEnumConstants())
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList();
        String chosen = matching("(?i)" + String.join("|", names), "one of " + String.join(", ", names));
        return Enum.valueOf(type, chosen.toUpperCase(Locale.ROOT));
    }

    Address address(String text) {
        try {
            URI uri = URI.create("tcp://" + text);
            if (uri.getHost() != null && uri.getPort() > 0 && uri.getPort() <= 65_535) {
                return new Address(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
            }
        } catch (IllegalArgumentException e) {
            // Reported below, like any other address of the wrong form.
        }
        throw error("'" + text + "' must look like host:port");
    }

    Path file() {
        return folder.resolve(text()).normalize();
    }

    Secret secret(int leastLength) {
        return Secret.read(path, file(), leastLength);
    }

    void require(boolean condition, String complaint) {
        if (!condition) {
            throw error(complaint);
        }
    }

    UserError error(String complaint) {
        return new UserError((path.isEmpty() ? "the fleet file" : path) + ": " + complaint);
    }
}
