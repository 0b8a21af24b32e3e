# Control never waits behind bulk

This replaces the rules for brokers and bidders in [Windows sized by time alone](send-windows.md). The leader's window for its log is as it was.

## The problem

| Seen on 3ed93135 | How |
|---|---|
| A broker with an uplink of 250 KB a second committed 1 to 8% of what that carries, and over 120,000 timely wins were written off | An independent tester, a model, with claims due |
| With three ledger nodes and no claims it committed 38%, and turned between the leader and a follower 50 times in 47 s | The same tester, and once more by us |
| After the leader's region was lost, three bidders had no money for 33 s, and up to 31% of requests got `wins_behind` | A run at full size on separate machines |

One window did two jobs. It kept the next step busy, which needs a queue of some hundred milliseconds, and it kept that queue out of the way of votes, which go stale after 600 ms. Claims had no window at all.
And it told a queue from a distance by the shortest time that it had ever seen, so a round trip that grew by about its allowance looked like a queue for ever.

The simulator could not see any of it, as its links had no speed. We first gave it an uplink with one queue for all of a node's connections, TCP's cold start, and round trips that change.
The old code then lost a permit in 16 of 16 `SLOW_LINK` seeds, and lowered its bids in 11 of 16 `ELECTION` seeds, to 78% at worst.

## The design

The two jobs are now apart.

- **A link protects control.** Bulk leaves in chunks that are acknowledged on arrival, so the measured time has no log in it. Lanes share it by weight, and a newer claim replaces one that waits, so claims need no window of their own.
- **Windows of notices only bound how stale a queue gets.** Their queue now lies in memory, where it harms nothing. So they can allow a fixed 700 ms, which covers any healthy distance, and estimate none.
- **Delay raises a question, and a measurement answers it.** A late chunk empties the link, and a late renewal is followed by a small one. Only what those show can shrink a window.

## What each change gained

`SLOW_LINK`, as the share of the uplink that became committed wins. Each row keeps those above it. The first three rows counted a broker's answers to its own bidders against the uplink, and took too short a length for a win, so they read 10 to 30 points low.

| Step | Seeds | Result |
|---|---|---|
| 3ed93135's rules | 16 | All lose a permit within 4 s |
| Lanes and the link's window alone | 16 | None loses a permit. But in 7 a timely win counts as late, probably as full claims wait their turn, and the others reach 28 to 87% |
| Fixed allowances. A slow link makes its lane behind, and claims are spaced by their names too | 16 | No win is late. 38 to 95% |
| The measure corrected | 32 | 34 to 97%, with 12 under 80% |
| A way that brings receipts is kept, a copy's receipt can't widen a window, and a link that was found full stops doubling | 32 | 76 to 96%, with 3 under 80% |
| A probe resumes as soon as the link is empty, and short claims name half as many wins | 32 | 78 to 96% |
| Claims are short as soon as a window is full, and grow back by steps | 48 | 82 to 97%, and 90% on average. A query for a permit took 0.31 s at most |

The rest is claims, at 5 to 12%, the first round trips, and a tail in which one bidder's spool is left.

With only the notices taken out of the link's window, permits survive, but a query takes 720 ms. So the scenario checks that time too. Our first mutant had passed for want of it.

On real processes, on four processors of a busy machine. Where there are several figures, old and new ran alternately.

| | 3ed93135 | Now |
|---|---|---|
| Claims due, one ledger node | 1 to 8% in the tester's seven runs | 88% with the tester's script, which also counts up to 3 s of waiting at each end |
| No claims, three ledger nodes | 38%, 82 bytes a win, 50 turns | 86% in the same way, 31 bytes a win, no turn |
| `stress_slow_uplink`: both at once, timed while there is a backlog | 2, 4 and 4%, with permits missing in each | 98, 99 and 100%, with no permit missing and no late win |
| `stress_lost_leader_stops_bids`: `wins_behind` in the worst second | 12% | 0% |
| The same with round trips of 100 to 280 ms | 24 and 6.5% | 0 and 0% |

## Credit from the receiver

We built it too: [lanes-credit.patch](lanes-credit.patch). The leader grants each broker twice its log's window over the number of busy brokers, and a broker splits one and a half times its credit among its busy bidders. Both variants have lanes.

| Seeds from 0 | Credit | Allowance |
|---|---|---|
| `SLOW_LINK`, 16: mean and worst | 87.0%, 79.4% | 90.4%, 82.7% |
| `STARVED`, 12: mean and worst | 98.1%, 95.0% | 97.7%, 95.3% |
| `ELECTION`, 16: lowest share of bids | 100% | 100% |

Credit is no better where the log is the limit, and worse where a link is, which the leader can't see. It would also need a new field, and the old rules beside it for a peer that grants none. The allowance needs neither.

## Why an election tripped the throttle

The throttle ignored a silence of 1.2 s or more, and many elections are shorter. The first receipts then showed a wait of over a second, which it multiplied by the growth of the queue, up to threefold.
And the new leader said that it was behind, as its window starts at 250 and left wins waiting while its log had no queue.
Now the leader says so only once entries queue in its log, and a wait counts only from when a lane fell behind. Without the second rule alone, seed 1 bids on 93%.

## Wrong guesses

- **That a second connection would be enough.** It helps against TCP's cold start and its repeats, and where an uplink is fair to connections. In one queue it helps nothing. Bidders got none: 600 of them would open 4,800 more, and their broker is near.
- **That a wider allowance would cure the reports.** With 500 ms in place of 180, the same collapse came back at round trips of 900 to 1,300 ms, in the 38th of our seeds. Any fixed threshold has such a band, so a late answer now counts only after a small renewal has measured the way.
- **That a window may double whenever an acknowledgement is prompt.** At 84 KB a second it then overshot and was probed every 1.1 s. Once votes were stale, the broker sent everything again by way of a follower, whose connection took the first one's queue for its round trip.
- **That the first window could be sent at once.** A window is its round trip and a wait, so as a burst it is late by itself. It is spread over the round trip.
- **That the starved ledger lacked only a link for votes.** In seed 186327310378804 an exchange's retries ended, the lanes were not behind for a moment, and full claims of 37 bidders then kept the wins from the log for 8 s: 74%. With claims that grow back by doubling it is 87%.

## What it costs

The product grew by about 700 lines, where the aim was fewer. The rules for notices, reports and claims have 1,302 lines where they had 1,249, and the lanes are new.
[lanes-fewer-rules.patch](lanes-fewer-rules.patch) drops three rules that lanes seem to have made needless: the claims' lull, a sender's memory of slow answers, and the leader's knowing a copy by its number. It saves 16 lines. On 16 seeds each, `STARVED` stays at 97.7% and `SLOW_LINK` at 90%. It is not applied, as the overload tests on real processes have not been run with it.

A probe idles a link for one round trip in 5 s, which is 3% at 150 ms. A link that has been quiet for 4 s starts at 32 KB and doubles, much as TCP does. A bidder that stands still for over a second at a time forwards only a batch in each turn.
One that stands still for 0.9 s now drains its spool, so the promise check had no backlog to judge, and freezes its bidder for 1.5 s.

## Left open

- **Several senders in one queue** each add their own wait, since one's probe sees the others' queue as distance.
- **A link that slows suddenly** still has its old window on the way.
- **Claims take a tenth of a very slow log.** The shortest claims of 37 bidders are 90 of 835 notices' worth a second. Fewer would risk timely wins, so that seed stays at 87%, with a log that is never idle.
- **Claims keep money that no waiting win needs,** as [before](bug-77-claims-keep-other-money.md), and now also behind a slow link. An exact claim is as long as the backlog, so it would need the link and the log that the wins are waiting for.
  The choice is between keeping too much for as long as wins wait, and writing timely wins off. The excess is only in accounts that have a waiting win, up to 65,536 of them.
- **The 33 s without money** showed on one machine only in a model of the window, which is now `ReportWindowTest`. On real processes 70 to 150 ms apart, or 100 to 280, the old code kept its money. Our load is even over its campaigns, so their standing money may have covered for the reports. The run at full size has not been repeated.
