package org.tamberlane.simulator.scenario;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/** Admins who never heard that their edit had committed, and send it again after someone else's has replaced it. */
final class LateRepeats implements Observer {
    private static final long LATEST_MILLIS = 20_000;

    private final World world;
    private final Dice dice;
    private final Set<Long> keys = new HashSet<>();
    private final Map<String, Command> newestBySubject = new HashMap<>();

    LateRepeats(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        for (Command command : entry) {
            if (command instanceof EditCommand.Edit edit && keys.add(edit.key())) {
                replace(shard, edit.writes().getFirst().campaign().id(), edit);
            } else if (command instanceof EditCommand.Switch flip && keys.add(flip.key())) {
                replace(shard, "the switch of shard " + shard, flip);
            }
        }
    }

    private void replace(int shard, String subject, Command newest) {
        Command replaced = newestBySubject.put(subject, newest);
        if (replaced != null && dice.chance(0.3)) {
            world.scheduler().after(dice.between(1, LATEST_MILLIS), () -> {
                LedgerNode node = dice.pick(world.ledgers());
                if (node.isRunning()) {
                    node.submit(shard, replaced, _ -> {});
                }
            });
        }
    }
}
