package org.tamberlane.exchange.openrtb;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;

class RequestBodyTest {

    @Property(seed = "1", tries = 5_000)
    void statesExactlyTheFactsThatTheAuditDrawsAgain(
            @ForAll long seed, @ForAll @IntRange(max = 99) int stream, @ForAll long number) throws IOException {
        Request request = new Workload(WorkloadSpec.standard(seed)).request(stream, number);
        var text = new Text();
        RequestBody.write(seed, "r1", request, text);
        JsonNode json = Json.MAPPER
                .reader()
                .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .readTree(text.toString());

        assertThat(text.length()).isBetween(1_450, 4_096);
        assertThat(json.path("id").asText()).isEqualTo("r1");
        assertThat(json.path("tmax").asInt()).isEqualTo(request.tmaxMillis());
        assertThat(json.at("/device/geo/country").asText()).isEqualTo(request.country());
        assertThat(json.at("/device/dnt").asInt() == 1).isEqualTo(request.optedOut());
        assertThat(json.at(request.app() ? "/app/bundle" : "/site/domain").asText())
                .isEqualTo(request.property());
        assertThat(json.at("/user/data/0/segment").findValuesAsText("id")).isEqualTo(request.segments());
        assertThat(texts(json.path("bcat"))).isEqualTo(request.blockedCategories());
        assertThat(texts(json.path("badv"))).isEqualTo(request.blockedDomains());
        assertThat(json.path("imp").valueStream().map(RequestBodyTest::imp).toList())
                .isEqualTo(request.imps());
    }

    @Property(seed = "1", tries = 200)
    void paddingToASizeChangesOnlyTheExtendedIds(@ForAll long number) throws IOException {
        Request request = new Workload(WorkloadSpec.standard(1)).request(0, number);
        var usual = new Text();
        var padded = new Text();
        RequestBody.write(1, "r1", request, usual);
        RequestBody.write(1, "r1", request, 8000, padded);

        assertThat(padded.length()).isBetween(7_950, 8_500);
        assertThat(withoutExtendedIds(padded)).isEqualTo(withoutExtendedIds(usual));
    }

    private static JsonNode withoutExtendedIds(Text body) throws IOException {
        JsonNode json = Json.MAPPER.readTree(body.toString());
        json.withObject("/user").remove("eids");
        return json;
    }

    private static Request.Imp imp(JsonNode imp) {
        return new Request.Imp(
                imp.at("/banner/format")
                        .valueStream()
                        .map(size -> size.get("w") + "x" + size.get("h"))
                        .toList(),
                imp.path("bidfloor").decimalValue().movePointRight(6).longValueExact());
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }
}
