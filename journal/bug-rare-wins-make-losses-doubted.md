# An exchange's losses are doubted though only 0.5% of its wins followed one

**Found by** an independent tester, a model.

**Promise.** A final loss frees its money at once, unless 20 wins have followed their losses and are over 1% of the exchange's recent wins.

**How it showed.** In `lab/bug-scripts/money_rare_wins_make_losses_doubted.py`, an exchange brings 4,000 ordinary wins and then 20 that follow their losses, all within a minute.
`tamberlane_ledger_losses_doubted` becomes 1, and a campaign of $10 whose bids of $1 all lose stops after 10 bids. If one of the 20 comes first, nothing is doubted.

**Cause.** `LossTrust.won` starts to count a source's wins only at the first one that follows a loss. So any burst of 20 at a sound exchange is 100% of its wins, and the doubt lasts for about 4,000 more.

**Relatives.** The count is dropped again whenever halving brings the contradicted wins to zero.

**Fix.** From format 8 every source's wins are counted, and the count is never dropped.

**Test.** `BillingWindowsTest.winsAfterLossesAreWeighedAgainstTheWinsBeforeThemToo`, which failed first.

**Cost.** A few bytes for each source. An exchange with a long clean record that starts to send false losses is doubted after up to 100 of their wins in each region and shard, and not 20.
