package org.tamberlane.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;

/** A fleet that keeps users. */
final class TestUsers {
    static final String KEY = "the-key-under-which-these-tests-hash-ids";

    static final String FLEET = TestApi.FLEET + """
            user_key_file: user-key
            profiles: [{name: profiles, region: east, host: 127.0.0.1}]
            """;

    private TestUsers() {}

    /** Its profiles node has each erasure at once. */
    static TestApi api(Path dir) throws IOException {
        TestApi api = api(dir, Format.NEWEST);
        copy(api, Long.MAX_VALUE);
        return api;
    }

    static void copy(TestApi api, long erasures) {
        api.shards.getFirst().commit(new UserCommand.ErasuresCopied("east", erasures, List.of("east")));
    }

    static TestApi api(Path dir, int format) throws IOException {
        return api(dir, format, FLEET);
    }

    static TestApi api(Path dir, int format, String fleet) throws IOException {
        Files.writeString(dir.resolve("user-key"), KEY);
        var api = new TestApi(dir, new Admission(), fleet, format);
        vote(api, KEY);
        return api;
    }

    /** As the majority of the ledger nodes. */
    static void vote(TestApi api, String key) {
        report(api, key, TestApi.START.toEpochMilli());
    }

    static void report(TestApi api, String key, long millis) {
        api.commit(new TimeCommand.WallTime(
                "ledger",
                new ClockReading(millis, 1, millis),
                0,
                List.of("ledger"),
                null,
                KeyPins.NONE,
                new UserHasher(key).fingerprint()));
    }
}
