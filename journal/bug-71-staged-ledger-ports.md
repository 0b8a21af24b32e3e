# Bug 71: a fleet-file change that should wait for a restart stopped all bidding

**Found by** an independent tester, which was a model, with `ops_staged_ledger_ports`.

**How it showed.** New `link_port`s were copied out ahead of a rolling restart, and no request got a bid.

**Cause.** Brokers closed the link of each ledger node whose entry had changed in any way, and dialled the new address, where nobody listened yet.

**Fix.** A broker has one dialler for each name. A new address leaves its link alone, and both addresses are tried in turn once that breaks. Keeping the link only until it breaks was our first idea, but then a brief fault before the restart would have caused the same outage.
The dialler also took its route from the file before the reload, and now takes it from the new one.

**Tests.** `LinksTest.followsAPeerToItsNextAddressOnlyOnceItHasLeftTheOld`, written with the fix since it needs the new method. The script failed before and passes now.

**The same mistake in `Admin-Nodes`.** It listed a staged `http_port` or HTTPS at once, so a command or the console failed over to nobody. A node now also lists the addresses from the file that it started with.
It leaves out a host that has changed, since another's machine may have it and would be sent the token. A node that has restarted lists only the new addresses, so midway through a roll it may miss the others.

**Cost.** While a node has two addresses, a broken link takes up to one more attempt.

## Nodes that swap addresses

A tester, also a model, read that the dialler would keep whichever address took its connection. On real processes, after two nodes had swapped ports, the broker had two links to one and none to the other, for good.
It knows a replica by its link, so one replica's vote for a permit could count twice.

Certificates name only roles. So a link to a ledger node now names the node in its TLS hello, as a server name, and any other refuses it before it opens. The dialler settles on an address only once a link is open there.
A first frame with the name was rejected, since the last release closes a link at a frame that it does not know. That release ignores a server name, so its nodes are still taken for whoever was dialled.
Links to brokers are unchanged, as a bidder has one address for each.

`LinksTest.followsAPeerPastAnotherNodeThatHasTakenItsAddress` and `ops_swapped_ledger_ports` show it. It costs about 70 bytes a handshake.
