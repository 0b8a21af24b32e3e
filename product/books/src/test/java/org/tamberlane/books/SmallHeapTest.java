package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.wire.Format;

/** Before the upgrade, wins without their multiplier stay in memory. At an object each, these would take 150 MB. */
class SmallHeapTest {
    private static final int BATCH = 2_000;
    private static final int WINS = 1_000 * BATCH;

    @Test
    void booksOfFormat5WithManySuchWinsStartAgainAndUpgrade(@TempDir Path folder) throws Exception {
        Path output = folder.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallHeapTest.class.getName(),
                        folder.resolve("snapshot").toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();

        int status = process.waitFor();

        assertThat(status).as(Files.readString(output)).isZero();
    }

    public static void main(String[] arguments) throws IOException {
        var story = new Story(WINS + 1, Format.KEPT_FOR_CORRECTIONS);
        Story.Holder holder = story.holder().want(WINS + 1);
        Bid first = holder.bid();
        story.notify(withoutMultiplier(first));
        for (int done = 0; done < WINS; done += BATCH) {
            List<Notice> wins = Stream.generate(holder::bid)
                    .limit(BATCH)
                    .map(SmallHeapTest::withoutMultiplier)
                    .toList();
            story.apply(new NoticeCommand.Settle("broker", new Notices(0, 1, wins)));
            story.wins.clear();
            story.pass(200, holder);
        }

        Path snapshot = Path.of(arguments[0]);
        try (OutputStream out = Files.newOutputStream(snapshot)) {
            story.books.capture().writeTo(out);
        }
        story.books = new Books();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(snapshot))) {
            story.books = Books.read(in, story.history);
        }
        story.upgrade();
        story.win(first, 0.5);

        assertThat(story.charged()).isEqualTo(WINS / 4.0 + 0.5);
    }

    private static Notice withoutMultiplier(Bid bid) {
        return new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, DOLLAR / 4, 0);
    }
}
