package org.tamberlane.escrow.lease;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The accounts whose latest totals the other end has not acknowledged. A message carries every one that an earlier
 * message did, so an acknowledgement of any message covers each change that was sent in it or before it. The rest queue
 * for the room that is left, with those in use ahead of those that only want money to stand ready.
 */
final class Changes<A extends Account> {
    // An account's firstSentIn is a message's sequence, or one of these.
    static final long ACKNOWLEDGED = -1;
    private static final long CHANGED_SINCE_SENT = Long.MAX_VALUE;
    private static final long QUEUED_BUSY = Long.MAX_VALUE - 1;
    private static final long QUEUED_IDLE = Long.MAX_VALUE - 2;

    /** Those that have been in a message. */
    private final List<A> accounts = new ArrayList<>();

    private final Queue<A> busy = new ArrayDeque<>();
    /** An account that has become busy is left here, and skipped. */
    private final Queue<A> idle = new ArrayDeque<>();

    private final int mostWithIdle;
    private int queued;

    /** @param mostWithIdle how far idle accounts may fill a message, whose busy ones wait for all of it to be dealt with */
    Changes(int mostWithIdle) {
        this.mostWithIdle = mostWithIdle;
    }

    void add(A account) {
        long state = account.firstSentIn;
        boolean isBusy = account.urgent || account.usedNanoUsd != 0;
        if (state == ACKNOWLEDGED || (state == QUEUED_IDLE && isBusy)) {
            queued += state == ACKNOWLEDGED ? 1 : 0;
            account.firstSentIn = isBusy ? QUEUED_BUSY : QUEUED_IDLE;
            (isBusy ? busy : idle).add(account);
        } else if (state != QUEUED_IDLE && state != QUEUED_BUSY) {
            account.firstSentIn = CHANGED_SINCE_SENT;
        }
    }

    int size() {
        return accounts.size() + queued;
    }

    <T> List<T> send(long sequence, int most, Function<A, T> entry) {
        take(busy, QUEUED_BUSY, most);
        take(idle, QUEUED_IDLE, Math.min(most, mostWithIdle));
        List<T> entries = new ArrayList<>(accounts.size());
        for (A account : accounts) {
            account.firstSentIn = Math.min(account.firstSentIn, sequence);
            entries.add(entry.apply(account));
        }
        return entries;
    }

    void acknowledge(long sequence, Consumer<A> onAcknowledged) {
        accounts.removeIf(account -> {
            if (account.firstSentIn > sequence) {
                return false;
            }
            account.firstSentIn = ACKNOWLEDGED;
            onAcknowledged.accept(account);
            return true;
        });
    }

    /** Drops the changes that no longer need telling. */
    void retain(Predicate<A> needed) {
        take(busy, QUEUED_BUSY, Integer.MAX_VALUE);
        take(idle, QUEUED_IDLE, Integer.MAX_VALUE);
        List<A> all = List.copyOf(accounts);
        accounts.clear();
        all.forEach(account -> account.firstSentIn = ACKNOWLEDGED);
        all.stream().filter(needed).forEach(this::add);
    }

    private void take(Queue<A> queue, long state, int most) {
        while (accounts.size() < most && !queue.isEmpty()) {
            A account = queue.remove();
            if (account.firstSentIn == state) {
                account.firstSentIn = CHANGED_SINCE_SENT;
                accounts.add(account);
                queued--;
            }
        }
    }
}
