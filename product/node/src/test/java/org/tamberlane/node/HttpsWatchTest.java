package org.tamberlane.node;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.node.config.HttpsFiles;

class HttpsWatchTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCertificateIsTakenUpOnlyWhileItIsValid(boolean hasExpired, @TempDir Path dir) throws IOException {
        Path secrets = TestFleet.create(dir).resolveSibling("secrets");
        var files = new HttpsFiles("bid_https", secrets.resolve("bidder.pem"), secrets.resolve("bidder.key"));
        List<X509Certificate> used = new ArrayList<>();
        var watch = new HttpsWatch(files, (_, _) -> {});
        watch.tell((chain, _) -> used.add(chain.getFirst()));
        Files.copy(secrets.resolve("broker.pem"), files.certFile(), REPLACE_EXISTING);
        Files.copy(secrets.resolve("broker.key"), files.keyFile(), REPLACE_EXISTING);
        X509Certificate next = files.chain().getFirst();
        Instant start = next.getNotBefore().toInstant();

        watch.poll(files, hasExpired ? files.expiry().plusSeconds(1) : start.minusSeconds(1));
        assertThat(used).isEmpty();
        assertThat(watch.isRefused()).isTrue();

        watch.poll(files, start);
        watch.poll(files, start);
        assertThat(used).containsExactly(next);
        assertThat(watch.isRefused()).isFalse();
    }
}
