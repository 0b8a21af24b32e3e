# A bidder that woke from a freeze throttled its own bids

`FreezeFaultsTest.eachRoleFrozenForLong` failed once. Three seconds after a bidder woke from 90 s, its bids fell smoothly to a tenth, and were back 1.2 s later. The machine was crowded, so starvation was the first guess, but no answer had taken over 17 ms.

The exchange's record showed that every win had waited until 3.3 s after the waking, while losses were answered in 0.3 s. The rest is inferred from those times and the code.

1. The bidder read the receipts that had waited in its socket. The first counted as the end of an outage. The second met a sender that was moving again, so its 90 s counted as the time that an answer takes, and the wait before a repeat rose to its most, which is 3 s.
2. About 250 wins had gathered in the sockets, which is just the first window. They went into a link that had died meanwhile, and left no room for a later batch that could have shown their loss. With a few less, the test passes, which is why it had not failed before.
3. New wins got 503 while the ledger had been heard for 3 s, which the throttle takes for overload.

A receipt that took as long as an outage, and comes within 0.75 s of one's end, now says nothing of the next answer's time. So the lost batch is repeated after 0.75 s. `NoticeSenderTest.noReceiptThatWaitedThroughAFreezeSlowsTheNextRepeat` failed first. The fault test is unchanged.

A second reader, which was a model, inferred a cost that has no test yet. If receipts come only in bursts over 2.5 s apart, whole bursts now count as 0.75 s, so the window stays at 250 and the ledger's rate is overstated.
