package org.tamberlane.books.pacing;

import java.util.List;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;

/**
 * Decides, on the leader, which wants to meet. It only proposes: the books enforce the budgets, so a bad pacer can
 * waste a budget but not overspend it. It may keep notes, which a new leader starts without.
 */
public interface Pacer {
    /**
     * Proposes the grants to commit with a renewal.
     *
     * @param state the applied state, which lacks this renewal and those still being committed
     */
    List<Allotment> propose(ShardState state, BrokerLease lease, Renewal renewal);

    /** About how many bidders the fleet has, or zero if that is not known. Replies pass it on. */
    default int bidders() {
        return 0;
    }

    /** Called before each entry is made. Returns commands of its own for that entry. */
    default List<Command> review(ShardState state) {
        return List.of();
    }
}
