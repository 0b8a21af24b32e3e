package org.tamberlane.profiles;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Progress;

/**
 * Keeps the {@link ErasureFile} level with the ledger, whatever becomes of the store, and hands it to the books of a new epoch.
 * Each question tells the ledger how many erasures are on this disk, and no erasure is confirmed before one does.
 */
final class ErasureKeeper {
    private static final int ERASURES_PER_COMMAND = 256;

    private final String region;
    private final Feeder.Source ledger;
    private final ErasureFile file;
    private final boolean acceptsLoss;

    /** Each start reads them all again, so it does not matter how old the file is. */
    private Progress progress = Progress.NONE;

    private volatile boolean hasCaughtUp;

    ErasureKeeper(String region, Feeder.Source ledger, ErasureFile file, boolean acceptsLoss) {
        this.region = region;
        this.ledger = ledger;
        this.file = file;
        this.acceptsLoss = acceptsLoss;
    }

    /** Whether the file has had all the ledger's erasures at some time since the start. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** Takes one step, and returns whether more is waiting. */
    boolean copy() throws IOException, InterruptedException {
        Batch batch = ask(progress, List.of());
        long epoch = batch.next().epoch();
        if (!file.isKnownTo(epoch)) {
            progress = Progress.NONE;
            handIn(epoch);
            return true;
        }
        file.add(batch.erasures());
        progress = batch.next();
        if (batch.erasures().isEmpty()) {
            file.markWhole();
            hasCaughtUp = true;
        }
        return !batch.erasures().isEmpty();
    }

    private void handIn(long epoch) throws IOException, InterruptedException {
        for (List<Erasure> some :
                file.all().gather(Gatherers.windowFixed(ERASURES_PER_COMMAND)).toList()) {
            ask(Progress.NONE, some);
        }
        file.markKnownTo(epoch);
    }

    private Batch ask(Progress from, List<Erasure> remembered) throws IOException, InterruptedException {
        return ledger.ask(new Ask(
                ThreadLocalRandom.current().nextLong(),
                Ask.Kind.LATEST,
                region,
                from.forErasures(from.erasures()),
                0,
                remembered,
                Format.NEWEST,
                file.epochs(),
                acceptsLoss));
    }
}
