package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.text.Normalizer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.Json;

/** What was accepted once is accepted again, and never stands in the way of a pause. */
class StoredTextTest {
    private static final Group ORDER = Group.unlimited(GroupId.order("spring"), "acme");

    @Test
    void everyLetterThatNormalizingChangesCanFillANameThatIsReadBack() {
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .mapToObj(Character::toString)
                .filter(letter -> !letter.isBlank() && !Normalizer.isNormalized(letter, Normalizer.Form.NFC))
                .forEach(letter -> {
                    Group stored = reread(named(letter.repeat(255 / letter.length())));
                    assertThat(reread(stored)).isEqualTo(stored);
                });
    }

    @Test
    void aStoredNameThatNoWriteWouldAcceptRefusesNoPause() {
        Group stored = named("é".repeat(256));

        assertThatThrownBy(() -> reread(stored)).hasMessageContaining("longer than 255");
        assertThat(GroupJson.patch(stored, Json.MAPPER.createObjectNode().put("status", "paused")))
                .isEqualTo(stored.withLimits(Campaign.Status.PAUSED, null, null));
    }

    private static Group named(String name) {
        return ORDER.withNaming(new Naming(name, List.of()));
    }

    private static Group reread(Group group) {
        return GroupJson.read(GroupId.Kind.ORDER, GroupJson.write(group));
    }
}
