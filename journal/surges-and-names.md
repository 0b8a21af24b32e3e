# Why spools drained slowly, and why bids stayed low after a restart

Two faults of CI had excuses, and a third failure had none. `OverloadFaultsTest` sometimes took over 60 s to drain, and once failed its audit with "probe-0 still held $0.24, 50.7 s after it was cut". `promise-spools` often got too few bids to start its flood.
Both run a ledger whose books are interpreted, and which commits 1,500 to 3,000 wins a second.

## The backlog was bid before the throttle knew of it

The failed run's files were gone, so we could not trace that very run. Its audit counts 332,488 bids and 222,070 acknowledged wins, where a run that passed here had 148,993 and 100,708. The $0.24 are twelve of the probe's bids.
[An earlier trace](bug-bids-crowd-out-spools.md) found that such money is all for spooled wins. So we asked what makes the backlog so large, and printed one bidder's state five times a second.

| Seconds into the overload | Wins waiting at one of four bidders | The ledger says that it is behind |
|---|---|---|
| 0.8 | 1,700 | No |
| 1.8 | 5,800 | No |
| 2.7 | 11,100 | Yes |
| 3.8 | 16,600 | Yes, and the first wait that counts has ended |

That bidder got about 550 answers a second, so its queue was plain after 0.8 s. But a wait counts only from when the leader says that it is behind. For that the windows must grow until the log has a queue, ten entries must then leave wins waiting, and a receipt must come back.
Ten entries take 0.2 s in the simulator, but a second on a leader whose thread shares the books with a slow apply. Each second of bids is 15 s of this ledger's work, and every 503 then leaves a copy in another spool.
That also explains why the backlog varied sixfold, which no earlier entry could: the delay varies, and so does the rate at which the generator gets going.

| Option | Result | Kept |
|---|---|---|
| Act on the queue's growth once the leader says that it is behind | Acted after 3.1 s. The spools peaked at 3.4 MB, against 4.7 and 5.0 | No |
| Have the leader say so sooner | Not built. By the trace it could not be under about 1.7 s | |
| Act on any queue that grows | Not built. So does every queue in an election, or a pause of the leader | |
| **Act when wins queue and arrive over twice as fast as any were lately answered** | Acted after 1.4 s, and the spools peaked at 2.1 MB. That run had a power of 3, and called 0.8 s a queue | Yes, with a power of 4 and the usual time plus 0.15 s |
| Have the audit excuse the money of waiting wins | The promise allows it, but the test would be weaker, and the drain no shorter | No |

`WinRates` remembers the best rate of answers for about 15 s. An election lowers the answers and not that best rate, so it is no surge. Nor is the loss of a region, which brings half as many again.
A ledger that can take a surge answers it before a queue forms, or soon after, and the rule then ends by itself. In `SuddenWinsTest` the old throttle let 73,509 bids through a surge of 15,000 a second, and the new one under 30,000.

These are runs of the test on 16 processors each, of an otherwise idle machine with 32. Two ran at a time, the builds took turns, and each run was ended once all was well, before its audit. The overload ends at second 30.

| Build | Spools empty at second | Full bids at second | Thousands of bids | Thousands of 503s |
|---|---|---|---|---|
| f6bb2d79 | 53, 64, 69, 83, 80, over 109 | 59, 69, 72, 88, 84, over 109 | 120, 147, 131, 162, 206, 314 | 137, 199, 192, 272, 307, 547 |
| 6ea85c5a | 43, 41, 39, 42, 38, 49 | 51, 49, 47, 51, 47, 57 | 95, 92, 108, 116, 109, 142 | 77, 72, 73, 90, 74, 125 |

The last old run has about as many bids as the one that failed. So the spools now drain 8 to 19 s after the overload, where they took 23 s to over 79. The build has all three changes of this page, and the other two were not timed apart here.

Three whole runs on 8 processors of a busy machine passed their audits, with spools empty within about 10 s after the overload. In the second, the cut campaigns last held money after 4 to 18 s, of the 50 allowed. In one old run that was 9 to 24 s.
Of 40 fresh `STARVED` seeds none failed. The test no longer waits a second time, and has no excuse.

**Cost.** If wins more than double within a second, and the windows take over 0.15 s longer than usual to follow, a bidder passes over requests until they have. No `ELECTION` seed of 48 showed that, though each starts from idle with up to 30,000 wins a second. That run had the 0.8 s.

## Names in claims starved the leader

After its restart the promise check's ledger has 35 s of retried wins before it. We blamed the throttle, and that was half right: it took the outage's retries for an overload, and fell to a fifth. It now weighs a wait by the share of arriving wins whose bids came after the outage.
In `SuddenWinsTest` that leaves 71% of the bids, where 33% were left. An outage that begins in an overload excuses nothing.

But the next runs saved no win for 20 s, and one for over 40 s, with full permits. Counters in the leader showed why.

| In that run, one leader | Seconds 0 to 8 | 8 to 14 | 14 to 25 |
|---|---|---|---|
| Time spent on claims, with the books held | 3.5 s | 2.4 s | 2.7 s |
| Names looked up | 54,900 | 74,700 | 184,900 |
| Wins logged | 275 | 154 | 232 |

Claims name up to 30,000 wins each, so that the leader can leave out those on record. Nothing is applied while it looks them up. So commits took longer, the log's window fell as far as 13, more wins waited, and the next claims had more names.
Bidders shorten their claims once receipts say that the ledger is behind, but these got hardly any. The window did not count names, as they are dropped before the log. A full-size fleet could meet the same: 600 bidders may send 18 M names every 2.5 s.

| Option | Kept |
|---|---|
| Count names in the log's window | No. Claims would then wait behind one another, and a claim that comes late writes off a timely win |
| Have bidders name nothing while they get no receipts | No. The leader would still depend on every bidder's guess |
| **Cut claims down as they are logged, and while wins wait for the log, look up only as many names as the entry has room for wins** | Yes. A name that is not looked up only keeps its money until the next claims |

With that added, a leader logged 100 to 1,000 notices in each 2 s at first, beside the repeats that it left out, and the spools were empty 30 s after the first permit.

| `promise-spools`, on six processors of a busy machine | Seconds to collect the flood's bids, of 40 |
|---|---|
| Only the flood, which then has more wins a second: before | 26 |
| The same, with the throttle's changes | 28, and over 40 in the run above |
| The same, with the names too | 30 |
| The whole scenario, with both | 17, 17, 17 |

Those few short runs can't show a gain, since the collapse comes only in some. The counters are the evidence. Every check of the whole runs held, the flood's included, and the job has no excuse any more.

**Cost.** While the log is crowded, a win that is on record may stay claimed until later claims, as it already did once bidders had shortened theirs.

## What is left

- **Copies.** A retried win still waits in several spools, and the leader sifts them with the books held, at about a third of a new win's cost. One entry's sifting is not bounded, and took up to 2 s in the starved ledger.
- **The preferred leader** took the shard over about 10 s into each overload that we traced, which cost 4 to 5 s of commits.
- **Stale batches.** A leader that is far behind still logs batches that their bidders have given up, and copies that came by another way.
- **`promise-spools` has one narrow margin,** though a steady one: some money was last seen held after 44.5, 44.3 and 44.0 s, of the 50 allowed. In the last run that was the pause during the long partition, and not the flood's.
