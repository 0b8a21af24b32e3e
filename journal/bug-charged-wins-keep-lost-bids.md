# Claims kept lost bids' money for charged wins, and up to twice that of unpaid ones

**Found by** an independent tester, a model. In `record_charged_wins_keep_lost_bids` a campaign kept $1.36 though all its 70 wins were charged. In `record_waiting_wins_keep_twice_their_money` one kept $2.10 for wins of $1.10.

**Cause.** The leader takes a charged win off a claim only if the claim names it. Past 1,000 waiting wins, a bidder named two for each account, and none of an account in a group. Groups went by powers of two even when there was room for exact amounts.

**Fix.**

- Claims name every win of the smallest accounts, as far as the room goes. From format 8 a name is its differences from the last, which takes one byte in a run of like bids. So 30 kB hold up to 30,000.
- The leader takes named wins off grouped accounts too.
- Groups take the closest bounds that fit: equal amounts, or within 1.6%, an eighth, or a factor of two.

The tester suggested that a bidder ask the leader which wins are settled. That needs a round trip before the next claims, and the script's bidder dies 0.3 s after it is first heard. So the first message has to say it all.

**Tests.** All five cases of `NeedlessHoldsTest.inALargeBacklogAnAccountKeepsJustTheMoneyOfItsUnpaidWins` fail without the fix. Both scripts pass. `OverdueWinsTest` has a case that needs more wins than claims can name, so it went from 2,000 to 35,000.

**Wrong guess.** `ClaimSummaryTest` found a short message of 641 bytes, where 575 are allowed. We blamed the closer groups and gave them less room behind a slow ledger, which changed nothing. It was the names, whose room we had set at 40 bytes for each former name. It is 30, and the groups' smaller room stayed.

**Cost.** A message of claims has one more field, which is empty in the log. A leader looks up as many as 30,000 names for a message, of which at most 1,000 are past the horizon. Each name of a charged win also takes a look-up in the archive's index, whose time we did not measure.

**Left open.** A message of bounded size can't be exact about every backlog. Behind a slow ledger or link, claims stay short, so most accounts have a bound and most wins no name. A win that waits at two bidders is claimed twice. One that is charged after its bidder died stays claimed until those claims expire. `ClaimSummaryTest` keeps its expected failure. A paused or cut campaign escapes most of this, as [its wins go first](bug-paused-money-waits-for-backlog.md).
