# An independent check of the promises

## Problem

The audit and the fault runs were written beside the product, and could share its blind spots. `lab/promise-check` was written
from the requirements, the docs and `--help`, before any source had been read. It depends on no other module.

## What is promised

| | Promise | Checked by |
|---|---|---|
| 1 | No bid arrives after its deadline, also after a freeze or a wait in the accept queue | A run |
| 2 | Wins plus open bids never exceed a daily or total budget, by the exchange's books or ours | A run |
| 2 | The limit is the greater of the budget and charged plus held. Only bids from before a cut carry spend above it | A run |
| 2 | A write-off comes only from a price above the bid, a win after a final loss, or a notice that reached no connected region in the window. A late win is charged if free money covers it | A run |
| 3 | An acknowledged win is saved and charged once, in any region, on every replica, after an empty or old disk too | A run |
| 3 | A win that got 503 is forwarded. One past the horizon gets 410, and a forged one 400 or 403 | A run |
| 3 | `AUDIT`, test bids and loss reason 0 move no money. An unreadable price is charged at the bid | A run |
| 3 | A read sees every win acknowledged before it. The win log sums to the spend | A run |
| 4 | A lost node's money is free within the lease, 30 s and the window, and gets spent | A run |
| 5 | A cut or pause holds in 2 s: from arrival, or from acknowledgement if bulk or leaderless. A cut-off region stops in 2 s | A run |
| | Bid ids are unique. Every node comes back by itself when a fault ends | A run |
| | The highest bid wins; floors, block lists, deals, currency, `exp`, flights and segments; the bid's fields; 400, 401, 413 | A probe, once |
| | Versions and 412, errors that name the field, whole-file bulk checks, dry runs, export then import, the stop switch, resumed downloads, no key or token in logs | A probe, once |
| | Midnight and time zones, wrong clocks, power loss, full or corrupt disks, backup, key rotation, pacing, speed, the 5-minute window | Not checked here |

## Method

[docs/promise-check.md](../docs/testing.md#the-promise-check) has the workload and the faults. The choices:

- **Every time is an interval.** The bid loop notes when a socket was last seen silent, and when its answer was read. Only the first can
  make a bid late, and only the second can make it on time. The rest are undecided, and over 1% of those fails the run.
- **Some campaigns win every bid at full price.** Lost bids hold money for about 20 s longer than the exchange can tell, which would hide a small
  overspend. With these campaigns one bid too many shows, and so does money that never comes back.
- **The old disk meets lagging peers.** A region with two replicas is cut off, the other three are killed, and one of them returns on an old copy.
  That makes a majority which has not seen the last 7 s of wins.
- **Outages are measured from outside**, as over 1 s with no win acknowledged anywhere.

## Runs

All shared 32 cores with other work. Every run is listed.

| Seed | Shards | Product | Bids | Acknowledged wins | Result |
|---|---|---|---|---|---|
| 174866765 | 1 | 057dd6b | 119,867 | 12,463 | Void: the checker ran out of file descriptors in the third fault |
| 886153651 | 1 | 3667ba7 | 333,012 | 96,056 | Every check held; 7 bids undecided |
| 478729419 | 2 | a7bd92b | 310,788 | 88,727 | **Failed**: no late bid was seen, but 17,104 (5.5%) were undecided. Every other check held |
| 869536609 | 1 | 1374dae | 254,352 | 71,939 | Every check held; 108 bids undecided. All 18 tight budgets were used to within 5% |
| 376833121 | 2 | 00fab41 | 250,439 | 71,974 | Every check held; 89 bids undecided. The checker was unchanged, and the load average about 30 or less |

In the void run, the JDK's HTTP client opened connections without bound, and 205,504 win notices got no answer. The run also failed on undecided
bids and unspent budgets. Notices now use a bounded pool of plain sockets. In the second run only 8 campaigns came within 5% of their budgets, so the tight budgets were made smaller.

The undecided bids of the third run all fell in its first 180 s, while the load average was over 100. In most, the checker's first look at the socket
came after the deadline. The limit stays at 1%, so a run needs a machine that is not saturated. Kernel receive times would decide many more; they are not built.

| Worst, in the complete runs | Second | Third | Fourth | Fifth |
|---|---|---|---|---|
| Single cut, from arrival | 1,201 ms | 977 ms | 1,187 ms | 1,084 ms |
| Bulk or leaderless cut, from acknowledgement | 930 ms | 157 ms | 723 ms | 868 ms |
| The same, from arrival | 4,800 ms | 4,745 ms | 3,315 ms | 3,262 ms |
| Last bid in a cut-off region | 1,305 ms | 1,274 ms | 1,337 ms | 1,367 ms |
| Money still held, without ledger outages (50 s allowed) | 32.0 s | 32.0 s | 32.5 s | 33.7 s |
| The same, on the clock | 73.2 s | 73.1 s | 52.3 s | 59.5 s |

So promise 4 holds only with the exception that `docs/guarantees.md` states: a ledger outage adds its own length.

## Differences from the docs

The probe, on two shards, found no wrong answer. Apart from it:

- `config check` warns that a region with one broker "stops bidding while that restarts". It does not. With a region's only broker frozen for about 10 s, or killed,
  every region bid in every second, as `docs/guarantees.md` says. 8f0e9aa corrected the warning.

## Changes to the fault tests

The history of `lab/system-tests`, `lab/audit` and `lab/simulator` was read up to 5f2f78c, after the checker had first run. It shows only what was committed.
No commit changes a seed, a rate or a promised time.

| Commit | Change | After a failure | As strict as before |
|---|---|---|---|
| 8500e4e | "Plainly had free money" takes the lesser of the daily and total budgets | Yes | **Yes, for every true fault.** A spent total budget leaves no free money, so the old rule blamed correct write-offs. Other campaigns, and timely wins, are judged as before. Paused campaigns are no longer exempt, which is stricter |
| 8500e4e | Recovery wait from 10 s to 8 s; a closing bulk pause, timed from its acknowledgement | Not known | Stricter. Single edits are timed as before |
| 51c6664 | In `lab/exchange`, an answer slower than 50 ms is undecided if its peer has closed | Yes | **No.** The cause is real, but a truly late bid is excused too if a close follows it, as when a bidder drains or is killed. The audit also passes with any share of undecided bids short of all. Counting a bid as late when its socket was seen empty after the deadline would close most of the gap |
| f8a2126 | Load stops 50 s after the closing pause | Committed with the report of a failed run; its stated reason is to let late notices drain | Yes with the 10 s window. **No with the 5-minute one**: the load ends before stranded money is released, so a wrong bid at that moment can't be seen |
| b880b36 | A simulator stall is no longer a `Violation`; cover is checked by lease; a new fault | No | Stricter. A stall still fails `SimulationTest`, and no longer counts as catching a removed rule |
| 9eccfd4 | The simulator uses the production pacer | No | Yes |
| 5f2f78c | A faster lookup of a win's run | No | Yes |

8f0e9aa mended both weaker changes, and its diff was read. The wait until the generator's last full poll now counts against a closed
connection's answer, with a test; 1% undecided bids no longer hold; and the load runs to the end. The 5-minute-window results in
[fault-runs.md](fault-runs.md) predate it.

The free-money rule was weak before and after: it fires only where a campaign has bid under 1% of its budget. The promise check's own rule has the same limit, at 10%.

### From 5f2f78c to 00fab41

A second review, by a model that wrote none of the code, also covered `lab/promise-check`, the exchange's sockets and the consensus tests.
No commit loosens a check, or changes an existing seed, rate or promised time.

| Commit | Change | As strict as before |
|---|---|---|
| 8f0e9aa | A close no longer excuses the wait until the last full poll | Stricter. A late bid is still undecided if the generator made no full poll between its deadline and its arrival, and the close came before it was read |
| 8f0e9aa | With 1% undecided bids, lateness is `not exercised` | Stricter. That fails a fault run, but `audit`, `bench` and `RollingRestartTest` fail on lateness only when it is violated. No test has a share between none and all |
| 8f0e9aa | The load runs to the end | Yes: it undoes f8a2126 exactly |
| c681ee0 | `GateTest` is rewritten for the new gate; `GateModelTest` is new | Stricter. All six cases keep their assertions, and a seventh is added. One expected floor moves from term 7 to 8, because witnesses now testify to their fence, and that case now demands a confirming round. Seven rules were removed in turn, and `GateTest` failed each time |
| 9ccdc15 | The simulator's ledger checks move to their own file | Yes: the same conditions, called from the same places |
| a7bd92b, 1374dae | The promise check and `PipelineTest` are added | New; neither has changed since |

After the last change to the product (a36eed0, the expiry of unused leases), it ran once more, on one shard with seed 79934219. Every check
held: 252,331 bids with none late and 32 undecided, 78,040 acknowledged wins saved once, cuts within 1,118 ms, and money back in 38.2 s of the 50 allowed.

## The second round of speed work, from 6ab5048 to 173e28c

A model that wrote none of it read the changes against the promises and the docs, and compared the product with 6ab5048. It found no
broken promise and no wrong answer.

| Compared | On | Result |
|---|---|---|
| 150,000 requests, mutated from samples, against about 800 campaigns under edit | 7740063, 173e28c | The same candidates, costs, no-bid reasons and response bytes. The same 24,283 were refused; their messages were not compared |
| 58 admin calls: import, export and patches of 5,000 campaigns, and bad files | 7a2c52e | The same bytes |
| `simulate-delivery MIXED NARROW LAST_DOLLARS` with 40 bidders | 7740063 | Spend within 0.3 points |
| A rolling upgrade of all 13 nodes under load | 7740063 | The audit passed |
| Two, then three, of five ledger nodes upgraded; the leader frozen twice and killed once | 287f571 | The audit passed, with a new leader after 1.4, 0.8 and 0.4 s |
| Sockets: mixed pipelines, half-closes, resets, clients that never read | 7740063, 7a2c52e | Answers in order, no spinning, no descriptor left open. Over TLS too, but for half-closes |
| HTTPS with RSA, P-256, P-384, P-521 and Ed25519 keys, on TLS 1.2 and 1.3 | 7740063 | All work, except Ed25519 on TLS 1.2. That was not tried on 6ab5048 |

It found three smaller things:

- **A doubt is a new message under the old version number.** A node from 6ab5048 logs an error and drops the link at each one. Only a ledger in mid-upgrade sees it.
- **Names that never repeat slow the request reader**, and make garbage where there was none. With 50 UUIDs as keys in `ext`, a read takes
  16 µs and leaves 18 KB, against 3.2 µs. Shuffled fields take 8.2 µs against 3.7. Pretty-printing costs no more than before.
- **`bench` finds capacity more leniently.** It takes the highest step that was carried for 4 s, even above one that failed. It used to bisect
  with 5 s probes, so old and new capacities are not alike. The audit became stricter, and no check in it or the simulator was loosened.

The promise check had no fault that ends during an election, so 7a2c52e adds three: a leader that stutters, a successor frozen as it stands, and a
partition of about a second. Every run since is listed, and every check held in each.

| Seed | Shards | Product | Bids | Undecided | Acknowledged wins | Worst single cut | Money still held |
|---|---|---|---|---|---|---|---|
| 368509805 | 1 | 287f571 | 332,136 | 43 | 95,247 | 1,171 ms | 31.7 s |
| 77112959 | 1 | 173e28c | 330,444 | 0 | 92,878 | 1,226 ms | 39.5 s |
| 152953161 | 2 | 173e28c | 351,479 | 1 | 95,591 | 1,141 ms | 33.2 s |

No run cuts a leader off from only some replicas, or only from the brokers: a local cluster can cut only whole regions. 4e965b5, which changes how
a bulk edit counts its rows, was read and not run.

On 80337da, which repeats fewer notices and slows an overloaded ledger's time, the promise check ran once, on one shard with seed 644154620, and
every check held: 319,839 bids with none late and 2 undecided, 93,111 acknowledged wins saved once, single cuts within 762 ms, and money last
seen held after 31.7 s of the 50 allowed. The run does not overload the ledger, so the slowing of time was only read. One 800 ms stall made that commit's
`Courier` send every later batch twice while its queue stayed slow; db31308 ends that in a probe of the class alone.

After db31308 changed when a bidder repeats a batch of notices, the promise check ran once on 97f8d03, which has the same product, with seed 276739933 and two shards.
Every check held: 301,568 bids were on time and 7 undecided, 84,877 acknowledged wins were saved once, the worst single cut took 1,132 ms, and money was last seen held after 33.2 s (58.7 s with ledger outages).

## Watermarks and the fresh bidder, from f5c2739

Models that wrote none of it checked each fix in turn. What they found is in [notice-spool.md](notice-spool.md#a-sick-disk) and [miss-allowance.md](miss-allowance.md).
No audit, simulator, seed, limit or workload changed. Two cases of `LeaderTest` went with the slowing of ledger time. The checker judged `WinsInArrearsTest` stricter on outcomes,
as six of its seven cases fail without watermarks, but found that nothing then filled the leader's backlog. A new case does.

Rolling upgrades from 6ab5048 and from f5c2739 to c3a9e55 passed their audits, as did a cold start on 6ab5048's logs and spools. All 14 fault runs passed on 3b2da15 with the
5-minute window and seed 31043. The promise check held in every run:

| Seed | Shards | Product | Bids | Undecided | Acknowledged wins | Worst single cut | Money still held |
|---|---|---|---|---|---|---|---|
| 963614828 | 1 | 859fad8 | 334,724 | 0 | 93,834 | 984 ms | 38.2 s |
| 1004814647 | 2 | 859fad8 | 322,747 | 0 | 89,552 | 1,062 ms | 36.3 s |
| 2591111969 | 2 | 6d346e2 | 320,497 | 24 | 87,061 | 1,220 ms | 33.0 s |
| 2736910425 | 1 | fc3967f | 294,495 | 7 | 81,810 | 1,185 ms | 32.3 s |

One more run, on f5cfa9e with seed 1340723715, was void: the cluster did not start, because that machine's outgoing ports began at 16384 and one took a node's. fc3967f reads the range.

## The rulings since 346d2d1

A model that wrote none of the product compared the check with the rulings, and added what it lacked. Each new check has a test that makes it fail.
None of the new steps was run against 346d2d1, so only those tests show that they would catch the old faults.

| Ruling | Step | Why this way |
|---|---|---|
| Late write-offs count against the budget | Four campaigns are billed 35 to 50 s after each bid | Grants can't be seen from outside. But money already leased is at most one budget, so that bounds what later bids may win |
| A pause holds amid other edits | Sixty clients edit the campaign without rest | A campaign with waiting edits gets few bids anyway, so this shows mainly that the pause is taken and lasts |
| A pause holds at a follower that does not know the campaign | Four campaigns are created while it is cut off from the leader | Four, so that some are likely to be on that leader's shard |
| A repeated keyed edit undoes nothing | A resume and two raises are repeated at every node after the cuts | |
| Only money leased under a longer window waits for it | The window is 95 s for a few seconds, and campaigns are created afterwards | An older campaign holds money of both kinds, which its spend report does not tell apart |
| A new price takes hold in 2 s | One price edit during every fault but the last of `links` | |
| Overload delays no cut and loses no win | 200,000 wins at once, at a largely uncompiled ledger | With 100,000 every win got 204 within 5.3 s, so the spool was never tried |

The steps went into `links` and `spools`. `spools` is now the longest scenario, and the whole run still takes under 7 minutes.

| Seed | Product | Scenarios, on two shards | Result |
|---|---|---|---|
| 1, 2 | 1001974 | The flood alone | Held |
| 42 | 1001974 | `links` | Held |
| 42 | 3a598b5 | All | **Failed** in `spools`: 7 wins that got only 503 were never saved, and 3 forged tokens got 503 |
| 121320827 | 139f324 | All | **Failed** in `links`: one paused campaign still held money after 78.8 s, of 50 allowed. Every other check held |

The last run had 838,093 bids, with none late and 13 undecided. It saved 237,233 acknowledged wins once, and all 200,000 of the flood, of which 97,787 had got 503.
The worst cut took 1,327 ms, the last old price came after 1,351 ms, and the slowest refusal took 362 ms. The largest late bill was 2.00 budgets.
Outside `links`, money was last seen held after 35.2 s.

### Wins that were refused unread

The loss on 3a598b5 came in the old backlog step. Notices that waited for their turn kept their bytes in the room for unfinished requests.
Pipelined repeats filled that room, and further wins got 503 before they had been read, so they reached no spool. 139f324 takes a notice at once when half
of the room is used. The check did not change, and `spools` held on the next seed.

That fix also skips the wait at 180,000 notices in memory. So a large enough flood on a slow disk could reach the 200,000 at which wins are
not kept. This comes from reading the code, and has not been seen.

### Money bid just before the window is raised

The campaign that failed in `links` was paused 2.3 s before the window went from 10 s to 95 s, and all its bids had the short `exp`. Most of its money came back in 25 s, and 44 bids' worth
was still held when the run ended. By the code, money is released in 5 s periods of stamps, which run ahead of the bids, and a period waits for the longest window that any of its stamps had.
`docs/configuration.md` allows 10 s of such doubt, but the ruling says that no other money waits. The error is on the safe side, and it is not fixed.
The check was neither changed nor run again. On seed 42 a longer fault comes before that step.

### Found by reading

A bidder went on at an old price for up to 150 ms after the new one reached it. One that came back from a freeze or a cut got the price and a
permit together, so it could bid the old price any time after the edit. The simulator's bidders have no index, and could not show it. 6dac1ad ends the old price with the earlier permit.

The notice path's flow control, the packed notices and win rows, and the TLS socket were read too, and showed no fault.

### Changes to the tests

| Change | As strict as before |
|---|---|
| `MANY_DAYS` compares two quiet snapshots | Yes for lasting growth. It no longer sees state that expires within 100 s |
| `RollingRestartTest`, the audit, and the simulator's checks | Stricter |
| `PollClockTest`, `GatheringTest`, `RouterTest` | Yes. They follow new rules, and pin them as closely |
| `LeaderTest` expects 2,000 wins to be logged in 40 ms, and not 600 in 20 | No, by design. No promise rests on it |
| `WRONG_DATE` gets 8 random seeds in 1,000, and not 20 | Less cover. Its 50 fixed seeds remain |
| The pacing test after an outage limits the lead, and not the rate | No. The limit of 125% was withdrawn, and no test limits a short rush now. The 2.25% for a $50 budget was set after 1.5% had failed |
| New pacing tests allow a 120 s pause with slow notices, and 350 ms to resume | Looser than the targets of 60 s and 0.3 s, which are missed. Both were set after a failure |
| a9b7d7b waits until a frozen node has stopped | Yes. `FreezeFaultsTest` had failed once, with a cut of 3.2 s. The spend polls, which use the same address, stalled until the thaw, so the cut had gone to the frozen leader |
