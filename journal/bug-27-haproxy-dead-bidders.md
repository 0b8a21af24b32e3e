# Bug 27: HAProxy dropped wins just after its region's bidders died

**Found by** an independent tester, which was a model, with `wire_haproxy_dead_bidders`.

**How it showed.** Both bidders of a region were killed, and 11 of the next 60 wins got HAProxy's own 503, though another region's bidder was ready.

**Cause.** HAProxy turns to a backup only once its checks have marked every other server down, which takes up to 600 ms. Its three retries went to the dead bidders within a millisecond.
`LoadBalancerTest` waited for the checks before it sent its wins, and so never saw this.

**Fix.** In both backends for notices, one failed connection marks its server down, and a notice has 200 retries. That is more than a region has bidders. The tester had tried the same with 10.

**Test.** The script, which CI runs. It failed with the old file, and all 60 wins are on record with the new one.

**Cost.** A bidder that refuses one connection gets no notices until its next good check, 300 ms later.

A notice whose ready bidders all die at once goes on to one that can only spool it, as [bug 26](bug-26-stale-spool-failure.md#haproxy-had-no-last-resort) tells.
