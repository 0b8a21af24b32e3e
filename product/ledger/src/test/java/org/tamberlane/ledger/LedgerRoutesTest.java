package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.AdminApi;

class LedgerRoutesTest {
    private static JsonNode openApi() throws IOException {
        try (InputStream in = AdminApi.class.getResourceAsStream("openapi.yaml")) {
            return new YAMLMapper().readTree(in);
        }
    }

    private static String signature(String method, String path, Object role, List<String> parameters) {
        return (method + " " + path + " " + role + " " + parameters).toLowerCase(Locale.ROOT);
    }

    @Test
    void theOpenApiDocumentHasExactlyTheseCallsRolesAndParameters() throws IOException {
        List<String> documented = new ArrayList<>();
        openApi().get("paths").forEachEntry((path, item) -> {
            if (path.startsWith(LedgerRoutes.PATH)) {
                item.forEachEntry((method, call) -> documented.add(signature(
                        method,
                        path,
                        call.path("x-role").asText(),
                        call.path("parameters").findValuesAsText("name"))));
            }
        });

        assertThat(new LedgerRoutes("a", List.of(), List::of, List::of, () -> {}).routes())
                .map(route -> signature(route.method(), route.path(), String.valueOf(route.role()), route.parameters()))
                .containsExactlyInAnyOrderElementsOf(documented);
    }

    /** One that comes to honour any needs a test like the admin API's {@code WriteConditionsTest}. */
    @Test
    void noneClaimsToHonourAVersionOrAFence() {
        assertThat(new LedgerRoutes("a", List.of(), List::of, List::of, () -> {}).routes())
                .allMatch(route -> route.conditions().isEmpty());
    }
}
