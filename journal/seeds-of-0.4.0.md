# Seeds and suspects before 0.4.0

## Counts

| Build | Seeds | Failed |
|---|---|---|
| e23659a7 | 10,000 from 47000000 | None |
| e23659a7, with the [fix of `DateWait`](bug-delayed-reports-end-a-doubt.md) and `LagChecks` | 14,000 from 47010000 | One, 47015733 |
| The same | 200 of `WRONG_DATE`, from 0 | None |
| 0.4.0, with all its fixes | 60,000 from 48000000 | Three: 48003380, 48038742 and 48042856. Each fails on e23659a7 too |

The aim was 100,000 seeds, and 84,000 were done. The first ran at idle priority on a busy machine, and two batches that were ended midway are not counted. The last 60,000 took 13 minutes on 23 processors.
A later batch of 40,000 had two more failures, which are not traced. Seed 48066722 left the time 13.7 s behind, and looks like 48003380. In 48078191 an uplink carried 79% of what it could. Both failed on e23659a7 too, and neither reported an overspend or a lost win.
With the fix, the simulator still catches all 19 mutants of `WRONG_DATE`.

## Seed 31001179: the check was wrong

It was the one failure in 20,000 seeds from 31000000, and ended with the ledger's time 7.6 s behind, where 5 s were allowed. We printed each replica's wall clock and count beside the true time, at every report.

| Second | What happens | The books are behind by |
|---|---|---|
| 20 to 60 | Everything crashes, and two of the five replicas stay down. The other three are a bare majority | |
| 29 | All three have booted, so the books believe their wall clocks, for an outage of 7.3 s | 2.6 s, the age of a report |
| 29 to 55 | The clock of ledger-2 is 7.4 s slow | |
| 35 to 43 | The other two boot again. Ledger-2 has kept the right count, but a majority vouches only for its wall clock, which holds the books back. After 10 s of steady reports its count falls to that clock, and the other two take the time from the books | 7.8 s |
| 55 to 84 | The clock is corrected, and the two others return with right counts. The median count is still a low one, and gains 1 ms a second | 7.6 s |

**Our wrong guess** was the clock that is 16 s slow from second 58. It is corrected at second 60, not at the end, and the books never heed it.

**Who is wrong?** The same reports fit another past, in which all the clocks were 7.4 s ahead, and only that of ledger-2 was right for a while. A ledger that caught up at once would then open a day early. The manual says that believed clocks which turn out to have been ahead hold the time back, and that it follows clocks by a millisecond a second. It promises no 5 s, and its alert allows 10. So the check asked for more than the ledger may do.
One sentence of the manual was loose, though. The millisecond a second holds only forwards, and it now says so.

| Option | Verdict |
|---|---|
| Catch up at once when all clocks agree | That follows a leap, and needs a new replicated rule. Not built |
| Allow 10 s in every run | It would pass a lag of 9 s that has no cause. Not built |
| **Keep 5 s, and allow the time for catching up only where the lag has this cause** | Built, as `LagChecks` |

The cause is judged from the world's own clocks: the shard has lost the time, a clock that was up to 10 s slow was needed for a majority of those heard, and the lag is within 5 s of that slowness. Every other run is checked as before.
The seed now runs on until it is within 5 s. With the millisecond a second taken out of the product, it fails, 6.9 s behind after two hours. `WrongClockTest.timeThatWasLostToASlowClockOfABareMajorityIsMadeUpByAMillisecondASecond` has the case by itself.

## Seed 47015733: the product was wrong

It ends 10.5 s behind with no wrong clock at all, and 10.3 s on e23659a7.

| Second | What happens |
|---|---|
| 42 to 48 | Three replicas have booted, and the books wait 5 s for a witness. That wait has just run out when the ledger goes down again, for 9.7 s |
| 57.2 | The first report is of ledger-0, which was not heard before, and so shows no outage. It sets off the belief in the three old reports. Its own clock is right, and within 10 s of them, so it counts from the latest time that a majority vouches for, which is 9.4 s behind |
| 57.2 to 59.5 | The other four turn out to have booted. They take the time from the books, up to a second after ledger-0 has moved those. Their counts are so just over 10 s behind, and follow no clock any more |

Two earlier rules meet here. [Old reports are believed](seeds-after-format-9.md#may-a-doubt-end-and-return-within-one-entry), as their time has surely been reached, and [a first count is no later than the others vouch for](bug-lone-count-puts-time-ahead.md). Each is safe against a time that is ahead, and together they lose the second outage.

**What a user would meet,** by reading: a budget edit in a day's first 10 s also counts on the day before. No day opens early. A lag of over 10 s fires `LedgerClocksDisagree`, and `ledger confirm-time` mends it. A smaller one is made up within three hours.

| Option | Verdict |
|---|---|
| A replica that is far later than the believed reports stays lost | The plain fix, but a new replicated rule, and so a new revision. Not built |
| After an outage, a leader that awaits the time first logs a report that shows the gap, or lets the old ones fall silent | It needs no revision. [Built later](bug-second-outage-leaves-time-behind.md), in a stricter form |

The seed is in `FailedSeedsTest`. `LagChecks` rightly gave it no more time.

## Seed 48003380: open

It ends 13.5 s behind, and does the same on e23659a7. We printed each report beside the true time.

| Second | What happens | The books are behind by |
|---|---|---|
| 51 to 87 | The clock of ledger-2 is 12.99 s slow. A region is cut off, so it is one of a bare majority | |
| 54 to 60 | Everything crashes, and the machine of ledger-0 boots. The slow clock then holds the books back, since they allow it 10 s and the 3 s for which a report counts | 12.99 s |
| From 87 | The clock is corrected, and all five are heard, with right clocks. The books go on at the same distance | 13 s |

By reading, the replicas that booted took their counts from the books, and a count follows only clocks within 10 s. So two limits disagree: a clock may hold the time back by 13 s, and only 10 are ever made up.
Either limit is a replicated rule, so the fix needs a new revision. The seed came in the release's last hour, and we tried none. `FailedSeedsTest` expects it to fail.

## Seeds 48038742 and 48042856: open

**The first ends 5.03 s behind,** where 5 are allowed. The lag of 4.9 s arises in seconds 29 to 36, while commits take 1.8 s, only a bare majority is heard, and two of its machines boot with clocks that are a day wrong. We infer that those took their counts from books that the slow commits had left behind. The ledger is making it up by a millisecond a second when the run ends.

**In the second, a starved ledger commits 88.6% of its capacity,** where 90% are required. It takes 841 notices a second from 40 bidders, at three times that load. An [earlier release](figures-at-0.4.0-beta.1.md#promises-under-faults) had such a seed too. Claims and reports [take their share of so small a log](send-windows.md), which we take for the cause, and did not trace.

Neither passes a budget or loses a win. Both are expected to fail in `FailedSeedsTest`.

## Suspected wrong answers

| Suspect | Verdict | Test |
|---|---|---|
| A delayed clock report ends a doubt of the date | Wrong, and [fixed](bug-delayed-reports-end-a-doubt.md) | `DateWaitTest` |
| A multiplier of 0 pays `fee_cpm` on all that was reserved | Right. OpenRTB's implementation notes say that the macro's value is above zero, so 0 is as unreadable as a negative price. Media and fees are both for the number reserved, and a later notice corrects both. Charging nothing would make an exchange that fills unknown macros with 0 free of every budget. The manual now says so | `NoticeUrlsTest`, `FeesTest` |
| A refused win of a group's final day counts against today | As the manual says. It happens only if its own shard's share of that day was spent, costs that much of today's bids, and is charged to nobody. Using another shard's share would need a round between shards, and a new revision | `GroupTest.onSeveralShardsTheyTakeOnlyWhatTheirOwnShareLeft` |
| `even` campaigns spent three times their plan's rate from second 30 to 90 | The lead that the manual describes, and no regression. See below | `PacingTest.aNewCampaignGainsItsLeadWithoutARush` |

### The first minutes of a plan

New campaigns ran in the delivery simulation from noon, on 8 bidders, with 30 matches a second at a $5.35 CPM. Each figure is of 6 campaigns on each of 3 seeds, and a speed of 1 is the plan's. Each cell has 76440c80 (0.3.0-beta.3), and then e23659a7.

| Budget, and share won | Mean speed to second 30 | From 30 to 90 | The fastest then | Furthest ahead at 180 s, % of the budget |
|---|---|---|---|---|
| $20, 100% | 10.3, 10.5 | 1.7, 1.7 | 2.6, 2.8 | 1.34, 1.42 |
| $20, 30% | 7.7, 8.2 | 1.4, 1.3 | 2.3, 2.4 | 0.64, 0.96 |
| $100, 100% | 7.8, 7.8 | 1.7, 1.7 | 2.1, 2.1 | 1.01, 1.01 |
| $100, 30% | 5.2, 5.2 | 2.1, 2.2 | 2.3, 2.4 | 0.51, 0.52 |
| $1,000, 100% | 2.4, 5.8 | 2.0, 1.2 | 2.0, 2.0 | 0.45, 0.45 |
| $1,000, 30% | 1.8, 1.9 | 2.0, 2.0 | 2.1, 2.1 | 0.43, 0.45 |

A plan starts with 50 bids of its lead, and gains the rest at its own speed, which makes twice that speed. Chance and standing bids take a small budget to nearly three times, and over 1% ahead, on both builds.
One row differs: the $1,000 campaign that wins everything now takes the same lead sooner. We did not trace that. The run on real processes was not repeated.

## Two checks of pacing

Both cases ran on e23659a7 with seeds 1 to 12, at the size that `PacingTest` uses with seed 7.

| Case | The test's limit | Over the 12 seeds | Seeds that miss it |
|---|---|---|---|
| `RARE_WINS`, the worst kind of $50 campaign | Bids on 88% of its matches | 84 to 94% | 3, 10, 11 |
| | Pauses for 60 s at most | 30 to 74 s | 8 |
| `LATE_BURSTS` after 120 s | Makes 60% of the bids of a twin that had no burst | 53 to 67% | 1, 3, 6, 9, 10, 11 |
| | Pauses for 45 s at most | 12 to 22 s | None |
| | Is 1.5% ahead at most | 0.8 to 1.25% | None |
| `LATE_BURSTS` after 700 s | The same three | 64 to 74%, 13 to 22 s and 0.7 to 0.8% | None |

No seed falls off a cliff: each limit that is missed lies inside a narrow spread. Every miss of `RARE_WINS` is of campaigns that win 1% of their bids, and every miss of `LATE_BURSTS` of the one that wins 10% and has half of a minute's wins held back.
A user can meet both, and the manual describes both. A new campaign's trial bids can run out before its first win, and one that has run ahead slows down, to half its plan's speed at the least. We read those causes from the code and the manual, and traced no single campaign.
More trial bids or a higher floor would let slow wins run further ahead, which other checks forbid. So the pacer and the tests are unchanged, and the known issues name a seed for each.
