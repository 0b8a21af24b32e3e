package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.campaign.Counters;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The edits after which a store of users may lack wins that a cap counts, such as a {@code per} of 24 hours that becomes a week.
 * Each campaign's page has its latest growth for each key, and this is their index.
 */
public final class CapGrowths {
    private final NavigableMap<Long, Growth> byNumber = new TreeMap<>();

    /** The campaign's older wins must be filed again under a cap's key. */
    public record Growth(long number, int campaign, long key) {
        static void write(WireWriter out, Growth growth) {
            out.number(growth.number).number(growth.campaign).number(growth.key);
        }

        static Growth read(WireReader in) {
            return new Growth(in.amount(), in.index(), in.number());
        }
    }

    /** Only a later growth replaces one, so the last is always kept. */
    public long count() {
        return byNumber.isEmpty() ? 0 : byNumber.lastKey();
    }

    public List<Growth> after(long number) {
        return List.copyOf(byNumber.tailMap(number, false).values());
    }

    /** Call it before an edit that may change these campaigns' caps or orders, and run what it returns afterwards. */
    Runnable watch(List<CampaignBook> campaigns) {
        List<CampaignBook> watched =
                campaigns.stream().filter(book -> book.hasNamedWins).toList();
        List<Counters> before = watched.stream().map(CampaignBook::counters).toList();
        return () -> {
            for (int i = 0; i < watched.size(); i++) {
                CampaignBook book = watched.get(i);
                book.counters().grownSince(before.get(i)).forEach(key -> add(book, key));
            }
        };
    }

    void load(CampaignBook book) {
        book.capGrowths.forEach(growth -> byNumber.put(growth.number, growth));
    }

    private void add(CampaignBook book, long key) {
        var growth = new Growth(count() + 1, book.number(), key);
        List<Growth> latest = new ArrayList<>();
        for (Growth earlier : book.capGrowths) {
            if (earlier.key == key) {
                byNumber.remove(earlier.number);
            } else {
                latest.add(earlier);
            }
        }
        latest.add(growth);
        book.beforeChange();
        book.capGrowths = List.copyOf(latest);
        byNumber.put(growth.number, growth);
    }
}
