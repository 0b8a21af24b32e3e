package org.tamberlane.bidder.url;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.meaning.ClickDomains;
import org.tamberlane.escrow.wire.TextRange;

class BrowserInputTest {
    private static final byte[] DOMAINS =
            ClickDomains.digests(CampaignJson.parse("""
        {"id": "c", "advertiser": "a", "daily_budget": "1", "bid_cpm": "1", "creatives": [{"id": "b", "type": "banner",
         "sizes": ["1x1"], "markup": "m", "domain": "Acme.example", "click_domains": ["ads.server.example", "bücher.example", "straße.example", "www.only.example"]}]}""").offer().creatives().getFirst());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        https://acme.example                             | https://acme.example
        HTTP://Shop.ACME.example.:8080/a?b=%26&c=d+e;f   | HTTP://Shop.ACME.example.:8080/a?b=%26&c=d+e;f
        https%3A%2F%2Facme.example%2F%3Fa%3D%2526%23top  | https://acme.example/?a=%26#top
        https%253a%252f%252fads.server.example%252f      | https://ads.server.example/
        https:%2F%2Facme.example                         | https://acme.example
        https://xn--bcher-kva.example?to=x               | https://xn--bcher-kva.example?to=x
        https%3A//acme.example/%0D%0ASet-Cookie:%20%C3%A9 | https://acme.example/%0D%0ASet-Cookie:%20%C3%A9
        https://xn--strae-oqa.example/                   | https://xn--strae-oqa.example/
        https://stra%C3%9Fe.example/a                    | https://xn--strae-oqa.example/a
        https%3A%2F%2Fwww.stra%C3%9Fe.example            | https://www.xn--strae-oqa.example
        https%3A%2F%2Facme.example%2Fsale&visitor=1      | https://acme.example/sale
        https%3A//acme.example/?a=1&b=2                  | https://acme.example/?a=1&b=2
        https://www.only.example                         | https://www.only.example
        https://only.example                             |
        https://strasse.example/                         |
        https://evil.example%EF%BC%8F.acme.example/      |
        https://server.example/                          |
        https://notacme.example/                         |
        https://acme.example.evil.example/               |
        https://acme.example@evil.example/               |
        https://acme.example:1@evil.example/             |
        https://evil.example\\.acme.example/             |
        https://evil.example%2F.acme.example/            |
        https://evil.example#.acme.example/              |
        https://evil.example/?https://acme.example       |
        https:///acme.example                            |
        //acme.example                                   |
        javascript://acme.example/%0Aalert(1)            |
        ""                                               |
        """)
    void aClickLeadsOnlyWithinTheCreativesDomains(String appended, @Nullable String destination) {
        assertThat(Destinations.within(new TextRange().set(DOMAINS, 0, DOMAINS.length), "/click/T?to=" + appended))
                .isEqualTo(destination);
        assertThat(Destinations.within(
                        new TextRange().set(DOMAINS, 0, DOMAINS.length), "/click/T?auto=1&to=" + appended))
                .isEqualTo(destination);
        assertThat(Destinations.within(new TextRange(), "/click/T?to=" + appended))
                .isNull();
    }

    @Test
    void aPublicSuffixAsTheDomainOpensNoRedirect() {
        byte[] domains =
                ClickDomains.digests(CampaignJson.parse("""
            {"id": "c", "advertiser": "a", "daily_budget": "1", "bid_cpm": "1", "creatives": [{"id": "b", "type": "banner",
             "sizes": ["1x1"], "markup": "m", "domain": "Co.uk", "click_domains": ["acme.co.uk"]}]}""").offer().creatives().getFirst());
        TextRange allowed = new TextRange().set(domains, 0, domains.length);
        assertThat(Destinations.within(allowed, "/click/T?to=https://other.co.uk/"))
                .isNull();
        assertThat(Destinations.within(allowed, "/click/T?to=https://acme.co.uk/"))
                .isEqualTo("https://acme.co.uk/");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        ``                                  | ``                  | ``    | 0
        ?ref=&value=                        | ``                  | ``    | 0
        ?ref=a%20b&value=19.99              | ``                  | a b   | 19990000000
        ?value=.5&amp;ref=a+b&href=x        | ``                  | a b   | 500000000
        ?value=19.990000000000002           | {}                  | ``    | 19990000000
        ?ref=a%26b%3D5                      | ``                  | a&b=5 | 0
        /?ref=ref:1&x=b;href=c?d&0.25       | ``                  | ref:1 | 0
        ?value=5&currency=usd&cur=&ref_id=9 | ``                  | ``    | 5000000000
        ?u=https%3A%2F%2Fa.example%3Fref%3Dx | items%5B0%5D=a+b&cb= | ``  | 0
        ?value=5&recur=1&cur_page=2         | ``                  | ``    | 5000000000
        ?cb=1                               | ref=7&value=1000000000 | 7  | 1000000000000000000
        """)
    void aConversionIsReadFromTheQueryOrAForm(String query, String body, String ref, long nanoUsd) {
        assertThat(ConversionTerms.read("/conversion/ID" + query, body)).isEqualTo(new ConversionTerms(ref, nanoUsd));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        ?value=-1                  | ``           | value must be
        ?value=1,50                | ``           | value must be
        ?value=NaN                 | ``           | value must be
        ?value=1e999999999         | ``           | value must be
        ?value=1000000000.01       | ``           | value must be
        ?value=5;ref=a             | ``           | value must be
        ?value=1                   | value=2      | value is given twice
        ?ref=a&ref=b               | ``           | ref is given twice
        %3Fref%3Da%26value%3D20    | ``           | question mark
        %3fvalue=5?cb=1            | ``           | question mark
        ;value=5                   | ``           | question mark
        %26value%3D5               | ``           | question mark
        ??value=5                  | ``           | ampersand
        ?ref=a;value=5             | ``           | ampersand
        ?ref=a?value=5             | ``           | ampersand
        ?ref=a&#038;value=5        | ``           | ampersand
        ?cb=1;REF=a                | ``           | ampersand
        ``                         | ref=a;value=5 | ampersand
        ?Value=5                   | ``           | lower case
        ?value=5&amp;Ref=a         | ``           | lower case
        &value=5                   | ``           | question mark
        ``                         | {"value": 5} | go in the query
        ``                         | {"amount": 5} | go in the query
        ``                         | <value>5</value> | go in the query
        ?ref=a                     | 19.99        | go in the query
        /value/5                   | ``           | question mark
        /ref=a                     | ``           | question mark
        ?ref=a%26value%3D20        | ``           | ampersand
        ?ref=a%2526value%253D20    | ``           | ampersand
        ?ref%3Da%26value%3D20      | ``           | ampersand
        ?ref=a\\u0026value=20      | ``           | ampersand
        ?ref=a&amp%3Bvalue=20      | ``           | ampersand
        ?ref=a&%20value=20         | ``           | ampersand
        ?ref=a&value%20=20         | ``           | ampersand
        ?ref=a&value:20            | ``           | ampersand
        ?cd[value]=20              | ``           | ampersand
        ?data={%22value%22:20}     | ``           | ampersand
        ?u=http%3A%2F%2Fa%26value%3D2 | ``        | ampersand
        ?cb=1%26currency%3DJPY     | ``           | ampersand
        ?value=15000&currency=JPY  | ``           | currency must be USD
        ?value=5&cur=EUR           | ``           | currency must be USD
        ?value=5&curr_code=JPY     | ``           | currency must be USD
        ?value=5&order.ccy=JPY     | ``           | currency must be USD
        ?value=5&currency[code]=JPY | ``          | ampersand
        ?value%5Bamount%5D=20      | ``           | ampersand
        ?value=5                   | CurrencyCode=GBP | currency must be USD
        """)
    void anUnclearConversionIsRefusedWithItsCause(String query, String body, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ConversionTerms.read("/conversion/ID" + query, body))
                .withMessageContaining(cause);
    }
}
