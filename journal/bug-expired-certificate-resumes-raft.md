# An expired certificate resumed a session on the Raft port

**Found by** a model that read the journal, which said that this port had not been tried.

**How it showed.** `outside_expired_certificate_resumes`, extended to this port, got an HTTP/2 ping answered 3 s after its certificate had expired.

**Cause.** A resumed TLS session never reaches the trust manager, and only the links checked dates again.

**Fix.** `RaftPort` checks them as each connection becomes ready.

**Tests.** That script, which failed first.

**Cost.** None. A connection that is open still outlives its certificate, here and on links: closing them would stop a whole fleet at the moment of expiry.
