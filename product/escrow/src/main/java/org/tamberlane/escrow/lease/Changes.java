package org.tamberlane.escrow.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The accounts whose latest totals the other end has not acknowledged. Every message carries all of them, so an
 * acknowledgement of any message covers each change that was sent in it or before it. A message may stop after a fixed
 * number: the oldest go first, so it still carries all that earlier ones did.
 */
final class Changes<A extends Account> {
    static final long ACKNOWLEDGED = -1;
    private static final long UNSENT = Long.MAX_VALUE;

    private List<A> accounts = new ArrayList<>();

    void add(A account) {
        if (account.firstSentIn == ACKNOWLEDGED) {
            accounts.add(account);
        }
        account.firstSentIn = UNSENT;
    }

    int size() {
        return accounts.size();
    }

    <T> List<T> send(long sequence, int most, Function<A, T> entry) {
        int count = Math.min(most, accounts.size());
        List<T> entries = new ArrayList<>(count);
        for (A account : accounts.subList(0, count)) {
            account.firstSentIn = Math.min(account.firstSentIn, sequence);
            entries.add(entry.apply(account));
        }
        return entries;
    }

    void acknowledge(long sequence, Consumer<A> onAcknowledged) {
        List<A> waiting = new ArrayList<>();
        for (A account : accounts) {
            if (account.firstSentIn <= sequence) {
                account.firstSentIn = ACKNOWLEDGED;
                onAcknowledged.accept(account);
            } else {
                waiting.add(account);
            }
        }
        accounts = waiting;
    }
}
