# A campaign's page blamed a healthy store for an expired audience

**Found by** an independent tester, which was a model, in Chromium on 996f03a2. It saw this once.

**How it showed.** A targeted audience expired, and the page said that the store of users gave no profiles.

**Cause.** The funnel had no check of expiry, so the page fell back on what its sampled matches suggested. Why those lacked a profile was not reproduced: the test's page, with no traffic, blamed the lack of requests.

**Fix.** The funnel's problem `expired_audience` names the audiences, [along with other obstacles](bug-funnel-hides-what-stops-bids.md), and problems come before any guess from samples.

**Tests.** `ConsoleStatesTest.anExpiredAudienceIsNamed`, which failed first.

**Cost.** None.
