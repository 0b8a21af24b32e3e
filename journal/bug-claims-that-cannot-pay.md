# A dead broker's money waited for claims that could not use it

**Found by** the simulator, in seeds 55096601837696 and 55096601856366.

**How it showed.** After long partitions and a raise of the win window, an expired lease still held one bid's money a minute later.

**Cause.** In both, a bidder's claims had expired, and it made them anew for a win whose period had closed meanwhile. Claims can pay only for periods that close while they stand, but they kept the amount all the same, out of other bids' money. Then the bidder died. The old window had been forgotten, so its claims stood for the longer one.

**Fix.** The leader takes such a win off the claims before it logs them, as it does one that is on record. So no entry replays differently. Letting the claims stand for the old window was rejected, as their other wins need the new one.

**Tests.** `NeedlessHoldsTest.aWinWhoseMoneyHasLapsedKeepsNoOtherBidsMoney` failed first, and so did both seeds in `FailedSeedsTest`.

**Cost.** None. The leader can take off only the wins that claims name, which is up to 1,000, and fewer while the ledger is behind.
