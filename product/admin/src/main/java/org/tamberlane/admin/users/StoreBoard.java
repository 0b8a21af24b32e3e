package org.tamberlane.admin.users;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** How far each region's store of users has come, as its profiles node tells every ledger node. */
public final class StoreBoard {
    private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

    private record Heard(long epoch, long nextSerial, long nextRow, Shortage shortage, long nanos) {}

    /** The live lists that have lost members for want of room in a store, and those for which it has none now. */
    public record Shortage(Set<Long> lacking, Set<Long> full) {
        public static final Shortage NONE = new Shortage(Set.of(), Set.of());
    }

    private final Map<String, Heard> heardByRegion = new ConcurrentHashMap<>();

    /** The lists before {@code nextSerial} are in force there, and it has the first shard's win log up to {@code nextRow}. */
    public void hear(String region, long epoch, long nextSerial, long nextRow, Shortage shortage) {
        heardByRegion.put(region, new Heard(epoch, nextSerial, nextRow, shortage, System.nanoTime()));
    }

    /** Those whose stores are serving, and have such a shortage. */
    List<String> regionsWith(Predicate<Shortage> shortage) {
        return heardByRegion.keySet().stream()
                .filter(region ->
                        lately(region).map(Heard::shortage).filter(shortage).isPresent())
                .sorted()
                .toList();
    }

    /** A profiles node reports only while its store is up to date. */
    public boolean isServing(String region) {
        return lately(region).isPresent();
    }

    boolean has(String region, long epoch, long serial) {
        return lately(region)
                .filter(heard -> heard.epoch == epoch && serial < heard.nextSerial)
                .isPresent();
    }

    /** The first row of the first shard's win log that a serving store may lack. With none serving, it is past every row. */
    long leastRow() {
        return heardByRegion.keySet().stream()
                .flatMap(region -> lately(region).stream())
                .mapToLong(Heard::nextRow)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Optional<Heard> lately(String region) {
        return Optional.ofNullable(heardByRegion.get(region))
                .filter(heard -> System.nanoTime() - heard.nanos < SILENCE_NANOS);
    }
}
