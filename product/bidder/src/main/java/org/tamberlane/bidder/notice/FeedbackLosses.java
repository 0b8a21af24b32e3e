package org.tamberlane.bidder.notice;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.request.Feedback;
import org.tamberlane.bidder.log.AuctionLines;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.FeedbackTokens;

/** Passes on the final losses that one thread's bid requests report. Nobody waits for them, and one that is dropped only prolongs a hold. */
public final class FeedbackLosses {
    private final List<NoticeCommitter> committersByShard;
    private final IntToLongFunction epochOfShard;
    private final NoticeCommitter.Sender counter;
    private @Nullable AuctionLines log;

    public FeedbackLosses(List<NoticeCommitter> committersByShard, IntToLongFunction epochOfShard, Meters meters) {
        this.committersByShard = new ArrayList<>(committersByShard);
        this.epochOfShard = epochOfShard;
        counter = (_, outcome) -> meters.countFeedback(outcome);
    }

    public void take(Feedback feedback, String exchange, FeedbackTokens tokens) {
        long wallMillis = System.currentTimeMillis();
        for (int i = 0; i < feedback.losses(); i++) {
            NoticeFields loss =
                    tokens.verify(feedback.tokens(), i * Feedback.TOKEN_BYTES, exchange, epochOfShard, wallMillis);
            if (loss == null || loss.shard() >= committersByShard.size()) {
                counter.answer(0, NoticeOutcome.NOT_OURS);
            } else {
                if (log != null) {
                    log.feedback(loss, feedback.code(i), feedback.leastToWinNanos(i));
                }
                committersByShard.get(loss.shard()).submit(loss, counter, 0);
            }
        }
    }

    public void logTo(@Nullable AuctionLines lines) {
        log = lines;
    }
}
