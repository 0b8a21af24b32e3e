# Readiness behind a load balancer

**Replaced** by [kernel-balancer](kernel-balancer.md). The last versions of these files are in [proxies/](proxies).

## The problem

`/readyz/notices` meant "can commit", and `/readyz/bids` "holds a permit". Without a ledger majority every bidder failed both at
once. In an outside check HAProxy then kept 50 of 50 notices from the spool, which exists for just that outage.

## Options

| Option | Verdict |
|---|---|
| Keep the checks, and ship configurations with fallbacks | Not enough: a balancer set up from the old manual would go on losing wins |
| Always ready once loaded | Not built. A cut-off region would keep its traffic and bid on none of it |
| Fail only where another bidder may do better, and add `/readyz/ledger` to prefer by | Chosen |

A bidder can't see the fleet, but it has a link to every broker. If it reaches brokers in regions that hold a majority of the
ledger and none has a permit, it takes the pause to be everyone's. When the fleet splits so that nobody reaches a majority, or
every broker is down, all bidders still fail `/readyz/bids`. So the shipped configurations also answer 204 themselves.

## What the real programs showed

- When a bidder resets a connection and no other is left to try, HAProxy closes a kept-alive client connection without an answer,
  whatever `retry-on` says. With another bidder alive, the retry works. A killed JVM went on accepting connections after its
  process looked gone, which is how the test met this.
- HAProxy's own error replies end the connection, so a region with no ready bidder is answered by `http-request return`, which doesn't.

nginx has no active checks without a paid module. It tries a local bidder, which spools the win, and on a 503 another region.

## Time spent in the balancer

HAProxy repeated a request whose bidder had died, and the second bidder took it for new: 16 of 32 requests with a `tmax` of 200 got a bid after 0.9 s.

| Option | Verdict |
|---|---|
| Never repeat a bid request | It mends that case alone, and HAProxy then closes a kept-alive connection without an answer |
| Send how long the request has waited | No clock can be wrong, but the header is written once, so a repeat or a slow connect is not counted |
| **Stamp the request with the balancer's wall time** | Chosen. The bidder takes the earlier of that and its own date, so a wrong clock can cost bids but can't make one late |

We expected the stamp to cover a paused balancer too. It does not: a request that waits in the balancer's socket is stamped after the pause, and a bid
that waits there has already left the bidder. Neither program shows the kernel's receive time.

HAProxy can do both in its configuration. A check that runs every 3 ms moves a variable towards the wall clock by at most 10 ms, and requests are stamped
with that, so after a pause it lags for about half as long again while the backlog is read. Setting it straight to the clock would be wrong, as the check may run before the sockets are read.
The bidder returns each bid's deadline on the balancer's clock, and HAProxy turns a late one into 204. The first version passed every late bid, because `res.hdr_val` reads only 32 bits.

Stock nginx has no timers or comparisons to do this with, and for one release its pauses stood among the known failures. We looked again for a way without a module. `$msec` is read after the pause,
`$tcpinfo_*` leaves out the time of the last data, and a gap between one worker's stamps looks the same whether it was paused or idle. A `map` can compare two numbers with a regular expression, but
nothing can then change the status. So the file now needs the Lua module, and does as HAProxy's does. Debian's njs is 0.7.9, which has no periodic timer. `LoadBalancerTest` pauses both programs.

## Senders that leave

Forty senders each connect with TLS, send a win and close without reading. The table has the wins that reached a stand-in for the bidder, and was the same to within two for HAProxy 2.6.12 and 3.4.7.

| HAProxy, TLS 1.3 | Wins |
|---|---|
| As it was | 0 or 1 |
| `no option abortonclose`; `no-tls-tickets`; that with `tune.ssl.cachesize 0`; `allow-0rtt` | 0 to 2 each. Without stateless tickets OpenSSL sends stateful ones |
| `setenv OPENSSL_CONF` in the file | 0 or 1, since OpenSSL has started by then |
| **`NumTickets = 0`, in a file that the environment's `OPENSSL_CONF` names** | 40 |
| **`ssl-max-ver TLSv1.2`** | 40 |

HAProxy's source never sets the number of tickets. A cure that needs a second file and a variable would be missed, so the file checks the variable and offers only TLS 1.2 without it. nginx passed on
all 40 with its tickets, and even from senders that reset the connection on purpose. HAProxy passes on few of those, and we found no setting for it. Neither passes on all of five pipelined wins once
their sender has gone.

From 3.3 HAProxy also drops a request whose sender has closed while it waits for a bidder, unless it has `no option abortonclose`. And without `option http-buffer-request`, 2.6 closed the connection
after its own 204 if the body was 20 ms late. `HastySendersTest` has all three cases for both programs, and `-Dhaproxy=PROGRAM` runs it on another version.

## Ordinary traffic that became errors

nginx refused a win with a 9 KB cookie. We looked for every place where a balancer is stricter than a bidder, and the test now sends each: cookies of 40 KB (dropped, since a bidder takes 16 KiB of head),
a 15 KB URL or referrer, 150 headers, a header name with an underscore, unescaped bytes in a query, and a 1 MiB body. HAProxy also answered 408 on a connection
that had been opened 10 s ahead of need, and both files stopped accepting at 8,000 connections. Those two are changed but have no test.
