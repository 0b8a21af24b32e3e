package org.tamberlane.exchange.play;

import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.tamberlane.exchange.net.Call;
import org.tamberlane.exchange.net.Pool;
import org.tamberlane.exchange.net.ResponseHead;
import org.tamberlane.exchange.net.Sockets;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.ExchangeRates;
import org.tamberlane.exchange.openrtb.NoticeUrl;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.EventWriter;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.record.Notice.Kind;
import org.tamberlane.exchange.workload.Dice;
import org.tamberlane.exchange.workload.Outcome;

/**
 * One lane's win and loss notices. A win that fails is retried in another region, if its auction retries at all; one
 * that could not even be sent always is, as behind a load balancer. A loss is sent once.
 */
final class Notices {
    private static final long PATIENCE_MICROS = 15_000_000;
    private static final long FIRST_BACKOFF_MICROS = 100_000;
    private static final int MOST_BACKOFF_DOUBLINGS = 4;
    private static final int REPLAYABLE_WINS = 1 << 16;
    private static final int LOSS_CONNECTIONS = 32;

    private final List<Target> targets;
    private final List<Pool> winPools = new ArrayList<>();
    private final List<Pool> lossPools = new ArrayList<>();
    private final EventWriter record;
    private final Dice dice;
    private final PriorityQueue<Attempt> scheduled = new PriorityQueue<>(Comparator.comparingLong(a -> a.dueMicros));
    private final List<Message> acknowledged = new ArrayList<>();
    private int open;
    private long lastFirstDueMicros;

    private record Message(Bid bid, long bidMicros, long clearingNanoUsd, String path, boolean retried) {}

    Notices(Plan plan, Sockets sockets, EventWriter record, Dice dice) {
        this.targets = plan.targets;
        this.record = record;
        this.dice = dice;
        int most = Math.ceilDiv(plan.noticeConnections, plan.lanes);
        var winLimits = new Pool.Limits(plan.noticePipeline > 1 ? most : 1, most, plan.noticePipeline, PATIENCE_MICROS);
        var lossLimits = new Pool.Limits(0, LOSS_CONNECTIONS, plan.lossPipeline, PATIENCE_MICROS);
        for (Target target : targets) {
            winPools.add(target.pool(sockets, winLimits));
            lossPools.add(target.pool(sockets, lossLimits));
        }
    }

    /** {@code bidNanos} is its price in the currency that it named, in which it is billed. */
    void won(
            Bid bid,
            long bidNanos,
            LongUnaryOperator worthNanoUsd,
            String burl,
            Outcome outcome,
            int delayMillis,
            int bidder,
            long bidMicros) {
        long billedNanos = ExchangeRates.share(
                bidNanos, outcome.clearingNanoUsd(bid.priceNanoUsd()), bid.priceNanoUsd(), RoundingMode.FLOOR);
        long clearingNanoUsd = worthNanoUsd.applyAsLong(billedNanos);
        var message = new Message(bid, bidMicros, clearingNanoUsd, NoticeUrl.win(burl, billedNanos), outcome.retried());
        scheduleFirst(Kind.WIN, message, outcome.toOtherRegion() ? elsewhere(bidder) : bidder, delayMillis);
        if (outcome.repeatDelayMillis() >= 0) {
            scheduleFirst(Kind.REPEATED_WIN, message, dice.below(targets.size()), outcome.repeatDelayMillis());
        }
    }

    void lost(Bid bid, String lurl, Outcome outcome, int bidder, long bidMicros) {
        var message = new Message(bid, bidMicros, 0, NoticeUrl.loss(lurl), false);
        scheduleFirst(Kind.LOSS, message, bidder, outcome.noticeDelayMillis());
    }

    /** Sends an acknowledged win again, to any bidder. */
    void replay(long dueMicros) {
        if (!acknowledged.isEmpty()) {
            scheduled.add(
                    new Attempt(Kind.REPEATED_WIN, dice.oneOf(acknowledged), 0, dice.below(targets.size()), dueMicros));
        }
    }

    void sendDue(long nowMicros) {
        while (!scheduled.isEmpty() && scheduled.element().dueMicros <= nowMicros) {
            Attempt attempt = scheduled.remove();
            open++;
            (attempt.kind == Kind.LOSS ? lossPools : winPools)
                    .get(attempt.target)
                    .submit(attempt, nowMicros);
        }
    }

    List<Pool> pools() {
        return Stream.concat(winPools.stream(), lossPools.stream()).toList();
    }

    boolean isIdle() {
        return open == 0 && scheduled.isEmpty();
    }

    /** After this, only retries are left. */
    long lastFirstDueMicros() {
        return lastFirstDueMicros;
    }

    private void scheduleFirst(Kind kind, Message message, int target, int delayMillis) {
        long dueMicros = message.bidMicros() + delayMillis * 1000L;
        lastFirstDueMicros = Math.max(lastFirstDueMicros, dueMicros);
        scheduled.add(new Attempt(kind, message, 0, target, dueMicros));
    }

    /** A target in another region or, where there is none, any. */
    private int elsewhere(int target) {
        int start = dice.below(targets.size());
        for (int step = 0; step < targets.size(); step++) {
            int other = (start + step) % targets.size();
            if (!targets.get(other)
                    .bidder()
                    .region()
                    .equals(targets.get(target).bidder().region())) {
                return other;
            }
        }
        return start;
    }

    private final class Attempt extends Call {
        private final Kind kind;
        private final Message message;
        private final int number;
        private final int target;
        private final long dueMicros;

        Attempt(Kind kind, Message message, int number, int target, long dueMicros) {
            this.kind = kind;
            this.message = message;
            this.number = number;
            this.target = target;
            this.dueMicros = dueMicros;
        }

        @Override
        protected long sendByMicros() {
            return dueMicros + 2_000_000;
        }

        @Override
        protected void write(Text out) {
            out.add("GET ").add(message.path()).add(" HTTP/1.1\r\nHost: ");
            out.add(targets.get(target).address().getHostString()).add("\r\n\r\n");
        }

        @Override
        protected void answered(ResponseHead head, byte[] bytes, long kernelMicros) {
            end(head.status(), kernelMicros);
        }

        @Override
        protected void failed(int status, long nowMicros) {
            end(status, nowMicros);
        }

        private void end(int status, long endMicros) {
            open--;
            Bid bid = message.bid();
            record.write(new Notice(
                    kind,
                    bid.id(),
                    bid.campaign(),
                    message.bidMicros(),
                    bid.priceNanoUsd(),
                    message.clearingNanoUsd(),
                    number,
                    targets.get(target).bidder(),
                    dueMicros,
                    sentMicros,
                    endMicros,
                    status));
            if (kind != Kind.WIN) {
                return;
            }
            if (status == 204) {
                keepForReplay();
            } else if (status == Event.NOT_SENT || (message.retried() && (status < 200 || status >= 500))) {
                long backoffMicros = FIRST_BACKOFF_MICROS << Math.min(number, MOST_BACKOFF_DOUBLINGS);
                scheduled.add(new Attempt(kind, message, number + 1, elsewhere(target), endMicros + backoffMicros));
            }
        }

        private void keepForReplay() {
            if (acknowledged.size() < REPLAYABLE_WINS) {
                acknowledged.add(message);
            } else {
                acknowledged.set(dice.below(REPLAYABLE_WINS), message);
            }
        }
    }
}
