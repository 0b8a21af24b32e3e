# A reload of HAProxy drops the pipelined wins that are on their way

**Found by** an independent tester, which was a model. It is not fixed. b6e10370's file lost such a win too.

**How it showed.** A sender pipelined a win every 10 ms on a relayed connection, never retried, and heard of `Connection: close` 70 ms late. Each reload or soft stop cost it 5 or 6 wins.

**Cause, which was inferred and not traced.** The HTTP side closes after its last answer. The relay's next write to it fails, and that ends the stream before `timeout client-fin`. Later wins are never read.

**Tried.** For 1 s after an answer with `connection: close`, the relay noted the sender's bytes and dropped them, so that no write would fail.
Against a stand-in bidder, four senders with a win every 10 ms then lost none, where each had lost 5 or 6. But three of four with a win every millisecond lost 23 to 42, where they had lost 16 to 19.
Probably a write fails before the relay has seen that answer. We did not confirm it. The change also touches every relayed connection that is closed by an answer, so it was left out.

**Tests.** `HaproxyLimitsTest.knownIssueAStoppingOneDropsWinsThatCrossItsLastAnswer`, and the script `wire_haproxy_reload_drops_distant_wins`.
