package org.tamberlane.exchange.play;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.LateBid;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.record.Notice.Kind;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.WorkloadSpec;

@EnabledOnOs(OS.LINUX)
@Tag("slow")
class ExchangeTest {
    private static final WorkloadSpec HALF_WIN =
            WorkloadSpec.standard(1).with("win_share", 0.5).with("max_notice_delay_seconds", 0);
    private static final Phase LOAD = Phase.of(100, Duration.ofSeconds(2));

    @TempDir
    Path record;

    private final List<Answer> answers = new ArrayList<>();
    private final List<Notice> notices = new ArrayList<>();
    private FakeBidder east;
    private FakeBidder west;

    @BeforeEach
    void start() throws IOException {
        east = new FakeBidder("east");
        west = new FakeBidder("west");
    }

    @AfterEach
    void stop() {
        east.close();
        west.close();
    }

    @Test
    void theRecordHoldsExactlyTheNoticesThatBiddersGot() throws Exception {
        play(HALF_WIN, LOAD, LOAD.withReplays(50));

        assertThat(answers).hasSizeBetween(320, 480);
        assertThat(ids(Kind.WIN, 204)).isNotEmpty().containsExactlyInAnyOrderElementsOf(wonIds());
        assertThat(ids(Kind.REPEATED_WIN, 204)).hasSizeGreaterThan(50).isSubsetOf(wonIds());
        assertThat(ids(Kind.LOSS, 204)).isNotEmpty().doesNotContainAnyElementsOf(wonIds());
        assertThat(Stream.concat(east.notices.stream(), west.notices.stream()))
                .containsExactlyInAnyOrderElementsOf(notices.stream()
                        .filter(n -> n.status() == 204)
                        .map(ExchangeTest::url)
                        .toList());
    }

    @Test
    void aRefusedWinIsRetriedInAnotherRegion() throws Exception {
        east.noticeStatus = 503;
        play(HALF_WIN.with("never_retried_share", 0), LOAD);

        assertThat(ids(Kind.WIN, 503)).isNotEmpty();
        assertThat(ids(Kind.WIN, 204)).containsExactlyInAnyOrderElementsOf(wonIds());
    }

    @Test
    void anExchangeThatNeverRetriesSendsEachWinOnce() throws Exception {
        east.noticeStatus = 503;
        west.noticeStatus = 503;
        play(HALF_WIN.with("never_retried_share", 1), LOAD);

        assertThat(ids(Kind.WIN, 503)).isNotEmpty().containsExactlyInAnyOrderElementsOf(wonIds());
    }

    @Test
    void aLateBidIsRecordedAndWinsNothing() throws Exception {
        east.bidDelayMillis = 1_000;
        play(HALF_WIN, LOAD.avoiding("west"));

        assertThat(answers).allMatch(answer -> answer.bidder().region().equals("east"));
        assertThat(answers)
                .filteredOn(answer -> answer.status() == 200)
                .hasSizeGreaterThan(50)
                .allMatch(answer -> answer.endMicros() - answer.sentMicros() >= 1_000_000);
        assertThat(wonIds()).isEmpty();

        Path named = LateBid.fileOf(record, Recording.open(record).parts().getFirst());
        List<LateBid> late = Json.MAPPER
                .readerFor(LateBid.class)
                .<LateBid>readValues(named.toFile())
                .readAll();
        assertThat(late.stream().flatMap(bid -> bid.bids().stream()))
                .containsExactlyInAnyOrderElementsOf(answers.stream()
                        .flatMap(answer -> answer.bids().stream())
                        .map(Bid::id)
                        .toList());
        assertThat(late).allSatisfy(bid -> {
            assertThat(east.callers).containsEntry(bid.bids().getFirst(), bid.generatorPort());
            assertThat(bid.bidderPort()).isEqualTo(east.target().address().getPort());
        });
    }

    @Test
    void aDeadBiddersRequestsAreRecordedAndItsNoticesGoElsewhere() throws Exception {
        // A port that is bound and not listened on refuses connections, and no other socket can take it meanwhile.
        try (var dead = new Socket()) {
            dead.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Target deadWest = west.target().at((InetSocketAddress) dead.getLocalSocketAddress());
            play(deadWest, HALF_WIN.with("other_region_share", 1).with("never_retried_share", 1), LOAD);
        }

        assertThat(answers)
                .filteredOn(answer -> answer.bidder().region().equals("west"))
                .isNotEmpty()
                .allMatch(answer -> answer.status() == Event.NOT_SENT);
        assertThat(ids(Kind.WIN, 204)).isNotEmpty().containsExactlyInAnyOrderElementsOf(wonIds());
    }

    private void play(WorkloadSpec spec, Phase... phases) throws IOException, InterruptedException {
        play(west.target(), spec, phases);
    }

    private void play(Target second, WorkloadSpec spec, Phase... phases) throws IOException, InterruptedException {
        Exchange.start(new Plan(spec, List.of(east.target(), second), record, List.of(phases)).connections(128))
                .await();
        Recording.open(record).replay((_, event) -> {
            switch (event) {
                case Answer answer -> answers.add(answer);
                case Notice notice -> notices.add(notice);
            }
        });
    }

    private List<String> wonIds() {
        return answers.stream()
                .flatMap(answer -> answer.bids().stream())
                .filter(Bid::won)
                .map(Bid::id)
                .toList();
    }

    private List<String> ids(Kind kind, int status) {
        return notices.stream()
                .filter(notice -> notice.kind() == kind && notice.status() == status)
                .map(Notice::bidId)
                .toList();
    }

    private static String url(Notice notice) {
        return notice.kind() == Kind.LOSS
                ? "/loss/" + notice.bidId() + "?reason=102"
                : "/win/" + notice.bidId() + "?price=" + BigDecimal.valueOf(notice.clearingNanoUsd(), 6);
    }
}
