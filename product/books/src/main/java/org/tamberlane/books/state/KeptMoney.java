package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What the bids of wins reserved beyond their charge, while a further notice may raise their price. It is held on the
 * bid's day and in no account, so it outlasts a recall and does not cross midnight. It lapses as an account's money
 * does: when its period closes, but for what uncommitted notices claim.
 */
final class KeptMoney {
    /** Stands for all the periods that have closed. */
    private static final long CLOSED = -1;

    private static final Tag<List<Map.Entry<CampaignDay, Long>>> DOUBTED = Tag.ofList(
            1,
            (out, each) ->
                    out.number(each.getKey().campaign).number(each.getKey().day).number(each.getValue()),
            in -> Map.entry(new CampaignDay(in.index(), in.index()), in.amount()));

    private record Owner(AccountId account, int day) {
        Owner(NoticeFields notice) {
            this(new AccountId(notice.brokerLease(), notice.campaign(), notice.generation()), notice.day());
        }
    }

    private record CampaignDay(int campaign, int day) implements Comparable<CampaignDay> {
        private static final Comparator<CampaignDay> ORDER =
                Comparator.comparingInt(CampaignDay::campaign).thenComparingInt(CampaignDay::day);

        @Override
        public int compareTo(CampaignDay other) {
            return ORDER.compare(this, other);
        }
    }

    /** What many owners have in common. */
    private record Group(long brokerLease, int generation, int day) {
        static final Comparator<Group> ORDER = Comparator.comparingLong(Group::brokerLease)
                .thenComparingInt(Group::generation)
                .thenComparingInt(Group::day);

        Group(Owner owner) {
            this(owner.account.brokerLease(), owner.account.generation(), owner.day);
        }
    }

    /** It may have an amount for every account, so an amount has no object of its own. */
    private static final class Period extends Page {
        final long number;
        private final Map<Group, Int2LongOpenHashMap> nanoUsdByCampaign = new HashMap<>();

        /** The part that is for unpriced wins, whose days count the same money as doubted. */
        final SortedMap<CampaignDay, Long> doubted = new TreeMap<>();

        Period(long number) {
            this.number = number;
        }

        boolean isEmpty() {
            return nanoUsdByCampaign.isEmpty();
        }

        long get(Owner owner) {
            Int2LongOpenHashMap amounts = nanoUsdByCampaign.get(new Group(owner));
            return amounts == null ? 0 : amounts.get(owner.account.campaign());
        }

        void add(Owner owner, long nanoUsd) {
            if (nanoUsd == 0) {
                return;
            }
            beforeChange();
            var group = new Group(owner);
            Int2LongOpenHashMap amounts = nanoUsdByCampaign.computeIfAbsent(group, _ -> new Int2LongOpenHashMap(2));
            if (amounts.addTo(owner.account.campaign(), nanoUsd) == -nanoUsd) {
                amounts.remove(owner.account.campaign());
                if (amounts.isEmpty()) {
                    nanoUsdByCampaign.remove(group);
                }
            }
        }

        void addDoubted(CampaignDay day, long nanoUsd) {
            beforeChange();
            doubted.merge(day, nanoUsd, (before, more) -> before + more == 0 ? null : before + more);
        }

        /** In an order that depends only on the content. The action may change its own owner's amount. */
        void forEach(ObjLongConsumer<Owner> action) {
            for (Group group :
                    nanoUsdByCampaign.keySet().stream().sorted(Group.ORDER).toList()) {
                Int2LongOpenHashMap amounts = Objects.requireNonNull(nanoUsdByCampaign.get(group));
                int[] campaigns = amounts.keySet().toIntArray();
                Arrays.sort(campaigns);
                for (int campaign : campaigns) {
                    action.accept(
                            new Owner(new AccountId(group.brokerLease, campaign, group.generation), group.day),
                            amounts.get(campaign));
                }
            }
        }

        @Override
        protected void write(WireWriter out) {
            out.number(number)
                    .number(nanoUsdByCampaign.values().stream()
                            .mapToLong(Map::size)
                            .sum());
            forEach((owner, nanoUsd) -> {
                AccountId account = owner.account;
                out.number(account.brokerLease()).number(account.campaign()).number(account.generation());
                out.number(owner.day).number(nanoUsd);
            });
            out.tagged(DOUBTED, List.copyOf(doubted.entrySet()));
        }
    }

    private final NavigableMap<Long, Period> periods = new TreeMap<>();
    private final Timeline timeline;
    private final Claimants claimants;
    private final CampaignTable campaigns;

    KeptMoney(Timeline timeline, Claimants claimants, CampaignTable campaigns) {
        this.timeline = timeline;
        this.claimants = claimants;
        this.campaigns = campaigns;
    }

    /** Turns money that the bid's day has been charged into held money. */
    void keep(NoticeFields notice, RecordedWin win, long nanoUsd) {
        var owner = new Owner(notice);
        Period period = periodOf(notice);
        move(owner, -nanoUsd, nanoUsd);
        period.add(owner, nanoUsd);
        if (period.number == CLOSED) {
            lapse(period, owner);
        } else if (win.unpriced() && timeline.format() >= Format.DOUBTED_ONCE) {
            addDoubted(period, new CampaignDay(notice.campaign(), notice.day()), nanoUsd);
        }
    }

    /** Charges the bid's day with up to this much of what was kept, and returns how much that was. */
    long charge(NoticeFields notice, RecordedWin win, long mostNanoUsd) {
        var owner = new Owner(notice);
        Period period = periodOf(notice);
        long nanoUsd = Math.clamp(mostNanoUsd, 0, period.get(owner));
        move(owner, nanoUsd, -nanoUsd);
        period.add(owner, -nanoUsd);
        if (win.unpriced()) {
            var day = new CampaignDay(notice.campaign(), notice.day());
            addDoubted(period, day, -Math.min(nanoUsd, period.doubted.getOrDefault(day, 0L)));
        }
        return nanoUsd;
    }

    /** Whether money is kept for a win whose window is still open. */
    boolean awaitsWindow() {
        return periods.tailMap(CLOSED, false).values().stream().anyMatch(period -> !period.isEmpty());
    }

    void closeDue() {
        for (Period period : List.copyOf(periods.tailMap(CLOSED, false).values())) {
            if (!timeline.isOpen(period.number)) {
                periods.remove(period.number);
                dropDoubted(period);
                period.forEach((owner, nanoUsd) ->
                        periodOf(owner.account.generation(), period.number).add(owner, nanoUsd));
            }
        }
        Period closed = periods.get(CLOSED);
        if (closed != null) {
            closed.forEach((owner, _) -> lapse(closed, owner));
            periods.remove(CLOSED, closed.isEmpty() ? closed : null);
        }
    }

    void releaseAll() {
        periods.values().forEach(this::dropDoubted);
        periods.values().forEach(period -> period.forEach((owner, nanoUsd) -> move(owner, 0, -nanoUsd)));
        periods.clear();
    }

    /** Adds its pages to a list, and returns their count. */
    int addPagesTo(List<Page> pages) {
        pages.addAll(periods.values());
        return periods.size();
    }

    void read(SnapshotReader snapshot, int pages) throws IOException {
        for (int left = pages; left > 0; left--) {
            WireReader in = snapshot.next();
            Period period = open(in.number());
            for (int owners = in.index(); owners > 0; owners--) {
                period.add(new Owner(new AccountId(in.amount(), in.index(), in.index()), in.index()), in.amount());
            }
            in.tagged(DOUBTED).forEach(each -> period.doubted.put(each.getKey(), each.getValue()));
        }
    }

    private void dropDoubted(Period period) {
        new TreeMap<>(period.doubted).forEach((day, nanoUsd) -> addDoubted(period, day, -nanoUsd));
    }

    private void addDoubted(Period period, CampaignDay day, long nanoUsd) {
        if (nanoUsd != 0) {
            period.addDoubted(day, nanoUsd);
            CampaignBook book = Objects.requireNonNull(campaigns.get(day.campaign));
            book.beforeChange();
            book.openDay(day.day).addKeptDoubted(nanoUsd);
            book.budget.copyToSums();
        }
    }

    private void lapse(Period closed, Owner owner) {
        long lapsing = closed.get(owner) - claimants.claimedNanoUsd(owner.account);
        if (lapsing > 0) {
            move(owner, 0, -lapsing);
            closed.add(owner, -lapsing);
        }
    }

    private void move(Owner owner, long chargedNanoUsd, long heldNanoUsd) {
        if (heldNanoUsd != 0) {
            CampaignBook book = Objects.requireNonNull(campaigns.get(owner.account.campaign()));
            book.budget.move(book.openDay(owner.day), chargedNanoUsd, heldNanoUsd);
            if (Windows.isLong(owner.account.generation())) {
                book.openDay(owner.day).keptLongNanoUsd += heldNanoUsd;
            }
        }
    }

    private Period periodOf(NoticeFields notice) {
        return periodOf(
                notice.generation(), Periods.lapsingWith(notice.generation(), Timeline.periodOf(notice.stampMillis())));
    }

    private Period periodOf(int generation, long period) {
        return open(timeline.isOpen(generation, period) ? period : CLOSED);
    }

    private Period open(long period) {
        return periods.computeIfAbsent(period, Period::new);
    }
}
