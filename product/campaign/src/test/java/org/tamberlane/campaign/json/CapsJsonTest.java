package org.tamberlane.campaign.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;

class CapsJsonTest {
    private static final String RULES = "'frequency_caps':[{'impressions':3,'per':'24h'}],'unknown_users':'bid',"
            + "'targeting':{'hours_of_week':[1],'audiences':['a'],'blocked_audiences':['b']}";

    @Test
    void theRulesSurviveBytesJsonAndPatchesOfOtherFields() {
        Campaign campaign = campaign(RULES);
        UserRules rules = new UserRules(
                List.of("a"), List.of("b"), List.of(new FrequencyCap(3, "24h", "")), UserRules.Unknown.BID);
        PackedCampaign packed = CampaignCodec.decodeCampaign(CampaignCodec.encode(PackedCampaign.of(campaign)));

        assertThat(CampaignJson.read(CampaignJson.write(packed.unpack()))).isEqualTo(campaign);
        for (String patch : List.of("{'bid_cpm':'3'}", "{'targeting':{'countries':['USA']}}", "{'status':'paused'}")) {
            assertThat(rulesAfter(packed, patch)).isEqualTo(rules);
        }
        assertThat(rulesAfter(packed, "{'targeting':null}").caps()).isEqualTo(rules.caps());
        assertThat(rulesAfter(packed, "{'frequency_caps':null}"))
                .isEqualTo(rules.withCaps(List.of(), UserRules.Unknown.BID));
    }

    @Test
    void aCapThatCouldNotBeEnforcedIsRefused() {
        for (String cap : List.of(
                "'impressions':0,'per':'1h'",
                "'impressions':1001,'per':'1h'",
                "'impressions':1",
                "'impressions':1,'per':'9s'",
                "'impressions':1,'per':'721h'",
                "'impressions':1,'per':'999999999d'",
                "'impressions':1,'per':60",
                "'impressions':1,'per':'lifetime'",
                "'impressions':1,'per':'1h','strict':true")) {
            assertThatThrownBy(() -> campaign("'frequency_caps':[{" + cap + "}]"))
                    .as(cap)
                    .isInstanceOf(InvalidFieldException.class)
                    .hasMessageContaining("frequency_caps[0]");
        }
        assertThatThrownBy(() -> campaign("'bid_modifiers':[{'factor':2,'targeting':{'audiences':['a']}}]"))
                .hasMessageContaining("audiences");
    }

    private static UserRules rulesAfter(PackedCampaign campaign, String patch) {
        return CampaignCodec.decodeUserRules(CampaignJson.patch(campaign, Json.parseObject(patch.replace('\'', '"')))
                .offer());
    }

    private static Campaign campaign(String fields) {
        return CampaignJson.parse(("{'id':'c','advertiser':'acme','daily_budget':'1','bid_cpm':'2'," + fields
                        + ",'creatives':[{'id':'ad','type':'banner','sizes':['1x1'],'markup':'<b>ad</b>','domain':'acme.example'}]}")
                .replace('\'', '"'));
    }
}
