package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;
import static org.tamberlane.auction.Market.NATIVE;
import static org.tamberlane.auction.Market.VIDEO;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CreativeTest {
    private static final String VIDEO_IMP = "'video':{'mimes':['video/mp4']}";
    private static final String NATIVE_IMP = "'native':{'request':{'assets':[{'id':1,'title':{'len':90}}]%s}}";

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
        <img src="http://a.example/a.png">                                        => false
        <IMG SRC=HTTP://a.example/a.png>                                          => false
        <img src="&#104;ttp&colon;//a.example/a.png">                             => false
        <img srcset="https://a.example/a.png,http://a.example/b.png 2x">          => false
        <link rel=stylesheet href="http://a.example/a.css">                       => false
        <a href="https://a.example" style="background:url(http://a.example/a)">   => false
        <style>@import "http://a.example/a.css"</style>                           => false
        <script>load("http:\\/\\/a.example/a.js")</script>                        => false
        <script>i.src="http:\\u002F\\u002Fa.example/a.png"</script>                 => false
        <script>i.src="\\x68ttp:\\x2F\\x2Fa.example/a.png"</script>                  => false
        <script>write(unescape("%3Cimg src=http%3A//a.example/a%3E"))</script>    => false
        <script>u=`https://a.example/`;i.src=`http://a.example/a.png`</script>    => false
        <img src="http:/a.example/a.png">                                         => false
        <img src="http:a.example/a.png">                                          => false
        <img src="http:\\\\a.example\\a.png">                                        => false
        <img src="ht&#10;tp://a.example/a.png">                                   => false
        <svg><style>svg{background:url(http://a.example/a.png)}</style></svg>     => false
        <img src="http://www.w3.org.a.example/a.png">                             => false
        <img src="http://www.w3.org/Icons/valid.png">                             => false
        <script>createElementNS("http://www.w3.org/2000/svg", "g")</script>       => true
        <script>if (location.protocol == "http:") a = {http:1}</script>           => true
        <img src="https://a.example/r?to=http%3A%2F%2Fa.example">                 => true
        <div style="background:url(http\\://a.example/a)"></div>                  => false
        <div style="background:url(http\\3a //a.example/a)"></div>                => false
        <style>@import "\\68 \\ttp://a.example/a"</style>                         => false
        <script>i.src="http\\://a.example/a"</script>                             => false
        <script>i.src="\\150ttp://a.example/a"</script>                           => false
        <script>i.src="ht\\ntp://a.example/a"</script>                            => false
        <script>write("<img src=http&#58;//a.example/a>")</script>                => false
        <iframe srcdoc="&lt;img src=http&amp;#58;//a.example/a&gt;">              => false
        <img src="http:&#10;//a.example/a">                                       => false
        <script>u="http%3A%2F%2Fa.example";i.src=decodeURIComponent(u)</script>   => false
        <script>write(unescape("<i title=https://a.b%20style=x:url(http%3A//a.b)>"))</script> => false
        <iframe src="data:text/html,%3Cimg%20src=%22http%3A//a.example/a%22%3E">  => false
        <img src="https://a.example/p?n=A%20B&amp;u=http%3A%2F%2Fa.example">      => true
        <img src="https://a.example/p?c=%7B%22u%22%3A%22http%3A%2F%2Fa.b%22%7D">  => true
        <script>i.src="https://a.b/?r="+r()+"&u=http%3A%2F%2Fa.b";decodeURI(x)</script> => true
        <script>clickTag="${CLICK_URL}http%3A%2F%2Fa.example"</script>            => true
        <img src="data:image/svg+xml,%3Csvg%20xmlns%3Adc%3D%22http%3A%2F%2Fa.b%22%3E"> => true
        <script>write("<!DOCTYPE a SYSTEM \\"http://www.w3.org/TR/a.dtd\\">")</script> => true
        <script>ports={http:cfg.port,https:cfg.tls}</script>                      => true
        <img src="data:image/svg+xml,%3Csvg%20xmlns=%22http://www.w3.org/2000/svg%22%20d=%221.5%22"> => true
        <i style="background:url(data:image/svg+xml,%3Cg%20xmlns=%27http://a.b/c%27%3E)">   => true
        <img src="data:image/svg+xml,%3Ca%20rdf:resource=%22http://purl.org/dc%22%3E">      => true
        <script>i.src=url.replace(/^http:/,"https:")</script>                     => true
        <script>i.src=url.replace(/^http:\\/\\//i,"//")</script>                  => true
        <script>if(/http:/.test(u))u=u.replace(/http:/g,"https:")</script>        => true
        <script>show({data:1,landing:`http%3A%2F%2Fa.example`})</script>          => true
        <style>/* http://www.w3.org/TR/CSS21/visuren.html */</style>              => true
        <iframe src="data:text/html;base64,PGltZyBzcmM9aHR0cHM6Ly9hLmIvYz4=">     => true
        <iframe src="data:text/html;base64,PGltZ">                                => true
        <iframe src="data:text/html;base64,PGltZyBzcmM9aHR0cDovL2EuYi9jPg==">     => false
        <iframe src="data:text/html; charset=utf-8,<img src=http%3A//a.b/c>">     => false
        <img src="http:/g.example/a.png">                                         => false
        <img src="http://www.w3.org/Icons/valid-html401">                         => false
        <a href="http://a.example">See http://a.example</a>                       => true
        <img src="https://a.example/r?to=http://a.example">                       => true
        <svg xmlns="http://www.w3.org/2000/svg"></svg><!-- http://a.example -->   => true
        """)
    void aBannerIsSecureOnlyIfAllThatItLoadsIs(String markup, boolean secure) {
        Market market = Market.withCreative(BANNER.replace("<img src=x>", escaped(markup)));
        assertThat(market.bids(BANNER_IMP + ",'secure':1", "")).isEqualTo(secure);
        assertThat(market.bids(BANNER_IMP, "")).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
        <MediaFile><![CDATA[ http://a.example/a.mp4 ]]></MediaFile>                  => false
        <Impression>http://a.example/seen</Impression>                               => false
        <VASTAdTagURI>http://a.example/vast</VASTAdTagURI>                           => false
        <HTMLResource><![CDATA[<img src="http://a.example/a">]]></HTMLResource>      => false
        <HTMLResource><![CDATA[<a href="http://a.example">Go</a>]]></HTMLResource>   => true
        <Tracker url="http://a.example/seen"/>                                       => false
        <HTMLResource>%3Cimg src=http%3A//a.example/a%3E</HTMLResource>              => false
        <HTMLResource><![CDATA[<img src="https://a.b/?n=a%20b&u=http%3A//a.b">]]></HTMLResource> => true
        <Extension type="http://a.example/kind"/>                                    => true
        <UniversalAdId idRegistry="http://www.ad-id.org">1</UniversalAdId>           => true
        <ClickThrough><![CDATA[http://a.example]]></ClickThrough>                    => true
        """)
    void soIsAVideo(String element, boolean secure) {
        String vast = "<VAST xmlns=\"http://www.iab.com/VAST\">" + element + "</VAST>";
        Market market = Market.withCreative(VIDEO.replace("<VAST/>", escaped(vast)) + ",'secure':true");
        assertThat(market.bids(VIDEO_IMP + ",'secure':1", "")).isEqualTo(secure);
        assertThat(market.bids(VIDEO_IMP, "")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'eventtrackers':[{'event':1,'methods':[1]}]"})
    void aNativeAdCarriesTheBillingUrl(String trackers) {
        Market market = Market.withCreative(NATIVE.replace(
                "'https://acme.example/seen'",
                "'${TAMBERLANE_BILLING_URL}','https://t.example/?u=${TAMBERLANE_BILLING_URL}'"));
        assertThat(market.bids(NATIVE_IMP.formatted(trackers), "")).isTrue();
        String burl = market.firstBid().get("burl").asText();
        JsonNode ad = Market.parse(market.firstBid().get("adm").asText());
        List<String> urls = trackers.isEmpty()
                ? ad.get("imptrackers").valueStream().map(JsonNode::asText).toList()
                : ad.get("eventtrackers").findValuesAsText("url");
        assertThat(urls).containsExactly(burl, "https://t.example/?u=" + burl);
    }

    @Test
    void whatAScriptBuildsIsJudgedByTheCreativesOwnWord() {
        String banner = BANNER.replace("<img src=x>", "<script>i.src=`ht`+`tp://a.example/a`</script>");
        Market insecure = Market.withCreative(banner + ",'secure':false");
        assertThat(insecure.bids(BANNER_IMP, "")).isTrue();
        assertThat(insecure.bids(BANNER_IMP + ",'secure':1", "")).isFalse();
        assertThat(Market.withCreative(banner).bids(BANNER_IMP + ",'secure':1", ""))
                .isTrue();
    }

    @Test
    void cridDiffersWhereverTheAdDoesAndNowhereElse() {
        String nativeImp = NATIVE_IMP.formatted("");
        assertThat(List.of(
                        crid("c", "1", BANNER, BANNER_IMP),
                        crid("another", "1", BANNER, BANNER_IMP),
                        crid("c", "1", BANNER.replace("src=x", "src=y"), BANNER_IMP),
                        crid("c", "1", BANNER + ",'categories':['IAB1']", BANNER_IMP),
                        crid("c", "1", VIDEO, VIDEO_IMP),
                        crid("c", "1", VIDEO.replace("15", "20"), VIDEO_IMP),
                        crid("c", "1", NATIVE, nativeImp),
                        crid("c", "1", NATIVE.replace("Say", "Sing"), nativeImp),
                        crid("c", "1", NATIVE.replace("v=1", "v=2"), nativeImp)))
                .doesNotHaveDuplicates()
                .allMatch(crid -> crid.matches("cr-[0-9a-f]{16}"));
        assertThat(crid("c", "9", BANNER, BANNER_IMP)).isEqualTo(crid("c", "1", BANNER, BANNER_IMP));
    }

    private static String crid(String campaign, String cpm, String creative, String imp) {
        Market market = new Market().add(campaign, cpm, "", creative);
        assertThat(market.answer(imp, "")).isEqualTo(campaign);
        return market.firstBid().get("crid").asText();
    }

    private static String escaped(String markup) {
        return markup.replace("\\", "\\\\").replace("\"", "\\\"");
    }
}
