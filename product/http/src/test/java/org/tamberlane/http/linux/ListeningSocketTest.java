package org.tamberlane.http.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListeningSocketTest {
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "0.0.0.0"})
    void withoutPrivilegesItKeepsItsQueueAndTakesNoMore(String host) throws IOException {
        ListeningSocket listener = ListeningSocket.open(new InetSocketAddress(host, 0));
        var address = new InetSocketAddress("127.0.0.1", listener.address().getPort());
        try (var early = new Socket();
                var late = new Socket()) {
            early.connect(address);

            assertThat(listener.dropAlmostEveryPacket()).isTrue();

            assertThatThrownBy(() -> late.connect(address, 300)).isInstanceOf(SocketTimeoutException.class);
            int accepted = Libc.accept(listener.fd());
            assertThat(accepted).isNotNegative();
            Libc.close(accepted);
            assertThat(listener.isQueueEmpty()).isTrue();
        } finally {
            Libc.close(listener.fd());
        }
    }
}
