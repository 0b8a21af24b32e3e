# The operators' scripts before 0.4.0

Most of the bugs' scripts are outside CI, and had not run since many fixes. We ran those of `admin`, `auction`, `operations`, `wire` and `stress` on e23659a7 (0.4.0-beta.2), less the 27 that CI runs.
They had 8 processors, of which the host withheld up to a quarter. One found a real bug.
We also ran scripts from earlier studies of 76440c80, which are not in this repository.

## Counts

| Scripts | Run | Passed at once | Passed on quiet processors | Stale | Product wrong | Open bug |
|---|---|---|---|---|---|---|
| `admin`, `auction`, `operations`, `wire`, 5 to 11 at a time | 152 | 145 | 4 | 2 | 0 | 1 |
| `stress`, up to 5 at a time | 14 | 13 | 0 | 0 | 1 | 0 |
| The studies of 76440c80: users' faults and public bug reports | 10 | 10 | 0 | 0 | 0 | 0 |
| The studies' three under stress, each alone | 3 | 2 | 0 | 1 | 0 | 0 |

Starting JVMs took most of the processors, so most scripts of the first and third rows ran with a class-data archive added to the launcher's options. The other rows, and all second runs, had the launcher as shipped.

## Each failure

| Script | What it saw | Cause | Outcome |
|---|---|---|---|
| `stress_order_changes_kill_node` | The node exited in the set-up, twice | [Each attempt kept a copy of the order](bug-attempts-fill-the-heap.md) | Fixed, and it passes |
| `ops_swapped_ledger_ports` | Two connections to each node | A link has since become a pair of them | It expects two. With the check of a node's name taken out, it fails with 4, 0, 2, 2, 2 |
| `ops_restore_hides_write_offs` | It takes 18 minutes | The runner ended every script at 15 | Left to run, it passed. Its header now asks for longer |
| `edits_fenced_and_raced` | A stop took 5.9 s, where 4 are allowed | Crowding | 1.7 s when alone |
| `auction_letters_cost` | 5.0 ms for a request of 400 KB, which is the limit | Crowding, and a thin margin | 4.8 ms when alone. That is the whole process's time, and above the manual's "about 2 ms" for reading. We did not trace it |
| `wire_fixed_window_ages_for_ever` | 4% of fresh requests got no bid, where 2% may | Crowding | None of 264,100 when alone |
| `wire_closed_window_late_bid` | 34 of 2,000 requests got late bids | We infer that the script's own network, a Python process, stalled for longer than the [24 ms that are assumed](bug-41-closed-window.md) | None when alone |
| `wire_kill_at_arrival` | No win on record | An [assumption](../docs/guarantees.md#assumptions-common-to-all) | Fails as expected |
| The studies' `stress_lost_disk_refills_slowly` | The node waited for all 133 MB, at 82 MB a second, so it reckons 11 hours for 3.2 TB | A node is [ready early](refilling-a-ledger-node.md) only if it lacks over 256 MiB, which this script does not reach | A copy that fills for longer had 375 MB, and the node was ready after 8.1 s with 1 MB of them. `LostDisksTest` checks the same |

## The studies' figures

Each is one run, with the 8 processors to itself.

| Script | Result |
|---|---|
| `stress_shedding_outlasts_its_cause` | 17,594 bids a second before the burst, 17,986 after, and none shed |
| `stress_slow_host_keeps_its_load` | It passes: the slow bidder loses 4.2 points more than the others, where 5 are allowed. At 50% busy, 22% of requests were lost in the second second, 30% in the third, and 1.45% from second 5 on. The host withheld 9 to 16% |
| `many_campaigns.py 400000`, which only measures | Ready after a kill: a broker in 9.6 s, a bidder in 26.4, a ledger node in 23.2 and all seven nodes in 51.5. The targets were 15 s for a broker or a bidder, and 45 for all. No second had under 93% of the usual bids |

`operations_under_load.py`, which also only measures, was not run.
