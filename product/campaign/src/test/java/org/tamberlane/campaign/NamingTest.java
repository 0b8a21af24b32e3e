package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.codec.GroupCodec;

class NamingTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "plain", "3:a", "été", "5 €", "签签签签签签签签", "签签签签签签签签😀", "😀"})
    void anyTextComesBackAsItWas(String text) {
        var named = new Naming(text, List.of(text));
        var labelled = new Naming(null, List.of(text, text));

        assertThat(named.name()).isEqualTo(text);
        assertThat(named.labels()).containsExactly(text);
        assertThat(labelled.name()).isNull();
        assertThat(labelled.labels()).containsExactly(text, text);
        assertThat(GroupCodec.decodeNaming(GroupCodec.encode(named)))
                .isEqualTo(named)
                .isNotEqualTo(labelled);
    }
}
