# Brokers' detours swamp a busy leader, and bids fall

State: Two causes are fixed here, and [two more later](surges-and-names.md).

**Found by** CI, where the promise check's `spools` scenario ended with "only 148770 of 200000 bids came in 40 s".

**How it showed.** For 30 s after its restart the slowed ledger saved under 100 new wins a second, and bids fell to 2%. The brokers' logs showed up to 60 changes of status a second, mostly between the leader and a follower. When those stopped, it saved over 1,500 a second.

**Cause.** A broker takes a detour through a follower when the leader's vote is 600 ms old, and goes back with the next fresh one. Each change sent all notices under way again, and each detour a renewal too. The follower unpacked the notices and the leader packed them again, both on the thread that votes. So the votes stayed late.

**Fix.** A change of way within 2 s of the last, in the same term, repeats nothing. What was really lost is repeated by the usual timers. A follower passes notices on as they are packed, which every leader since format 5 reads.

**Tests.** `WaveringWayTest` failed first, with 75 copies of a batch in 6 s where there are now at most 10. So did `WireTest.aFollowerPassesNoticesOnAsTheyArePacked`.

All runs were of `lab/promise-check/run 42 2 spools`, on six processors of a machine with a load of 60 or more.

| Build | Result |
|---|---|
| b3ad4fd6, beside a stray cluster | Stopped by us, with its ledger [two minutes into its restart](bug-uncompiled-replay-outlasts-the-check.md) before it had a leader |
| With earlier snapshots | Passed, though bids fell as above |
| And no copies while wavering | 96,420 of 200,000 bids came |
| And packed detours | 157,320 of 200,000 bids came |

**Cost.** If a link is really cut within 2 s of a change of way, its wins wait up to 3 s for their repeat, and a renewal up to 0.5 s.

**Left open.** Bids still fall, and these few runs show no gain from the two fixes. In the first run that failed, the ledger's threads got a quarter of the processor time that they asked for. Every node's links thread was busy throughout, links broke and were dialled again, and leaders changed for 15 s. `lab/run-tests` still excuses too few bids before the flood. The links' handshakes are the next suspect.
