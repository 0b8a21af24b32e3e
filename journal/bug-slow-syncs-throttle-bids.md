# With syncs of 0.4 s, 40 wins a second passed for an overload

**Found by** an independent tester, which was a model, with `ledger_slow_syncs_throttle_bids`. b6e10370 fails worse on such disks, with 48 elections.

**How it showed.** With every ledger node's syncs at 0.4 s, the share of requests that got a bid fell to 5% in a minute. The processors were three quarters idle.

**Cause.** The leader's window allowed a commit its shortest time and 250 ms more, and took anything longer for a queue. But an entry waits for the sync under way and then for its own, so commits vary by a whole sync. Most seemed queued, and the window shut.

**Fix.** Where the shortest commit is over 250 ms, the leader allows twice that time, up to 2.25 s. Brokers and bidders size their windows by what it reports. Nothing changes for quicker commits.

**Tests.** `SendWindowTest.slowSyncsAreNoQueue` failed first at 0.55 and 0.7 s. At 0.4 s it passed before the fix too, since it keeps the window full and the script does not, so only the script shows that case. The script now gets a bid for every request.

**Cost.** On such disks an overloaded log may queue for one more commit's time, ahead of renewals and edits. `STARVED` seeds 0 to 59 fail as before, one of them.
