# A mistaken `ledger init` empties the bidders' spools

State: Fixed, but for what is left below.

**Found by** an independent tester, a model.

**Promise.** A spooled win is kept and forwarded until it is on record, and only a restore that lacks its campaign refuses it.

**How it showed.** The ledger's disk was lost, and a bidder spooled 20 wins. The operator ran `ledger init`, saw an empty ledger, and restored the backup. The broker and the bidder had exited and been restarted meanwhile, as a supervisor does.
The spool was empty, and none of the wins was on record. Without the `init` all 20 were.

**Cause.** `Outcomes.record` gives the receipt `GONE` to a bid of an epoch that the books have never heard of, as it does to one past the horizon. The bidder takes that as final, and deletes the file.

**Relatives, from reading.** A bidder that is started once with another fleet's files loses its spool too. So does one that meets the restore of too old a backup, before the right one is restored.

**Fix.** A bidder writes forwarded wins that get `GONE` to a `.refused` file, and offers them again at each start. At first it went by the epoch that it knew, which [lost late wins](bug-mistaken-init-drops-late-wins.md) and [missed a disk's return](bug-returned-disk-misses-refused-wins.md).

**Still open.** A win that is only in memory, since the disk takes no writes, can't be kept (`SpoolTest`). Its exchange got 503.

**Script.** `ops_mistaken_init_empties_spools`.

**Cost.** Refused wins stay on disk, with their users' hashes, until an operator deletes the file. They count as refused again at each start.
