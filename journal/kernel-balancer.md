# Balancing in the kernel

This replaces the [configurations for HAProxy and nginx](load-balancers.md). Their last versions are in [proxies/](proxies), untested from here on.

## The problem

Eight of the README's known issues, and part of a ninth, were faults of those two files. They had grown to 992 lines with Lua, and over twenty bug entries had each left a narrower case.
The cause was the same each time. A proxy acknowledges a request's bytes, and then owns a win that its sender thinks delivered, and a deadline that the bidder can't see. Neither program is built to finish a request whose client has left, or to know when a packet arrived.

A balancer that forwards packets owns nothing. The bidder's own kernel acknowledges, so the bidder's rules for dates and for senders that leave hold from end to end.

## Both designs, measured

[compare.py](proxies/compare.py) puts HAProxy 2.6.12, on one thread, and the rules in one network namespace, before the same real bidders. They took turns, on 4 vCPUs that also ran other tests. No sender retries.

| Wins lost | HAProxy | nftables |
|---|---|---|
| Of 200, pipelined behind a bid request, and then closed | 166, 171, 170 | 0, 0, 0 |
| The same, and then reset | 180, 180, 180 | 0, 0, 0 |
| Of 1,600 in 4 s, while one of two bidders is killed | 0, 0, 0 | **2, 4, 3** |
| The same, while its machine vanishes for 3 s | 0, 0, 0 | **0, 11, 10** |

At 8,000 bid requests a second, HAProxy's process took 93, 98, 97 and 96 µs for each, and the bidders 40 to 59 behind either, without their optimising compiler. The kernel charges forwarding to whichever process runs, so we also read the processors' totals, but builds disturbed three of the four pairs. The fourth gave 124 µs with the rules and 151 with HAProxy, the client included.

So it is a real trade-off. HAProxy repeats a win whose bidder dies, and the kernel can't. All that the kills lost came on new connections, by our reading [while the process was dying](first-write.md#what-is-left). A vanished machine takes one win from each pooled connection.
But those losses need a crash, are bounded by the connections, and show the sender a reset or silence. HAProxy's came from ordinary senders and from reloads, without limit. It could also make a bid late.

## The health checker

We wanted a maintained one, and looked at Debian's.

| Program | Why not |
|---|---|
| keepalived 2.2.7 | Its checks drive IPVS, and it exits without that, as it did on our test kernel. So we could not test it at all. It also has one fallback server, where we need several ranks. It remains the tool for moving the address between two balancers |
| ldirectord | Also only for IPVS, by its description. Not run |
| nftlb | It writes such rules, but as far as we know has no checks of its own. Not run |
| HAProxy or monit, as a checker alone | We would still have to write the part that ranks the bidders and makes the rules. Not run |

The checks are about 40 lines of `steer.py`, which needs only Python's standard library. It took 1% of a core for three bidders, with its look at the table each second.

## What the rules needed

- **A hidden refusal.** A dead bidder's kernel refuses a SYN, and a browser's notice would end there. The rules drop that reset, so the sender's kernel tries again after 1 s, and by then the connection's entry has expired. Bid requests get the refusal, since a second is too late for them.
- **No open router.** Forwarding would let the exchanges' side reach the bidders' status ports. The rules forward only what they steer.
- **Nothing loaded before every bidder has been asked,** so that a restart of the script changes nothing.

A tester, which was a model, found six kinds of file that `--check` passed and that could never work. Five are refused now. One address for both kinds of request stays allowed, since existing fleets have that.

## What the bidder needed

| Change | Without it |
|---|---|
| Connections age out after 30 to 45 s | In a prototype, a restarted bidder got 0 of 2,000 requests |
| A close lingers for 2 s | The prototype lost 22 of 40 wins that crossed a drain's close |
| Heads of 64 KiB, and [a notice's line is enough](refused-requests.md) | It lost 10 of 10 wins with 20 KB of cookies, which the proxies had dropped |
| A long round trip comes off the deadline | See below |

**A far bidder would have bid late.** The plan said that requests "still get their 204" in another region. But a far bidder is ready, and nothing told it that the request had already travelled for 40 ms and had as long to go back. Through a balancer that forwards packets, the kernel's shortest round trip is that to the exchange itself. If that is over the allowance, it comes off the deadline. The test delays a tunnel by 80 ms, since the test kernel has no `netem`.

**Closing at once while unready would have been a storm.** When the whole fleet is unready, each request would need a new connection and a handshake. So only connections from before are sent away at once, and later ones last a tenth of the usual age.

**We first closed a connection right after its last answer.** Four of our own clients ignored `Connection: close`, and one broke before we had mended it. So that would have broken users' scripts too. Now the client is left to close, and one that sends another request is answered and left alone. RFC 9112 tells a server not to do that, but the alternative is a request with no answer.
A client that pipelines is never asked, since it would drop the answers behind the last. Neither kind is rebalanced.

## Not tested

Any cloud's balancer, the unit under systemd, two balancers with VRRP or ECMP, IPv6, hundreds of bidders, and the most packets that one machine can forward. What the ageing costs in TLS handshakes was not timed: it is one for each connection in about 38 s.
