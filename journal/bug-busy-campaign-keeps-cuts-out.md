# Writes to one busy campaign got another's cut refused

**Found by** an independent tester, which was a model. While 1,700 connections wrote one campaign's budget, other campaigns' cuts were answered after 2 to 10 s, and two of ten got 503.

**Cause.** Cuts and raises shared a lane of 512 places, in order of arrival. A raise that is overtaken keeps its place while it tries again, for up to 10 s.

**Fix.** One campaign or group can take only a part of each [room](rooms-for-edits.md), so it keeps out neither cuts nor other campaigns' raises. Cuts of large campaigns had the same fault in a lane of 32, and have their own now.

**Tests.** `EditCrowdTest.oneBusyCampaignSlowsOnlyItself` and `raisesOfLargeCampaignsKeepNoCutOfOneWaiting`. The script `stress_busy_campaign_keeps_cuts_out` now also requires that every cut is confirmed within 2 s. The slowest took 0.4 s.

**Cost.** Over 256 raises of one campaign at once at one node get 503.
