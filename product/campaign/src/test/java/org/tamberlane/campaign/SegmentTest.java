package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.CampaignCells;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

class SegmentTest {
    @Test
    void aProviderSurvivesStorageAndBothExports() throws IOException {
        JsonNode segments = Json.MAPPER.readTree("[{\"provider\":\"data.example\",\"id\":\"7\"},\"p:7\"]");
        Campaign campaign = PackedCampaign.of(withSegments(segments)).unpack();
        assertThat(CampaignJson.write(campaign).at("/targeting/segments")).isEqualTo(segments);

        String csv = String.join(",", CampaignCells.HEADINGS) + "\n"
                + CampaignCells.of(campaign).stream()
                        .map(cell -> '"' + cell.replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining(","));
        var rows = CampaignFile.CSV.read(new ByteArrayInputStream(csv.getBytes(UTF_8)), _ -> false, _ -> {});
        assertThat(CampaignJson.read(rows.getFirst().json())).isEqualTo(campaign);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{"id":"7"}]                      | targeting.segments[0].provider
            [{"provider":"p"}]                | targeting.segments[0].id
            [{"provider":"p","id":"7","x":1}] | targeting.segments[0].x
            ["p\\u001f7"]                     | targeting.segments[0]
            """)
    void aBadEntryIsNamed(String segments, String field) {
        assertThatThrownBy(() -> withSegments(Json.MAPPER.readTree(segments))).hasMessageContaining(field);
    }

    private static Campaign withSegments(JsonNode segments) {
        ObjectNode json = Samples.everyField();
        json.withObjectProperty("targeting").set("segments", segments);
        return CampaignJson.read(json);
    }
}
