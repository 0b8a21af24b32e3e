package org.tamberlane.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.admin.Ledger;
import org.tamberlane.audit.check.EventCheck;
import org.tamberlane.audit.check.Judge;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.record.RecordFolder;
import org.tamberlane.audit.reference.Delivery;
import org.tamberlane.audit.reference.Reference;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.audit.summary.Gaps;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.witness.Event;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.record.Visit;

/**
 * Checks what exchanges saw, and the ledger's books, against each promise.
 *
 * @param told faults and edits that the records lack
 */
public record Audit(Duration winWindow, Duration lease, List<Event> told) {
    public Audit(Duration winWindow, Duration lease) {
        this(winWindow, lease, List.of());
    }

    public static Audit of(ClusterFile cluster) {
        return new Audit(Duration.ofSeconds(cluster.winWindowSeconds()), Duration.ofSeconds(cluster.leaseSeconds()));
    }

    /** Audits one record against a local cluster that is still up. */
    public static Report run(ClusterFile cluster, Path record) throws IOException {
        return of(cluster).judge(List.of(record), adminApi(cluster));
    }

    public static AdminApi adminApi(ClusterFile cluster) {
        return new AdminApi(AdminClient.of(cluster));
    }

    /**
     * Each path is a record's folder or a stored summary. Delivery is measured only for a single folder, because a
     * central counter must see every request in order.
     */
    public Report judge(List<Path> records, Ledger ledger) throws IOException {
        if (records.size() > 1 || !Files.isDirectory(records.getFirst())) {
            return judgePromises(records, ledger);
        }
        RecordFolder record = RecordFolder.open(records.getFirst()).with(told);
        CompletableFuture<Delivery> delivery =
                CompletableFuture.supplyAsync(() -> measure(record), Thread::startVirtualThread);
        return withEvents(
                Judge.judge(
                        record.summarise(winWindow.toNanos(), lease.toNanos(), Detail.FINE), ledger, delivery::join),
                records,
                ledger);
    }

    /** Leaves out delivery, which takes one thread through every request and so most of a large audit's time. */
    public Report judgePromises(List<Path> records, Ledger ledger) throws IOException {
        return withEvents(
                Judge.judge(summarise(records, Detail.FINE), ledger, () -> Delivery.UNMEASURED), records, ledger);
    }

    public Summary summarise(List<Path> records, Detail detail) throws IOException {
        List<Summary> parts = new ArrayList<>();
        for (Path path : records) {
            parts.add(
                    Files.isRegularFile(path)
                            ? Summary.read(path).with(told, Gaps.NONE)
                            : RecordFolder.open(path)
                                    .with(told)
                                    .summarise(winWindow.toNanos(), lease.toNanos(), detail));
        }
        int runs = parts.stream().mapToInt(part -> part.runs().size()).sum();
        Summary merged = Summary.merge(parts);
        if (merged.runs().size() < runs) {
            throw new IOException("the same run is in two of " + records);
        }
        return merged;
    }

    /** A summary has no visits. */
    private static Report withEvents(Report report, List<Path> records, Ledger ledger) throws IOException {
        List<Visit> visits = new ArrayList<>();
        for (Path record : records) {
            visits.addAll(Files.isDirectory(record) ? Visit.allIn(record) : List.of());
        }
        return EventCheck.addTo(report, visits, ledger);
    }

    private Delivery measure(RecordFolder record) {
        try {
            // The central counter knows no frequency caps.
            return record.caps().isEmpty() ? Reference.measure(record, winWindow.toNanos()) : Delivery.UNMEASURED;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
