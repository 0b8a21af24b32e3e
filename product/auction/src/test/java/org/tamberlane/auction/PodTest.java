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

    @ParameterizedTest
    @CsvSource({
        "shop.acme.example, cars.acme.example, first",
        "a.eu.acme.com, WWW.b.acme.com, first",
        "shop.acme.co.uk, cars.acme.co.uk, first",
        "a.bücher.de, b.xn--bcher-kva.de, first",
        "myshopify.com, acme.myshopify.com, first",
        "acme.co.uk, rival.co.uk, first second",
        "acme.myshopify.com, rival.myshopify.com, first second"
    })
    void subdomainsAreOneAdvertiserUnlessThePublicMayHaveThem(String first, String second, String winners) {
        add("first", 9, first, "IAB2");
        add("second", 8, second, "IAB3");
        assertThat(market.answer(pod("1", "1"))).isEqualTo(winners);
    }

    @ParameterizedTest
    @CsvSource({
        "IAB2, 1, 1, 2, first",
        "IAB2, 1, IAB2-2, 1, first",
        "IAB2-2, 1, IAB2, 1, first",
        "x7, 500, x7, 500, first",
        "x7, 500, x8, 500, first second",
        "IAB2-2, 1, IAB2-3, 1, first second",
        "IAB8, 1, 1, 2, first second"
    })
    void categoriesAreComparedByWhatTheyMean(String first, int ofFirst, String second, int ofSecond, String winners) {
        String fields = "'domain':'%s.example','categories':['%s'],'category_taxonomy':%d,%s";
        add("first", 9, fields.formatted("acme", first, ofFirst, Market.VIDEO));
        add("second", 8, fields.formatted("rival", second, ofSecond, Market.VIDEO));
        assertThat(market.answer(pod("2", "2"))).isEqualTo(winners);
        assertThat(market.answer(pod("2", ""))).isEqualTo(winners);
        assertThat(market.answer(pod("1", "1"))).isEqualTo("first second");
    }

    @ParameterizedTest
    @CsvSource({"InLine, MediaFile", "Wrapper, VASTAdTagURI"})
    void aPodMayAskThatNoFileComesTwice(String kind, String element) {
        String vast = "<VAST><Ad><%s><%s> https://cdn.example/FILE </%2$s></%1$s></Ad></VAST>".formatted(kind, element);
        String spot = Market.VIDEO.replace("<VAST/>", vast);
        add("first", 9, "'domain':'acme.example'," + spot.replace("FILE", "a"));
        add("same", 8, "'domain':'dealer.example'," + spot.replace("FILE", "a"));
        add("other", 7, "'domain':'rival.example'," + spot.replace("FILE", "A"));
        assertThat(market.answer(pod("4", "4"))).isEqualTo("first other");
        assertThat(market.answer(pod("1", "1"))).isEqualTo("first same");
    }

    private static String pod(String firstDedupe, String secondDedupe) {
        String imp = "{'id':%d,'video':{'mimes':['video/mp4'],'podid':'p','poddedupe':[%s]}}";
        return "{'id':'r','imp':[" + imp.formatted(1, firstDedupe) + "," + imp.formatted(2, secondDedupe) + "]}";
    }

    private void add(String id, int cpm, String domain, String category) {
        add(id, cpm, "'domain':'%s','categories':['%s'],%s".formatted(domain, category, Market.VIDEO));
    }

    private void add(String id, int cpm, String creative) {
        String json = "{'id':'%s','advertiser':'a','daily_budget':9,'bid_cpm':%d,'creatives':[{'id':'v',%s}]}"
                .formatted(id, cpm, creative);
        market.put(List.of(CampaignJson.parse(json.replace('\'', '"')).offer()));
    }
}
