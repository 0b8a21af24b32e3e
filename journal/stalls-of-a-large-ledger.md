# Three stalls that had not been traced

All of these are single runs on four processors of a busy machine, which every node and the generator shared. The two with 400,000 campaigns had one region, with three ledger nodes, two brokers, two bidders and heaps of 2.5 GB.

## Leaders lost while a broker returns

A study had seen three in 76 s with 400,000 campaigns. We killed a broker under 2,000 requests a second, and started it 17 s later. **One leader was lost,** 14 s after that start. No request lacked a permit.

1. The returning broker fetches standing money for every campaign, and the other gives as much back. On virtual time that is 1.2 M reports in 10 s.
2. All three replicas then wrote a snapshot at once, as they count the same bytes of log. That filled the four processors.
3. The leader paused for 274 and 270 ms in two young collections, 0.6 s apart. In the 3 s before, its pauses took up to 85 ms. Followers replace a leader that is silent for 250 ms, and did.

Another leader was lost in the midnight run below, in the first seconds of load on cold bidders. We did not read its pauses.

**What changed.** A bidder that filled its new lease for some seconds was counted twice, so every campaign's standing money was resized, and then resized back. [Counting it once](lease-storm.md#the-changes) took the return from 2.0 M reports to 1.2 M on virtual time, and its processor time from 7.9 to 4.6 s. The real run already had that.

**Not built.** Snapshots at different moments would shorten the pauses only where replicas share processors, and a longer silence would slow every real election. The cure is a snapshot that leaves less for the collector to copy. The target of no lost leader is missed, and has not been measured on separate machines.

## A midnight that all campaigns share

The study had 18% of answers late or missing in the worst 10 s, with faults. With no fault, 5,000 requests a second and all 400,000 campaigns in one zone, **0.00% took over 80 ms or failed** in each 10 s from three minutes before midnight to 50 s after it. The share of bids did not move, and the leader stayed.
The ledger turns 10,000 campaigns a second for 40 s, once before midnight and once after. That took the three nodes from 0.25 cores to between 0.4 and 1.2, much of it in the collector.

So midnight alone does not explain the 18%. Nothing was changed for it. We did not run it with faults, with four regions, or with 75 bidders to a broker, which must then send each listing 75 times.

## Permits that lapsed 17 s after a cut

That was seen once, on 76440c80, with the ledger and the brokers on two processors. We cut off the leader's region in that release, with 40,000 campaigns and 6,000 requests a second, and sampled every thread each second. **No permit lapsed, so the cause is not known.**

| Seconds after the cut | Milliseconds of the three remaining ledger nodes, each second | |
|---|---|---|
| 4 to 10 | 310 to 360 | |
| 12 | 600 | Applying, which fits the end of the lost broker's lease |
| 13 and 14 | 500 and 780 | Brokers sent seven times their usual bytes, and then got ten times. That fits a new count of the fleet, which resizes all standing money |
| 15 to 29 | 240 to 460 | |

That burst is the only one, and may come later on slower processors. With three of five replicas left, every permit needs every one of them, so any that stands still for about 1.2 s ends all permits. Snapshots that all three write at once, as above, are the other suspect.
