# Bug 71: a fleet-file change that should wait for a restart stopped all bidding

**Found by** an independent tester, which was a model, with `ops_staged_ledger_ports`.

**How it showed.** New `link_port`s were copied out ahead of a rolling restart, and no request got a bid.

**Cause.** Brokers closed the link of each ledger node whose entry had changed in any way, and dialled the new address, where nobody listened yet.

**Fix.** A broker has one dialler for each name. A new address leaves its link alone, and both addresses are tried in turn once that breaks. Keeping the link only until it breaks was our first idea, but then a brief fault before the restart would have caused the same outage.
The dialler also took its route from the file before the reload, and now takes it from the new one.

**Tests.** `LinksTest.followsAPeerToItsNextAddressOnlyOnceItHasLeftTheOld`, written with the fix since it needs the new method. The script failed before and passes now.

**Not done.** `Admin-Nodes` still lists the staged addresses at once. A command that fails over to one finds nobody, and needs its `--url`s.

**Cost.** While a node has two addresses, a broken link takes up to one more attempt.
