# Dating the requests that come during a long turn

**Today** a long turn rings a bell every 4 ms, and the next poll reports each bell among the sockets (`Bookmarks`). A request counts from the last bell before its socket.

## The problem

A bid must leave within 50 ms of its request's [earliest arrival](request-arrival-time.md), which was the poll before the one that found it. In a queue, the last request of a turn came just before its poll, waited one turn, and was dated two turns back. So a backlog of 22 ms was shed as if it were 45, and the requests that were shed for their age were the newest.
A thread that is 90% busy gathers 20 ms in one swell of a third for 0.1 s, or when a compiler takes half of its processor for 50 ms. We found this by asking why seconds that had 7 to 11% of idle time [shed a fifth](overload-slope.md#where-a-failovers-seconds-go).

## Options

| Option | Verdict |
|---|---|
| Raise the limit of 45 ms by half | Tried, with no gain that we could tell from noise. We had forgotten that the bid's own deadline uses the same date, so those requests were parsed and then declined |
| Learn each exchange's real `tmax` | Built, and dropped when its test showed the same mistake. `default_tmax` already does that job |
| The kernel's receive times | They are those of the last segment, and so err on the unsafe side |
| Poll again within a turn | Safe, but it takes the events, so they need a second list with duplicates in it. Not built |
| **An `eventfd` in the poll's own order** | Chosen. A write every 4 ms, only in long turns, and eight files a thread |

## Why it is safe

Linux appends a file to an `epoll`'s ready list when it becomes ready, and never moves it back while it waits there. What becomes ready during a poll goes to the front, which only makes it look older. So a socket that is reported behind a bell had nothing unread when that rang. `epoll(7)` describes the list but does not promise this order, so `OverloadTest` checks it on the kernel that runs it.

The later date holds only for the read that follows in the poll's order. It is never stored, and does not apply to a socket that is new, was set aside or was left with bytes. A bell rings again only after a poll has reported it.

## Its own gain

We overloaded a thread from 500 connections for 10 s, plain and through TLS, with turns of about 35 ms. Each request's date was set against the moment at which its client's write returned.

| A request looked older than it was by | Without | With |
|---|---|---|
| Median | 31 and 34 ms | 4.1 and 4.1 ms |
| p99 | 66 and 73 ms | 22 and 24 ms |
| Least, of over 100,000 | 6 µs | 7 µs |

A thread that stands still rings nothing, so the queue of a pause is dated as before.
