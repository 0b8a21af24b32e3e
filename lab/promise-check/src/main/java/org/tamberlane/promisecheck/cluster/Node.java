package org.tamberlane.promisecheck.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Path;

/** One entry of cluster.json. */
public record Node(JsonNode json) {
    public String name() {
        return json.path("name").asText();
    }

    public String role() {
        return json.path("role").asText();
    }

    public String region() {
        return json.path("region").asText();
    }

    public Path dataDir() {
        return Path.of(json.path("data_dir").asText());
    }

    public URI bidUrl(String exchange) {
        return URI.create(json.path("bid_urls").path(exchange).asText());
    }

    String url() {
        return json.path("url").asText();
    }

    String adminUrl() {
        return json.path("admin_url").asText();
    }

    long pid() {
        return json.path("pid").asLong();
    }
}
