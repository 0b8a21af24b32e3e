package org.tamberlane.admin.campaigns;

import java.util.List;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.EditCommand.GuardModel;
import org.tamberlane.books.command.EditCommand.GuardModel.Step;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.ModelTable;

/** The two sides of {@link GuardModel}. */
record ModelBars(Shards shards) {
    /** Afterwards this node's replicas have every campaign that names the model, unless a later write fences its deletion. */
    void bar(String name) {
        shards.onEach(shard -> {
            shard.submit(new GuardModel(name, Step.BAR, 0));
            shard.catchUpOrRefuse();
            return shard;
        });
    }

    /** For changes that a shard has refused. Their next plan then either passes, or finds that the model is gone. */
    void liftFor(Shard shard, List<Change> refused) {
        refused.stream()
                .map(change -> ModelTable.newlyNamed(change.before(), change.after()))
                .filter(name -> !name.isEmpty())
                .distinct()
                .forEach(name -> lift(shard, name));
    }

    private void lift(Shard shard, String name) {
        Shard home = shards.all().getFirst();
        shard.catchUpOrRefuse();
        shard.read(books -> books.state().models().bar(name)).ifPresent(bar -> {
            var kept = (Result.Edited) home.submit(new GuardModel(name, Step.KEEP, 0));
            if (kept.outcomes().getFirst().stored()) {
                shard.submit(new GuardModel(name, Step.LIFT, bar));
            } else {
                home.catchUpOrRefuse();
            }
        });
    }
}
