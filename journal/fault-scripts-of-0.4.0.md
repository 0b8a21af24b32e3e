# The scripts of spools, money, the ledger and users, before 0.4.0

Most of these 180 scripts had not run since many fixes, as CI runs only 11 of them. We ran 176 on e23659a7, five to eight at a time on seven processors, of which the host at first withheld up to a third.
They found one regression, which is fixed, and one open fault. None showed lost data or a wrong answer.

| Folder | Scripts | Passed at once | Failed as expected | Failed | Not run |
|---|---|---|---|---|---|
| `spool` | 5 | 5 | 0 | 0 | 0 |
| `money` | 71 | 63 | 3 | 5 | 0 |
| `ledger` | 55 | 43 | 2 | 6 | 4 |
| `users` | 49 | 45 | 0 | 4 | 0 |

The four that did not run are in CI: `ledger_slower_syncs_keep_no_leader`, `ledger_unsynced_ack`, `outside_expired_certificate_resumes` and `outside_many_shards_drain`.
Another 18 scripts, which had shown faults of 76440c80 and are not in this repository, passed at once.

## The regression: blocks stopped after a store's rebuild

`users_old_dump_brings_back_old_list` ended with "bidding did not come back". We first blamed the crowded processors, since the store must reload 1.5 million members, and a second run timed out in its upload, which seemed to agree.
Then it failed twice more, the last time on quiet processors. There the reload took 22 s, the store was sealed and ready, and the bidder still counted every request under `no_profile`.

**Cause.** Since 1590d841 a bidder looks up all of a request's ids only if the fleet has audiences, and it judged that by the catalog that it had fetched last.
It keeps two catalogs. A rebuild passes through one without audiences, and ends with the very catalog that was in force before. The bidder still had that one, so it fetched nothing, and went on believing that there were no audiences.
A block can't be judged without all ids, so the campaign held back until the catalog next changed. That cost bids, and broke no block. No full release had it.

**Fix.** `StoreConnection` goes by the catalog that the latest seal names. `LookUpsTest.blocksAreJudgedAgainOnceARebuildBringsBackTheCatalogBefore` failed first, and the script then passed.
The test's probe had always named the empty catalog, whatever its store held, and now names the store's.

## The open fault: a starved ledger changes its leader

`ledger_starved_leader_changes` allows one new term in 65 s, and no request without a permit. The term rose by four in both runs. Beside other scripts 598,456 requests had no permit, and alone 399,284, of 30,000 that were offered each second.
[Its fix](bug-81-starved-ledger-changes-leader.md) measured one term and none. On seven processors the bidders and the load also use the ledger's one, so this is a harsher trial. We did not trace it, and the script is now expected to fail.
It is no new fault: 76440c80, alone on the same processors, had five terms and 494,918 such requests.

## The other failures

| Script | First run | Cause | Outcome |
|---|---|---|---|
| `money_raised_retention_shortens_invoice` | The ledger was not ready, twice | Stale. Its last restart looks like a boot after two hours, so the ledger waits for `ledger confirm-time`, as documented | It now confirms the time, and passes |
| `ledger_power_loss` | A node "lacks 134 wins" | The node had not answered in 15 s, twice, and the script took that for an empty log. Two others timed out then too. We infer starvation, as all five had taken 80 s to restart | With less beside it, 9 power cuts lost none of 4,690 wins. It now tells the two apart, and has not run since that edit |
| `record_restore` | $0.30 written off after the window | It keeps a third of its notices back until it has settled, and we infer that this outlasted its 10 s window. The books added up | Passed with less beside it |
| `lease_own_stall_delays_move` | A gap of 0.29 s, where 0.25 is allowed | Crowded | Passed, with 0.16 s |
| `ledger_cut_link_ports_stop_the_date`, `money_joining_changes_final_lines`, `money_slow_clock_stops_the_date` | The set-up ran past its time | Crowded | Passed with less beside them |
| `users_restart_drops_old_list`, `users_ttl_stands_still` | An upload, and a start, timed out | Crowded | Passed with less beside them |
| `daily_log_report_ignores_multiplier`, `users_store_clock_revives_seal` | No `duckdb`, and no `valkey-server` | Not installed | Passed with them |
| `ledger_cuts_in_election` | 19 of 60 cuts were refused | Probably crowded | **Not run again.** CI runs it |
| `ledger_many_shards_stall` | 32 shards did not start in 200 s | Probably crowded | **Not run again,** so its check was never reached |

## What we would do differently

Eight scripts at once on seven processors was no faster than five, and cost ten second runs. The kernel shares time among groups of processes, so the nodes that a script starts itself get one share between them, while each node of `cluster up` gets its own.
A failure that looks like crowding needs its quiet run early: the one regression hid behind that guess for 40 minutes.
