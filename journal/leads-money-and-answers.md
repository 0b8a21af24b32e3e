# Suspected faults in money and answers

Independent testers, which were models, left a list of faults that they suspected in b6e10370 and had not shown. This entry has those about money and answers. Crashes and logs have [their own](leads-crashes-and-logs.md).

## Real, and fixed from this list

Each test failed first. None of the fixes has a cost worth measuring.

| What | Cause and fix | Test |
|---|---|---|
| `Content-Encoding: gzip`, followed by an empty one or `identity`, got 400 | Each header overwrote the last. They now count together | `HttpListenerTest.severalEncodingHeadersCountTogether` |
| 1,001 native assets inside a string got no 400 | The catch that forgives a string which is not JSON also forgave the limits. It now covers only the parsing | `RequestReadingTest.eachLimitAdmitsItsOwnValueAndNoMore` |
| `ledger upgrade` exited 0 on a fleet of only old nodes | It printed whichever format was newest to the node that answered. It now fails if that is below its own. The old nodes still move to their newest | `UpgradeCommandTest` |
| `Admin-Nodes` listed ports that waited for a restart, so a cut could not fail over | See [bug 71](bug-71-staged-ledger-ports.md) | `OtherNodesTest.portsThatWaitForARestartDoNotHideThoseInUse` |

## Real, and fixed with another bug

| What | Where |
|---|---|
| Spool files named in the locale's digits | [Bug 65](bug-65-locale-hides-win-log.md) |
| Wins missing behind closed connections | [Bug 34](bug-34-closed-connections-wait.md), if that was the cause: the one run was never traced |
| Spooled wins written off after a restore across midnight | [Bug 12](bug-12-restore-writes-off-timely-wins.md) |
| A shorter window applied at once while kept money was open | With bug 53: the change now also waits for kept money (`LastingWinsTest`) |
| No check for steep raises on rows that are planned again | [Fresh cuts](bug-import-raises-fresh-cuts.md) |
| Reordered fields taken for a new edit | [Bug 23](bug-23-keyed-repeat-called-stale.md) |
| A group's line final by one clock | [Final groups](bug-final-group-changes.md) |
| Refusals counted twice | [Refusals](bug-refusals-overcounted.md) |
| `to` before `from`, an empty `--advertiser`, and ids that differ in case | [Small wrong answers](bug-small-wrong-answers.md) |
| A new time zone moved the hours at once | [Hours](bug-zone-moves-hours-at-once.md) |
| A multiplier of 50,000 got no bid | [Multipliers](bug-multiplier-strands-budget.md) |
| `ledger vouch` on an old disk | In part: [a cut log](bug-vouch-for-cut-log.md) |

An export guards ids such as `2027-jan`, and the steps of a restore name pauses. We only read those two.

## Left as they are

- **A permit before the new date is known.** For one round trip after an outage across midnight, a bid [could be dated yesterday](bug-edit-after-outage-changes-yesterday.md), within that day's budget. Nobody has seen it.
- **Hours are checked only now and at the last moment of showing.** That is the documented rule. To require every hour between would keep a daytime campaign off every imp whose `exp` is a day.
- **`crid` and `poddedupe`.** The reasons are with the [small wrong answers](bug-small-wrong-answers.md).
- **The guard's self-test sleeps, and does not stop the process.** A stopped process keeps its guard on the one kernel that we have, as `wire_known38_pause_without_guard` shows. We could try no other.
- **The audit's reference ignores `exchanges`,** and all other targeting that its workloads don't use. That changes no verdict, only the figures of delivery, and the audit's page now says so.

Backups after `win_retention` has expired files, and two rolled-back disks, were not run from this list.
