package org.tamberlane.books.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.command.UserCommand.AddMembers;
import org.tamberlane.books.command.UserCommand.SetAudience;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.wire.Format;

class UserBookTest {
    private Books books = new Books();

    @Test
    void aListReplacesTheOldOneOnlyWhenItIsWhole() throws IOException {
        apply(page(1, 0, 10, 11), set(1, 1, 0), page(2, 1, 22), set(2, 2, 0));
        assertThat(members()).containsExactly(10, 11);

        apply(page(3, 1, 32), page(3, 0, 30), page(3, 0, 30));
        assertThat(members()).containsExactly(10, 11);
        apply(set(3, 2, 0), set(3, 2, 0), set(1, 1, 0), page(3, 2, 33));
        assertThat(members()).containsExactly(30, 32);
        assertThat(users().members()).isEqualTo(2);
    }

    @Test
    void anErasureReachesEveryUploadThatBeganBeforeIt() throws IOException {
        apply(page(1, 0, 10, 11), set(1, 1, 0), new UserCommand.Erase(List.of(new Erasure(10, 2), new Erasure(10, 2))));
        assertThat(members()).containsExactly(11);
        assertThat(users().erasures().after(0)).containsExactly(new Erasure(10, 2));

        apply(page(2, 0, 10, 12), set(2, 1, 0));
        assertThat(members()).containsExactly(12);
        apply(page(3, 0, 10), set(3, 1, 0));
        assertThat(members()).containsExactly(10);
    }

    @Test
    void listsAndAbandonedUploadsExpireByLedgerTime() throws IOException {
        apply(page(1, 0, 10), set(1, 1, 100_000), page(2, 0, 20));
        users().expire(99_999);
        assertThat(members()).containsExactly(10);
        assertThat(users().members()).isEqualTo(1);

        users().expire(100_000);
        assertThat(members()).isEmpty();
        assertThat(users().members()).isZero();
    }

    @Test
    void aLateRemovalLeavesANewerList() throws IOException {
        apply(page(2, 0, 20), set(2, 1, 0), new UserCommand.RemoveAudience("a", 1));
        assertThat(members()).containsExactly(20);
        apply(new UserCommand.RemoveAudience("a", 2));
        assertThat(users().audiences()).isEmpty();
    }

    /** Each goes through the log's bytes, and the books through a snapshot. */
    private void apply(Command... commands) throws IOException {
        for (Command command : commands) {
            assertThat(books.apply(CommandCodec.encode(new LogEntry(Format.NEWEST, List.of(command))), new WinRows()))
                    .containsExactly(Result.DONE);
            var snapshot = new ByteArrayOutputStream();
            books.capture().writeTo(snapshot);
            books = Books.read(new ByteArrayInputStream(snapshot.toByteArray()));
        }
    }

    /** Its upload began at the time that is the list's number. */
    private static AddMembers page(long list, int page, long... users) {
        return new AddMembers(new Members(list, list, page, users));
    }

    private static SetAudience set(long list, int pages, long ttlMillis) {
        return new SetAudience("a", list, pages, ttlMillis, 0);
    }

    private UserBook users() {
        return books.state().users();
    }

    private long[] members() {
        return users().pagesOf(users().audience("a").orElseThrow().list()).stream()
                .flatMapToLong(page -> LongStream.of(page.users()))
                .toArray();
    }
}
