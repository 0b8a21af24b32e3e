package org.tamberlane.escrow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Report;

/** A broker's lease at the {@link Rig}'s ledger. */
final class LedgerLease {
    private static final class Account {
        Report report;
        long grantedNanoUsd;

        Account(Report report) {
            this.report = report;
        }

        long unspentNanoUsd() {
            return grantedNanoUsd - report.usedNanoUsd() - report.returnedNanoUsd();
        }
    }

    private final Map<List<Integer>, Account> accounts = new HashMap<>();
    private final Map<List<Integer>, Account> waiting = new HashMap<>();
    private long renewedMillis;
    private long forfeitedNanoUsd;
    private boolean ended;

    LedgerLease(long nowMillis) {
        renewedMillis = nowMillis;
    }

    /** Meets the wants that pass the test, and repeats the grant of each account that is reported. */
    List<Grant> renew(Renewal renewal, long nowMillis, Predicate<Report> grantable) {
        List<Grant> grants = new ArrayList<>();
        if (ended) {
            return grants;
        }
        renewedMillis = nowMillis;
        ended = renewal.closing();
        for (Report report : renewal.reports()) {
            List<Integer> key = List.of(report.campaign(), report.generation());
            Account account = accounts.computeIfAbsent(key, _ -> new Account(report));
            account.report = report;
            waiting.put(key, account);
        }
        waiting.values().removeIf(account -> {
            Report report = account.report;
            long wantedNanoUsd = report.wantedNanoUsd() + report.large().mostNanoUsd();
            boolean isMet = wantedNanoUsd - account.grantedNanoUsd <= 0;
            if (!isMet && grantable.test(report)) {
                account.grantedNanoUsd = wantedNanoUsd;
                isMet = true;
            }
            grants.add(new Grant(report.campaign(), report.generation(), account.grantedNanoUsd));
            return isMet;
        });
        return grants;
    }

    void expireIfOverdue(long nowMillis) {
        if (!ended && nowMillis - renewedMillis >= Terms.LEASE_MILLIS) {
            forfeitedNanoUsd = unspentNanoUsd();
            ended = true;
        }
    }

    boolean hasEnded() {
        return ended;
    }

    long unspentNanoUsd() {
        return ended
                ? 0
                : accounts.values().stream().mapToLong(Account::unspentNanoUsd).sum();
    }

    long usedNanoUsd() {
        return forfeitedNanoUsd
                + accounts.values().stream()
                        .mapToLong(account -> account.report.usedNanoUsd())
                        .sum();
    }

    long usedStampMillis() {
        return accounts.values().stream()
                .mapToLong(account -> account.report.usedStampMillis())
                .max()
                .orElse(0);
    }
}
