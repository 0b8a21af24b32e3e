# A cap stopped an order's campaigns without a word

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** On a fleet with no profiles node, a cap on an order gave "Saved.", and its members stopped bidding.

**Cause.** Nothing compared a group's caps with the fleet.

**Fix.** The settings and the group's page warn for as long as it holds. The write is not refused, since the node may be added later. A token that is limited to advertisers can't see the fleet, and is told what caps need. What the members' own pages say is [another bug](bug-funnel-hides-what-stops-bids.md).

**Tests.** `ConsoleFormsTest.aCapOnAFleetWithNoProfilesNodeHasAWarning`, which failed first.

**Cost.** Those pages read `/v1/nodes` while they show a cap.
