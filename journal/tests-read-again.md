# The changed tests, read by one who wrote none of them

A model read the changes to existing tests, checkers and runners from 996f03a2 to ee70bd4e, and the two symptoms that `lab/run-tests` excuses. In the product's unit tests it read only the hunks that remove a line. It ran no system test.

## Changes that are not plainly as strict

| Test | Change | Verdict |
|---|---|---|
| `CredentialsTest` | A retired key's win may get 503 for up to 30 s before its 403, and the new key may take as long to sign | Eased for a sound reason: bidders now wait for the ledger's pins. The count of wins is checked as before |
| `CurrenciesTest` | An empty table is sent with `force` | It checks the same. But a program that empties the table as 996f03a2 allowed is now refused, as the changelog says |
| `ReleasedDataTest` | 996f03a2's nodes need not be ready, and their `held_long` is not compared | Sound: those books are of 2098, and holds run out. Older releases are checked as before |
| `ops_server_archive` | Deleting another's campaign must get 403, and not 404 | As strict, and what 996f03a2's manual says |
| `ledger_network.py` | Set-up retries a bind for 10 s | The fault is unchanged |
| `WrongClockTest` | After a boot, correcting the clocks takes two witnesses | Sound, as one may have been suspended. New cases require the wait |
| `FollowerTest`, `ReplicaTest` | They wait for the leader to be given up, and not for a candidacy | The set-up changed, and the outcomes did not |
| `OverdueWinsTest` | 35,000 wins, and not 2,000 | The workload changed, since claims now name more |
| `WinChecks`, `Corrections`, `record_check.py` | They follow the new rules for doubted prices and losses | As exact as before |
| `Patches` | The simulator leaves out patches that name an absent total budget | A small loss of cover |
| Simulator scripts | They draw more, so old seeds make other runs | Each seed of `FailedSeedsTest` keeps its scenario |
| `promise-spools` | It may miss its flood | One symptom, with its limits unchanged. But CI then passes with the flood's checks unexercised |

## Made stricter

- **`promise-clients`** was excused for any number of slow refusals, judged by the cases that it printed. It prints eight, so a ninth could have been a confirmed cut. More than eight now fail.
- **`GroupChecks`** let a past day count as much as the lifetime's write-offs. It must now also stay within that date's own bids whose wins were taken and are not on record, for members whose day is final. 3,000 seeds of `GROUPS` from 58914610479860, and 1,000 of `LATE_BILLS` from 82489058747612, pass. No mutant shows what only this bound catches.
- **`money_late_leap_bills_two_budgets`** is back unchanged. It and its control each passed in 50 s.

## Open faults that now have a test

Each is deterministic and expected to fail.

| Fault | Test | Seen | Control |
|---|---|---|---|
| Two links are silent in turn | `OverdueWinsTest` | A timely win is not charged, after 9.3 s each | Charged after 5 s each |
| A restarted bidder reads its spool for 60 s | `OverdueWinsTest` | The same | Charged on a quick disk |
| A restore loses a move east | `MovedDayTest` | $17 charged of $10 | Within $10 if the backup has the move |
| A lagging replica takes a cut for a raise | `OrderedEditsTest` | $900 becomes $200 with no prompt embargo | The leader sees the cut |
| A refused write's copy is made at format 6 | `OrderedEditsTest` | $900 becomes $200 | Not at format 8 |
| A leader has read a snapshot since bidders died | `PacingTest` | 54% of matches get bids, with a pause of 230 s | 100% without the snapshot, or without the deaths |
| Commits stall again and again | `LedgerClockTest` | Stalls of 2.5 to 4 s lose 52 to 134 s of 300 | Under 15 s with stalls of 1.2 s |
| A leader spins as it takes office | `LeaderProgressTest` | Found after 10 s | Under 3 s later in its term |
| A broker lacks a bulk edit | `QuorumTest` | No permit after 2 s | It has one once it has the edit |
| A majority is lost 0.23 s after a cut arrives | `QuorumTest` | Refused after 0.6 s | Under 0.5 s if it is lost after 0.2 s |

The silent links need two brokers: if the bid's own broker is the silent one, the ledger keeps its money.

A leader that read a snapshot 5 s after midnight let a rush take 1.71% on seed 1 of `PROMPT_MIDNIGHT_RUSH`, against 1.15% without the snapshot. Seeds 3 and 4 showed no difference. That is too near the limit of 1.5% for a test that must keep failing.

## From b3ad4fd6 to 6cc53ef6

Another model, which wrote none of these changes, read those in `lab`, and the hunks of the product's tests that remove a line. It ran nothing. No fault's seed or timing changed.

| Test | Change | Verdict |
|---|---|---|
| `ReleasedDataTest` | A restored backup of 2098 must wait for its time. All is compared then, and campaigns, wins and budget changes again after `confirm-time --back` | As strict on what a backup holds. But spend, objects and the cursor are no longer compared on a ready, restored ledger, and no released backup is shown to get ready without an operator |
| `FalseDateTest` | It requires the wait, confirms the time, and then makes its three old checks | Sound, since slow clocks give the same input. It no longer asks that the date be left unaided. Despite its name, it checks the wait and asks for no grant |
| `ops_restore_keeps_false_date` | It confirms the time if the ledger asks | The same easing. The last check is unchanged, and the control must not wait |
| `ops_restore_on_slow_clock_opens_budget` | If the ledger waits, it must make no bid for 40 s, and its clock is then corrected | As strict on money. It no longer requires other campaigns to bid under the slow clock, which is the fix's cost |
| `ClaimSummaryTest` | The bound on a message's size is 8 bytes higher | Eased by just the field that each of 8 listed claims now has |
| `TokensTest` | Bids have further ids, and the expected bytes leave unset fields out | As strict: the same bytes as before for the old bids. It draws more, so its seed makes other bids |
| `PackedMessagesTest` | Its drawn notices start with format 8, and not 7 | As exact. `UserHasherTest` still covers a notice with one user |
| `NextVersion` | It finds `NEWEST` by other text | The same build results |
| `UsersTest` | Its list is under the fleet's user key, and not under none | A fault of the set-up, which the new 409 showed. The checks are unchanged |
| `ApprovalsTest`, `LookUpsTest` | An approved ad keeps `reset_by`. Three wins have three times | As exact. Equal entries now count once, and a new case checks that |
| `OrderedEditsTest` | The lagging replica's case applies the conditional command | It now chooses that command itself, so it would pass if the node did not |
| `SpoolTest`, `spool_passing_read_errors_drop_file` | They delete the file's copy | Needed to keep the fault |
| `VirtualDisk` | It gives each file's sums at a start, at once | True to the real disk, which is why the slow reading in `OverdueWinsTest` now passes. But its sums are never slow, damaged or missing, even on a failing disk, so no seed covers that |
| `PricesScript` | Every message is encoded | Stricter |
| `RatesScript`, `SimulationTest` | A new scenario, `MULTIPLIERS` | `RATES` sends the same notices from the same draws. No random seed runs the new one |
| `SentBid`, `WinChecks`, `TakenWins` | A charge is limited by the bid for the stated impressions | As exact, and the same where no notice states any |
| `Story.grant` | It asks for its campaign's number, and not for 0 | The same for the first campaign, and right for others |
| The mutants | One has a longer text, and two are new | It removes the same rule. None was dropped |
| `LostKeysTest`, `NoticeUrlsTest`, `MovedDayTest`, `OverdueWinsTest`, `FailedSeedsTest` | Expected failures must now pass, and an evicting store is always refused | Stricter |
| `lab/run-tests` | `promise-spools` is no longer excused for an unready ledger | Stricter |
