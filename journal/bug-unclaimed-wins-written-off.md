# Timely wins were written off though their bidder was back in time

**Found by** an independent tester, which was a model, with `known_k7_page_only_wins_written_off`. Ten wins came 4 s before a window of 30 s ended. Their bidder and broker died 0.6 s later, and the bidder started again after 25 s. All ten were written off, where the guarantees allowed 45 s. Two of 500 seeds had shown something like it earlier. They were not kept, and the simulator's check was cut back to "gets on record".

**Cause.** With no claim, a bid's money lapsed when its period closed, so the bidder's time ran from the bid and not from its death. The ledger did not hear of a dead bidder at all, and kept only the last period of a dead broker.

**Fix.** From `SILENT_MONEY`, brokers tell the ledger which bidders they have, and no money lapses while one is missing. [The design](waiting-for-lost-bidders.md) has the options, the cost in delivery, and the three deadlines that still come first.

**Tests.** `ClaimsTest.aTimelyWinIsChargedThoughItsBidderDiedBeforeItCouldClaim` was expected to fail, and passes now that its broker reports the loss. Five more cases there have the limits, and `soItIsIfItsBidderIsBackAWindowLater` is expected to fail for the recall's deadline. `OverdueWinsTest` has the script's case, with and without the broker.

The simulator's `TakenWins` no longer excuses a win because only a page has it, or because its file is unreadable. Its money must be held for its whole window, and beyond that until its dead bidder's time has passed, which `Losses` works out from the log. The scenario `AWAY` aims at this, and three mutants each remove one part of the rule. A fourth, whose wait never ended, was not caught at first: the other scenarios time a dead bidder's money on paused campaigns, whose recall ends the wait by itself. So `AWAY` ends with a bidder that stays dead while its campaign and broker run. That catches it, and a fifth in which a later loss prolongs the wait.

**Wrong guesses.** Seed 21 of `WINDOWS` found that a later wait also kept what claims had been holding of a broker that had died long before. So an ended lease's money has its own deadline. We also first took a loss for over once the names matched. But a second bidder that fell silent in the same step is still counted for a moment, and its loss then looks like a repeat. So a loss is settled only when it is 30 s old.

`AWAY` at first caught none of its mutants. The money that stands ready in an account hid what had lapsed, and free money then paid for the wins. It now requires them to be on record as timely, and cuts the campaign in its second half.

**Not fixed.** `record_timely_win_written_off` starts its bidder 45 s after a cut, under a window of 20 s. The cut's money is due back at 55 s, so it passes only if the bidder starts within 10 s.
