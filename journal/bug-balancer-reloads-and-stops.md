# Wins that the balancers lost in reloads, stops and a bidder's death

**Found by** an independent tester, which was a model, with five scripts. Only the crash is new since b6e10370.

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An nginx reload lost 170 of 200 pipelined wins | A worker that is leaving closes each connection after its present answer | It now sends the rest on, as for a sender that left | `HastySendersTest.nginxKeepsPipelinedWinsThroughAReload` |
| HAProxy lost 7 of 200 wins of closed senders when a bidder was killed | It takes the bidder's close for the client's abort, answers 400 and does not retry. The relay took that for an answer | A connection's last answer does not count if it is 400, 502 or 504 | `HastySendersTest.aWinWhoseSenderHasClosedOutlivesTheBidderThatHadReadIt` |

Both tests failed first, the second only once the close was read together with the win. `wire_haproxy_no_repeat_after_close` is a race, and passed twice before the fix.
Our first nginx fix waited 1 ms for more bytes from any sender, and a test with a closed TLS sender then failed. Only a sender that is still there now has a limit, of 100 ms.

**Cost.** A reload of nginx holds each busy connection 100 ms longer, and its pipelined bid requests are bid on with nobody to hear it. A notice that a bidder refuses with 400 may be sent twice.

## Not fixed

- **`haproxy -sf PID` crashes the old process on 2.6.12.** The new one can't bind the abstract sockets, and asks the old one to pause them, which is a bug of that version. 3.2.0 passes the script, and a master-worker reload is safe on both.
  Sockets with paths don't crash, but under the usual `chroot` and `user` lines they can't be reached without further settings, and every relayed win would then be lost in silence. We found no way to give each process names of its own, as the file can't see its process id.
  We kept the relay, since it saves wins in plain use.
- **A soft stop drops the wins that wait to be sent again.** The inner socket closes after 1 s, and nothing keeps the process alive for a queue in Lua. Couriers would have to reach the bidders by themselves, without HAProxy's retries or TLS. That was not tried.
- **A client that ends each body with a CRLF gets no bids after a gap of about 50 ms.** Both balancers date the next request from those two bytes. They give no other time for its first byte, and a later date could let a late bid through.
