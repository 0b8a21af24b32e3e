package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.json.CampaignJson;

class CampaignCodecTest {
    private final Campaign campaign = CampaignJson.read(Samples.everyField());
    private final byte[] bytes = CampaignCodec.encode(campaign);

    @Test
    void keepsEveryField() {
        assertThat(CampaignCodec.decodeCampaign(bytes)).isEqualTo(campaign);
        assertThat(CampaignCodec.decodeOffer(CampaignCodec.encode(campaign.offer())))
                .isEqualTo(campaign.offer());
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
