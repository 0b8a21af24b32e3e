package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tamberlane.campaign.json.Json;

/** The OpenAPI document, which every answer in these tests is checked against. */
final class Contract {
    static final JsonNode DOCUMENT = load();

    private static final SchemaRegistry REGISTRY =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

    private Contract() {}

    static JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asText().substring(1)) : node;
    }

    static void check(HttpResponse<String> response) {
        String path = response.uri()
                .getRawPath()
                .replaceFirst("^/v1/(campaigns|advertisers|orders|models|audiences|users)/[^/]+", "/v1/$1/{id}");
        String method = response.request().method().toLowerCase(Locale.ROOT);
        JsonNode described = response.statusCode() >= 400
                ? DOCUMENT.at("/components/responses/Problem")
                : resolve(DOCUMENT.path("paths")
                        .path(path)
                        .path(method)
                        .path("responses")
                        .path("" + response.statusCode()));
        if (response.statusCode() == 204) {
            assertThat(described.isObject())
                    .as("%s %s describes 204", method, path)
                    .isTrue();
            return;
        }
        String type =
                response.headers().firstValue("Content-Type").orElseThrow().split(";")[0];
        JsonNode schema = described.path("content").path(type).path("schema");
        assertThat(schema.isObject())
                .as("%s %s describes %d %s", method, path, response.statusCode(), type)
                .isTrue();
        if (type.endsWith("json")) {
            response.body()
                    .lines()
                    .forEach(line -> assertThat(compile(schema).validate(Json.parse(line, "")))
                            .as(line)
                            .isEmpty());
        }
    }

    private static Schema compile(JsonNode schema) {
        return SCHEMAS.computeIfAbsent(schema, _ -> {
            ObjectNode whole = schema.deepCopy();
            return REGISTRY.getSchema(whole.<JsonNode>set("components", DOCUMENT.get("components")));
        });
    }

    private static JsonNode load() {
        try (InputStream in = AdminApi.class.getResourceAsStream("openapi.yaml")) {
            return new YAMLMapper().readTree(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
