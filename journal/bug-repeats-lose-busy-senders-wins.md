# A sender of only new wins is taken for a flood, and a kill loses seconds of them

**Found by** an independent tester, a model.

**The promise.** A kill loses only the wins that a bidder has not yet written, and that gap is as short as the hardware allows. The README admits a longer gap for a connection that floods the bidder with repeats.

**How it showed.** `stress_repeats_lose_busy_senders_wins.py` repeats it. At a bidder 150 ms from the ledger, 60 connections repeated 1,000 old wins. Another connection brought 1,000 new wins a second, with no repeat or retry. Of the 3,200 that had reached the bidder's kernel, two kills lost 1,182, which had arrived up to 3.2 s before. A single kill lost 215 of 2,278. Thousands more were still in the sender's socket. Without the repeats none of 7,897 was lost, and nor was any at 200 new wins a second. Counting all that were sent, 996f03a2 lost about as many as this build: 5,188 against 4,609.

**Cause.** From the code, `NoticeEndpoint.handle` calls every notice of a flooded shard `SURPLUS`, and `Connection.floods` then needs only 256 unanswered requests. The flood itself slows the answers, so an ordinary sender reaches that. It then takes turns with all 60 flooding connections, and its socket fills, which keeps it among them.

**Relatives.** This is what remains of [repeats that keep new wins unread](bug-repeats-keep-new-wins-unread.md), whose script sends 200 wins a second of another shard, with no delay. `docs/bidder.md` gives the rule of 256, but not the loss.

**Options.** The tester suggested receipts that say which notices were repeats. That changes the protocol, and a connection would be judged only once the flood's slow receipts came. A bidder can guess sooner by itself.

**Fix.** While a shard sees mostly repeats, each thread remembers 65,536 of its bids in a table. A notice is surplus only if it is in that table or past its window. A connection floods only if over one in nine of its latest requests were surplus, so one retry among new wins doesn't set it aside. The earlier entry had rejected such a cache, as a replayed log repeats nothing that it has seen. Those wins are past their window, though. If memory still reaches 20,000 notices, every notice counts as surplus, as before.

**Tests.** `TrafficTest` and `NoticeCommitterTest.slowWinsLowerTheShareOfBidsAndSlowRepeatsAreHeldBackInstead` failed first. The script then lost 0 of 7,900, and the earlier one 0 of 1,774.

**Cost.** 256 KB for each request thread. A flood of timely repeats that other bidders took first can hold 20,000 places, and not 5,000.

**Left open.** A new win still waits on a connection that mixes it with many repeats, and on any busy one past those 20,000.
