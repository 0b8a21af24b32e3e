package org.tamberlane.escrow.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ModelFeedTest {
    private final ModelFeed feed = new ModelFeed();
    private final List<ModelPiece> added = new ArrayList<>();

    @Test
    void tenThousandSmallOrDeletedModelsTakeAFewPages() {
        IntStream.range(0, 10_000).forEach(number -> add("model-" + number, number % 2 == 0 ? 0 : 200));

        List<List<ModelPiece>> pages = pages();

        assertThat(pages.size()).isBetween(2, 10);
        assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(added);
    }

    @Test
    void aPageHoldsNoMoreThanOneFullPiece() {
        add("small", 10);
        add("full", ModelPiece.MOST_BYTES);
        add("first half", ModelPiece.MOST_BYTES / 2 + 1);
        add("second half", ModelPiece.MOST_BYTES / 2);
        add("last", 10);

        assertThat(pages()).extracting(List::size).containsExactly(1, 1, 1, 2);
    }

    private void add(String name, int bytes) {
        added.add(new ModelPiece(added.size() + 1L, name, 0, 1, new byte[bytes]));
        feed.add(added.getLast());
    }

    private List<List<ModelPiece>> pages() {
        List<List<ModelPiece>> pages = new ArrayList<>();
        for (long after = 0;
                after < added.size();
                after = pages.getLast().getLast().sequence()) {
            pages.add(feed.answer(new DefinitionMessage.FetchPiece(0, after)).pieces());
        }
        return pages;
    }
}
