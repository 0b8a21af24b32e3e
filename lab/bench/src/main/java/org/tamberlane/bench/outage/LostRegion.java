package org.tamberlane.bench.outage;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.tamberlane.audit.witness.Event.Fault.Kind;
import org.tamberlane.audit.witness.Event.Fault.Scope;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.command.ClusterFile.Node;

/** Cuts a region off, and meanwhile cuts a budget through each ledger node. It watches those budgets until it is closed. */
public final class LostRegion implements AutoCloseable {
    private static final int VICTIMS = 5;
    private static final Duration BETWEEN_CUTS = Duration.ofMillis(400);

    private final Stage stage;
    private final List<Witness> witnesses = new ArrayList<>();

    public LostRegion(Stage stage) {
        this.stage = stage;
    }

    public static String campaigns(int shards) {
        return Sentinels.jsonLines(shards)
                + IntStream.range(0, VICTIMS)
                        .mapToObj(number -> Sentinels.line(victim(number), "336x280"))
                        .collect(joining());
    }

    /** Returns at the heal. The cuts fall before, in and after the election. */
    public void lose(String region) throws IOException, InterruptedException {
        Runnable noted = stage.witness().fault(Kind.PARTITION, Scope.REGION, region);
        stage.cluster().partition(region);
        List<Future<?>> cuts = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Node node : stage.withRole("ledger").subList(0, VICTIMS)) {
                int number = witnesses.size();
                var witness = new Witness(stage.adminAt(node), stage.rig().record());
                witnesses.add(witness);
                cuts.add(threads.submit(() -> {
                    Thread.sleep(BETWEEN_CUTS.multipliedBy(number));
                    witness.setBudget(victim(number), 0);
                    return number;
                }));
            }
            Thread.sleep(stage.length());
            stage.cluster().heal();
            noted.run();
            for (Future<?> cut : cuts) {
                cut.get();
            }
        } catch (ExecutionException failure) {
            throw new IOException("a cut failed", failure.getCause());
        }
    }

    /** Waits for the victims to hold nothing, or until the audit would call their money stranded. */
    public void awaitMoney() throws InterruptedException {
        long limit = Stage.now()
                + Duration.ofSeconds(stage.cluster().file().winWindowSeconds() + 45L)
                        .toNanos();
        while (Stage.now() < limit && IntStream.range(0, VICTIMS).anyMatch(this::holdsMoney)) {
            Thread.sleep(500);
        }
    }

    @Override
    public void close() throws IOException {
        for (Witness witness : witnesses) {
            witness.close();
        }
    }

    private boolean holdsMoney(int number) {
        return witnesses
                .get(number)
                .latest(victim(number))
                .map(spend -> spend.held() > 0)
                .orElse(true);
    }

    private static String victim(int number) {
        return Sentinels.VICTIM + "-" + number;
    }
}
