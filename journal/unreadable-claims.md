# Claims for a file that can't be read

Two rules of the simulator's model excused wins from being charged, and [one assumption](../docs/guarantees.md#assumptions-common-to-all) let an unreadable spool file cost other wins. A model that had not written them read all three. None was as strict as it could be.

## A running bidder lost money that a dead one kept

The assumption gives a bidder the win window and 30 s to read its spool or its sums. A dead bidder got that time, since its last claims stand. A bidder that started again with one file, its copy and its sums unreadable got one second. It then renewed its earlier process's claims with the wins that it could read, and the rest of the money lapsed.

Seed 222086104894223 showed it. A page was unreadable from 23.1 s to 40.5 s. Its taker's claim fell by two wins at 24.7 s, and rose again at 54.7 s, because the tries had doubled to 16 s apart. Their period had closed at 54.5 s. `OverdueWinsTest.itIsChargedThoughItsFileCopyAndSumsAreUnreadableForAWhile` then wrote off a timely win after ten seconds of errors, and charged it if the bidder stayed down.

| Option | Verdict |
|---|---|
| Renew nothing until the file is read | [Tried before](spool-in-the-simulator.md). The other files' wins then lose their claims, and a process does not know how old those are |
| Claim every campaign meanwhile | It holds the money of campaigns that have no such win |
| The ledger keeps the larger of the old and the new claim | Too little. The old has wins that are unreadable, and the new has some that the old had not counted yet |
| **New claims say that they are partial, and the old stand beside them until they expire** | Built |

The readable wins are so claimed twice, for at most the window and 35 s after the crash. The simulator's limit on held money already allowed for two claims of a win, and is unchanged. Partial claims never withdraw. A file without sums is tried every 2 s for 400 s, and only then less often, so a win window of over six minutes still waits for a doubled gap.

## Why other wins can pay

Past that time the file's wins are late. They should get only free money, but an account's kept money is pooled, and the ledger covers any win of a taker whose claims stood at the closing. So they take what was kept for others, of any bidder, and the last to come finds none.

| Option | Verdict |
|---|---|
| Date a mended win as if it were taken now | That date also decides whether it is owed a record past the horizon |
| Forward it under a new taker | Exact within one process. The next must know that the file was once left out, which takes a write to the disk that has just failed, before the lower claims leave. It would also give up the money that the old claims now keep |
| Name every win in the claims | They are bounded so that a starved log still commits wins |
| Hold each taker to its own claim | It spares other bidders, but not that bidder's other wins |

None was built, and none is impossible. The campaign is charged for as many wins either way, and the account is short by no more than the file's wins had reserved, so only the choice of win differs. The assumption now names that bound.

## The model

**`TakenWins`** excused every timely win of the account, at once and for good, though it excused none if the unreadable win had no promise of its own. That is why the seed failed. Now only the unreadable win is excused. If it is then paid from held money after its window, others are excused for just what it had reserved. Each of those that is paid passes the loss on, so the model need not guess which comes last. With that change alone the seed passes on the commit on which it failed.

It is still looser than the product in one way: it excuses the unreadable win at once, and not when the old claims expire. Only `OverdueWinsTest` holds the product to that time.

**`RestoreChecks.staysAway`** excused all wins on the disk of a bidder that returns the window and 35 s after a restore. For ordinary bids that is right, as the assumption ends at 30 s. But it also excused bids in a two-minute window that was still open at the return. Those are now held to the promise, and 40 seeds of `LONG_RESTORES` pass.
