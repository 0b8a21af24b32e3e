package org.tamberlane.bidder.notice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.bidder.notice.Samples.win;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.WinSums;

class SpoolTest {
    @TempDir
    Path dataDir;

    @Test
    void segmentsAreAppendedToReadAndRemovedInAnyOrder() throws IOException {
        var spool = new Spool(0, dataDir);
        spool.append(1, List.of(List.of(win(1))));
        spool.append(2, List.of(List.of(win(3))));
        spool.append(1, List.of(List.of(win(2))));

        assertThat(spool.read(2)).containsExactly(win(3));
        spool.remove(2);
        assertThat(spool.read(1)).containsExactly(win(1), win(2));
        spool.remove(1);

        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
        assertThat(spool.bytes()).isZero();
    }

    @Test
    void aNewSegmentComesAfterThoseThatWereInherited() throws IOException {
        var first = new Spool(0, dataDir);
        first.append(7, List.of(List.of(win(1))));
        new Spool(0, dataDir).append(2, List.of(List.of(win(2))));

        var third = new Spool(0, dataDir);

        assertThat(third.inherited()).isEqualTo(2);
        assertThat(List.of(third.read(1), third.read(2))).containsExactly(List.of(win(1)), List.of(win(2)));
    }

    @Test
    void damageToOneRecordCostsNoOther() throws IOException {
        new Spool(0, dataDir).append(1, List.of(List.of(win(1)), List.of(win(2)), List.of(win(3))));
        byte[] sound = Files.readAllBytes(file());
        int record = sound.length / 3;

        for (int at = record; at < 2 * record; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 0x10;
            assertThat(reopen(flipped)).containsExactly(win(1), win(3));
            assertThat(reopen(Arrays.copyOf(sound, at))).containsExactly(win(1));
        }

        var spool = new Spool(0, dataDir);
        spool.read(1);
        spool.remove(1);
        assertThat(Path.of(file() + ".damaged")).exists();
    }

    @Test
    void aSegmentWhoseFileCannotBeLookedAtIsNeitherEmptyNorLost() throws IOException {
        Path folder = dataDir.resolve("notices-0");
        Path away = dataDir.resolve("away");
        var spool = new Spool(0, dataDir);
        spool.append(1, List.of(List.of(win(1))));
        Files.move(folder, away);
        Files.createSymbolicLink(folder, folder); // Each look-up fails, as on a failing disk.
        assertThatThrownBy(() -> spool.append(1, List.of(List.of(win(2))))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> spool.read(1)).isInstanceOf(IOException.class);

        Files.delete(folder);
        Files.move(away, folder);

        assertThat(spool.read(1)).containsExactly(win(1));
    }

    @Test
    void aSegmentThatIsMovedAwayIsPassedOverAndOneThatShrinksIsDamaged() throws IOException {
        Path away = dataDir.resolve("away");
        var spool = new Spool(0, dataDir);
        spool.append(1, List.of(List.of(win(1)), List.of(win(2))));
        Files.delete(copy());
        Files.move(file(), away);
        assertThat(spool.read(1)).isEmpty();
        Files.move(away, file());
        spool.remove(1);
        assertThat(spool.bytes()).isZero();

        spool = new Spool(0, dataDir);
        byte[] whole = Files.readAllBytes(file());
        Files.write(file(), Arrays.copyOf(whole, whole.length / 2));
        assertThat(spool.read(1)).containsExactly(win(1));
        spool.remove(1);
        assertThat(Path.of(file() + ".damaged")).exists();
    }

    @Test
    void aSectorThatKeepsFailingHoldsBackOnlyItsOwnRecordsAndOnlyUntilItCanBeRead() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(Samples::win).toList();
        new Spool(0, dataDir).append(1, wins.stream().map(List::of).toList());
        var spool = new Spool(0, dataDir, (file, block, at) -> {
            if (at == 4096) {
                throw new IOException("Input/output error");
            }
            return file.read(block, at);
        });

        for (int attempt = 1; attempt < Spool.MOST_FAILED_READS; attempt++) {
            assertThatThrownBy(() -> spool.read(1)).isInstanceOf(IOException.class);
        }
        List<Notice> forwarded = new ArrayList<>(spool.read(1));
        assertThat(forwarded).hasSizeBetween(300, 399).isSubsetOf(wins).contains(wins.getFirst(), wins.getLast());
        assertThat(spool.unread(1).bytes())
                .hasSize((wins.size() - forwarded.size())
                        * WinSums.of(List.of(win(1))).bytes().length);
        assertThat(spool.remove(1)).isFalse();
        assertThat(spool.isMended(1)).isFalse();
        assertThat(spool.bytes()).isEqualTo(Files.size(Path.of(file() + ".4096-8192.damaged")));

        var restarted = new Spool(0, dataDir);
        forwarded.addAll(restarted.read(1));
        assertThat(forwarded).containsExactlyInAnyOrderElementsOf(wins);
        assertThat(restarted.remove(1)).isTrue();
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aSectorThatIsLostForGoodLosesNoWin() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(Samples::win).toList();
        new Spool(0, dataDir).append(1, wins.stream().map(List::of).toList());
        byte[] bytes = Files.readAllBytes(file());
        Arrays.fill(bytes, 4096, 8192, (byte) 0);
        Files.write(file(), bytes);

        List<Notice> read = new Spool(0, dataDir).read(1);

        assertThat(read).isEqualTo(wins);
    }

    @Test
    void norDoOneOfTheFileAndAnotherOfItsCopy() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(Samples::win).toList();
        var first = new Spool(0, dataDir);
        first.append(1, wins.subList(0, 100).stream().map(List::of).toList());
        first.append(1, wins.subList(100, 400).stream().map(List::of).toList());
        byte[] bytes = Files.readAllBytes(copy());
        Arrays.fill(bytes, 12_288, 16_384, (byte) 0);
        Files.write(copy(), bytes);
        var failures = new AtomicInteger();
        var spool = new Spool(0, dataDir, (file, block, at) -> {
            if (at == 4096 && failures.getAndIncrement() == 0) {
                throw new IOException("Input/output error");
            }
            return file.read(block, at);
        });

        assertThat(spool.read(1)).isEqualTo(wins);
        assertThat(spool.remove(1)).isTrue();
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aCopyStandsInForAFileThatHasGone() throws IOException {
        var spool = new Spool(0, dataDir);
        spool.append(1, List.of(List.of(win(1))));
        Files.delete(file());
        assertThat(spool.read(1)).containsExactly(win(1));

        var restarted = new Spool(0, dataDir);
        assertThat(restarted.read(1)).containsExactly(win(1));
        restarted.remove(1);
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aFileWithoutACopyGetsOneWhenItIsRead() throws IOException {
        new Spool(0, dataDir).append(1, List.of(List.of(win(1))));
        Files.delete(copy());

        new Spool(0, dataDir).read(1);

        assertThat(copy()).hasSameBinaryContentAs(file());
    }

    @Test
    void whatUnreadWinsHaveReservedIsKnownOnlyFromSumsThatAreComplete() throws IOException {
        Path sums = dataDir.resolve("notices-0/000000000000000001.sums");
        var first = new Spool(0, dataDir);
        first.append(1, List.of(List.of(win(1), win(2))));
        byte[] earlier = Files.readAllBytes(sums);

        var restarted = new Spool(0, dataDir);
        assertThat(restarted.unread(1).bytes())
                .isEqualTo(WinSums.of(List.of(win(1), win(2))).bytes());
        restarted.read(1);
        assertThat(restarted.unread(1).isEmpty()).isTrue();

        first.append(1, List.of(List.of(win(3))));
        Files.write(sums, earlier);
        assertThat(new Spool(0, dataDir).unread(1)).isNull();
    }

    private Path copy() {
        return dataDir.resolve("notices-0/000000000000000001.copy");
    }

    private Path file() {
        return dataDir.resolve("notices-0/000000000000000001.spool");
    }

    private List<Notice> reopen(byte[] content) throws IOException {
        Files.write(file(), content);
        Files.write(copy(), content);
        return new Spool(0, dataDir).read(1);
    }
}
