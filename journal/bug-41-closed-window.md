# Requests that the bidder's own window held back got late bids

**Found by** an independent tester, which was a model.

**How it showed.** One connection pipelined 100 requests of 1.5 KB over a round trip of 4 ms, while the bidder was stopped or waited on a win ahead of them. 411 and 311 of 1,000 got bids after 289-367 ms.
The same tester found the other side, bug 49: a steady pipeline of 3,400-4,000 a second on an idle bidder got 50-89% no-bids.

**Cause.** A request was as old as the last poll that found its socket empty. But what a closed window holds back comes a round trip after the socket has been emptied, when it is empty.
One guess stood for this: a read of 48 KiB kept the old date until the next poll. That was too short for a real network, and it froze the date of a stream that brought 48 KiB in every turn.

**Fix.** `SenderLag` replaces the guess, and asks when the bytes would have come had the socket always been read.

| It sees | Then |
|---|---|
| 8 KiB or more piled up | Later bytes are dated earlier by as long as the pile waited |
| Two thirds of the window, which `TCP_INFO` gives | The same, but such waits add up, and the thread does not nap |
| Reads that end between two requests, three since the last stall | A backlog would be cut anywhere, so only the last pile's wait still counts |
| Under 4 KiB a round trip, for two round trips and up to 20 ms | The sender has nothing waiting, so the lag ends |
| None of these | The lag falls by a quarter of the time that passes |

**Ideas that fell on reasoning.**

- *Only the window matters.* Linux also delays its acknowledgements while nobody reads, which stalls a sender in slow start with the window wide open. Hence the first row, which needs no window.
- *Hold the date until the socket stays empty for a round trip,* as the tester proposed. A steady pipeline never is, so one pause would end its bids for good.
- *Hold it for four round trips.* A sender that paces itself takes far longer to catch up.
- *The smoothed round trip.* It includes the client's delayed acknowledgements of our answers. The least one is used.
- *The kernel's receive times.* They tell when bytes came, and not how long the sender had to keep them.

**What the first fix missed.** A client that sent 200 requests, read their answers and sent 200 more got 99% no-bids. Each batch filled the window, and the gaps between them were shorter than the quiet that ended a lag, so the waits added up.
Ending a short lag at any gap of two round trips did not help: 98% were still refused. A sleeping thread sees no gaps, and one hiccup makes the lag long for good.
The evidence that works is in the bytes, which is the third row.

**What is assumed.** A receiver can't see a sender's queue. We take it that a sender with a backlog sends 4 KiB a round trip and gains a quarter on its stream. One that does neither is behind a slow or lossy network.

**Tests.** `SenderLagTest`, written with the fix. `wire_closed_window_late_bid` failed first, and now has 0 of 2,000 late. `wire_steady_pipeline_refused` failed first, and now has 0 no-bids in 55,385.

**Cost.** One `getsockopt` for each read that finds 8 KiB. Such a pipeline's requests are taken for up to one more turn old. After a pause, its connection gets no-bids for 20 ms and two round trips more,
or for up to four times the pause if it never slackens. Not timed.
