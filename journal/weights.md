# Moving load off a slow host

**Today** a bidder publishes its spare time as a weight. `steer.py` deals new connections by it, and tells a full bidder to give up connections while others have room. [Load balancing](../docs/load-balancing.md#weights) has the rules.

## The problem

A bidder that lost half of its processor shed most of its requests and stayed ready, and the balancer dealt connections in turn. Earlier trials in a client had shown that weights alone are slow, since connections last 45 s, and that closing whenever a bidder sheds makes a storm of handshakes.

## Who knows that others have room

| Option | Outcome |
|---|---|
| Brokers pass on the region's load | Not built. It would serve any balancer, but a broker hears only its own bidders, and it needs new fields in every renewal |
| A bidder closes a few, and sees whether as many come back | Not built. When all are full, the one that closes fastest sees its count fall, and goes on |
| **The balancer says so in its check** | Chosen. It already hears every weight five times a second. Behind a cloud's balancer, load moves only as connections age |

Advice adds to a running total, and each connection draws the total at which it goes. So a request pays two volatile reads, two balancers are no faster than one, and advice ends with its sender. We first thought of ageing connections faster. But those of a failover are all of one age, so none would go for five seconds, and then all would.

While the load is even, connections age a tenth as fast. They can't stop ageing, as a client looks up an address only when it dials. One with a round trip of over 10 ms ages as before, or a far region's clients would take seven minutes to go home. Time is taken off each age as it passes, since switching between two limits would end all old connections at once.

The rules are now loaded up to once a second, which needed two changes. A load restarts the counter that deals connections, so each begins at a random place. And the table is flushed and no longer deleted: by our reading, a packet could meet a deleted chain's policy without its rules. We did not see that happen.

## Whose advice counts

Anyone who reached `http_port` could send the header. Advice now holds only for the connections that come from the address that sent it, which that address could as well close. `steer.py` runs on the balancer and masquerades, so its checks and its connections share an address.
A secret would have needed a setting on both sides, and left the hole open by default. Taking advice only while the bidder is full would have left it open just when handshakes cost most. The price is one `getpeername` for each connection.
The bidder's own advice in a drain is now counted apart. By our reading, a balancer's advice to keep connections had been taking a share of its time.

## The failover

Three bidders had one processor each, with HTTPS, gzip and P-256. The leader's region was cut off, and half as many requests again came on new connections. The client placed those as `steer.py`'s rules said. Old (`da9046ca`) and new (`f3880ac2`) ran side by side on 8 vCPUs each of an idle EPYC, three times, for 14 s. The new build also has other changes of those hours, among them a quicker throttle for wins.

| Half busy, and one host then loses half of its processor | Old | New |
|---|---|---|
| The slow bidder loses more than the others, in points, in the median second from the fifth on | 21.2, 7.0, 8.7 | **5.8, 3.8, 4.4** |
| It first sheds under 5% in second | 12, 10, 6 | 12, 6, 8 |
| Its connections in the end, against the others' | 0.92, 0.96, 0.74 | 0.63, 0.61, 0.62 |
| All requests lost from the fifth second on, % | 7.8, 5.9, 2.6 | 4.4, 2.2, 5.4 |

It does not stay under 5%: it had single seconds of 27, 45 and 29% later on. Advice ends once its weight is 200, and a host that is shared in slices of milliseconds has little slack for a swell. With two bidders that were 42% busy, on a busy machine, it was under 5% after three or four seconds, and 0.8% of all requests were lost in both trials, against 1.7 and 7.5%.

| 60% busy, and no slow host: % lost | Old | New | Target |
|---|---|---|---|
| First second | 30, 44, 54 | 30, 24, 28 | |
| Second | 30, 38, 45 | 30, 16, 7 | 5 |
| Third | 9, 24, 21 | 19, **49, 68** | |
| From the fifth on | 3.0, 0.2, 9.3 | 2.9, 1.8, 5.5 | 0.5 |

**Both targets are missed,** and the first five seconds together lose as much as before. The third second is untraced. It may be withheld answers that the client resets and dials again, or weights that send a crowd to one bidder. From the fifth on the bidders are 80 to 96% busy, and the load swells by a tenth every 100 ms, so only a cheaper request will mend that.

## Handshakes against their bound

These are the bidder's threads' own clocks over 1,000 connections, one at a time, in three runs.

| µs for a connection | Handshake thread | Of that, BoringSSL | Its bound | Accepting, and the request thread with one request and the close |
|---|---|---|---|---|
| P-256 | 474–581 | 47% | About 100 | About 210 |
| RSA 2048 | 1,189–1,343 | 77% | About 880 | About 210 |

The bound is one signature and two X25519 operations, by `openssl speed`. The kernel has 38% of the first row, mostly in waking and switching, which a crowd would share. We changed nothing here.
500 new connections thus need 0.35 CPU-seconds with P-256 and 0.75 with RSA, from a bidder that has 0.4 to spare before they send anything, and 0.1 after. So the second second can't be nearly whole with RSA. Tickets that all bidders accept would save the signature for clients that resume, and are not built. The failover was not run with RSA.

## A crowd at a broker's or a ledger node's port

The thread that carries permits and embargoes also did the handshakes of anyone who dialled. Now another thread accepts, and hands a link over once its certificate is admitted. `LinksTest` ends a handshake while the links' thread is blocked. We did not time a flood.
A crowd can still delay a new link, and a cut's own connection to the admin port, as the caller looks like the crowd until its handshake ends.

## Draining a region

A drain is one more stop switch, which stops nothing, so it shares their order, copying and fences, and reaches bidders in their permits. A drained bidder gives up a tenth of its connections a second. Treating it as unready would have closed all at once, and those that came back every 4.5 s.
`steer.py` keeps sending to a drained region's bidders, since far ones would answer 204. What a drain or a new certificate costs under load was not measured.
