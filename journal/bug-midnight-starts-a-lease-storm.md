# Midnight stops 600 bidders, and starts a storm of leases

This is open. We found it in [run C of the whole job](every-feature-at-full-size.md#the-runs), on dfc1e5e4, which was the first midnight of 600 bidders under the full load. The money promises held: no budget was passed, each win was charged once, and cuts held in 1.3 s.

**How it showed.** All 40,000 campaigns had their midnight in second 130. The ledger kept its leader, whose thread was about half busy throughout.

| Seconds | What happened |
|---|---|
| 110 to 150 | The brokers sent their bidders 7.4 GB, which is 12 MB each, at up to 95 MB a second from a machine that had sent 1 to 5 |
| 114 to 125 | Brokers lost and regained their permits every second or so. Up to 63% of a region's requests had none |
| 135 to 143 | The same again. **In second 137, 99% of all requests had no permit** |
| 123 to the end, at 220 | Wins took 3 to 7 s to be saved, and up to 60% of requests were declined as `wins_behind` |
| 120 to the end | The brokers opened 14,100 leases, at 100 a second or more, and had not stopped |

The load rose by half in second 160, and again in second 190, so the run does not show whether the storm would have ended by itself at 1.2 M. The hosts withheld 17% of the brokers' machines, and their tunnels take processor time for each byte.
In run A, midnight came at an eighth of the load. A third of the requests had no permit 5 s after it, and the fleet was well again within 10 s. So the stop is older than the [change to a day that can't be prepared](bug-unprepared-day-takes-bids-past-midnight.md), but we don't know whether that made it worse.

**The likely cause,** which we have not traced. Each campaign's listing changes when its next day is prepared, and again when that begins, and every account moves too. A broker sends all that to each of its 50 to 100 bidders on one thread, which also renews its permit. Bidders that lose their permit move to another broker, which must then send them everything, as in [the storm at a start](lease-storm.md).

**What to try.** Give `bench-fleet` a midnight, since its 600 played bidders fit one machine. Then count the bytes by kind of message. A new day could be one small message for a time zone, and a broker's renewals should not wait behind what it sends to bidders.

**Shown by** `lab/fleet/every-feature.json`. CI has no test of it.
