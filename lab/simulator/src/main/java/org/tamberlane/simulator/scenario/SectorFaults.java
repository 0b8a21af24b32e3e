package org.tamberlane.simulator.scenario;

import java.util.function.Consumer;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.VirtualDisk;
import org.tamberlane.simulator.world.World;

/** Spoils sectors of spools, at random and whenever a bidder ends, since files are mostly read after a start. */
final class SectorFaults implements Observer {
    private final World world;
    private final Dice dice;
    private final Tally tally;
    private final Consumer<String> trace;
    private boolean over;

    SectorFaults(World world, Dice dice, Tally tally, Consumer<String> trace) {
        this.world = world;
        this.dice = dice;
        this.tally = tally;
        this.trace = trace;
    }

    @Override
    public void ended(Node node) {
        if (node instanceof BidderNode bidder && !over) {
            spoil(bidder);
        }
    }

    void spoil(BidderNode bidder) {
        for (VirtualDisk disk : bidder.disks()) {
            for (int left = dice.count(0, 3); left > 0; left--) {
                count(disk.loseSector(dice.chance(0.5)), bidder + " loses a sector");
            }
            if (dice.chance(0.3)) {
                long millis = dice.between(1_000, 40_000);
                count(disk.hideSector(), bidder + " can read a sector in neither copy for " + millis + " ms");
                world.scheduler().after(millis, disk::mendSectors);
            }
            if (dice.chance(0.2)) {
                trace.accept(bidder + " loses its sums");
                disk.loseSums();
            }
        }
    }

    private void count(boolean happened, String what) {
        if (happened) {
            tally.add(Tally.Figure.BAD_SECTORS, 1);
            trace.accept(what);
        }
    }

    /** Sectors that were lost then read as zeros. */
    void mendAll() {
        over = true;
        world.bidders().forEach(bidder -> bidder.disks().forEach(VirtualDisk::mendSectors));
    }
}
