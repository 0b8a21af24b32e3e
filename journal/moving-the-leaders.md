# Moving the leaders, and rolling a fleet

## The problem

An operator could not move the leaders before work on their region, and the runbook's rolling restart was a loop to write by hand. It left out that a ready ledger node may still be refilling, which only a metric showed.

## Where the preference lives

| Option | Verdict |
|---|---|
| The fleet file | It needs no stored state, but nodes with different files would take the shard from each other. Not built |
| Ratis's peer priorities | They are part of the member list, so each change is a change of members, and by its design a preferred peer can refuse others its vote. That puts the preference on the path of every election. Not built |
| Each shard's books | A call could then stop half way. Not built |
| **The first shard's books, read by every shard's watcher** | Chosen. One entry, safe to repeat under its key. While that shard is not ready on a node, the node asks for nothing |

## Why it can't leave a shard without a leader, or flap

Elections know nothing of it. The only act is the request that the home region's node already made: a follower asks the leader to hand over. A node asks only if

- it is ready, has every win, and its disk is quick;
- it reaches a majority on both ports, since one that reaches only the leader would depose it and lose the election;
- a read that the leader confirms completes within 1 s. Behind a slow link its own log looks caught up, and the leader takes no writes during a hand-over.

A new command earns one attempt within seconds. Each further one needs 30 s of fitness in a row, then 60, and so on up to an hour. A node that restarts does not take the stored choice for a new one, or a crash loop would take the shard at each start.
A second node of the region asks 3 s after the first, so one that is down holds nothing up. While the whole region is away, the leaders stay where the election put them. Sending them to the usual home meanwhile would add a move for each outage.

`ledger members` takes who is refilling from the answers to the gate's probes, which already said whether a replica is whole. So it needs no new message and still answers without a leader. That flag does not tell a refill from a short catching up, and the text says both.

## Figures

From `lab/bug-scripts/ops_planned_changes.py`, with five ledger nodes, two shards, four brokers and four bidders in two regions 150 ms apart. All of them and the load shared three processors of a busy machine, so the rates are low.
Every request should get a bid, and the table counts those that did not. A step's count includes the 3 s after it.

| Load | Idle, before the steps | `ledger lead`, there and back | The roll | Wins |
|---|---|---|---|---|
| `--full`: 470 a second, by readiness as through a balancer | 63 of 3,823 | 0 of 6,704 | 0 of 66,043, in 142 s | 7,643, each once |
| The same | 0 of 3,834 | 0 of 6,689 | 0 of 64,790, in 140 s | 7,516, each once |
| The same | 0 of 3,797 | 0 of 7,100 | 0 of 63,228, in 135 s | 7,374, each once |
| `--generator`, cut to 3,000 a second and 2,000 campaigns; bidders not rolled | 0 of 24,312 | 0 of 47,094 | 41 of 278,872, in 93 s | 29,565, and the audit passed |

The target was under 0.1% of bids and no win. Three things limit what this shows:

- The first load has one campaign with ample money, and a `tmax` of 500 ms. The generator's has catch-all campaigns, which hide another campaign's pause.
- The generator's figures are the bidders' own counts. It saw 1.4% of the whole run's answers late and 0.4% of its requests unsent, though no bid was late. Starting JVMs took the processors, but I did not check when those fell, so the roll's cost at that load may be above the target.
- The 63 came in the first seconds of that load, before any step, and were not traced.

The generator's full 20,000 a second was not run. In `ops_preferred_region_cut_off`, the term stayed the same for 40 s with the preferred region cut off, and for 40 s with it reaching only the leader. It led again 31 s after the heal.

## Wrong guesses

- The first run of `ops_preferred_region_cut_off` showed a change of leader while the preferred node was cut off. The script had picked a node of the region with two, and its neighbour took the shard, rightly.

## Not tested

A preferred node behind a slow link, and a roll over `ssh` or HTTPS. The check for lag has no test of its own.
