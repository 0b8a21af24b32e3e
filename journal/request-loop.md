# A loop of our own, so that no connection takes a win with it

**Today** each request thread runs `Worker.turn` on its own epoll set, through the C library. A request is handled as soon as it has been read whole, and a socket
is closed only after it has been read to its end. What must wait stays in the kernel.

## The problem

Notices that awaited their turn were held as bytes in their connection, and every way of closing it threw them away.

| Input | Wins saved on `8187283` | Now |
|---|---|---|
| 400 wins with bid requests between them, and then a close | 60 | 400 |
| 1,000 pipelined wins beside stalled uploads that show no key | 244 | 1,000 |
| Bid requests in two writes beside those uploads | None of 100 got a bid | All |
| 300 wins and a TLS `close_notify` | 256 | 300, in `ConnectionEndTest` |

The same fault had relatives that nobody had listed: wins behind `Connection: close`, HTTP/1.0, a handler's failure, an oversized body or a response that was cut short;
wins from a client that does not read, at its time-out; wins after a drain's last answer; and wins in the accept queue or an unread socket when the listener closes.
`ConnectionEndTest` has each.

## Options

| Option | Outcome |
|---|---|
| Serve the held bytes in `closed()` | Not built. It mends the listed cases, but not what is still in the socket |
| Copy waiting notices to a queue of the thread's | Not built. One read of each of 50,000 connections is gigabytes, before any token is checked |
| **Hold no whole request, and queue the connections, unread** | Chosen. The kernel keeps the bytes and holds the sender back |

Two facts about Linux make it exact. What a socket has received can still be read after a reset or a failed write. And after `shutdown` in both directions, reads bring what
had arrived and then the end, while later bytes get a reset and no acknowledgement. So "close" became "shut down, and go on reading", with the usual rations. The listening socket
gets a filter that drops everything, and its queue is accepted before it closes.

That needs the socket's whole life in one place. Netty's loop had been kept for its timers and tasks, which here are a sweep each second and one queue. The accepting thread's
tick went too, and so did the NIO branch. Side by side, the new loop cost the request thread the same (1.002 of `8187283`, 0.996 to 1.008, by `duel`), and the other threads 0.9 µs less a request.

## Memory and files

Room used to go to whoever came first. Now nothing is refused when it arrives. Once a thread holds too much, it cuts its largest holders, and those without a key first. Largest
first protects a win whose head is split over two packets, which has shown no key yet either. At the cap on connections the oldest without a key goes, by a `shutdown` from the accepting thread, which its
owner then sees as the end of its input.

## Floods

All that is read is handled at once, so the size of a read bounds the delay. A connection starts with reads of 4 KiB and earns larger ones by filling them, a connection of notices gets 16 KiB,
and an unknown one gets 1 KiB once the turn's ration is gone.

## What went wrong

- Netty's TLS engine reports `CLOSED` for every record after our own `close_notify`, even a partial one. Taking that for the end of the input lost wins again, which the new tests caught.
- Connections without a key first waited for room in the committers, as notices do. A health check would then have hung for as long as the ledger was away.
