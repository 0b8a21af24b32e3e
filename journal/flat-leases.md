# Leases that open with one message, on flat accounts

Today: a bidder's renewal says once that it wants the listed standing money of every campaign, and its broker adds that
to each of its wants. Accounts are rows of `long`s at both ends. A bidder is granted money while it renews, from the
pools that have some. A listing gives the whole fleet's standing money, and each reply the size of the fleet.

## The problem

600 bidders that started at once took 120 s to settle, and 1,000 never did. A lease cost a report for each of 40,000
campaigns, and each report made linked objects at both ends: 137 bytes at the broker, and a slice, a sizer and a counter
at the bidder. Renewals queued behind each other for more than the 300 ms after which a bidder leaves. It then paid the
same price at the next broker. As the fleet grew, the leader relisted campaign after campaign with fewer standing bids,
and every bidder answered each listing with another report. Five mechanisms rationed that one cost: admission at the
broker, a queue for idle reports, a lease that was first filled with only its busiest campaigns, a cap on listings for
each bidder, and a guess at the bidders that a new pool would have.

## The bound

A broker with 75 bidders and 40,000 campaigns has 3 M accounts. At 32 bytes each that is 96 MB. Writing each twice in
order, at 15 ns a line of two, takes 45 ms, and a grant of about 9 bytes for each is 27 MB through TLS. The definitions
were 34.5 MB for each bidder, or 2.6 GB, which alone is 3 s of a core at 1 GB/s.

## The design

**Wants leave out the standing money.** Two other forms were weighed on paper.

| Form | Why not |
|---|---|
| A listing's standing bids are themselves a grant to every lease, with no message | Money would move without a running total. It needs two new rules, for what an expired lease forfeits and for when a lower amount frees money, and a bitmap of the campaigns that could not be funded. It saves the 27 MB. |
| An account has an implied want until its first report | In time every account has had one, and a rise in the standing bids costs a report again. |

In the chosen form every amount is still granted from a pool and sent as a running total, so the rules of escrow are as
they were. A bidder of the last release does not set the flag, and its wants are simply taken as they are. One case is
new. A bidder can be granted money in a generation that it never sees open, since a later listing has replaced it. It
returns that money at once. To tell such a grant from the repeat of one that it has settled, it keeps a recalled account
until a reply acknowledges it and no longer mentions it.

**Slots.** A (campaign, generation) has a slot, which is its row in the holder's table and in each lease that a broker
has made from it. A recalled generation keeps its slot until it has settled, so a bid that is being sent never loses its
row, and no second table is needed for old generations.

**Grants are pulled.** A grant can only leave in a reply, so nothing is gained by making it sooner. Each lease has a
bitmap of the accounts that want money, and the broker has one of the pools that can lend. A renewal walks their
intersection. That replaced two linked queues for each pool, and a dead bidder is no longer granted anything.

**Bulk work has a ration.** Loading a new bidder and sending standing money wait for `BulkWork`, which follows the
measured length of the broker's turns. A renewal beyond the ration still gets its permit, the grants that it asked for,
and the listings that an established bidder needs.

**Definitions** are deflated in pages, once for all bidders. A broker reports ready only when it has them.

**Patience.** A bidder waits four times as long for an answer while it starts, and twice as long again with each lease
that it has opened lately, from the third on.

**Fewer reports.** A bidder reports plain use once a second, and not in every renewal. A broker reports it after 5 s, or
after up to 15 s while it is under a sixteenth of what the pool holds. A pool is resized once for each renewal to the
ledger, and not for each bidder's report.

**The pacer** divides a campaign's money only when its books have changed or its pacing may have let some out. It
watches the campaigns that are wanted, and reads each of the others once in 10 s.

## What went wrong

- **Bounding each message was not enough.** We expected that one piece of 8,000 items from each bidder would make a
  queue of 40 ms. On a broker whose code was not yet compiled, and that got a third of a processor, the queue outlasted a
  permit. 150 bidders asked for 1,838 leases and never settled. Hence the ration and the patience.
- **Lazy reports lost money.** A repeated report is built from the latest totals, and we took it to have reported them.
  But the answer to an earlier message ends the repeats. If the later ones were lost, the lease closed and returned money
  that had been bid. 400 seeds passed, and 2 of the next 4,143 failed. Use now counts as reported only when it is queued.
- **Equal shares were slow.** A pool divided its money by all the waiting bidders, including those that it had just
  served, so the last $40 took 1.25 s to bid where it had taken 0.98. The share is now nearly double.
- **Definitions, not accounts, were the larger half.** With flat leases alone, 150 bidders on a loaded machine took 81 s
  to be ready, and 29 s once the pages were packed.
- **A pacing test failed by a third of a point,** which looked like noise from the new timing. It was an old fault that
  one seed in three showed before too: with just over one hold left, a few late notices made the plan spend a quarter
  of its money in 40 s, to deliver 0.4% more. A tail must now gain a twentieth of what it brings forward.

## Not built

- **Definitions on the bidder's disk.** Packed, they are the smaller part of what a broker sends a new bidder, and a
  first start has none. The file would also have to be dropped for another epoch, which untagged books can't show.
- **Accounts that exist only once they are used.** Standing money is in every account, so each has its 32 bytes.
- **Leasing by billing window.** An account's key is in one column and one lookup, and a row is not tied to a campaign's
  number. So a second account of a campaign, for a longer window, needs only a wider key.

## Delivery

`simulate-delivery` on seed 1, as 8187283 and then this design. `FIELD` ran for 300 s and `SCARCE` for 200 s, both with
1,000 campaigns and 3,000 requests a second.

| | 12 bidders | 48 | 600 |
|---|---|---|---|
| `FIELD`, delivered, % | 98.55, 98.59 | 98.47, 98.52 | 96.16, 96.08 |
| Its campaigns with under ten bids a bidder, % | 93.2, 92.2 | 95.1, 94.2 | 90.9, 90.6 |
| `SCARCE`, delivered, % | 91.4, 92.1 | 91.7, 91.3 | 90.3, 90.6 |
| `IDLE`, the worst of its 20 pages, sessions and crowds, % | 100, 100 | 100, 100 | 100, 100 |
| The last $40 wanted everywhere, ms | 1,560, 1,280 | 980, 850 | 930, 810 |
| The last $40 wanted in one region, ms | 2,580, 2,280 | 2,050, 2,400 | 1,650, 1,480 |
| Demand that moves region, the slowest, ms | 0, 0 | 500, 750 | 500, 750 |
| Entries a second in `FIELD`, at bidders | 1,419, 1,027 | 2,574, 2,118 | 12,514, 9,177 |
| The same at the ledger | 1,317, 1,069 | 1,829, 1,429 | 2,573, 2,207 |

Three more seeds with 48 bidders and 500 campaigns gave 98.19% before and 98.15% after, and 97.5% both times for the
campaigns with under ten bids a bidder.

## The start

`bench-fleet --regions 1 --bidders 150` puts 75 bidders on each of two brokers. These are single runs on a 32-processor
machine that other work kept at the load shown, so a thread got between all and a fifth of a processor. They show the
order of the changes, and are no measure of the design on a machine of its own.

| | Load | All ready, s | Leases asked for, or opened |
|---|---|---|---|
| The old leases | 35 | 59 | Not counted |
| Flat accounts and no reports | 55 | 81 | Not counted |
| And packed definitions | 85 | 29 | 1,838 asked for |
| And patience | 80 | 33 | Not counted |
| And the ration | 90 to 130 | 22 | 385 asked for |
| The same, three more runs | 90 to 180 | 25, 27 and 32, and funded 0.4 s later at most | 3.5 to 4.3 a bidder opened |

In those three runs the two brokers then took 0.30 to 0.34 cores for the bids of 300,000 requests a second. When one was
killed, 0.05%, 3.9% and 50% of the next 15 s had no permit. The last of these ran with a tight heap
(`-XX:MaxNewSize=64m -XX:MaxHeapFreeRatio=35`) and was already 5% short of permits before the kill. Its logs were not
kept, so the cause is not known. A broker with 75 bidders has 190 MB of live heap, but 970 to 1,400 MB resident, because
G1 grows the heap during the start and does not give it back. A smaller first heap did not cure that.

The goals of 10 s, 1.1 leases a bidder, 0.5% and 400 MB have not been shown. A profile of the
start puts two fifths of a broker's thread in walking rows and a fifth in encoding grants and listings. The listings are
still encoded for each bidder, and are the next thing to pack once.
