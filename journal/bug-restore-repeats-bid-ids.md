# Two bids had one id after three restores

**Found by** the simulator: `RESTORES` seed 544, the only one of 2,000 to fail.

**Cause.** Mostly the simulator's. Lease ids, and so bid ids, count on from the time of a restore. The ledger takes the median of its replicas' clocks for that, but the simulator still took the leader's alone.
One wrong clock then put a restore's ids far ahead. Two later restores from that epoch both found their clock behind the backup's ids, and for that case the books pick one of 1,000 ranges by the millisecond. The simulator's 50 ms ticks leave only 20 of them.
We read this from the code and the seed's steps, and did not trace the ids.

**Fix.** The simulator takes the median too. `FailedSeedsTest` now requires the seed to pass, and 2,000 seeds do.

**Not solved then.** If most ledger clocks were wrong, one backup that was restored twice repeated its ids one time in 1,000. The second restore has no record of the first, so only chance can part them, and an id has too few bits to make that chance small.
The epoch in each token still keeps the two bids' wins apart.

## Two wrong clocks of five

An independent tester, which was a model, then showed a way to it on real processes (`ops_restore_two_wrong_clocks`). The leader took the median of the first three reports, and two wrong clocks that report first are enough for that.
After a later restore on right clocks, all 24 campaigns got versions below ones used before.

The leader now waits until a majority of the members agree within a minute, or all have reported, and logs the clocks that hold it up. Our first fix gave up after a minute and took the median, and the script, which starts the fifth node only once four are ready, failed as before.
Two against two proves nothing however long one waits, so there is no limit now. That is the cost: with nodes missing, a wrong clock must be put right first. Our copy of the script starts the fifth node once the others are ready, or after 30 s.
`RestoreClockTest.twoWrongClocksOfFiveAreOutvotedThoughTheyReportFirst` failed first.

## The brokers' clocks

Renewals now carry [the brokers' and bidders' clocks](bug-25-founded-on-wrong-clocks.md#one-real-day-billed-two-budgets), so we weighed counting ids on from those, and did not build it. A restore fixes its first id before any broker is heard, and a lease has its id before its first renewal.
It would also let one fast broker push the ids ahead, which is how this bug began. Refusing a restore whose clocks are behind the backup's ids would make a backup from a false date unusable until that date.

## A drawn number

The odds were poor because the clock's millisecond chose one of only 1,000 ranges. The leader now draws a number and logs it with the restore. Under a clock that is behind, that picks the first lease id from 1/256 of those left below 2^40, which is 3.9 billion today.
Two such restores meet only if they start closer than the number of leases that brokers open between them: one time in 4 million for 1,000 leases. Taking a share of what is left keeps any number of restores within an id's 41 bits.
`restoresOfOneBackupOnClocksThatAreBehindShareNoLeaseId` failed first.

**Cost.** Such a restore puts the ids up to two years ahead of the clock, where it was 12 days. Until the clock has caught up, later restores of those books draw too, so they are parted by chance and not by order.

**Still open.** Zero is out of reach, as the second restore sees only the backup and the clocks, and both may be the same as the first time. Putting the epoch into a bid's id would change the ids of lines that are in win logs already.
