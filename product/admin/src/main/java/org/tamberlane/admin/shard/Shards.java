package org.tamberlane.admin.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tamberlane.books.Books;
import org.tamberlane.books.Reports;
import org.tamberlane.escrow.Terms;

/** All the shards, as one ledger. Reads see this node's replicas, so call {@link #catchUp} first. */
public record Shards(List<Shard> all) {
    /** How many campaigns are looked up together. */
    public static final int QUERY_SIZE = 500;

    /** Bidding's renewals wait behind a query. */
    private static final long MAX_HOLD_NANOS = 200_000;

    public Shard of(String campaignId) {
        return all.get(Terms.shardOf(campaignId, all.size()));
    }

    /** The format that every shard has reached, as far as this node's replicas know. */
    public int format() {
        return all.stream()
                .mapToInt(shard -> shard.read(books -> books.state().timeline().formatToWrite()))
                .min()
                .orElseThrow();
    }

    public void catchUp(Seen seen) {
        onEach(shard -> catchUp(shard, seen));
    }

    public void catchUpOrRefuse(Seen seen) {
        onEach(shard -> {
            shard.catchUpOrRefuse();
            seen.note(shard, shard.position());
            return shard;
        });
    }

    public static Shard catchUp(Shard shard, Seen seen) {
        shard.catchUp();
        seen.note(shard, shard.position());
        return shard;
    }

    /** Calls all the shards at once. */
    public <T> List<T> onEach(Function<Shard, T> call) {
        return all.stream().gather(Gatherers.mapConcurrent(all.size(), call)).toList();
    }

    /** Unlike {@link #onEach}, it lets the others finish if one shard fails. */
    public <T> Map<Shard, T> onEvery(Function<Shard, T> call) {
        Map<Shard, CompletableFuture<T>> calls;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            calls = all.stream()
                    .collect(Collectors.toMap(
                            shard -> shard, shard -> CompletableFuture.supplyAsync(() -> call.apply(shard), threads)));
        }
        try {
            return calls.entrySet().stream()
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, each -> each.getValue().join()));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Asks about one campaign, as of now. The position that it notes is exactly that of the answer. */
    public <T> T readLatest(Seen seen, String id, Function<Books, T> query) {
        return catchUp(of(id), seen).read(books -> {
            seen.note(of(id), books.state().editPosition());
            return query.apply(books);
        });
    }

    /** Asks the same of some campaigns. */
    public <T> Map<String, T> lookUp(List<String> ids, BiFunction<Reports, String, T> query) {
        Map<String, T> answers = new HashMap<>();
        ids.stream()
                .collect(Collectors.groupingBy(this::of))
                .forEach((shard, itsIds) -> readEach(
                        shard, itsIds.iterator(), (books, id) -> answers.put(id, query.apply(books.reports(), id))));
        return answers;
    }

    /** Reads the books for each item, and lets go of them whenever it has held them for a moment. */
    public static <I> void readEach(Shard shard, Iterator<I> items, BiConsumer<Books, I> read) {
        while (items.hasNext()) {
            shard.read(books -> {
                long startNanos = System.nanoTime();
                do {
                    read.accept(books, items.next());
                } while (items.hasNext() && System.nanoTime() - startNanos < MAX_HOLD_NANOS);
                return items;
            });
        }
    }

    /** Asks the same of every campaign after {@code afterId}, in order of id, as the stream is consumed. */
    public <T> Stream<T> scan(String afterId, BiFunction<Reports, String, T> query) {
        return Stream.iterate(idsAfter(afterId), ids -> !ids.isEmpty(), ids -> idsAfter(ids.getLast()))
                .flatMap(ids -> ids.stream().map(lookUp(ids, query)::get));
    }

    private List<String> idsAfter(String afterId) {
        List<String> ids = new ArrayList<>();
        all.forEach(shard -> ids.addAll(shard.read(books -> books.reports().ids(afterId, QUERY_SIZE))));
        return ids.stream().sorted().limit(QUERY_SIZE).toList();
    }
}
