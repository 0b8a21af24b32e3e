# What a broker's death cost its bidders

**The problem.** With 75 bidders on a broker that died, 9.3% of the next 15 s had no permit in `bench-fleet`, where the goal is 0.5%. [Bug 84](bug-84-starved-bidders-keep-moving.md) had blamed the opening of a lease, which takes one turn of 12 to 35 ms.

**How we looked.** We ran `bench-fleet --regions 1 --bidders 150` on four processors, with a profile, each thread's processor time, and a line for each move. There were four causes.

| Cause | Evidence | Change |
|---|---|---|
| The benchmark's own heap | Its threads spent 5.2 s in the kernel and 3.6 s at work in the 5 s after the kill. ZGC's heap is shared memory, which gets no huge pages here. | It uses G1 with huge pages, as a bidder does. The kernel's part fell to 0.5 s. |
| A lease that closed at the dead broker walked all its accounts twice in each renewal, for 10 s | A fifth of the samples | It keeps its place in the walk, and each slice reports its own use. |
| The leader counted the dead broker's bidders beside their new leases | The profile showed bidders resizing their standing money. In a test the count goes from 150 to 225. | A count stands only once every broker has repeated it. |
| A lease opened all its accounts in one turn | On virtual time, a starved bidder lacked a permit for 0.25 to 1.2 s. | It opens the busy campaigns first, and the rest 4,000 a tick. |

| No permit in the 15 s, % | Each run |
|---|---|
| Before, with ZGC | 4.1, under the profiler |
| The three changes to the product, with ZGC | 15.2 and 1.8; 5.9 and 6.7 at a quarter of the load |
| Before, with G1 | 4.87, 3.23, 5.52 |
| The three changes, with G1 | **0.49, 0.53, 0.13** |

The last two rows were run alternately. So neither the harness nor the product would have done alone. We did not time the three changes apart.

**A wrong guess.** After the first result with ZGC we took the machine for simply too small, and lowered the load. That changed nothing, which sent us to the kernel's time.

**The start is no quicker.** All 150 were ready after 17.5 to 18.9 s, against 14.8 to 17.8 s before, and other runs of the new code took 15.0 to 16.9 s. The four processors are full throughout.
The played bidders take about 0.14 s of a processor each, mostly to inflate and decode 35 MB of definitions and to list the campaigns. The two brokers' threads take 65 ms for each bidder, or 5 s for 75.
A profile of one broker puts 35% of that in walking 40,000 rows for each lease to grant its standing money, 17% in encoding grants and listings, 13% in its own renewals, and 2% in packing definitions. That run, on a busier machine, lost 0.95% after the kill.
The 5 s are within the goal of 10 s if each process has a processor. The 53 s were measured with eight cold bidders and their generator on each machine, and that run has not been traced or repeated.

## Two more causes

A later build lost 1.4 to 5.2% on the same four processors. We printed each moving bidder's messages with their times, and 58 of about 70 had lost their permit.

| Cause | In the trace | Change |
|---|---|---|
| A moving bidder counted as a new one, and so got 50 listings a reply while the broker was busy. It was some hundred behind, and only the last page brings a permit. | Nine such replies, and 2 s without a permit | A lease whose first renewal has seen any listing is not rationed. |
| The move waited for the old permit's last 40 ms, and a busy thread has no tick in them. | Gaps of 20 to 240 ms, with a good permit at hand | It moves 0.3 s ahead if the old broker has gone. |

The next traced run had 6 such bidders and lost 0.05%, where the one before had lost 5.2%. The two changes were not timed apart. That run was lucky, as the alternating ones show:

| No permit in the 15 s, % | Each run |
|---|---|
| Before | 14.3, 3.2, 3.9 |
| 54112dac | 0.82, 4.9, 2.0 |
| 5991e49f, later and alone, with the machine at a load of up to 120 | 5.2, 5.5, 7.2, and 1.6 when traced |

**The goal of 0.5% is not shown.** In the traces that remain, the played bidders' threads stand still for 0.5 s, as 150 share the processors with five servers. A first renewal of 4,000 reports also took 0.4 to 2 s, and is the next thing to try: a small one is control, and should bring the permit at once, but the money a round trip later.
In those runs the start took 27.6 to 32.4 s against 23.2 to 27.7 s, and the ledger 20 to 26 CPU-seconds against 13 to 18. The newer build has many other changes, and we did not find which costs that. [Real bidders](failover-repeated.md#bidders-that-start-together) have been timed since.
