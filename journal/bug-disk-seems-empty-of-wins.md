# A disk's only copy of wins could be given away

An independent tester, which was a model, showed two ways on real processes.

## The metric left out refused wins

After the wrong backup was restored, 20 refused wins were only in a `.refused` file, and `tamberlane_bidder_spool_bytes` was 0 (`review_spool_metric_hides_refused_wins`). The manual let an operator delete the disk at that.

**Cause.** The gauge sums the spool's numbered segments, and a new file of refused wins is none until it is offered again.

**Fix.** `tamberlane_bidder_unsent_bytes` sums the spool, refused wins and [kept events](kept-notices.md), and is now the one figure by which a disk may go. Refused wins also have a gauge and an alert. Adding them to `spool_bytes` would have stalled every roll, which keeps its disks anyway. `RefusedWinsTest` checks the figure on each of 33 days.

## Another user could rename the spool

A bidder took a data folder that was root's, with mode 777. A third user renamed `notices-0`, and ten wins never came on record (`known_k85_open_data_folder_accepted`).

**Cause.** To allow a pod's volume, `Node.createDataDir` closed the entries of a folder that it could not close, and did not ask who could write to that folder.

**Fix.** Every role refuses such a folder, unless it has the sticky bit, is a mount point, or lies under a folder that others can't enter. `OpenFoldersTest` has the cases. A mount point on a shared machine is still taken, since nothing tells it from a pod's own.

Neither fix costs anything after the start.
