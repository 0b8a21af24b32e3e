package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.TimeCommand.WallTime;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.wire.Format;

class ShardBooksTest {
    @TempDir
    private Path folder;

    @Test
    void aNodeThatAwaitsItsRestoreSaysThatItsClocksAreFromBeforeABoot() throws IOException {
        var shard = AdminEntriesTest.emptyBooks(folder);
        shard.withBooks(books -> books.apply(new LogEntry(Format.STEADY_TIME, List.of()), _ -> {}));
        var backup = new ByteArrayOutputStream();
        ShardBooks.writeHeader(backup, 0, true);
        shard.capture().books().writeTo(backup);
        shard.restore(new ByteArrayInputStream(backup.toByteArray()));
        var report = new WallTime(
                "a", new ClockReading(1_000, 1, 1), 0, List.of("a"), null, KeyPins.NONE, 0, WallTime.Taken.BEFORE_BOOT);

        assertThat(CommandCodec.decode(shard.encode(List.of(report))).commands())
                .containsExactly(report);
    }

    @Test
    void aRetentionBelowACapExpiresNoWinThatTheCapCounts() throws IOException {
        var shard = AdminEntriesTest.emptyBooks(folder);
        long nowMillis = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
        var settings = new BooksSettings(Duration.ofMinutes(5), Duration.ofHours(1), 1, Duration.ofHours(1));
        shard.apply(shard.encode(List.of(new WallTime("a", nowMillis, List.of("a"), settings), cappedFor("7d"))));
        for (int daysAgo : new int[] {6, 4, 2}) {
            shard.winLog().append(nowMillis - Duration.ofDays(daysAgo).toMillis(), new byte[1]);
        }

        shard.beginSnapshot().writeTo(new ByteArrayOutputStream());
        assertThat(shard.winLog().segments().firstOffset()).isZero();

        shard.apply(shard.encode(List.of(cappedFor("1h"))));
        shard.beginSnapshot().writeTo(new ByteArrayOutputStream());
        assertThat(shard.winLog().segments().firstOffset()).isPositive();
    }

    private static EditCommand.Edit cappedFor(String per) {
        var campaign = PackedCampaign.of(CampaignJson.parse("""
                {"id": "c", "advertiser": "acme", "daily_budget": "1", "bid_cpm": "1",
                 "frequency_caps": [{"impressions": 1, "per": "%s"}],
                 "creatives": [{"id": "ad", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}
                """.formatted(per)));
        return new EditCommand.Edit("dana", List.of(new CampaignWrite(campaign, CampaignWrite.ANY_VERSION)));
    }

    @Test
    @Timeout(120)
    void theOldBooksGoBeforeASnapshotIsReadAndNobodySeesTheGap() throws IOException {
        var shard = AdminEntriesTest.emptyBooks(folder);
        var snapshot = new ByteArrayOutputStream();
        shard.beginSnapshot().writeTo(snapshot);
        var old = new WeakReference<>(shard.withBooks(Books::state));
        var wereGone = new AtomicBoolean();

        shard.restore(new ByteArrayInputStream(snapshot.toByteArray()) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
                if (length > 0 && length >= available()) {
                    System.gc();
                    wereGone.set(old.refersTo(null));
                    assertThatThrownBy(CompletableFuture.supplyAsync(
                                    () -> shard.withBooksOrRefuse(Books::reports), Thread::startVirtualThread)::join)
                            .hasCauseInstanceOf(UnavailableException.class);
                }
                return super.read(into, offset, length);
            }
        });

        assertThat(wereGone).isTrue();
        assertThat(shard.withBooksOrRefuse(Books::reports).usage().campaigns()).isZero();
    }
}
