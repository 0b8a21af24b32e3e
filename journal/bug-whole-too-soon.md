# An empty disk lacked no bytes

**Found** by an independent tester, a model, who rebuilt three disks in turn and waited each time until `tamberlane_ledger_lacking_bytes` was 0, as the manual said. It was 0 at once, and the whole ledger was lost.

**Cause.** The figure was the length of a refill that is under way. An empty disk learns that length from the leader's snapshot, so it showed 0 until that had crossed. Readiness was no safe sign either, since a node serves while it fetches old wins.

**Fix.** `HostedShard.lackingBytes` is at least 1 until the gate is open, the disk has its witness mark, and the books are whole. That is false at every start. The alert and `roll.py` already read this metric. `/readyz/whole` gives the same with the node's readiness, and the manifests probe it.
A new metric was rejected, because every script that followed the old manual would have stayed unsafe.

**Tests.** `backup_lacking_bytes_zero_on_empty_disk`, and `LostDisksTest`.

**Cost.** The metric is 1 for a moment after each restart. On Kubernetes a refilling pod is unready, so a rolling update waits for it.
