# With an empty `Idempotency-Key`, a second stop or pause was not made

**Found by** an independent tester, which was a model, with `admin_empty_key_drops_stop`. b6e10370 does it too.

**How it showed.** A client whose setting was not filled in stopped the bidding, started it and stopped it again. The second stop got 200, and bidding went on.

**Cause.** Only an absent header meant "no key". The empty text was a key like any other, so the same request within ten minutes was a repeat.

**Fix.** A header that is empty, only quotation marks, or a language's word for an unset value is no key. We did not refuse it, since a stop should be made.
We also suspected that one key on two campaigns would drop the second pause. It does not, as the id is part of what is hashed.

**Tests.** `StopSwitchTest.anEmptyKeyMakesNoStopARepeat`, which failed first, and `KeyedRepeatsTest.anEmptyKeyMakesNoPauseARepeat`.

**Cost.** A client whose real key is `null` loses the protection against repeats.
