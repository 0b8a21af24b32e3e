package org.tamberlane.profiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.users.Audience;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.OwnStore;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.Store;

/** A feeder opens a store that has an audience's old list, and has yet to load its new one. */
class FeederTest implements Feeder.Source {
    private static final Catalog OLD = new Catalog(List.of(new Catalog.Item(1, Profile.keyOf("old"), 1, 2)));
    private static final Catalog NEW = new Catalog(List.of(new Catalog.Item(1, Profile.keyOf("new"), 2)));
    private static final Progress LOADING = new Progress(1, List.of(0L), 0, 2, 0);

    @TempDir
    Path dir;

    private long wallMillis = 1;

    @Test
    void theOldListGoesOnIfItWasTheLastInForce() throws Exception {
        assertThat(sealedAfter(OLD)).isEqualTo(OLD);
    }

    @Test
    void aListThatWasOrMayHaveBeenReplacedDoesNotComeBack() throws Exception {
        assertThat(sealedAfter(NEW)).isEqualTo(Catalog.EMPTY);
        assertThat(sealedAfter(Catalog.EMPTY)).isEqualTo(Catalog.EMPTY);
    }

    @Test
    void theOldListEndsOnTimeAndItsAudienceIsThenUnknown() throws Exception {
        wallMillis = 2;
        assertThat(sealedAfter(OLD)).isEqualTo(Catalog.EMPTY);
    }

    @Test
    void aListThatExpiredBeforeItWasReplacedStaysEmptyMeanwhile() {
        var expired = new Catalog(List.of(new Catalog.Item(1, Audience.EXPIRED, 1, 2)));
        assertThat(NEW.loadedBefore(LOADING.serial(), expired.at(3))).isEqualTo(expired);
    }

    private Catalog sealedAfter(Catalog lastInForce) throws Exception {
        var store = new OwnStore(1 << 30);
        store.write(new long[0], new byte[0][], new Store.State(LOADING, OLD, new Seal(0, OLD.digest(), 0, false), 0));
        try (var erasures = new ErasureFile(dir)) {
            erasures.markKnownTo(LOADING.epoch());
            var last = new LastCatalog(dir.resolve("lists"));
            last.write(lastInForce);
            new Feeder("east", this, store, erasures, last, new HeldFile(dir.resolve("held")), List::of).feed();
        }
        return store.catalog();
    }

    @Override
    public Batch ask(Ask ask) {
        return new Batch(ask.id(), "", LOADING, true, wallMillis, 0, NEW, List.of(), List.of(), List.of(), false);
    }

    @Override
    public void report(Ask report) {}
}
