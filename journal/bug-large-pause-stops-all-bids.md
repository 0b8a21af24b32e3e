# A large advertiser's pause stopped everyone's bids

**Found by** an independent tester, which was a model, on real processes: `stress_large_pause_stops_all_bids`.

**How it showed.** An advertiser with 200,000 campaigns was paused, and another's campaign had no permit for 12 s.

**Cause.** The pause's listings reach a bidder in 25 pages, and it takes no new permit until the last. For each page it published every campaign of the old permit's embargo twice, on the thread that keeps the permit.

**Fix.** `WalletLease` publishes only the campaigns that enter or leave the embargo. Sending bidders the group's key would save more, but changes the protocol.

**Tests.** `LargeEmbargoTest` counts the campaigns that each reply touches, and failed first. The script passes: the other advertiser bid on 922 of 928 requests, and its longest gap was 0.3 s, with the whole cluster on four cores.

**Cost.** None known. A broker still expands the group at each vote.
