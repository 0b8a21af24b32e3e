# A time that never leaps

## The problem

A shard's wall time was the median of its replicas' wall clocks, and could go back ([wrong-clocks](wrong-clocks.md)). A false date has a budget of its own, so
`RealDay` tried to hold all dates of one real day to one budget, with the brokers' clocks as witnesses ([bug 25](bug-25-founded-on-wrong-clocks.md)).
Four rounds of patches left four known issues:

- A leap that one broker or bidder shared billed two budgets, and so did one in a day's last five minutes.
- A move east under a false date opened the next budget early.
- A ledger that was founded on a false date kept it.
- Clocks that were put back by two minutes stopped a campaign that had moved west.

The cause of all four is that the books took a wall reading for evidence that time had passed. From inside the log, a leap and an outage look the same.

## The options

| Option | Why not |
|---|---|
| Tie the date to ledger time | That stands still in every election, so each would make every later midnight late. |
| More witnesses | One time server feeds them all. |
| Each process ignores leaps for good, takes the time from a running peer when it starts, and believes its clock for 15 minutes if there is none | The first plan. It needs no new format. But every restart of all processes is then a matter of trust, so a leap of 14 minutes at 23:50 opens tomorrow, and a weekend's stop needs an operator. Each process also needs a protocol for asking peers, which the simulator would have to copy. |
| **The books count by the machines' monotonic clocks** | Built. |

Only the last was built, so the others have no numbers.

What decided it is that Linux's monotonic clock belongs to the machine, and not to the process. With the boot's id beside it, a report proves how much time has passed since the last,
through elections, freezes and restarts of every process. Trust is then needed only when a majority of machines has booted and no other is heard.
In the state machine the rule is also deterministic, a confirmation is one logged command, and every replica knows when the shard waits.

## The rules, and the case behind each

| Rule | Without it |
|---|---|
| A count follows its wall clock by 1 ms a second, and only within 10 s | Without the band, a clock that is a year ahead would open days 86 s earlier each day. Without the rate, leaps of a second each second would carry the time away. |
| A count falls at once to a wall clock that is not behind the books, and rises to a time that its replica had seen in the books | Replicas would drift apart. One that ran fast for a month would keep its lead after its correction, and set the time when it is the only survivor. |
| A machine that has booted takes the time from the books only after a counting replica has brought them up to date | With three of five back from a long outage, the books are stale and the two survivors are a minority. A clock that stood still during the outage would also look right. |
| It waits 5 s for such a replica, unless all have booted | A survivor that reports a moment later could have refuted the clocks. |
| The 15 minutes are for all outages until an hour passes without one | Repeated boots would creep. A day was tried first, and stopped a script that restarts a sped-up ledger every 100 of its minutes. |
| The time that a report has seen is capped at the books' | A report that was on its way would restore a false date just after it was taken back. |
| The node that confirms needs its own clock to agree | Just after a start the books hold the reports from before the outage, and `cluster up` would confirm those. |
| `ledger init` stores its clocks, and the first reports count on from them | Clocks that went wrong before the first start would found the ledger. |
| A restore takes the clocks, as they were at `ledger restore` | Every restore of an old backup would need another step. A restore is an operator's act, and stops the bidding itself. |

`ledger init` does not prompt, since scripts run it under a terminal too. It prints the time, and `--date` makes it check.

The first plan made a falsely confirmed date permanent. But `Calendar.goBack` has to stay for old logs anyway, and one slip should not cost a ledger, so `confirm-time --back` uses it.
It now resumes a day by that day's own hours. By the campaign's present zone it opened an earlier date after a move west, which `RealDay` had hidden by granting nothing.

## What failed

- **Following a lower wall clock whenever it was not behind the books.** After an outage of days the books are stale, so a clock that was a day slow set the time. A unit test showed it.
- **A replica that had been told the time kept that through another outage.** The simulator found the time 15 s behind for good, in 2 of the first 50 seeds of total outages. Being told now lapses with a silence.
  Two more of 1,500 came from stale reports that agreed with each other, after which the fresh replicas were told that stale time. Setting the clock now tells nobody.
- **A machine that booted with a clock 8 s ahead counted from there,** and as the only survivor put the time ahead, in 1 of 2,000 seeds. A majority's wall clocks may now hold the time back by up to 10 s.
- **Reports in the old format that were on their way at an upgrade or a restore** set the clock, and the next ones then looked like a boot of every machine. `ReleasedDataTest` hung on it. They are now passed over.
- **A restore took the clocks of the first start,** and not those that its command had printed. A tester, which was a model, opened a date three days ahead that way. It now stores them as `ledger init` does.
- **Monotonic clocks were trusted without limit.** A script that speeds a node up with libfaketime also moves its monotonic clock by decades, and the date followed. A container with a time namespace can do the same under one boot id.
  A gap of over 15 minutes now counts only if the wall clock bears it out, so either clock alone opens no distant day.
- I expected to delete all of `RealDay`. One of its rules was about restores, and not clocks: a lost move east. It stays, as five lines of `Budget`.

## Before the upgrade

A shard at format 6 must keep its old rules, which are now `released.MedianClock`. `RealDay` and `SteadyClock` were not part of those, since only the pacer and the reporter used them, so both are gone.
In their place the leader grants nothing to a broker whose clocks are over 5 minutes behind the books. So at format 6 a leap now costs bids while it lasts, even a brief one, where `RealDay` went on with the real day's money.
The clocks in renewals stay for that, and can go when format 6 no longer has to run.

## What no system can do

After every machine has booted, brokers and bidders included, an outage of ten minutes on right clocks and one of a second on clocks that are ten minutes ahead give the same readings. One must go on by itself, and the other must not open a day.
Opening every later day late by the length of the outage would book real bids to the wrong date, so we believe the clocks. Days then turn up to 15 minutes early until the operator takes the time back, and `LedgerClocksDisagree` fires as soon as the clocks are corrected.
The two give the same readings for as long as the clocks stay wrong, so a system that holds a new day back in one does so in the other, at every midnight. No system keeps both promises there.
That argument ends once the clocks are corrected. The books could then hold each new day back until a majority's clocks have reached it. That was [built later](bug-books-act-on-doubted-date.md#days-opened-early-after-the-clocks-were-corrected), in another form.
Likewise a new ledger has nothing but the clock at `ledger init`.

## Brokers as witnesses

The first version believed the clocks as soon as the *ledger's* machines had booted, which a reader, a model, showed to be more than that argument allows.

| Option | Verdict |
|---|---|
| Grant nothing of a new day for as long as was taken on trust, until an operator confirms | Opens no budget early even after every machine has booted. But a plain power cut would cost up to 15 minutes of bids every day. Not built |
| A renewal says how long the broker has had no reply | A leader that answers once and then falls would hide the outage from the next. Not built |
| A broker counts on from its own wall clock at its start | One that started on a wrong clock would be a false witness for life. Not built |
| **A broker counts on from the books' time** | Built, as `BooksClock`. It starts only from a time that it has seen move, since the first reply after an outage still shows the time before it |

A witness only corrects an outage that would have been believed anyway, so it can't open a distant day. Without one, the shard waits 5 s for it, which is what a boot of everything now costs more.

In 3 of 4,000 seeds the time had stayed about 16 s behind for good. We guessed that a second outage let stale reports set it, and had an outage start the wait again. That mended one seed.
In the other two, a trace showed three replicas back from a boot, one of them 15 or 21 s slow. Clocks within a minute counted as agreeing, the slowest set the time, and the right ones were then too far from it to count. Without an operator they must now agree within 10 s.

With only crashes, boots, wrong clocks and bad links, 3 of 2,000 more seeds lagged, for two more reasons. A lone survivor's count fell to its slow wall clock, because that matched books which were stale from the outage, so such a fall now needs 10 s of steady reports.
The third was our new rule's own: a dead broker's renewal arrived 14 s late, and refuted clocks that were right. A broker now sends its count only after a reply has shown it that the books await the time.
One seed in 8,000 then showed a broker that took stale books for live ones, since they crept by 14 ms in two steps. It must now see them move by 1.5 s.

A reader, which was a model, found two false witnesses that remain: a broker that was cut off across a `confirm-time --back` of under 15 minutes, and a lone broker whose machine was suspended. Each needs the ledger to boot as well, and `confirm-time` mends it.

## Tests and cost

`WrongClockTest` drives five machines' clocks, and `WrongDateTest` runs leaps, boots and confirmations on real processes. The simulator's `WRONG_DATE` has eight mutants, and half of its ledger crashes are now boots.
The promise check no longer excuses any bid's date during a leap.

A report grows by about 20 bytes. A host that is suspended, whose monotonic clock stands still, now needs `ledger confirm-time`, as does a deliberate correction of over 10 s.
