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

## Not fixed at first

- **`haproxy -sf PID` crashes the old process on 2.6.12.** The new one can't bind the abstract sockets, and asks the old one to pause them, which is a bug of that version. 3.2.0 passes the script, and a master-worker reload is safe on both.
  Sockets with paths don't crash, but under the usual `chroot` and `user` lines they can't be reached without further settings, and every relayed win would then be lost in silence. We found no way to give each process names of its own, as the file can't see its process id.
  We kept the relay, since it saves wins in plain use.
- **A soft stop drops the wins that wait to be sent again.** The inner socket closes after 1 s, and nothing keeps the process alive for a queue in Lua. Couriers would have to reach the bidders by themselves, without HAProxy's retries or TLS. That was not tried.
- **A client that ends each body with a CRLF gets no bids after a gap of about 50 ms.** Both balancers date the next request from those two bytes. They give no other time for its first byte, and a later date could let a late bid through.

## The crash on `-sf`

**Cause.** The crash is an assertion that a paused listener has a descriptor, and pausing an abstract socket closes it. No setting avoids that, so the new process must be able to bind without asking for a pause.

**Fix.** The inner sockets have paths, beside the configuration file, and a new process replaces them in one step. The earlier objection was that they can be out of reach in silence.
So a health check watches one, and while it fails HAProxy warns and relays no open connection. That also covers a reload that takes the paths and then fails.

**Rejected.** Ports on loopback need no folder, but two HAProxys on one machine would share them without a word, and a reset there discards data.

**Tests.** `HaproxyLimitsTest.oneThatIsReloadedFinishesItsWork` and `oneWhoseReloadFailedGoesOn`, which both failed first. The script went from 25 of 25 requests unanswered to none.

**Cost.** HAProxy needs a folder that it can write, and a `chroot` needs two more settings. Without them it serves, but loses the wins of senders that reset. The sockets' files stay after a stop.

## The soft stop

**Fix.** A courier that can't reach the HTTP side goes to the bidders, group by group, as their last checks found them. Its socket keeps the process alive.
Idle couriers sleep and have no socket, so a relay that ends during a stop stays until its notices are sent. Without that, 9 of 9 wins that came with the last connections' ends were lost.

**Tests.** `HaproxyLimitsTest.aStoppingOneSendsOnTheWinsOfSendersThatLeft` and `aStoppingOneSendsOnAWinThatComesWithTheEndOfItsLastConnection`, which failed first. The script went from 155 of 200 wins lost to none.

**Cost.** A stop lasts as long as the sending does.

That still lost a win whose last ready bidder died during the stop, as HAProxy's own 503 passed for an answer. During a stop no 503 does now, so a spooled win may be sent twice.
`aStoppingOneKeepsAWinWhoseLastReadyBidderDies` failed first.

**Left.** On a connection that was not relayed, nothing holds the process until a courier wakes: `knownIssueAStoppingOneDropsSuchAWinIfItWasNotRelayed`. And from reading, the way straight to the bidders is plain HTTP, so it fails if they take only HTTPS.

## A closed sender's win on a connection that is not relayed

Only the relay noticed HAProxy's own 400 when a bidder died with such a win. Now a rule hands the couriers any other notice that HAProxy answered itself.
`HastySendersTest.aWinWhoseSenderHasClosedOutlivesTheBidderThatHadReadIt` has a case that begins with a bid request, which failed first. It costs one more rule for each request and two for each answer, which was not measured.

## The blank line

We took this for a regression. It is none: b6e10370 gets 1 bid of 20 in the script, through either balancer.

**nginx** now drops a blank line that waits, in its buffer or in the kernel, when it answers. `BalancerClocksTest.nginxDatesARequestByItsFirstByteAndNotByABlankLineBeforeIt` failed first.
It can't drop one that comes later, or that OpenSSL holds. Its buffer for a head is 16 KB, up from 1 KB, so that most requests over TLS are read whole.

**HAProxy is not fixed.** Its HTTP side notes the time of any first byte, and no rule can tell a blank line from half a head whose rest was held up. Dating both by the head's end would let late bids through.
The relay could strip the line, but only for a client that shows it in its first bytes, at ten times the processor time and with more late bids in a pause. We did not build that.
