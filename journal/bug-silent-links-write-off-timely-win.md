# Two links that were silent in turn wrote off a timely win

**Found by** readers of [the journal](claims.md), which were models, as J5.

**How it showed.** In the simulator, a bidder changed broker and took a win at the end of its window. Its link was silent for 9.3 s, and then its broker's. Both still counted as connected, and the win was written off.

**Cause.** The grace is 15 s, and the two links may take 20. A silent broker kept only its own lease's money, but any broker may bring any lease's wins.

**Fix.** While a broker is silent and its lease has not expired, or it is catching up, the grace grows with ledger time to 21 s. A broker counts as silent after 3 s, which is at most 13 s after the win.

Letting a silent lease claim all the others' money was rejected: the ledger would review every account twice a second, and hold the money for up to 12 s. A grace that is always longer would cost every lost bid.

The first version appended the delay to a part of the snapshot that already ended in an optional number. Half of 20 simulator seeds showed that.

**Tests.** `OverdueWinsTest.soItIsIfTheBidderHasMovedToAnotherBroker`, which was expected to fail.

**Cost.** When a broker dies or stalls, all lost bids' money returns up to 6 s later, until its lease expires. It needs `ledger upgrade`.
