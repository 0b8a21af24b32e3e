package org.tamberlane.campaign.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class AddedFieldTest {
    private static byte[] write(List<String> added) {
        var out = new ByteSink(0);
        out.putText("group");
        out.putAdded(AddedField.SEATS, added, List.of(), ByteSink::putTexts);
        out.putTexts(List.of("next group"));
        return out.toBytes();
    }

    @Test
    void comesBackWhetherOrNotItIsSet() {
        for (List<String> added : List.of(List.<String>of(), List.of("new"))) {
            var in = new ByteSource(write(added));

            assertThat(in.getText()).isEqualTo("group");
            assertThat(in.getAdded(AddedField.WEIGHT, 0, ByteSource::getInt)).isZero();
            assertThat(in.getAdded(AddedField.SEATS, List.of(), ByteSource::getTexts))
                    .isEqualTo(added);
            assertThat(in.getTexts()).containsExactly("next group");
        }
    }

    @Test
    void aBuildThatLacksItReadsOnlyCampaignsThatDoWithout() {
        var without = new ByteSource(write(List.of()));
        without.getText();
        assertThat(without.getTexts()).containsExactly("next group");

        var with = new ByteSource(write(List.of("new")));
        with.getText();
        assertThatIllegalArgumentException().isThrownBy(with::getTexts).withMessageContaining("this version lacks");
    }

    @Test
    void aLaterFieldHasANumberOfItsOwn() {
        AddedField[] all = AddedField.values();
        for (int i = AddedField.USERS.ordinal() + 1; i < all.length; i++) {
            assertThat(all[i].number).as("%s", all[i]).isBetween(all[i - 1].number + 1, 127);
        }
        assertThat(all[all.length - 1].number).isLessThan(ByteSink.ADDED);
    }
}
