# What is left of late answers

The README had three rows on late or missing answers that no load balancer causes. This entry says which parts were fixed, and argues that the rest can't be.

## Fixed

| Case | Before | Now | Test |
|---|---|---|---|
| A sandbox allows neither io_uring nor AIO | A pause after the last look at the clock made a bid late | The bidder sends no bid, says why in `/readyz/bids`, and still takes wins | `wire_no_kernel_timer` |
| A connection's round trip is longer than the allowance | Every slow bid was late | The kernel's shortest round trip comes off the deadline: see [kernel-balancer](kernel-balancer.md) | `wire_kernel_balancer` |
| A bid over TLS 1.2 with CBC is cancelled | The connection closed unanswered | Those suites are not offered | `RecordsTest` |
| A bid of over 432 KiB over TLS is cancelled | The same, since a 204 has too few bytes for its records | The 204 is padded with a header | `HttpListenerTest` |

For the sandbox we also weighed refusing to start. But such a bidder can still forward a spool, and readiness already keeps bid requests from it.

For large bids we first refused all those over 432 KiB on HTTPS, as we had planned. An existing test then failed, because it sends 2 MiB, and that showed the plan to be a weaker promise and no fix. Padding takes five lines.

Sealing CBC records ourselves would have kept clients that know no AEAD suite, for more hand-written cryptography. TLS 1.2 with AES-GCM and RSA key exchange is still offered.

## A bid that the kernel has taken

A bid is on time only if its bytes reach the exchange in time. Once `sendmsg` has begun to copy them, a pause of that processor, a retransmission or a slow reader can each take any length of time, and TCP can't recall a byte.
Whatever margin a sender leaves, a longer delay can follow its last act. So the only sender that is never late is one that never bids. We keep a margin of up to 20 ms, and state the rest as an assumption.

## Overload

An explicit no-bid needs the request to be read and an answer to be written. That costs some time *s*, which is above zero for any server, so a thread can't answer more than 1 ÷ *s* requests a second in time, even if it never bids.
Past that rate some answers are late or missing, whatever the rule. Closing connections does not help, since that leaves their requests unanswered and a new connection costs more than an answer.
Below it, [the bids that remain](overload-rule.md#the-bound) are at most (1 − *λs*) ÷ (1 − *s*) of those at capacity. Only no-bids are ever late this way, since a bid still needs its deadline, so no money is at stake.

Two parts of that row were not impossible: bids fell faster than this bound, and cold fleets answered late. [A later entry](shorter-queues.md) has both.
