package org.tamberlane.admin.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DownloadTest {
    @Test
    void keepsTheOrderWhenALaterBatchIsReadyFirst() throws IOException {
        var secondIsPrinted = new CompletableFuture<Boolean>();
        var out = new ByteArrayOutputStream();
        var download = new Download<Integer>(out, 2, (rows, text) -> {
            if (rows.contains(0)) {
                secondIsPrinted.join();
            }
            print(rows, text);
            secondIsPrinted.complete(true);
        });

        addRows(download, 15);

        assertThat(out.toByteArray()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14);
    }

    @Test
    void sendsNothingAfterABatchThatFailed() {
        var out = new ByteArrayOutputStream();
        var download = new Download<Integer>(out, 2, (rows, text) -> {
            if (rows.contains(2)) {
                throw new IOException("no text");
            }
            print(rows, text);
        });

        assertThatIOException().isThrownBy(() -> addRows(download, 100)).withMessage("no text");
        assertThat(out.toByteArray()).containsExactly(0, 1);
    }

    private static void addRows(Download<Integer> download, int count) throws IOException {
        for (int row = 0; row < count; row++) {
            download.add(row);
        }
        download.finish();
    }

    private static void print(List<Integer> rows, OutputStream text) throws IOException {
        for (int row : rows) {
            text.write(row);
        }
    }
}
