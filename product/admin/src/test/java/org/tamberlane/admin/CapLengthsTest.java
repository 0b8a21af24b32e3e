package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;

class CapLengthsTest {
    @Test
    void noWriteLengthensACapBeyondTheRetentionAndAStoredOneBarsNoCut(@TempDir Path dir) throws IOException {
        try (var api = new TestApi(dir)) {
            api.put(TestApi.campaign("old")).expect(201);
            api.put(TestApi.campaign("new")).expect(201);
            api.patch("old", caps("7d")).expect(200);
            api.commit(new TimeCommand.Configure(new BooksSettings(
                    Duration.ofMinutes(5), Duration.ofHours(1), api.shards.size(), Duration.ofDays(2))));
            api.shards.forEach(MemoryShard::catchUp);

            TestApi.Answer refusal = api.patch("new", caps("49h")).expect(400);
            assertThat(refusal.text("field")).isEqualTo("frequency_caps[0].per");
            assertThat(refusal.text("detail")).contains("win_retention of 48h");
            api.bulk("PATCH", "", caps("3d").replaceFirst("\\{", "{\"id\": \"new\", "))
                    .expect(400);
            api.call("PUT", "/v1/advertisers/acme", caps("3d")).expect(400);
            api.patch("old", caps("8d")).expect(400);

            api.patch("new", caps("48h")).expect(200);
            api.call("PUT", "/v1/advertisers/acme", caps("2d")).expect(201);
            api.patch("old", "{\"status\": \"paused\"}").expect(200);
            api.patch("old", caps("6d")).expect(200);
        }
    }

    private static String caps(String per) {
        return "{\"frequency_caps\": [{\"impressions\": 1, \"per\": \"" + per + "\"}]}";
    }
}
