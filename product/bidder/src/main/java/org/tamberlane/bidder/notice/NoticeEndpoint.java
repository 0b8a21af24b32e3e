package org.tamberlane.bidder.notice;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.log.AuctionLines;
import org.tamberlane.bidder.metrics.ExchangeMeters;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.http.Answers;
import org.tamberlane.http.RequestHandler.Kind;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;

/** Takes one thread's win and loss notices, and answers each once the ledger has. */
public final class NoticeEndpoint {
    private static final Answer NOT_OURS = Answer.error(403, "not a token of ours");
    private static final Answer GONE = Answer.error(410, "the bid is past the horizon, or a restore lost its campaign");
    private static final Answer SPOOLED = Answer.error(503, "not yet saved; try again");
    private static final Answer UNSAVED = Answer.error(503, "not saved; try again");

    private final List<NoticeCommitter> committersByShard;
    private final Keeper keeper;
    private final NoticeCommitter.Sender winSender;
    private final NoticeCommitter.Sender lossSender;
    private final Predicate<NoticeFields> isPastWindow;
    private final LongSupplier clockCorrectionMillis;
    private final Surplus surplus;
    private final Meters meters;
    private final Function<String, ExchangeMeters> newMeters;
    private final Map<String, ExchangeMeters> metersByExchange = new HashMap<>();
    private @Nullable AuctionLines log;

    public NoticeEndpoint(
            List<NoticeCommitter> committersByShard,
            Keeper keeper,
            Answers answers,
            Predicate<NoticeFields> isPastWindow,
            LongSupplier clockCorrectionMillis,
            Meters meters) {
        // One kind of list, whoever calls, keeps the code that the rehearsal compiled.
        this.committersByShard = new ArrayList<>(committersByShard);
        this.keeper = keeper;
        winSender = senderOf(NoticeUrls.WIN, answers);
        lossSender = senderOf(NoticeUrls.LOSS, answers);
        this.isPastWindow = isPastWindow;
        surplus = new Surplus(isPastWindow);
        this.clockCorrectionMillis = clockCorrectionMillis;
        this.meters = meters;
        newMeters = meters::forExchange;
    }

    private NoticeCommitter.Sender senderOf(String kind, Answers answers) {
        return (ticket, outcome) -> answers.give(ticket, count(kind, outcome));
    }

    public Kind handle(Target target, NoticeUrls urls, Responder responder) {
        NoticeOutcome atOnce = urls.read(target, System.currentTimeMillis());
        NoticeFields notice = urls.notice();
        if (atOnce != null || notice.shard() >= committersByShard.size()) {
            // A bidder with too few shards in its fleet file stops as soon as the ledger says so.
            responder.send(
                    count(target.kind(), atOnce == null || atOnce == NoticeOutcome.UNSAVED ? keep(target) : atOnce));
            return atOnce == NoticeOutcome.NOT_OURS ? Kind.KEYLESS : Kind.PATIENT;
        }

        if (notice.get(BidField.USER) != 0) {
            notice.correctTime(clockCorrectionMillis.getAsLong());
        }
        if (!notice.isLoss()) {
            metersByExchange
                    .computeIfAbsent(notice.exchange(), newMeters)
                    .countWin(isPastWindow.test(notice), notice.kind() == Notice.Kind.UNPRICED_WIN);
        }
        NoticeCommitter committer = committersByShard.get(notice.shard());
        boolean isSurplus = surplus.includes(notice, committer);
        committer.submit(notice, isSurplus, notice.isLoss() ? lossSender : winSender, responder.defer());
        if (responder.isShortOfPlaces()) {
            // Answers leave in order, so a slow one of any shard keeps the places of all behind it.
            committersByShard.forEach(NoticeCommitter::answerOldest);
        }
        if (log != null) {
            log.notice(notice, target);
        }
        return isSurplus ? Kind.SURPLUS : Kind.PATIENT;
    }

    /** For a notice that can't be read or placed yet. A loss would free no money by the time that it could. */
    private NoticeOutcome keep(Target target) {
        long wallMillis = System.currentTimeMillis() + clockCorrectionMillis.getAsLong();
        return target.kind().equals(NoticeUrls.WIN)
                ? keeper.keep(Unverified.ofWin(target, wallMillis))
                : NoticeOutcome.UNSAVED;
    }

    public boolean isOurs(Target target, NoticeUrls urls) {
        return urls.read(target, 0) != NoticeOutcome.NOT_OURS;
    }

    /** False while further notices should wait in their sockets. */
    public boolean hasRoom() {
        for (int shard = 0; shard < committersByShard.size(); shard++) {
            if (committersByShard.get(shard).isFull()) {
                return false;
            }
        }
        return true;
    }

    private Answer count(String kind, NoticeOutcome outcome) {
        meters.countNotice(kind, outcome);
        return switch (outcome) {
            case SAVED, NOT_BILLABLE -> Answer.NO_CONTENT;
            case NOT_OURS -> NOT_OURS;
            case GONE, TOO_MANY -> GONE;
            case SPOOLED -> SPOOLED;
            case UNSAVED -> UNSAVED;
        };
    }

    public void logTo(@Nullable AuctionLines lines) {
        log = lines;
    }
}
