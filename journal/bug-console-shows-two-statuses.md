# Ended and paused campaigns looked alive

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** An ended campaign was "active" in the list and "ended" on its page. A paused one showed "Bidding now, CPM $3.00".

**Cause.** The search gave only the stored status. The price had one label.

**Fix.** Each row of the search has `ended`, by the ledger's clock. The label is "Would bid" unless the funnel's state is `bidding`.

**Tests.** `ConsoleStatesTest.anEndedCampaignIsNotListedAsActive` and `ConsoleStatesTest.aPausedCampaignIsNotSaidToBeBiddingNow`, which failed first.

**Cost.** None.
