# What was carried over of the ledger's unreleased speed work

## The problem

The ledger and brokers take 0.95 cores in `bench`, and the aim was 0.5. **It was not reached, and `bench` was not run again.** [At full size](where-the-time-goes.md) they are 4% of the cost, so the time went to [the drain](surges-and-names.md) first.
`unreleased-features.patch` has the profile, under `ledger-cold-caches.md`: it is flat, and a third of it is compilers.

## What was taken

| Change | Its own gain |
|---|---|
| The estimator's events queue by block of 256 campaigns, and are applied when the block is full or read | One shard's books took 0.14, 0.14 and 0.12 of a core, against 0.22, 0.17 and 0.22 |
| Each of the admin API's timed jobs has a thread, since a pool's threads wake one another | Not measured again. On the unreleased build it was 6.5 to 2.3 millicores a node |

The first row is three pairs of `simulate scale --minutes 1 --wins 20000 --losses 85000`, with 40,000 campaigns. The two builds ran side by side on two processors of a busy machine.
`PRICES` seed 3, whose pacer reads the estimates, printed the same figures on both. The queues take up to 32 KB for each block.

That load is a tenth of 200,000 wins and 850,000 losses a second. So the books alone would take about 1.3 cores on each of five nodes, where they took 2. The whole row, on real processes and 12 cores, was not run.

## What was left

| Change | Its gain on the unreleased build, in millicores | Why |
|---|---|---|
| The pacer passes over resting campaigns by arrays | Up to 15 on the leader | It is mixed with changes of how scarce money is called back |
| Lower thresholds for the optimising compiler | 18 a follower early, and 3 later | It mostly moves work out of the window that `bench` measures |
| Funnels are sorted less often | 3 a node | It is mixed with a change of the status messages |
| No listing of the snapshots' folder | 3.7 on the leader | It ends with the first snapshot, which now comes after 2 MB of log |
| Loops in place of streams for votes | 2 a broker | The rules of a majority have changed since |

Together those come to about 0.15 cores, so porting alone does not reach 0.5. Ten entries, 16 votes and 40 turns a second set most of the rest.
