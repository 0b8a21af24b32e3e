package org.tamberlane.admin.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class Http10BodyTest {
    @Test
    void aBatchThatComesAfterTheHandlerHasFailedStartsNoAnswer() throws IOException {
        List<Long> heads = new ArrayList<>();
        var body = new Http10Body(length -> {
            heads.add(length);
            return OutputStream.nullOutputStream();
        });
        body.write(1);
        body.discard();

        assertThatIOException().isThrownBy(() -> body.write(2));
        assertThat(heads).isEmpty();
    }
}
