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
