package org.tamberlane.campaign.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlainImagesTest {
    private static final List<String> TAGS = List.of(
            "<a href=\"https://x.example/?a=1&b=2\" target=\"_blank\">",
            "</a>",
            "<div style=\"margin:0\">",
            "</div>",
            "<p>",
            "</p>",
            "<br/>",
            "</br>",
            "\n",
            "<img src=\"https://x.example/a.png\" alt=\"<img src='b.gif'>\">",
            "<img width=\"1\" src=\" https://x.example/a.gif?c=1&d=.png\" />",
            "<img src=\"a.jpg ?x\">",
            "<img src=\"https://x.example/view\" src=\"b.png\">");

    private static final List<String> SPOILERS = List.of(
            "\"",
            "'",
            "<",
            ">",
            "/",
            " ",
            "=",
            "&",
            "&#46;",
            "&quest;",
            "(",
            "&#40;",
            "?",
            "\0",
            "\r",
            "x",
            "X",
            "set",
            "<!--",
            " srcset=\"a\"",
            "<body>",
            "<textarea>",
            "<image src=\"a.gif\">",
            "\u00a0");

    @Test
    void whatItReadsIsWhatTheParserReads() {
        var random = new SplittableRandom(1);
        int plain = 0;
        for (int run = 0; run < 20_000; run++) {
            var markup = new StringBuilder();
            random.ints(random.nextInt(1, 5), 0, TAGS.size()).forEach(tag -> markup.append(TAGS.get(tag)));
            for (int left = random.nextInt(3); left > 0; left--) {
                markup.insert(random.nextInt(markup.length() + 1), SPOILERS.get(random.nextInt(SPOILERS.size())));
            }
            Optional<List<String>> sources = PlainImages.sources(markup.toString(), BannerMarkup.AROUND_IMAGES);
            if (sources.isPresent()) {
                plain++;
                assertThat(BannerMarkup.typesOf(sources.get()))
                        .as(markup::toString)
                        .isEqualTo(BannerMarkup.typesOf(BannerMarkup.parsedSources(markup.toString())));
            }
        }
        assertThat(plain).isBetween(5_000, 15_000);
    }
}
