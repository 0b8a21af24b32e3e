package org.tamberlane.books.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The wins that no held money pays for, and that this shard's share of a group's budget can't cover. Another shard may have
 * the money, or be about to grant it. So such a win counts as taken, and goes on record only after a round in which every
 * shard has allowed for it.
 */
public final class DeferredWins extends Page {
    /** Any further win stays with its bidder, which offers it again. */
    private static final int MOST_WINS = 20_000;

    private static final Tag<Boolean> OF_FINAL_DAY = Tag.ofFlag(1);

    /**
     * @param days whose budgets it counts in: that of its line, and then its bid's if that is final and may pay
     * @param afterRound no round up to this one knew of it
     */
    private record Win(Notice notice, List<Integer> days, long afterRound) {
        void write(WireWriter out) {
            out.record(notice, Notice::write).number(days.getFirst()).number(afterRound);
            out.tagged(OF_FINAL_DAY, days.size() > 1);
        }

        static Win read(WireReader in) {
            Notice notice = in.record(Notice::read);
            int line = in.index();
            long afterRound = in.amount();
            return new Win(
                    notice, in.tagged(OF_FINAL_DAY) ? List.of(line, notice.bid().day()) : List.of(line), afterRound);
        }

        long nanoUsd() {
            return countedNanoUsd(new NoticeFields().set(notice));
        }
    }

    private final SequencedMap<BidKey, Win> wins = new LinkedHashMap<>();
    private final IntFunction<CampaignBook> campaigns;
    private long totalNanoUsd;

    /** The one that a round is offering to the books again. */
    private @Nullable Win concluded;

    DeferredWins(IntFunction<CampaignBook> campaigns) {
        this.campaigns = campaigns;
    }

    /** What a notice can take from its budgets. An unpriced one takes its whole bid. */
    static long countedNanoUsd(NoticeFields notice) {
        return notice.kind() == Notice.Kind.UNPRICED_WIN ? notice.reservedNanoUsd() : RecordedWin.grossNanoUsd(notice);
    }

    /** The groups of these wins, those of the oldest first. */
    public List<GroupBook> groups() {
        return wins.values().stream()
                .flatMap(win -> campaignOf(win).groups().stream())
                .distinct()
                .toList();
    }

    /**
     * Takes a win that the shares don't cover. Returns false if a round has decided it, so that it must go on record now.
     *
     * @param unheldNanoUsd what it would be charged from free money
     */
    boolean defer(NoticeFields notice, CampaignBook book, List<Integer> days, long unheldNanoUsd) {
        if (concluded != null
                && concluded.days.containsAll(days)
                && !book.membership.isContested(days, unheldNanoUsd)) {
            return false;
        }
        if (wins.size() < MOST_WINS
                && totalNanoUsd < Day.MOST_WRITE_OFFS_NANO_USD
                && !wins.containsKey(BidKey.of(notice))) {
            long newest = book.groups().stream()
                    .mapToLong(group -> group.rounds().newest())
                    .max()
                    .orElseThrow();
            add(new Win(notice.notice(), days, newest));
        }
        return true;
    }

    /** Offers the books each win that this round allowed for in all its groups. */
    void conclude(long round, Consumer<NoticeFields> books) {
        var notice = new NoticeFields();
        try {
            for (Win win : List.copyOf(wins.values())) {
                if (win.afterRound < round
                        && campaignOf(win).groups().stream()
                                .noneMatch(group -> win.days.stream().anyMatch(group::lacksCeilingFor))) {
                    count(win, -win.nanoUsd());
                    wins.remove(BidKey.of(win.notice.bid()));
                    concluded = win;
                    books.accept(notice.set(win.notice));
                }
            }
        } finally {
            concluded = null;
        }
    }

    @Override
    protected void write(WireWriter out) {
        out.records(wins.values(), (item, win) -> win.write(item));
    }

    /** @param keep false to only parse them */
    void read(WireReader in, boolean keep) {
        List<Win> stored = in.records(Win::read);
        if (keep) {
            stored.forEach(this::add);
        }
    }

    private void add(Win win) {
        count(win, win.nanoUsd());
        wins.put(BidKey.of(win.notice.bid()), win);
    }

    private void count(Win win, long nanoUsd) {
        beforeChange();
        totalNanoUsd += nanoUsd;
        campaignOf(win).membership.defer(win.days, nanoUsd);
    }

    private CampaignBook campaignOf(Win win) {
        return campaigns.apply(win.notice.bid().campaign());
    }
}
