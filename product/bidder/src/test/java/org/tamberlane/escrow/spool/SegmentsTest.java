package org.tamberlane.escrow.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;
import org.tamberlane.bidder.notice.DiskFiles;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.WinSums;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;

class SegmentsTest {
    @TempDir
    Path dataDir;

    @Test
    void segmentsAreAppendedToReadAndRemovedInAnyOrder() throws IOException {
        var spool = open();
        spool.get(1).append(List.of(List.of(win(1))));
        spool.get(2).append(List.of(List.of(win(3))));
        spool.get(1).append(List.of(List.of(win(2))));

        assertThat(spool.get(2).read()).containsExactly(win(3));
        spool.remove(2);
        assertThat(spool.get(1).read()).containsExactly(win(1), win(2));
        spool.remove(1);

        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
        assertThat(spool.bytes()).isZero();
    }

    @Test
    void aNewSegmentComesAfterThoseThatWereInherited() throws IOException {
        var first = open();
        first.get(7).append(List.of(List.of(win(1))));
        open().get(2).append(List.of(List.of(win(2))));

        var third = open();

        assertThat(third.inherited()).isEqualTo(2);
        assertThat(List.of(third.get(1).read(), third.get(2).read())).containsExactly(List.of(win(1)), List.of(win(2)));
    }

    @Test
    void aWinWithFeesHasARecordOfItsOwnThatStopsNoEarlierRelease() throws IOException {
        Notice withFees = new NoticeFields()
                .set(win(2))
                .setFees(new Fees(1_000, 0).packed())
                .notice();
        open().get(1).append(List.of(List.of(win(1), withFees, win(3))));

        ByteBuffer all = new DiskFiles().readAll(file());
        byte[] first = SpoolRecords.payloadAt(all, 0);
        byte[] second = SpoolRecords.payloadAt(all, SpoolRecords.HEADER_BYTES + first.length);
        assertThat(SpoolRecords.winsIn(first)).containsExactly(win(1), win(3));
        assertThat(SpoolRecords.winsIn(second))
                .extracting(win -> win.bid().fees())
                .containsExactly(withFees.bid().fees());
        assertThat(List.of(first, second)).allMatch(record -> new WireReader(record).number() <= Format.OLDEST_LIVE);
        assertThat(open().get(1).unread()).as("its sums are whole").isNotNull();
    }

    @Test
    void damageToOneRecordCostsNoOther() throws IOException {
        open().get(1).append(List.of(List.of(win(1)), List.of(win(2)), List.of(win(3))));
        byte[] sound = Files.readAllBytes(file());
        int record = sound.length / 3;

        for (int at = record; at < 2 * record; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 0x10;
            assertThat(reopen(flipped)).containsExactly(win(1), win(3));
            assertThat(reopen(Arrays.copyOf(sound, at))).containsExactly(win(1));
        }

        var spool = open();
        spool.get(1).read();
        spool.remove(1);
        assertThat(Path.of(file() + ".damaged")).exists();
    }

    @Test
    void aSegmentWhoseFileCannotBeLookedAtIsNeitherEmptyNorLost() throws IOException {
        Path folder = dataDir.resolve("notices-0");
        Path away = dataDir.resolve("away");
        var spool = open();
        spool.get(1).append(List.of(List.of(win(1))));
        Files.move(folder, away);
        Files.createSymbolicLink(folder, folder); // Each look-up fails, as on a failing disk.
        assertThatThrownBy(() -> spool.get(1).append(List.of(List.of(win(2))))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> spool.get(1).read()).isInstanceOf(IOException.class);

        Files.delete(folder);
        Files.move(away, folder);

        assertThat(spool.get(1).read()).containsExactly(win(1));
    }

    @Test
    void aSegmentThatIsMovedAwayIsPassedOverAndOneThatShrinksIsDamaged() throws IOException {
        Path away = dataDir.resolve("away");
        var spool = open();
        spool.get(1).append(List.of(List.of(win(1)), List.of(win(2))));
        Files.delete(copy());
        Files.move(file(), away);
        assertThat(spool.get(1).read()).isEmpty();
        Files.move(away, file());
        spool.remove(1);
        assertThat(spool.bytes()).isZero();

        spool = open();
        byte[] whole = Files.readAllBytes(file());
        Files.write(file(), Arrays.copyOf(whole, whole.length / 2));
        assertThat(spool.get(1).read()).containsExactly(win(1));
        spool.remove(1);
        assertThat(Path.of(file() + ".damaged")).exists();
    }

    @Test
    void aSectorThatKeepsFailingHoldsBackOnlyItsOwnRecordsAndOnlyUntilItCanBeRead() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(SegmentsTest::win).toList();
        open().get(1).append(wins.stream().map(List::of).toList());
        var spool = open(new BadSector(Set.of(".spool", ".damaged", ".copy")));

        for (int attempt = 1; attempt < Segment.MOST_FAILED_READS; attempt++) {
            assertThatThrownBy(() -> spool.get(1).read()).isInstanceOf(IOException.class);
        }
        List<Notice> forwarded = new ArrayList<>(spool.get(1).read());
        assertThat(forwarded).hasSizeBetween(300, 399).isSubsetOf(wins).contains(wins.getFirst(), wins.getLast());
        assertThat(spool.get(1).unread().bytes())
                .hasSize((wins.size() - forwarded.size())
                        * WinSums.of(List.of(win(1))).bytes().length);
        assertThat(spool.remove(1)).isFalse();
        assertThat(spool.get(1).isMended()).isFalse();
        assertThat(spool.bytes()).isEqualTo(Files.size(Path.of(file() + ".4096-8192.damaged")));

        var restarted = open();
        forwarded.addAll(restarted.get(1).read());
        assertThat(forwarded).containsExactlyInAnyOrderElementsOf(wins);
        assertThat(restarted.remove(1)).isTrue();
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aSectorThatIsLostForGoodLosesNoWin() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(SegmentsTest::win).toList();
        open().get(1).append(wins.stream().map(List::of).toList());
        byte[] bytes = Files.readAllBytes(file());
        Arrays.fill(bytes, 4096, 8192, (byte) 0);
        Files.write(file(), bytes);

        List<Notice> read = open().get(1).read();

        assertThat(read).isEqualTo(wins);
    }

    @Test
    void norDoOneOfTheFileAndAnotherOfItsCopy() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(SegmentsTest::win).toList();
        var first = open();
        first.get(1).append(wins.subList(0, 100).stream().map(List::of).toList());
        first.get(1).append(wins.subList(100, 400).stream().map(List::of).toList());
        byte[] bytes = Files.readAllBytes(copy());
        Arrays.fill(bytes, 12_288, 16_384, (byte) 0);
        Files.write(copy(), bytes);
        var spool = open(new BadSector(Set.of(".spool")));

        assertThat(spool.get(1).read()).isEqualTo(wins);
        assertThat(spool.remove(1)).isTrue();
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aCopyStandsInForAFileThatHasGone() throws IOException {
        var spool = open();
        spool.get(1).append(List.of(List.of(win(1))));
        Files.delete(file());
        assertThat(spool.get(1).read()).containsExactly(win(1));

        var restarted = open();
        assertThat(restarted.get(1).read()).containsExactly(win(1));
        restarted.remove(1);
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aFileWithoutACopyGetsOneWhenItIsRead() throws IOException {
        open().get(1).append(List.of(List.of(win(1))));
        Files.delete(copy());

        open().get(1).read();

        assertThat(copy()).hasSameBinaryContentAs(file());
    }

    @Test
    void whatUnreadWinsHaveReservedIsKnownOnlyFromSumsThatAreComplete() throws IOException {
        Path sums = dataDir.resolve("notices-0/000000000000000001.sums");
        var first = open();
        first.get(1).append(List.of(List.of(win(1), win(2))));
        byte[] earlier = Files.readAllBytes(sums);

        var restarted = open();
        assertThat(restarted.get(1).unread().bytes())
                .isEqualTo(WinSums.of(List.of(win(1), win(2))).bytes());
        restarted.get(1).read();
        assertThat(restarted.get(1).unread().isEmpty()).isTrue();

        first.get(1).append(List.of(List.of(win(3))));
        Files.write(sums, earlier);
        assertThat(open().get(1).unread()).isNull();
    }

    @Test
    void aDeadSectorThatTheCopyCoversDoesNotKeepATornFileForEver() throws IOException {
        List<Notice> wins = IntStream.range(0, 400).mapToObj(SegmentsTest::win).toList();
        open().get(1).append(wins.stream().map(List::of).toList());
        Files.write(file(), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
        var spool = open(new BadSector(Set.of(".spool")));

        assertThat(spool.get(1).read()).isEqualTo(wins);
        assertThat(spool.remove(1)).isTrue();
    }

    @Test
    void refusedWinsOutlastASectorAndAreGivenUpWithTheirFile() throws IOException {
        new RefusedWins(folder(new DiskFiles()), new SplittableRandom(1), _ -> {}).keep(List.of(win(1)));
        Path file = new DiskFiles().list(dataDir.resolve("notices-0")).getFirst();
        Files.write(file, new byte[Math.toIntExact(Files.size(file))]);

        var spool = open();
        assertThat(spool.get(spool.refused().getFirst()).read()).containsExactly(win(1));

        Files.delete(file);
        assertThat(open().inherited()).isZero();
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    /** The second block of each file with such a name fails. */
    private static final class BadSector extends DiskFiles {
        private final Set<String> suffixes;

        BadSector(Set<String> suffixes) {
            this.suffixes = suffixes;
        }

        @Override
        public void read(Path file, ByteBuffer into, long position) throws IOException {
            boolean touches = position <= 4096 && position + into.remaining() > 4096;
            if (touches && suffixes.stream().anyMatch(file.toString()::endsWith)) {
                throw new IOException("Input/output error");
            }
            super.read(file, into, position);
        }
    }

    private static Notice win(long number) {
        var bid = new Bid(0, 7, 1, 20_000, 9, 0, number, 5, 2_500_000, 1_000_000, 6, "plain", "c", "r", "i");
        return new Notice(Notice.Kind.WIN, bid, 1_000, 8);
    }

    private Segments open() throws IOException {
        return open(new DiskFiles());
    }

    private Segments open(SpoolFiles files) throws IOException {
        return new Segments(folder(files));
    }

    private SpoolFolder folder(SpoolFiles files) throws IOException {
        return new SpoolFolder(0, dataDir, files, NOPLogger.NOP_LOGGER);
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
        return open().get(1).read();
    }
}
