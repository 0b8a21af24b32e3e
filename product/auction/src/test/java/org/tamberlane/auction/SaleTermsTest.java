package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;
import static org.tamberlane.auction.Market.VIDEO;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Floors, lengths and times hold wherever they are stated. The campaign bids $2.50. */
class SaleTermsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'video':{'mimes':['video/mp4'],'ext':{'bidfloor':5}}                            | false
            'video':{'mimes':['video/mp4'],'bidfloor':5}                                    | false
            'video':{'mimes':['video/mp4'],'ext':{'bidfloor':5},'mincpmpersec':0.01}        | false
            'video':{'mimes':['video/mp4'],'ext':{'bidfloor':1}},'bidfloor':5               | false
            'video':{'mimes':['video/mp4'],'ext':{'bidfloor':1,'bidfloorcur':'EUR'}}        | false
            'video':{'mimes':['video/mp4'],'ext':{'bidfloor':'high'}}                       | false
            'video':{'mimes':['video/mp4'],'ext':{'bidfloor':2.5,'bidfloorcur':'USD'}}      | true
            'banner':{'w':300,'h':250,'ext':{'bidfloor':5}}                                 | false
            'banner':{'format':[{'w':300,'h':250,'ext':{'bidfloor':5}}]}                    | false
            'banner':{'format':[{'w':300,'h':250,'ext':{'bidfloor':1,'bidfloorcur':'EUR'}}]} | false
            'banner':{'format':[{'w':728,'h':90,'ext':{'bidfloor':5}},{'w':300,'h':250}]}   | true
            'banner':{'w':300,'h':250},'ext':{'bidfloor':5},'bidfloor':1                    | false
            'banner':{'w':300,'h':250},'ext':{'bidfloorcur':'EUR'},'bidfloorcur':'USD'      | false
            'banner':{'w':300,'h':250},'video':{'mimes':['video/mp4'],'ext':{'bidfloor':5}} | true
            'native':{'request':{'assets':[{'id':1,'title':{}}]},'ext':{'bidfloor':5}}      | false
            'native':{'request':{'assets':[{'id':1,'title':{}}]},'ext':{'bidfloor':2}}      | true
            """)
    void theHighestFloorOfAFormatHolds(String imp, boolean bids) {
        Market market = Market.withCreative(BANNER).add("v", "2.50", "", VIDEO).add("n", "2.50", "", Market.NATIVE);

        assertThat(market.answer(imp, "")).matches(bids ? "[cvn]" : "[A-Z_]+");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            00:00:30                               | 'maxduration':15    | false
            <![CDATA[ 00:00:30.000 ]]>             | 'maxduration':15    | false
            0:01:00                                | 'rqddurs':[15]      | false
            30                                     | 'poddur':20         | false
            00:00:06                               | 'minduration':10    | false
            00:00:15</Duration><Duration>00:00:30  | 'maxduration':15    | false
            00:00:30                               | 'mincpmpersec':0.1  | false
            00:00:30                               | 'maxduration':30    | true
            00:00:15.023                           | 'rqddurs':[15]      | true
            00:00:00                               | 'minduration':10    | true
            """)
    void aVideoDeclaredAs15SecondsIsAlsoAsLongAsItsVastSays(String duration, String rule, boolean bids) {
        assertThat(lasting(duration).bids("'video':{'mimes':['video/mp4']," + rule + "}", ""))
                .isEqualTo(bids);
    }

    @Test
    void theBidStatesTheLongerDuration() {
        Market market = lasting("00:00:30");
        market.answer("'video':{'mimes':['video/mp4']}", "");

        assertThat(market.firstBid().get("dur").asInt()).isEqualTo(30);
    }

    /** The time is 11:58 on a Monday, or 1799063880000. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'dt':1799064000000                | false
            'ext':{'dt':1799064100}           | false
            'exp':121                         | false
            'dt':1799063999999                | true
            'dt':1799000000000                | true
            'exp':119                         | true
            """)
    void anAdIsShownBeforeItsFlightOrItsHoursEnd(String imp, boolean bids) {
        for (String untilNoon :
                new String[] {"'end_time':'2027-01-04T12:00:00Z'", "'targeting':{'hours_of_week':[11]}"}) {
            Market market = new Market().add("c", "1", untilNoon, BANNER);
            market.now = market.now.minusSeconds(120);

            assertThat(market.bids(BANNER_IMP + "," + imp, "")).as(untilNoon).isEqualTo(bids);
        }
    }

    private static Market lasting(String duration) {
        return Market.withCreative(VIDEO.replace("<VAST/>", "<VAST><Duration>" + duration + "</Duration></VAST>"));
    }
}
