# The shortest claims took a tenth of a starved log

**Found by** the simulator. In two `STARVED` seeds the ledger committed under the 90% of its capacity that is required.

**Cause.** However slow the ledger, each bidder's claims listed 8 accounts and had room for 32 items of groups. Tens of bidders then took over a tenth of a log of under 1,000 notices a second.

**Fix.** They list 4, with room for 16. Work that CI refused had made several changes together, so we tried them apart.

| Change | Seed 186327310378804 | Seed 137006135145881 |
|---|---|---|
| None | 87.1% | 88.0% |
| Reports and repeats of claims keep to a share beside a spool too | 87.2% | 87.6% |
| That, and a throttle that stops deepening while its queue shrinks | 86.8% | 87.6% |
| Both, and shorter claims | 92.5% | 91.7% |
| **Shorter claims alone** | 91.7% | 92.0% |

**Tests.** Both seeds are in `FailedSeedsTest`, in place of an expected failure that also accepted a pass.

**Cost.** A bidder that has under 64 wins a second answered gives coarser bounds, so more money [waits needlessly](bug-charged-wins-keep-lost-bids.md) there.

**Left open.** The margin is two points. The refused work narrowed the scenario to its hardest corner, and 2 of 48 seeds there still missed 90% with such claims. We did not repeat that.
