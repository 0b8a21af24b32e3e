package org.tamberlane.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.audit.admin.FactorTable;
import org.tamberlane.audit.admin.PriceRules;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.workload.Request;

class PriceRulesTest {
    private static final Request GERMAN = new Request(
            0, 0, false, 80, "DEU", false, "WWW.news.example", List.of(), false, List.of(), List.of(), List.of());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'bid_modifiers':[{'targeting':{'countries':['DEU']},'factor':'0.3'}]         | 1200000 | 1200000
            'bid_modifiers':[{'targeting':{'blocked_countries':['DEU']},'factor':'0.3'}] | 4000000 | 4000000
            'bid_modifiers':[{'targeting':{'device_types':['tv']},'factor':'0.3'}]       | 1200000 | 4000000
            'bid_model':'m'                                                              | 1000000 | 1000000
            'bid_strategy':'lowest_cost'                                                 | 1       | 4000000
            'bid_strategy':'lowest_cost','min_bid_cpm':'2','bid_model':'m'               | 500000  | 1000000
            """)
    void onlyPricesWithinTheRulesPass(String fields, long least, long most) throws IOException {
        var model = new FactorTable(json("{'columns':['property','size'],'default':'0.9'}"));
        model.add(json("{'property':'news.example','size':'300x250','factor':'0.25'}"));
        JsonNode campaign = json("{'id':'c','daily_budget':'1','bid_cpm':'4'," + fields + "}");
        PriceRules rules = PriceRules.from(campaign, Map.of("m", model)).orElseThrow();
        assertThat(Stream.of(least - 2, least, most, most + 1)
                        .map(price -> rules.allow(price, 4_000_000, Terms.from(campaign), GERMAN, "300x250", 0)))
                .containsExactly(false, true, true, false);
    }

    private static JsonNode json(String singleQuoted) throws IOException {
        return Json.MAPPER.readTree(singleQuoted.replace('\'', '"'));
    }
}
