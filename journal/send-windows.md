# Windows sized by time alone

[Lanes](lanes.md) have since replaced the rules for brokers and bidders. Those for the log still hold.

## What held then

`SendWindow` sizes all that is under way to the log: notices at each of their three steps, a broker's reports, and claims. It has no least or greatest
count. Receipts carry two things down from the leader: how long the next step takes with no queue, and whether new wins are queuing for the log.
While they are, reports and claims keep to about a twentieth of the wins each, and renewals, which bring the permits, never wait for a window.

## The problem

The windows of [the first design](notice-flow.md) started at 1,000, 4,000 and 15,000 notices, and never fell below 32, 500 and 2,000. At a ledger of 800 notices
a second, the leader's first window alone was 19 s of work ahead of every renewal. Six of six simulated runs lost their permits at three times that load.
Reports and claims had no window. In 48 s on real, interpreted ledger nodes, the log took 784,000 reports, 164,000 items of claims and 77,000 wins.

The simulator had charged nothing for a report or a claim. The `STARVED` scenario charges half a notice and a quarter, on a ledger of 800 to 6,000 a second,
at up to ten times that, with up to 300 campaigns and a 10 s window. Every figure below is from it.

## What was tried

Each row keeps those above it. The first rows ran 12 to 16 seeds, and the later ones 40 to 100.

| Step | Seeds that failed | What they showed |
|---|---|---|
| No fixed counts. Reports have a window of their own, and claims shrink when the wins' window is full | 11 of 12, at 76 to 89% of capacity | The log was always busy, but a fifth of it went to the floors of 16 reports and 32 claims |
| Floors of 4. Claims count in the leader's window | 13 of 16 | The leader logged each claim four times: its repeats came before the books had it |
| The leader remembers the claims that it has proposed | 10 of 16 | A broker with few bidders never filled its window, so it never held its reports back |
| **Receipts say when wins queue at the leader** | 6 of 16 | Copies of one win waited in many spools, and all were logged |
| Repeats are left out as the entry is made, and not as they arrive | 3 of 40 | Brokers took the others' queue for the usual time, and then queued 2 s in the leader's link, ahead of votes |
| **Receipts carry the usual time** | 3 of 40 | A sender that heard nothing for 0.75 s repeated its whole window, though answers were only that far apart |
| The time to a repeat follows the last answer's | 2 of 40 | A lull let full claims back in, which kept the wins from the leader, which then saw no queue |
| The flag lasts 30 entries, claims stay short while answers are slow, and a long wait lowers the share of bids faster | 2 of 80 | Retries passed for a flood of repeats, and lifted the throttle |
| Repeats count as retries for 10 s after new wins got 503, and bids stay lower while spools wait | 2 of 60 | Spools hold a third as much at the end of the overload. But one seed in 700 of the other scenarios now kept too much money: see below |
| **Claims are cut short only once the leader has said that it is behind,** and go less often first | 0 of 180, and then two fresh ones | At under 900 a second, brokers changed their way to a slow leader, and each batch was logged once for each way |
| While it is behind, the leader knows a batch by its number alone | 1 of 40. Those two pass | See the last section |

## Wrong guesses

- **That one measured delay could share the log fairly.** Reports aim at a shorter wait than wins, so they do give way. But a sender that gives way and sees no
  cure concludes that the way has grown longer, and raises its aim. Only the leader knows that wins are queuing, so it must say so.
- **That each sender could learn a longer usual time by sending less.** That works at the leader, which is alone on the log: if a third of the load takes
  two thirds as long, the delay is the disk's. Among eight brokers it gave false answers.
- **That growth should be capped by what was under way.** With a round trip of 5 ms only one entry is ever in flight, so the leader's window never grew. The old first size had hidden that.
- **That a sender can tell from its own slow answers when to cut its claims short.** Answers are slow after any outage, and under loss. Claims of four accounts and no names then
  kept money for wins that were on record already, in one case for 172 s. Only the random scenarios found it. Short claims now need the leader's word, and it gives that only with 50 new wins or 400 spooled ones left waiting, since a slow disk leaves fewer.
- **That a batch of nothing but repeats must log one of them,** to take its turn. It can be logged empty.

## On real processes

`OverloadFaultsTest` brings 40,000 wins a second to five ledger nodes whose books are interpreted. Each row is one run, on a host so busy that the ledger committed about 3,000 a second.

| Code | Slowest commit in the overload | Outcome |
|---|---|---|
| Before bids stayed lower for spools | 0.84 s | Cuts took 0.32 s and nothing was written off. **The audit failed:** cut campaigns still held money after 50 s, probably for wins that were still in spools |
| After | 0.71 s | Passed. Cuts took 0.50 s at worst, and nothing was written off |

The test then failed on every run. We blamed the flat books' many small calls, but a lowered compile threshold in the launcher had made interpreted code three times as slow. A win cost 450 µs, so the ledger committed 1,100 to 2,300 a second, and the load was 20 to 35 times that.
The 3 s that the throttle took to act left 100,000 to 165,000 wins in spools, and full bidding then left those no room. A faster release did not help, nor did a longer wait in the log alone.
Three changes together did: while the leader says that it is behind, a growing queue counts up to twelvefold and at once; the share stays under a fifth while spools are behind; and the three waits are 400, 600
and 900 ms, where they were 250, 450 and 750, because the replicas had been applying for only half of the time. In one run spools then held about 30,000 wins, and all was well 24 s after the overload. We did not measure the three apart.

**We took those three changes out again.** They are 0f924cbd. The launcher's fix had removed the cause that they answered, and with them the promise check's `spools` failed in every run: mostly because its check of a backlog had no case
to judge. With seed 42 and two shards on 8 processors, none of four runs passed with the changes, and three of four without them, with over 220 cases each. The fourth got too few bids to start its flood. Probably the throttle now kept the backlog from forming, which would be no fault of the product. But then that promise goes unchecked, so they can come back only with a scenario that still builds a backlog.

## What it costs

A new leader, and a sender after an outage, starts at 250 and grows two to four times in each round trip, so it needs about a second to reach a large fleet's rate.

Short claims list fewer accounts and bound the rest by the largest that they leave out. So while the ledger is behind, a campaign with a waiting win may have more of its
lapsed money kept than that win needs. It returns within 5 s of the next full claims.

With the ledger behind, a bidder that changes brokers may wait seconds for the money of a campaign that its new broker does not hold.

## Left open

About one `STARVED` seed in 50 fails, by a lost permit or by committing 82 to 87% of capacity. Seed 9 is the usual one: 40 bidders on a ledger of 1,069 notices a second, whose nodes read only 4,276 a second. Where we traced it, it lost a permit as its spools drained. Most spooled wins there are
copies, which the leader leaves out, so its link is the narrowest place and its log is not behind. Windows grow, claims return to full length, votes wait seconds behind them, and brokers
change their way and send everything again. No money is at stake. Real nodes check a notice in about 0.1 µs, so their links are far further from that limit than the model's.
The cure is probably a link of their own for votes, or a flag for a slow link like the one for a slow log.

**Short claims can keep money that no waiting win could claim,** which breaks promise 4. On d0b02d8f, `FAULTS` seeds 830170331864 and 830170890207 each leave money in a lease 37 s after it expired.
In both, bidders cut their claims to eight accounts. Such claims lose two things:

- **The lease.** The bitmap names campaigns, so its bound holds in every account of such a campaign, under any lease. In the second seed, lease 11 kept 6,295,075 of a campaign, which is exactly one claim's bound, and no waiting win could claim any of it.
- **The bids' names,** so the leader cannot leave out the wins that are on record. The first seed passes if short claims always name their bids, and the second does not. The first also passes if they list every account, which changes their timing too, so we have not told the two causes apart there.

Both seeds pass if claims list and name up to 1,000, at the short claims' pace. But then 5 of `STARVED` seeds 0 to 11 fail, where 1 did: four more commit only 66 to 89% of capacity. So we did not keep that.
A higher floor than eight would only hide the fault from small fleets. The cure is probably a bitmap and a bound for each lease, which changes the format, and a way to leave out wins on record that does not send their names with every claim. Neither was tried.
