package org.tamberlane.escrow.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;

class WindowNotesTest implements WindowNotes.Disk {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int WINDOW = Windows.covering(3_600, 3_600);

    private List<WindowNotes.Note> onDisk = List.of();
    private WindowNotes notes = new WindowNotes(0, this);
    private boolean diskFails;
    private boolean mayBid = true;

    @Override
    public List<WindowNotes.Note> inherited() {
        return onDisk;
    }

    @Override
    public CompletableFuture<Void> save(List<WindowNotes.Note> all) {
        onDisk = diskFails ? onDisk : all;
        return diskFails ? CompletableFuture.failedFuture(new IOException()) : CompletableFuture.completedFuture(null);
    }

    @Test
    void aWindowIsAdmittedOnlyOnceItIsSaved() {
        diskFails = true;
        assertThat(notes.admit(7, WINDOW)).isFalse();
        tick(1, 1_000);
        assertThat(notes.admit(7, WINDOW)).isFalse();

        diskFails = false;
        tick(1, 2_000);
        assertThat(notes.admit(7, WINDOW)).isTrue();
    }

    @Test
    void eachRestoreIsToldUntilItHasCommittedTheNote() {
        bid();
        assertThat(restart(1, 2_000)).isNull();
        for (long epoch : new long[] {2, 3}) {
            Notice notice = restart(epoch, 500);
            assertThat(notice.bid().campaign()).isEqualTo(7);
            assertThat(Windows.of(notice.bid().generation())).isEqualTo(WINDOW);
            notes.told(notice, false);
            tick(epoch, 600);
            assertThat(notes.nextToTell()).isEqualTo(notice);

            assertThat(restart(epoch, 700)).isEqualTo(notice);
            notes.told(notice, true);
            tick(epoch, 800);
            assertThat(restart(epoch, 900)).isNull();
        }
    }

    @Test
    void anIdleCampaignsNoteLastsForItsWindowAndNoLonger() {
        bid();
        tick(1, 5 * HOUR_MILLIS);
        mayBid = false;
        tick(1, 6 * HOUR_MILLIS);
        tick(1, 7 * HOUR_MILLIS);
        assertThat(onDisk).anyMatch(note -> note.campaigns().get(7));

        tick(1, 7 * HOUR_MILLIS + 60_000);
        assertThat(onDisk).noneMatch(note -> note.campaigns().get(7));
        assertThat(notes.admit(7, WINDOW)).isFalse();
    }

    private void bid() {
        var _ = notes.admit(7, WINDOW);
        tick(1, 1_000);
    }

    /** Returns what the new process has to tell. */
    private Notice restart(long epoch, long stampMillis) {
        notes = new WindowNotes(0, this);
        tick(epoch, stampMillis);
        return notes.nextToTell();
    }

    private void tick(long epoch, long stampMillis) {
        notes.tick(
                new LedgerTerms(Format.NEWEST, 1, 1_000, stampMillis, epoch, 0, 0, List.of()),
                stampMillis,
                (_, _) -> mayBid);
    }
}
