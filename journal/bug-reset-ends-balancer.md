# A reset connection ended `steer.py`

**Found by** an independent tester, a model.

**How it showed.** Where a bidder's `http_port` accepted a connection and reset it at once, as a port forwarder before a dead bidder can, `steer.py` exited with a `TypeError` within seconds, and again after each restart.

**Cause.** It took the bidder's address from the socket's peer, and a socket that has been reset has none.

**Fix.** It dials the address that it has [looked up](bug-balancer-waits-for-names.md), so it asks the socket nothing. We did not catch every exception of a check, as the tester suggested, since a bug would then pass for a dead bidder.

**Test.** `wire_reset_ends_balancer.py`. The fix costs nothing.
