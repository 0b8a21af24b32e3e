package org.tamberlane.admin.finance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.GroupId;

class WinCursorTest {
    private final Rows shard = new Rows();
    private final List<Shard> shards = List.of(shard);

    /** A win log of which only the row numbers matter. */
    private static final class Rows implements Shard {
        final Books books = new Books();
        final NavigableSet<Long> rows = new TreeSet<>(List.of(0L, 1L, 100L, 200L));

        @Override
        public EditPosition position() {
            return read(books -> books.state().editPosition());
        }

        @Override
        public OptionalLong winsExpiredUntilMillis() {
            throw new UnsupportedOperationException();
        }

        @Override
        public int bulkCredit() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Result submit(Command command) {
            return books.apply(List.of(command), _ -> {}).getFirst();
        }

        @Override
        public EmbargoedEdit embargo(GroupId group) {
            throw new UnsupportedOperationException();
        }

        @Override
        public EmbargoedEdit embargo(String campaignId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void catchUpOrRefuse() {}

        @Override
        public boolean hearsLeader() {
            return true;
        }

        @Override
        public void catchUp() {}

        @Override
        public <T> T read(Function<Books, T> query) {
            return query.apply(books);
        }

        @Override
        @SuppressWarnings("NullAway")
        public void scanWins(long fromRow, WinVisitor visitor) throws IOException {
            for (long row : rows.tailSet(fromRow)) {
                visitor.visit(row, null);
            }
        }
    }

    @Test
    void aCursorIsRefusedOnceWinsAfterItHaveExpired() throws IOException {
        shard.rows.headSet(100L).clear();

        assertThatThrownBy(() -> resume("w1_1")).hasMessageContaining("win_retention");
        assertThat(resume("w1_101")).isEqualTo(101);
        assertThat(resume(cursorAt(WinCursor.first(shards).nextRow(0)))).isEqualTo(100);
    }

    @Test
    void aCursorOfOtherBooksIsRefused() {
        for (String cursor : List.of("w2_other_101", "w1_150", "w1_301")) {
            assertThatThrownBy(() -> resume(cursor)).as(cursor).hasMessageContaining("this ledger lacks");
        }
    }

    @Test
    void aCursorOutlivesARestoreOnlyIfTheBackupHadAllThatItPassed() throws IOException {
        String covered = cursorAt(101);
        String pastBackup = cursorAt(201);

        shard.submit(new EpochCommand.Restore(1_799_064_000_000L, 200));

        assertThat(cursorAt(101)).isEqualTo(covered);
        assertThat(resume(covered)).isEqualTo(101);
        assertThatThrownBy(() -> resume(pastBackup)).hasMessageContaining("restored");
        assertThat(resume(cursorAt(201))).isEqualTo(201);
    }

    private String cursorAt(long nextRow) throws IOException {
        return WinCursor.first(shards).textFor(0).apply(nextRow);
    }

    private long resume(String cursor) throws IOException {
        return WinCursor.resuming(WinCursor.Given.parse(cursor, 1), shards, shards)
                .nextRow(0);
    }
}
