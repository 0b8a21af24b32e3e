# A soak of 0.4.0

The fault runs last a minute or two, which is too short to show a leak. So a second tester, which was a model and wrote none of the product, ran e23659a7 for 40 minutes under random faults.
**Nothing leaked, and the books were right. The run still exited 1,** for two mistakes in the rig, which are traced below. [A second run](#the-second-run) had the mended rig and the later fixes.

```sh
taskset -c 6-10 lab/soak/soak /tmp/soak --seed 40
```

## The run

There were 17 nodes in three regions: five ledger nodes with two shards, six brokers, three bidders and three profiles nodes. They shared five processors with the load, and kept them about 60% busy between restarts.
The win window was 10 s and the horizon 3 minutes, a snapshot was taken every 2 MB of log, and the auction log was held to 10 MB. The nodes ran without the optimising compiler.

The load was 600 requests and 230 wins a second over HTTPS, half in gzipped JSON and half in protobuf, for 2,000 campaigns and 5,000 users. We rehearsed at 1,000, which left too little room during restarts.
The campaigns had orders and advertisers, fees, macros, pacing, modifiers, a model, `lowest_cost`, caps and both kinds of audience. One exchange was paid in euros, and 5% of requests had a long billing window.
Meanwhile the rig made 10,615 pairs of pixel and cookie sync calls, 714 edits of budgets, 567 erasures, 419 additions to a live audience, 220 new campaigns, 194 rounds of reports, 50 imports of every campaign, 45 uploads of an audience, 41 of a model, and 13 backups.

`roll.py` first restarted every node. Then came 18 kills, 18 freezes, 9 partitions, 9 cuts of links, 9 empty disks, 9 rounds in which a kill, a freeze and a partition overlapped, and 45 of the operators' tasks below. A fault lasted from 0.3 to 25 s.

A restart hides a leak, so five nodes were only frozen and cut off after the roll. Those are in the table. The other nodes were level too.

## The samples

"Heap" is what a full collection left, every 150 s or so. A snapshot's time runs from the making of its file to its renaming. Of 1,734 snapshots, the slowest took 1.0 s.

| Median, up to minute | | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|---|---|
| auction-log/ MB | us-east-bidder-1 | 2.8 | 7.8 | 8.1 | 8.1 | 7.9 | 8.2 | 8.0 | 8.3 |
| heap MB | us-east-bidder-1 | 34.3 | 32.9 | 33.4 | 33.7 | 34.0 | 34.2 | 34.5 | 34.5 |
| heap MB | us-east-broker-1 | 20.5 | 17.3 | 17.5 | 17.6 | 17.8 | 18.1 | 18.1 | 18.1 |
| heap MB | us-east-ledger-1 | 58.2 | 60.2 | 60.8 | 59.8 | 59.1 | 64.6 | 56.7 | 61.7 |
| heap MB | us-east-profiles-1 | 24.3 | 25.1 | 25.5 | 25.8 | 26.2 | 26.4 | 26.8 | 27.0 |
| heap MB | us-west-ledger-1 | 58.4 | 60.3 | 60.4 | 59.0 | 59.5 | 63.7 | 56.5 | 61.1 |
| history/ MB | us-east-ledger-1 | 4.6 | 7.8 | 11.5 | 14.6 | 18.0 | 21.4 | 24.6 | 27.9 |
| log/ MB | us-east-ledger-1 | 25.6 | 22.3 | 23.8 | 22.4 | 21.8 | 27.1 | 22.7 | 22.2 |
| open files | us-east-bidder-1 | 372 | 380 | 360 | 392 | 384 | 374 | 399 | 361 |
| open files | us-east-broker-1 | 117 | 118 | 118 | 118 | 118 | 118 | 118 | 118 |
| open files | us-east-ledger-1 | 167 | 168 | 168 | 168 | 168 | 168 | 170 | 170 |
| open files | us-east-profiles-1 | 121 | 121 | 122 | 121 | 121 | 121 | 121 | 121 |
| open files | us-west-ledger-1 | 166 | 167 | 167 | 167 | 167 | 167 | 167 | 167 |
| resident MB | us-east-bidder-1 | 209 | 214 | 221 | 231 | 235 | 233 | 235 | 233 |
| resident MB | us-east-broker-1 | 204 | 223 | 225 | 226 | 226 | 226 | 227 | 227 |
| resident MB | us-east-ledger-1 | 514 | 566 | 549 | 572 | 580 | 701 | 601 | 631 |
| resident MB | us-east-profiles-1 | 497 | 895 | 1045 | 1045 | 1001 | 1001 | 1164 | 1166 |
| resident MB | us-west-ledger-1 | 446 | 503 | 507 | 514 | 527 | 582 | 549 | 565 |
| snapshot MB | us-east-ledger-1 | 0.8 | 1.0 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 1.2 |
| snapshot ms | us-east-ledger-1 | 44.5 | 42.0 | 48.7 | 46.5 | 70.0 | 48.8 | 44.3 | 45.3 |
| snapshot ms | us-west-ledger-1 | 32.0 | 45.6 | 44.4 | 87.4 | 61.7 | 54.0 | 58.3 | 46.0 |
| threads | us-east-bidder-1 | 44.0 | 49.0 | 49.0 | 52.0 | 50.0 | 52.0 | 52.0 | 52.0 |
| threads | us-east-broker-1 | 29.0 | 29.0 | 29.0 | 30.0 | 30.0 | 30.0 | 30.0 | 30.0 |
| threads | us-east-ledger-1 | 81.0 | 94.0 | 92.0 | 97.0 | 103 | 95.5 | 104 | 108 |
| threads | us-east-profiles-1 | 35.0 | 33.0 | 35.0 | 36.0 | 36.0 | 36.0 | 36.0 | 36.0 |
| threads | us-west-ledger-1 | 80.0 | 86.0 | 88.0 | 98.5 | 100 | 95.5 | 101 | 104 |
| wins/ MB | us-east-ledger-1 | 2.3 | 6.7 | 11.2 | 15.8 | 20.0 | 24.3 | 28.5 | 32.8 |

The rig found every row level. We also compared the counts of each class between collections, and read the code behind those that kept rising:

| What rose | Why |
|---|---|
| `wins/` and `history/`, evenly | They are kept for `win_retention`, which can't be under an hour, and for 94 days. **So this run did not see them expire** |
| Skip-list nodes in the ledger, 11 a second at first | Our first guess at a leak. `BlockLog` remembers where scans began, and forgets them all at 4,096. Later counts went up and down, between 4,900 and 11,500 |
| `ParsedAddresses.Kept` in a bidder, to 5,600 | A cache of 8,192 places for each field |
| `OwnStalls.Stall` | It keeps 32 |
| Erasures and campaigns | Erasures are kept for good, and the rig archived its new campaigns without deleting them |
| A profiles node's heap, by 70 KB a minute | Not traced. A profile keeps each capped win for a day at least, which would explain it |
| A ledger node's threads, from 80 to 108 | The largest group was 20 workers of a fork-join pool. The count stayed within the rig's limit, but narrowly, and a longer run should look again |

**A profiles node is resident at 1.0 to 1.2 GB, for 27 MB of live heap.** It runs ZGC with a limit of 60% of the machine, which was 75 GB here, so we take it that the collector is in no hurry. This row too was only just within the limit, and our own collections may have held it down. Give such a node an `-Xmx` if it shares its machine.

## The operators' tasks

Eight untargeted campaigns match every request, so each request should get a bid. This counts the requests that got none, and would miss a campaign that lost its turn to another. The audit's rules on gaps and falls cover that.

| During | Times | Requests | Without a bid | Win notices that failed |
|---|---|---|---|---|
| quiet seconds |  | 195,218 | 0.024% | 15 |
| drain of a region | 9 | 96,597 | 0.000% | 0 |
| ledger lead | 9 | 36,832 | 0.008% | 0 |
| new certificate | 9 | 32,306 | 0.000% | 0 |
| old broker out, new one in | 9 | 138,130 | 0.000% | 0 |
| restart of a bidder node | 1 | 10,710 | 14.388% | 187 |
| restart of a broker node | 8 | 45,536 | 0.000% | 0 |
| roll of a bidder node | 3 | 27,962 | 17.638% | 493 |
| roll of a broker node | 6 | 32,607 | 0.000% | 0 |
| roll of a ledger node | 5 | 33,498 | 0.000% | 0 |
| roll of a profiles node | 3 | 11,386 | 0.000% | 0 |

Every task that leaves the bidders running met the target of 0.1%, and no acknowledged win was lost in any. `ledger lead` returned within 4 s each time.
A region had one bidder and no balancer, so a bidder's restart cost its region's requests while it was down. That says nothing of a fleet behind a balancer, and for the same reason a drain was checked only by `/readyz/bids` and by bids going on.
The new certificate was that of `bid_https`, which every bidder served within 5 s. The new broker was one that had been taken out of the fleet file and stopped.

## The audit

| Rule | Result |
|---|---|
| Never a late bid | Held: none of 1,436,404 |
| Never over budget | Held: 3,415 budgets |
| Each win charged once | Held: 546,435 acknowledged, and $5,981.86 charged |
| Stranded money returns | Held: 9 cuts, the slowest in 90.1 s with its long window |
| Cuts take hold in 2 s | Held: the slowest of 204 in 344 ms |
| Frequency caps hold | Held: 41,020 capped bids |
| Conversions count once | Held: 22,218 of 22,218. Of 29,904 clicks, 29,737 were counted |
| Write-offs have a reason | Held: $1.32, all outside the window |
| Late and 503'd notices are saved | Held: 2,591 and 1,608 |
| Limits follow the money | Held |
| No gap in the bidding | Held: 180 ms at worst |
| Bids fit their campaigns | **Violated** by 64,413 bids |
| No fall in the bidding | **Violated**: 11.9% at worst |

### The rig's two mistakes

**It let priced campaigns bid in euros.** The audit can judge such a bid only at `bid_cpm`, as its page says. All 64,413 have that one flaw in the record. Of them, 62,667 are of campaigns with a model, a modifier or `lowest_cost`, and the other 1,746 are in answers with two bids, where the flaw of one marks both.
The record gives a bid that it can't price the price zero, so the audit also took it for a request that the untargeted campaigns had passed over. With the flawed answers left out, the same record has no gap and a worst fall of 0.0%.
Those bids were not judged, and never won, so **prices below `bid_cpm` in another currency were not soaked.** Priced campaigns now buy only from the exchange that is paid in dollars.

**It did not repeat `tamberlane cut`,** whose first read goes to one node. That failed twice while the node's region was cut off. The rig now tries three times, as it did for backups.

With both mended, five minutes on the same seed passed the audit, with 181,788 bids and 72,699 wins. That is too short for the rig to call anything level.

The rehearsal had shown three more limits of the audit: it takes the `lurl` of `report_losses` for a flaw, it takes an `asap` campaign's audience for gaps, and `--fault` refuses the name of a profiles node.

## The second run

It had the same seed and 40 minutes, on b44bd6c4, with the tests on the machine's other processors. **The audit held every rule:** none of 1,432,028 bids was late, 569,838 acknowledged wins and 24,443 conversions were each counted once, the slowest of 203 cuts took 319 ms, and there was no gap or fall.
Draining a region, moving the leaders, a new certificate and a new broker each left no request without a bid.

**It exited 1, because the profiles nodes' resident memory did not level off.** Every other row did.

| Median, up to minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|---|
| A profiles node: resident MB | 551 | 1,115 | 1,728 | 1,948 | 1,951 | 2,224 | 2,724 | 3,337 |
| Its heap, MB | 25.1 | 26.9 | 28.9 | 30.9 | 31.8 | 33.4 | 34.8 | 36.5 |
| A ledger node: resident MB | 503 | 529 | 559 | 572 | 587 | 607 | 625 | 678 |
| Its heap, MB | 60.3 | 61.6 | 58.3 | 58.7 | 62.5 | 59.9 | 57.6 | 61.6 |
| Its threads | 84 | 88 | 87 | 104 | 112 | 114 | 112 | 114 |
| Its snapshot, ms | 26 | 40 | 40 | 34 | 34 | 40 | 44 | 44 |
| A bidder: resident MB | 222 | 219 | 227 | 233 | 233 | 234 | 234 | 236 |

The profiles node's heap grew faster than in the first run, as it was given 93,686 capped wins to keep. That ledger node's resident memory was within the rig's limit, but still rising, and was not traced.

The 3.3 GB were garbage. With a heap of up to 75 GB, ZGC saw no need to collect. The launcher now has it collect the young generation every 10 s, as it already did for the generator.
A run of seven minutes had that, and every other fix of 0.4.0. The same node was resident at 272 MB in the fifth minute and 297 in the seventh, and the audit held every rule, with 256,696 bids and 102,439 wins. That run exited 1, since it has too few samples of the heaps to call them level. The 40 minutes were not run again, and its cost in processor time was not measured.
