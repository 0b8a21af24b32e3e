# A region whose profiles node was dead was healthy

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** With every profiles node killed, Fleet said "Healthy. All of its nodes are ready", while capped campaigns did not bid.

**Cause.** `FleetView` listed only ledger nodes, brokers and bidders.

**Fix.** It lists the fleet file's profiles nodes too. Each already tells every ledger node while its store is up to date. One that has not done so for 3 s is `silent`, and its region is degraded.

**On the way.** The audit turns each role in `/v1/nodes` into a scope of faults, and has none for profiles nodes. It leaves them out, so it judges as before.

**Tests.** `ConsoleStatesTest.aRegionWhoseProfilesNodeIsSilentIsDegraded`, which failed first.

**Cost.** `/v1/nodes` has a fourth role. A node that is up but rebuilding its store is `silent` too.
