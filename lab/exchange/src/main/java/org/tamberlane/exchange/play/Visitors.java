package org.tamberlane.exchange.play;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.net.Call;
import org.tamberlane.exchange.net.Pool;
import org.tamberlane.exchange.net.ResponseHead;
import org.tamberlane.exchange.net.Sockets;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.NoticeUrl;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Visit;
import org.tamberlane.exchange.workload.Dice;

/**
 * One lane's visitors, who click on some ads that have won, and may then buy once or twice. Every call goes to any bidder, and
 * some are sent twice. A click is never retried, and a conversion always is.
 */
final class Visitors {
    private static final Pattern CLICK_URL = Pattern.compile("https?://[^\"]+/click/[\\w-]+");
    private static final Pattern CLICK_ID = Pattern.compile("click_id=([\\w-]+)");
    private static final long MOST_DELAY_MICROS = 2_000_000;
    private static final long RETRY_MICROS = 500_000;
    private static final long PATIENCE_MICROS = 15_000_000;
    private static final int CONNECTIONS = 64;
    private static final long CENT_NANO_USD = 10_000_000;

    private final double clickShare;
    private final List<Target> targets;
    private final List<Pool> pools = new ArrayList<>();
    private final Path file;
    private final Dice dice;
    private final PriorityQueue<Attempt> scheduled =
            new PriorityQueue<>(Comparator.comparingLong(each -> each.dueMicros));
    private int open;

    Visitors(Plan plan, Sockets sockets, Path file, Dice dice) {
        clickShare = plan.workload.clickShare();
        targets = plan.targets;
        this.file = file;
        this.dice = dice;
        for (int i = 0; clickShare > 0 && i < targets.size(); i++) {
            pools.add(targets.get(i).pool(sockets, new Pool.Limits(0, CONNECTIONS, 1, PATIENCE_MICROS)));
        }
    }

    void see(Bid bid, String adm, long nowMicros) {
        if (clickShare == 0 || !dice.chance(clickShare)) {
            return;
        }
        Matcher link = CLICK_URL.matcher(adm);
        if (link.find()) {
            schedule(
                    new Visit(bid.id(), bid.campaign(), bid.creative(), "", 0, 0),
                    NoticeUrl.path(link.group()),
                    nowMicros);
        }
    }

    void sendDue(long nowMicros) {
        while (!scheduled.isEmpty() && scheduled.element().dueMicros <= nowMicros) {
            Attempt attempt = scheduled.remove();
            open++;
            pools.get(attempt.target).submit(attempt, nowMicros);
        }
    }

    List<Pool> pools() {
        return pools;
    }

    boolean isIdle() {
        return open == 0 && scheduled.isEmpty();
    }

    private void schedule(Visit visit, String path, long nowMicros) {
        for (int copies = dice.chance(0.25) ? 2 : 1; copies > 0; copies--) {
            scheduled.add(new Attempt(visit, path, nowMicros + dice.below((int) MOST_DELAY_MICROS)));
        }
    }

    /** Which ones a bid has depends on its id alone, so that a second click repeats them. */
    private void land(Visit click, String page, long nowMicros) {
        Matcher id = CLICK_ID.matcher(page);
        int hash = click.bidId().hashCode() & Integer.MAX_VALUE;
        for (int order = id.find() ? hash % 4 - 1 : 0; order > 0; order--) {
            long nanoUsd = (hash / 4 % 10_000 + order) * CENT_NANO_USD;
            var conversion = new Visit(click.bidId(), click.campaign(), click.creative(), "order-" + order, nanoUsd, 0);
            schedule(
                    conversion,
                    "/conversion/%s?ref=%s&value=%s"
                            .formatted(
                                    id.group(1),
                                    conversion.ref(),
                                    BigDecimal.valueOf(nanoUsd, 9).toPlainString()),
                    nowMicros);
        }
    }

    private void record(Visit visit, int status) {
        var ended =
                new Visit(visit.bidId(), visit.campaign(), visit.creative(), visit.ref(), visit.valueNanoUsd(), status);
        try {
            Files.writeString(
                    file,
                    Json.MAPPER.writeValueAsString(ended) + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Attempt extends Call {
        private final Visit visit;
        private final String path;
        private final int target = dice.below(targets.size());
        private final long dueMicros;

        Attempt(Visit visit, String path, long dueMicros) {
            this.visit = visit;
            this.path = path;
            this.dueMicros = dueMicros;
        }

        @Override
        protected long sendByMicros() {
            return dueMicros + MOST_DELAY_MICROS;
        }

        @Override
        protected void write(Text out) {
            out.add("GET ").add(path).add(" HTTP/1.1\r\nHost: ");
            out.add(targets.get(target).address().getHostString()).add("\r\n\r\n");
        }

        @Override
        protected void answered(ResponseHead head, byte[] bytes, long kernelMicros) {
            if (head.status() == 302) {
                land(visit, head.location(bytes), kernelMicros);
            }
            end(head.status(), kernelMicros);
        }

        @Override
        protected void failed(int status, long nowMicros) {
            end(status, nowMicros);
        }

        private void end(int status, long nowMicros) {
            open--;
            record(visit, status);
            if (!visit.ref().isEmpty() && (status < 200 || status >= 500)) {
                scheduled.add(new Attempt(visit, path, nowMicros + RETRY_MICROS));
            }
        }
    }
}
