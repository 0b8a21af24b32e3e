package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a VAST's own elements state its duration and protocol. */
class VastTest {
    private static final String SLOT = "'video':{'mimes':['video/mp4'],'maxduration':15,'protocols':[3]}";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<DurationMs>15000</DurationMs>",
                "<!-- <Duration>00:00:30</Duration> <Wrapper> <VAST version=`4.2`> -->",
                "<AdTitle><![CDATA[<Duration>30</Duration> <Wrapper>]]></AdTitle>",
                "<Extensions><Extension><Duration>15000</Duration><Wrapper>x</Wrapper></Extension></Extensions>",
                "<CreativeExtensions><x:Duration>30</x:Duration></CreativeExtensions>",
                "<AdParameters><duration>30</duration></AdParameters>",
                "<Error>https://a.example/?a&b</Error><!-- <Duration>30</Duration> -->",
                "<?note <Wrapper ?>"
            })
    void otherTextStatesNothing(String extra) {
        Market market = with("<VAST version=`3.0`><Ad><InLine><Linear><Duration>00:00:15</Duration></Linear>" + extra
                + "</InLine></Ad></VAST>");
        assertThat(market.bids(SLOT, "")).isTrue();
        assertThat(market.firstBid().get("dur").asInt()).isEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<VAST><Duration><!-- was 15 -->00:00:30</Duration></VAST>",
                "<VAST><Duration>00&#58;00&#58;30</Duration></VAST>",
                "<VAST a=`>` version=`4.2`/>",
                "<v:VAST xmlns:v=`urn:v`><v:Duration>00:00:30</v:Duration></v:VAST>",
                "<vast><ad><wrapper/></ad></vast>",
                "<VAST><Extensions/><Error>https://a.example/?a&b</Error><Linear><Duration>00:00:30</Duration>",
                "<VAST><Ad><Extensions></Ad><Ad><Duration>00:00:30</Duration></Ad></VAST>",
                "<VMAP><VASTAdData><![CDATA[<VAST><Duration>00:00:30</Duration></VAST>]]></VASTAdData></VMAP>",
                "<VMAP><VAST><Duration>15</Duration></VAST><a><![CDATA[<VAST version=`4.2`/>]]></a></VMAP>",
                "<VMAP><VAST><Duration>15</Duration></VAST><Extension><VAST><Wrapper/></VAST></Extension></VMAP>",
                "<VAST><InLine><Extension><Linear><Duration>00:00:30</Duration></Linear></InLine></VAST>",
                "<VAST><InLine><Duration>15</Duration><Extension><Duration>30</Duration></InLine></VAST>",
                "<VAST><InLine><AdSystem version=`1>x</AdSystem><Duration>30</Duration></InLine></VAST>",
                "<VAST><InLine><AdTitle><![CDATA[x]></AdTitle><Duration>30</Duration></InLine></VAST>",
                "<VAST><InLine><a><![CDATA[x]></a><Duration>30</Duration><a><![CDATA[x]]></a></InLine></VAST>",
                "<VAST><!-- x -><Wrapper></Wrapper></VAST>",
                "<VAST a=`1><Duration>30</Duration></VAST>",
                "<![CDATA[<VAST><Duration>00:00:30</Duration></VAST>]]>",
                "<!DOCTYPE VAST [<!ENTITY a `b`>]><VAST><Duration>00:00:30</Duration></VAST>"
            })
    void itsOwnElementsCountHoweverTheyAreWritten(String markup) {
        assertThat(with(markup).bids(SLOT, "")).isFalse();
        assertThat(with(markup).bids("'video':{'mimes':['video/mp4']}", "")).isTrue();
    }

    @Test
    void noDepthIsTooGreat() {
        assertThat(with("<VAST>" + "<a>".repeat(20_000) + "<Duration>30</Duration>")
                        .bids(SLOT, ""))
                .isFalse();
    }

    /** A backtick stands for a quotation mark. */
    private static Market with(String markup) {
        return Market.withCreative(Market.VIDEO.replace("<VAST/>", markup.replace("`", "\\'")));
    }
}
