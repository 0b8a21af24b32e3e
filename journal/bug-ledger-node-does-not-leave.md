# A ledger node hung in its stop, or stayed after its replacement

**Found** by independent testers, which were models.

**A stop during a refill** took 25 s and ended with status 70. Closing the win log woke the applying thread, which then failed at its next win. Ratis stops only once it has applied all that is committed, so it tried that entry for ever. A fetch could also keep the thread waiting for 10 s a peer.
Now a close ends the wait at once, and books that never became usable pass over their entries, are never served and take no snapshot. The node exits 0 in under 2 s. Interrupting the fetch was rejected, since that can break off a sync which a snapshot then counts on. `ops_stop_in_refill_hangs` shows it.

**A replaced node** that crashed before it had left ran on for good, as it knew of its replacement only in memory. It now keeps a file for that. The notes that were already on its disk would not do, since a node that returns under its old name has those too. `backup_replaced_node_stays_after_restart` shows it. A replaced node's disk can't be added again without emptying it, which the manual asks for anyway.
