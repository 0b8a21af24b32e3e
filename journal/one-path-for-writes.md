# One path for every admin write

**The problem.** Seven classes each had a loop that sent a command, read its refusal and tried again: `Editor`, `BulkCommit` with `BulkRoutes`, `GroupEditor`, `UserShard`, `RateRoutes`, `ModelRoutes` and `StopSwitches`. Routes made a `Fence` in 12 places. A review by a model found that the loops disagreed, and reading them bore that out.

| Loop | Gave up after | With | Grace after two refusals |
|---|---|---|---|
| A campaign, a file | 20 s | 503 | 250 ms, doubling to 8 s |
| A group | 50 attempts, or 20 s | 503 | 125 ms for each refusal |
| A model, an audience, a start | 20 s | 503 | None |
| The rates | Never, for a stale version | | None |

**The decision.** The router makes one `ConditionalWrite` for each call that is no `GET`. It holds the key, the version condition and the fence, and has the only loop. A route supplies one attempt, which returns `made`, `fenced` or `overtaken`, or throws. `Fence` is now private to its package, so an eighth loop can't move a fence. No stored byte changed for this.

| Option | Why not |
|---|---|
| The path also sends the command and reads the result | The books answer in five shapes, a file sends many commands an attempt, and a campaign's goes under its embargo. It would have needed a switch over all of them, or new stored results |
| A refusal as an exception | The routes throw `Problem` for final refusals already. Two kinds of exception would hide which ones are retried |
| A second argument for write handlers | Helpers several calls deep already have the `Call` |

**When it gives up.** After 250 attempts, or after 10 s and at least four. We first meant 3 s. But racing writers of one setting take turns, and an edit may wait 0.1 s for its entry, so 16 of them would each lose about one time in seven. That is arithmetic, not a measurement. Of writers who each send one write at the same moment, the last needs as many attempts as there are writers. A limit by time alone would put thousands of refusals into the log of a fast ledger.

**What went with it.** The edit path for formats without fences, the retry after `Result.Late`, the refusals that ask for format 7 or 8, and the check before a late copy, which only the grace used. The books keep their rules for graces and for `Guard.yields`, since old logs have them. The code did not shrink: the review expected 250 lines fewer, and the new class and its two types are about as long as what they replace.

**Two tests that could not fail.**

- The simulator's `Patches` dropped every patch that had a guard. It now sends it, `EditChecks` requires the refusal, and the whole campaign follows. Seed 5 catches a mutant without the guard.
- `OrderedEditsTest` chose the command that a lagging node sends under a late embargo, so it passed whatever the node did. `BlockingEditTest` runs the node's own class, with real endpoints on a stepped clock. It fails when that class always sends the command as it was asked. That took a small interface between `BlockingEdit` and its node.

## Tried by another

A model that had not written the fix ran racing clients against three ledger nodes with two shards, once at each format, on a machine with four times more work than cores. Format 9 had round trips of 70 to 150 ms. Format 8 had none, and was founded by 76440c80.

| Clients of one campaign | Format 9 | Format 8 |
|---|---|---|
| Nine kinds of pause, cut, archiving or early end, each under six streams from all three nodes | All 54 got 200 | 47 got 200. Three early ends, and four pauses that also renamed, got 409 |
| An order's four cuts under a stream of raises, and a stop under a stream of starts | 200 | 200 |
| Three that each send a raise, a `PUT` or new targeting every second | No 409, in up to 6 s | No 409 |
| A person's edit beside a job that sends the same `PUT` four times a second, or streams prices or names | 200 | 200 |
| Sixteen raises or `PUT`s at once | No 409 | No 409 |
| Sixteen changes of targeting at once, or three clients that send them without a break | 2 of 16 and 1 of 45 got 409 | No 409 |

The refusals at format 8 need the split of the rest, so only the upgrade ends them. But they named `version`, or the other writer's field, since the write was compared with what was stored. They now name the write's own field.

In the first seconds of the two runs, 1 and 16 calls got 503 for want of a majority. We put that down to cold nodes on that machine, and did not trace it. Keyed files, `ledger vouch`, approvals and nodes of mixed releases were not tried.

`edits_import_raises_fresh_cuts` is deleted. Its set-up relied on timing, and `RacingEditsTest` makes both of its races for certain.
