package org.tamberlane.escrow.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TagTest {
    private static final Tag<Long> AMOUNT = Tag.ofLong(1);
    private static final Tag<String> NAME = Tag.ofText(2);
    private static final Tag<List<Long>> AMOUNTS =
            Tag.ofList(127, (out, amount) -> out.tagged(AMOUNT, amount), in -> in.tagged(AMOUNT));

    @Test
    void aReaderFindsTheTagsThatItKnowsAndPassesOverTheRest() {
        String name = "n".repeat(300);
        byte[] bytes = record(out ->
                        out.number(5).tagged(AMOUNT, -7L).tagged(NAME, name).tagged(AMOUNTS, List.of(0L, 3L)))
                .number(9)
                .toBytes();
        var in = new WireReader(bytes);

        in.recordInto(fields -> {
            assertThat(fields.number()).isEqualTo(5);
            assertThat(fields.tagged(AMOUNTS)).containsExactly(0L, 3L);
            assertThat(fields.tagged(AMOUNT)).isEqualTo(-7);
            assertThat(fields.tagged(Tag.ofFlag(3))).isFalse();
            assertThat(fields.tagged(NAME)).isEqualTo(name);
        });
        assertThat(in.number()).isEqualTo(9);
    }

    @Test
    void anAbsentValueTakesNoBytesAndNeitherDoesAnyBeforeTheUpgrade() {
        byte[] plain = new WireWriter().number(5).toBytes();

        assertThat(new WireWriter().number(5).tagged(AMOUNT, 0L).toBytes()).isEqualTo(plain);
        assertThat(new WireWriter().inFormat(8).number(5).tagged(AMOUNT, 1L).toBytes())
                .isEqualTo(plain);
    }

    @Test
    void aTagIsNeverTakenForAFieldThatWasLeftOut() {
        for (int tag = 1; tag <= 127; tag++) {
            assertThat(new WireReader(
                                    new WireWriter().tagged(Tag.ofLong(tag), 1L).toBytes())
                            .more())
                    .isFalse();
        }
        for (long number = 0; number < 1 << 15; number++) {
            assertThat(new WireReader(new WireWriter()
                                    .number(number)
                                    .number(0)
                                    .number(0)
                                    .toBytes())
                            .more())
                    .isTrue();
        }
    }

    @Test
    void misuseFailsEvenWhileTheValuesAreAbsent() {
        assertThatThrownBy(() -> record(out -> out.tagged(NAME, "").tagged(AMOUNT, 0L)))
                .hasMessageContaining("must rise");
        assertThatThrownBy(() -> record(out -> out.tagged(AMOUNT, 0L).tagged(Tag.ofFlag(1), false)))
                .hasMessageContaining("must rise");
        assertThatThrownBy(() -> record(out -> out.tagged(AMOUNT, 0L).number(1)))
                .hasMessageContaining("must end their record");
        assertThatThrownBy(() -> new WireWriter().tagged(AMOUNT, 0L).number(1).toBytes())
                .hasMessageContaining("must end their record");
        assertThatThrownBy(() -> new WireReader(new WireWriter().number(1).toBytes()).tagged(AMOUNT))
                .hasMessageContaining("another kind of field is left");
    }

    private static WireWriter record(Consumer<WireWriter> fields) {
        return new WireWriter().record(fields, (out, _) -> fields.accept(out));
    }
}
