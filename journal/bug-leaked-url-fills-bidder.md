# One leaked notice URL could shut every new connection out of a bidder

**Found by** a model that read the code.

**How it showed.** In a test with ten places, ten connections showed a token. An exchange's new connection was then closed unanswered.

**Cause.** At the limit, `OpenSockets` drops the oldest connection that has shown no key, and a token counted as one. When all had shown a token, that was always the new connection.

**Fix.** A token protects at most three quarters of the places. Later such connections are served as before, but give way as keyless ones do, until they send a bid request.

**Rejected.** Calling an old or repeated token keyless. The handler's verdict also decides which sockets are read first under overload, where a mistake loses wins, and a fresh token is as easy to get.

**Still so.** Such connections count as keyed among the holders of unfinished requests.

**Tests.** `ConnectionEndTest.connectionsThatShowOnlyATokenCannotFillTheListener` failed first.

**Cost.** Past 37,500 connections that carry only notices, a crowd with no key can push the further ones out.
