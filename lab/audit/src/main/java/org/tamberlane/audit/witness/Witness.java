package org.tamberlane.audit.witness;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.admin.GroupTerms;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.audit.witness.Event.Poll;
import org.tamberlane.exchange.campaigns.AdminClient;

/**
 * Edits campaigns and {@link GroupTerms groups} during a run and notes its faults, so that the audit can time cuts and the return of money. It polls
 * the spend of each campaign that it has edited. Closing it adds what it saw to the record. Safe for any thread.
 */
public final class Witness implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    /** The 0.5 s that a node has, and the way there and back. */
    private static final Duration PROMPT_REFUSAL = Duration.ofMillis(600);

    /** After this long an edit goes to all the other nodes too, as it does from the commands and the console. */
    private static final Duration HEAD_START = Duration.ofMillis(150);

    private static final Duration EDIT_PATIENCE = Duration.ofMinutes(10);

    private interface Call {
        void make(AdminApi node) throws IOException;
    }

    private final AdminApi admin;
    private final Path record;
    private final List<Event> events = Collections.synchronizedList(new ArrayList<>());
    private final Map<String, Thread> pollersByCampaign = new ConcurrentHashMap<>();
    private final Map<String, Spend> latestByCampaign = new ConcurrentHashMap<>();

    public Witness(AdminApi admin, Path record) {
        this.admin = admin;
        this.record = record;
    }

    /** Returns once the edit is acknowledged, retrying through any outage; so do the other edits. */
    public void setBudget(String campaign, long nanoDollars) throws IOException, InterruptedException {
        String dollars = BigDecimal.valueOf(nanoDollars, 9).toPlainString();
        edit(campaign, "{\"daily_budget\": \"" + dollars + "\"}", nanoDollars, null);
    }

    public void pause(String campaign) throws IOException, InterruptedException {
        edit(campaign, "{\"status\": \"paused\"}", null, false);
    }

    /** One bulk edit. These campaigns are not polled. */
    public void pauseAll(List<String> campaigns) throws IOException, InterruptedException {
        String lines = campaigns.stream()
                .map(id -> "{\"id\": \"" + id + "\", \"status\": \"paused\"}\n")
                .collect(joining());
        edit(campaigns, null, false, true, node -> node.patchAll(lines));
    }

    public void resume(String campaign) throws IOException, InterruptedException {
        edit(campaign, "{\"status\": \"active\"}", null, true);
    }

    /** Tries once. */
    public void setBidCpm(String campaign, long nanoUsdPerImpression) throws IOException {
        events.add(new Event.Price(campaign, nanoUsdPerImpression));
        admin.patch(
                campaign,
                "{\"bid_cpm\": \"" + BigDecimal.valueOf(nanoUsdPerImpression, 6).toPlainString() + "\"}");
    }

    /** One bulk edit, which is tried once. */
    public void setBidCpms(Map<String, Long> nanoUsdPerImpression) throws IOException {
        var lines = new StringBuilder();
        nanoUsdPerImpression.forEach((campaign, price) -> {
            events.add(new Event.Price(campaign, price));
            lines.append("{\"id\": \"" + campaign + "\", \"bid_cpm\": \""
                    + BigDecimal.valueOf(price, 6).toPlainString() + "\"}\n");
        });
        admin.patchAll(lines.toString());
    }

    /** Call just before injecting a fault. Run the result once it is mended; otherwise it counts as lasting for good. */
    public Runnable fault(Fault.Kind kind, Fault.Scope scope, String target) {
        Fault begun = new Fault(kind, scope, target, now(), Event.NEVER);
        events.add(begun);
        return () -> events.set(events.indexOf(begun), new Fault(kind, scope, target, begun.start(), now()));
    }

    /** Whether a fault on this node or region has not been mended. */
    public boolean isStricken(String target) {
        return Events.of(new ArrayList<>(events)).faults().stream()
                .anyMatch(fault -> fault.target().equals(target) && fault.end() == Event.NEVER);
    }

    /** The last spend polled since the campaign was first edited. */
    public Optional<Spend> latest(String campaign) {
        return Optional.ofNullable(latestByCampaign.get(campaign));
    }

    @Override
    public void close() throws IOException {
        pollersByCampaign.values().forEach(Thread::interrupt);
        var all = new LinkedHashSet<>(Events.read(record).all());
        all.addAll(new ArrayList<>(events));
        Events.of(List.copyOf(all)).write(record);
    }

    private void edit(String campaign, String patch, @Nullable Long budget, @Nullable Boolean active)
            throws IOException, InterruptedException {
        UUID key = UUID.randomUUID();
        edit(List.of(campaign), budget, active, false, node -> node.patch(campaign, patch, key));
        if (!GroupTerms.isName(campaign)) {
            pollersByCampaign.computeIfAbsent(campaign, _ -> Thread.startVirtualThread(() -> poll(campaign)));
        }
    }

    private void edit(List<String> campaigns, @Nullable Long budget, @Nullable Boolean active, boolean bulk, Call call)
            throws IOException, InterruptedException {
        long firstSent = now();
        // A bulk edit has no key, so it goes to one node at a time.
        List<AdminClient> clients =
                bulk ? List.of(admin.client().fork()) : admin.client().each();
        var acknowledged = new CompletableFuture<Long>();
        List<Attempts> all = clients.stream()
                .map(client -> new Attempts(new AdminApi(client), call, acknowledged))
                .toList();
        List<Thread> threads = new ArrayList<>();
        long acknowledgedAt = Event.NEVER;
        try {
            for (Attempts attempts : all) {
                Duration wait = threads.isEmpty() ? Duration.ZERO : HEAD_START;
                threads.add(Thread.startVirtualThread(() -> attempts.repeat(wait)));
            }
            acknowledgedAt = acknowledged.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } finally {
            long sent = all.stream().mapToLong(attempts -> attempts.sent).min().orElseThrow();
            threads.forEach(Thread::interrupt);
            for (String campaign : campaigns) {
                events.add(new Edit(
                        campaign,
                        budget,
                        active,
                        bulk,
                        firstSent,
                        sent == Long.MAX_VALUE ? firstSent : sent,
                        acknowledgedAt));
            }
        }
    }

    /** One client's tries at an edit, until any client's is acknowledged. */
    private static final class Attempts {
        private final AdminApi node;
        private final Call call;
        private final CompletableFuture<Long> acknowledged;

        /** When the first try was sent that reached a node, and was not promptly refused. */
        private volatile long sent = Long.MAX_VALUE;

        Attempts(AdminApi node, Call call, CompletableFuture<Long> acknowledged) {
            this.node = node;
            this.call = call;
            this.acknowledged = acknowledged;
        }

        void repeat(Duration firstWait) {
            long start = now();
            try {
                for (Thread.sleep(firstWait); !acknowledged.isDone(); Thread.sleep(RETRY_PAUSE)) {
                    try {
                        tryOnce();
                    } catch (IOException failure) {
                        if (now() - start > EDIT_PATIENCE.toNanos()) {
                            acknowledged.completeExceptionally(failure);
                        }
                    }
                }
            } catch (InterruptedException _) {
                // The edit has ended.
            }
        }

        private void tryOnce() throws IOException {
            node.ping();
            long tried = now();
            sent = Math.min(sent, tried);
            try {
                call.make(node);
                acknowledged.complete(now());
            } catch (IOException failure) {
                // Only a prompt refusal starts the clock again.
                if (now() - tried <= PROMPT_REFUSAL.toNanos()) {
                    sent = Long.MAX_VALUE;
                }
                throw failure;
            }
        }
    }

    private void poll(String campaign) {
        try {
            while (true) {
                Thread.sleep(pollOnce(campaign) ? POLL_INTERVAL : RETRY_PAUSE);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean pollOnce(String campaign) {
        long asked = now();
        try {
            Spend spend = admin.spend(campaign);
            events.add(new Poll(asked, now(), spend));
            latestByCampaign.put(campaign, spend);
            return true;
        } catch (IOException outage) {
            return false;
        }
    }

    private static long now() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }
}
