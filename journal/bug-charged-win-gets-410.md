# A win that is charged gets 410

State: Fixed from format 9 on, as [refused-wins](refused-wins.md) tells.

**Found by** an independent tester, a model. Commit b3ad4fd6 has it too.

**Promise.** R14, M4 and M38: a notice that gets 410 is charged to nobody, and is left out of the win log.

**How it showed.** In `record_charged_win_gets_410`, each win is sent once near its horizon, while its bidder's broker is frozen for 1.2 s at a time. Of 2,146 wins, 535 got 410, and 22 of those were charged. With no freeze, 497 got 410 and none was charged. In an earlier run, with notices up to 1 s past the horizon, 30 of 60 were charged, and all 60 were sent at least 0.3 s past it by the exchange's clock.

**Harm.** The answer is wrong, and the win is on record. An exchange that takes 410 to mean that it will not be paid disagrees with the win log.

**Cause,** from the code and not traced. `NoticeSender` repeats a batch that has had no receipts for 750 ms. One copy commits just inside the ledger's horizon, and the other just past it. `Outcomes.record` answers `GONE` to a notice past the horizon that is not forwarded from a spool, even if its win is on record. The bidder passes that receipt on if the first one is lost or comes later.

**Not built.** `Outcomes.record` already looks such a win up, so as not to count a stray copy as refused. It could answer `SAVED` for a known win. That look-up depends on `wasTakenInTime`, which these notices may fail.

**Relatives.** An exchange's own repeat past the horizon also gets 410 for a win that is charged, but the exchange has then sent it twice.
