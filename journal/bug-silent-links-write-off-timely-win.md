# Two links that were silent in turn wrote off a timely win

State: Fixed.

**Found by** readers of [the journal](claims.md), which were models, as J5.

**How it showed.** In the simulator, a bidder changed broker and took a win at the end of its window. Its link was silent for 9.3 s, and then its broker's. Both still counted as connected, and the win was written off.

**Cause.** The grace is 15 s, and the two links may take 20. A silent broker kept only its own lease's money, but any broker may bring any lease's wins.

**Fix.** While a broker is silent and its lease has not expired, or it is catching up, the grace grows with ledger time to 21 s. A broker counts as silent after 3 s, which is at most 13 s after the win.

**What we got wrong.** The first version appended the delay to a part of the snapshot that already ended in an optional number. Half of 20 simulator seeds showed that.
It also went by the record of a silence, which ends after 15 s even if the broker has fallen silent again. For one step nothing was awaited, and the period closed. A model that read the fix found this. The leases themselves are now asked too.

**Tests.** In `OverdueWinsTest`, `soItIsIfTheBidderHasMovedToAnotherBroker` fails with the fix taken out, and `soItIsIfItsBrokerWasAlsoSilentWhileItsOwnLinkWas` failed on the first version. `lostMoneyWaitsForAnotherNodeOnlyUntilABrokersLeaseExpires` bounds the cost.

## Cost

It needs `ledger upgrade`. Lost bids' money that falls due while a broker is silent returns up to 6 s later. These are the seconds from the end of a bid's window until its money was free, in the simulator, over three places in its period and several times of death:

| What dies | Without the fix | With it |
|---|---|---|
| Nothing, or a bidder | 16.9 to 21.4 | The same |
| The bid's own broker | Until its lease has expired, and at most 25.5 in these runs | The same |
| Another broker, 3 to 10 s before the money is due | 16.9 to 21.4 | Until its lease has expired, and at most 27.1 |
| Another broker, at another time | 16.9 to 21.4 | The same |

## Why the money can't return on time

A connected bidder's timely win must be charged, no budget may be passed, and a lost bid's money should be free about 20 s after its window.
In the test, no message about the win can reach the ledger for 18.6 s, and the promise allows 20. Until then the ledger can't tell that bid from a lost one, and money that it frees may be spent again. So it must keep the money for 20 s after the window of a period's last bid. That is 25 s for the period's first, since an open bid takes no memory.
The design's ruling decides it: wins that wait may delay the money that they could claim, and those behind a silent broker could claim any.

| Other way | Why not |
|---|---|
| Free the money, and charge the win from what is left | That is the old behaviour. It fails when the budget is spent or cut |
| A grace that is always longer | It costs every lost bid |
| A silent lease claims all the others' money | The ledger would review every account twice a second, and hold the money for up to 12 s |
| Periods of 1 s | Five times the holds in the books, and still over 20 s |
| Wait only if a broker has also reported a silent bidder | Not built. It would spare a lone broker's death, but not the two silences. It needs a field in renewals, and further rules for a bidder whose last broker drained or died, and for overload, when claims go 4.5 s apart. Each case that it missed would write off a win |
