package org.tamberlane.auction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.campaign.json.CampaignJson;

class PodTest {
    private final Market market = new Market();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'pos':1                   | 'pos':1                   | cars cars cars cars
            'podid':'a'               | 'podid':'a'               | cars rival soap
            'podid':1                 | 'podid':'2'               | cars cars rival rival
            'podid':'a'               | 'pos':1                   | cars cars rival cars
            'podid':1,'poddedupe':[2] | 'podid':1,'poddedupe':[2] | cars soap
            'poddedupe':[3]           | 'poddedupe':[3]           | cars rival soap
            'poddedupe':[5]           | 'poddedupe':[5]           | cars cars cars cars
            """)
    void anAdvertiserTakesOneSlotOfAPod(String even, String odd, String winners) {
        add("cars", 9, "shop.cars.example", "IAB2");
        add("parent", 8, "cars.example", "IAB3");
        add("child", 7, "eu.shop.cars.example", "IAB4");
        add("rival", 6, "rival.example", "IAB2");
        add("soap", 5, "soap.example", "IAB10");
        String imps = IntStream.range(0, 4)
                .mapToObj(i -> "{'id':%d,'video':{'mimes':['video/mp4'],%s}}".formatted(i, i % 2 == 0 ? even : odd))
                .collect(joining(","));
        for (int request = 0; request < 2; request++) {
            assertThat(market.answer("{'id':'r','imp':[" + imps + "]}")).isEqualTo(winners);
        }
    }

    private void add(String id, int cpm, String domain, String category) {
        String json =
                "{'id':'%s','advertiser':'a','daily_budget':9,'bid_cpm':%d,'creatives':[{'id':'v','domain':'%s','categories':['%s'],%s}]}"
                        .formatted(id, cpm, domain, category, Market.VIDEO);
        market.put(List.of(CampaignJson.parse(json.replace('\'', '"')).offer()));
    }
}
