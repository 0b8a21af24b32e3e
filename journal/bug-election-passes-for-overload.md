# An election passed for an overload

**Found by** the simulator. In `ELECTION` seed 30405131155489, bidders passed over a fifth of requests beside a ledger that could commit fifteen times their wins. An independent tester, a model, traced it.

**Cause.** The throttle acts when new wins get 503 from a ledger that has been working for 3 s, and only a silence of 2.5 s ended "working". A win is refused after 2.5 s too. This election was silent for a little over 2 s, and receipts follow the first new stamp by a round trip. So the wins timed out, and the ledger seemed never to have stopped.

**Fix.** A silence of 1.8 s, the patience less a round trip's allowance, ends "working", unless the lane was already behind. A starved ledger's stamps come in long steps, and it is the case that the rule is for. The fix comes from work that CI refused for other reasons.

**Wrong guess.** That work blamed this seed on the new leader's window, and made it grow faster. The seed's lowest share goes from 79.5% to 100% without that change, so we left it out.

**Tests.** `OverloadTest.norDoesAnElectionThatIsJustShorterThanAWinsPatience` failed first, with a share of 0.22. `FailedSeedsTest` has the seed, and 103476542955190.

**Cost.** An overload that begins with such a silence is answered up to 3 s later.
