package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

class CampaignCodecTest {
    private final Campaign campaign = CampaignJson.read(Samples.everyField());
    private final byte[] bytes = CampaignCodec.encode(PackedCampaign.of(campaign));

    @Test
    void keepsEveryField() {
        assertThat(CampaignCodec.decodeCampaign(bytes)).isEqualTo(PackedCampaign.of(campaign));
        assertThat(CampaignCodec.decodeCampaign(bytes).unpack()).isEqualTo(campaign);
        assertThat(CampaignCodec.decodeOffer(CampaignCodec.encode(campaign.offer())))
                .isEqualTo(campaign.offer());
    }

    @Test
    void writesTheBytesOfTheFirstRelease() throws IOException {
        try (InputStream released = getClass().getResourceAsStream("every-field.v1.base64")) {
            assertThat(bytes).isEqualTo(Base64.getMimeDecoder().decode(released.readAllBytes()));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{\"daily_budget\": 1, \"total_budget\": null, \"status\": \"active\"}",
                "{\"bid_cpm\": 9, \"time_zone\": \"UTC\", \"start_time\": null}",
                "{\"targeting\": {\"cities\": null, \"deals\": [\"d2\"]}}",
                "{\"targeting\": null}",
                """
                {"creatives": [{"id": "b", "type": "banner", "sizes": ["1x1"], "markup": "m", "domain": "a.example"}]}"""
            })
    void aPatchOfThePackedFormEqualsAPatchOfTheWholeJson(String patch) {
        Campaign expected = CampaignJson.read(Json.merge(Samples.everyField(), Json.parseObject(patch)));

        assertThat(CampaignJson.patch(PackedCampaign.of(campaign), Json.parseObject(patch)))
                .isEqualTo(PackedCampaign.of(expected));
    }

    @Test
    void refusesAnyOtherLength() {
        for (int length = 0; length <= bytes.length + 1; length++) {
            byte[] other = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThatIllegalArgumentException().isThrownBy(() -> CampaignCodec.decodeCampaign(other));
            }
        }
    }

    @Test
    void refusesAnotherFormat() {
        bytes[0] = 2;
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CampaignCodec.decodeCampaign(bytes))
                .withMessage("unknown campaign format 2");
    }
}
