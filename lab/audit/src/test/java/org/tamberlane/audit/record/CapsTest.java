package org.tamberlane.audit.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.summary.Answers;
import org.tamberlane.exchange.Json;

class CapsTest {
    private static final long SECOND = 1_000_000;

    @Test
    void aBidOffendsOnlyWhileEarlierWinsSurelyCount() throws IOException {
        assertThat(offences("a", "ann", 5)).isOne();
        assertThat(offences("b", "ann", 5)).isOne();
        assertThat(offences("a", "ann", 3)).isZero();
        assertThat(offences("a", "ann", 61)).isZero();
        assertThat(offences("a", "bob", 5)).isZero();
        assertThat(offences("a", "", 5)).isOne();
        assertThat(offences("b", "", 5)).isZero();
    }

    /** After a win of a's for Ann, which counts from the fourth second. */
    private static long offences(String campaign, String user, long second) throws IOException {
        var caps = new Caps();
        caps.addGroup(json("{'id':'o','advertiser':'x','frequency_caps':[{'impressions':1,'per':'1m'}]}"));
        caps.addCampaign(json("{'id':'a','order':'o'}"));
        caps.addCampaign(json("{'id':'b','order':'o','unknown_users':'bid'}"));
        var win = new Caps.Made("1", "a", "ann", 0, 0);
        win.noticed = SECOND;
        win.counts = 4 * SECOND;
        var answers = new Answers();
        caps.judge(List.of(win, new Caps.Made("2", campaign, user, second * SECOND, second * SECOND)), answers);
        return answers.bidsPastCap.count;
    }

    private static JsonNode json(String text) throws IOException {
        return Json.MAPPER.readTree(text.replace('\'', '"'));
    }
}
