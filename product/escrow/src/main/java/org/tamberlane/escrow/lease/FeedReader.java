package org.tamberlane.escrow.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.ModelPiece;
import org.tamberlane.escrow.message.Outbox;

/**
 * Fetches definitions or pieces of models in pages, until it has the newest one that it has been told of. Where a page
 * starts is known only from the one before. So a reader that is far behind, on a quick link, cuts the sequences that it
 * lacks into <em>stripes</em>, and has a page of each under way. Items are still handed on in order.
 */
public final class FeedReader<T> {
    private static final long RETRY_NANOS = 1_000 * Terms.NANOS_PER_MILLI;
    private static final long AFTER_EMPTY_PAGE_NANOS = 30 * Terms.NANOS_PER_MILLI;

    /** A page that takes longer shows that the link or the sender has no room for more. */
    private static final long QUICK_NANOS = 500 * Terms.NANOS_PER_MILLI;

    private static final int MOST_DOUBLINGS = 3;

    /** A stripe's last page overlaps the next stripe, so a shorter one is not worth cutting. */
    private static final int LEAST_PAGES_TO_CUT = 6;

    /** It has every item after {@code from} up to {@code read}, and holds those that must wait for an earlier stripe. */
    private final class Stripe {
        final List<T> held = new ArrayList<>();
        long from;
        long read;
        int unanswered;
        long askedNanos;
        long nextFetchNanos;

        Stripe(long from, long nowNanos) {
            this.from = from;
            read = from;
            askedNanos = nowNanos;
            nextFetchNanos = nowNanos;
        }
    }

    private final LongFunction<Message> fetchAfter;
    private final ToLongFunction<T> sequence;
    private final Predicate<List<T>> isFull;
    private final int mostStripes;
    private final List<Stripe> stripes = new ArrayList<>();
    private long named;
    private String asked = "";

    private FeedReader(
            LongFunction<Message> fetchAfter,
            ToLongFunction<T> sequence,
            Predicate<List<T>> isFull,
            int mostStripes,
            long nowNanos) {
        this.fetchAfter = fetchAfter;
        this.sequence = sequence;
        this.isFull = isFull;
        this.mostStripes = mostStripes;
        stripes.add(new Stripe(0, nowNanos));
    }

    /** @param mostStripes one if the sender is a broker, which keeps one question a bidder and the same pages for all */
    public static FeedReader<Definition> ofDefinitions(int shard, int mostStripes, long nowNanos) {
        return new FeedReader<>(
                after -> new FetchDefinitions(shard, after, true),
                Definition::sequence,
                page -> page.stream().mapToLong(each -> each.offer().length).sum() >= Definitions.PAGE_BYTES,
                mostStripes,
                nowNanos);
    }

    public static FeedReader<ModelPiece> ofModels(int shard, long nowNanos) {
        return new FeedReader<>(
                after -> new DefinitionMessage.FetchPiece(shard, after), ModelPiece::sequence, _ -> false, 1, nowNanos);
    }

    public void expect(long newest) {
        named = Math.max(named, newest);
    }

    public void fetchIfBehind(Outbox outbox, String grantor, long nowNanos) {
        boolean isNewGrantor = !grantor.equals(asked);
        asked = grantor;
        for (int i = 0; i < stripes.size(); i++) {
            Stripe stripe = stripes.get(i);
            if (isNewGrantor) {
                stripe.unanswered = 0;
                stripe.nextFetchNanos = nowNanos;
            }
            if (stripe.read < named && nowNanos - stripe.nextFetchNanos >= 0) {
                // A page that is only slow must not be joined by more copies than the link can carry.
                stripe.nextFetchNanos = nowNanos + (RETRY_NANOS << Math.min(stripe.unanswered++, MOST_DOUBLINGS));
                stripe.askedNanos = nowNanos;
                outbox.send(grantor, fetchAfter.apply(stripe.read));
            }
        }
    }

    /** Takes the page that follows a sequence, and returns the items that are next in order, if any. */
    public List<T> accept(long after, List<T> page, long nowNanos) {
        int index = 0;
        while (index < stripes.size() && stripes.get(index).read != after) {
            index++;
        }
        if (index == stripes.size()) {
            return List.of();
        }
        Stripe stripe = stripes.get(index);
        boolean wasQuick = stripe.unanswered == 1 && nowNanos - stripe.askedNanos < QUICK_NANOS;
        stripe.unanswered = 0;
        stripe.nextFetchNanos = nowNanos + (page.isEmpty() ? AFTER_EMPTY_PAGE_NANOS : 0);
        if (page.isEmpty()) {
            return List.of();
        }
        awaitLaterPages(stripe.askedNanos, nowNanos);
        stripe.held.addAll(page);
        stripe.read = sequence.applyAsLong(page.getLast());
        joinNextIfReached(index);
        if (wasQuick && stripes.size() < mostStripes && isFull.test(page)) {
            cutLongest(LEAST_PAGES_TO_CUT * (sequence.applyAsLong(page.getLast()) - after), nowNanos);
        }
        List<T> next = List.copyOf(stripes.getFirst().held);
        stripes.getFirst().held.clear();
        return next;
    }

    public boolean isUpToDate() {
        return stripes.getFirst().read >= named;
    }

    /** Pages that were asked for since have waited behind this one, and are not lost. */
    private void awaitLaterPages(long askedNanos, long nowNanos) {
        for (Stripe other : stripes) {
            if (other.unanswered > 0
                    && other.askedNanos - askedNanos >= 0
                    && other.nextFetchNanos - nowNanos < RETRY_NANOS) {
                other.nextFetchNanos = nowNanos + RETRY_NANOS;
            }
        }
    }

    private void joinNextIfReached(int index) {
        while (index + 1 < stripes.size() && stripes.get(index).read >= stripes.get(index + 1).from) {
            Stripe first = stripes.get(index);
            Stripe next = stripes.get(index + 1);
            if (next.read <= first.read) {
                stripes.remove(index + 1);
            } else {
                next.held.removeIf(item -> sequence.applyAsLong(item) <= first.read);
                next.held.addAll(0, first.held);
                next.from = first.from;
                stripes.remove(index);
            }
        }
    }

    private void cutLongest(long leastLength, long nowNanos) {
        int longest = 0;
        for (int i = 1; i < stripes.size(); i++) {
            longest = unread(i) > unread(longest) ? i : longest;
        }
        if (unread(longest) >= leastLength) {
            stripes.add(longest + 1, new Stripe(stripes.get(longest).read + unread(longest) / 2, nowNanos));
        }
    }

    private long unread(int index) {
        return (index + 1 < stripes.size() ? stripes.get(index + 1).from : named) - stripes.get(index).read;
    }
}
