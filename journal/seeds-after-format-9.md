# Eight of 20,000 fresh seeds fail

`tamberlane simulate --runs 20000`, from seed 222086104885288, ran on 1f31852a in under seven minutes on 20 processors. One of 25,000 had failed on 76440c80. None of these eight is fixed, and none is in `FailedSeedsTest` yet.
Replay one with `tamberlane simulate --seed SEED --runs 1`. A seed does other things on another build, so that it passes there proves little.

| Seed | The check says | What is known |
|---|---|---|
| 222086104885678 | A campaign's charged and held money rose over its budget | See below |
| 222086104900612 | The same | See below |
| 222086104891481 | An advertiser's money rose over one shard's share | It passes with `DOUBTED_DATES` off. Not traced further |
| 222086104903547 | An advertiser's money rose over its budget | The same |
| 222086104894223 | Bids are open under a lease that holds too little | It follows sectors that neither copy could read, and a crash of every node. Not traced |
| 222086104896693 | A spool is not empty at the end | Not traced |
| 222086104904870 | A late win was written off, though free money covered it | Not traced |
| 222086104902146 | A bidder can't bid for every campaign 25 s after the faults | It fails on 76440c80 too. Not traced |

## The first two

Both pass with `DOUBTED_DATES` off, and fail as before with `HEEDED_CLOCKS` off. Our first guess was that the doubt ends in a renewal, so that a waiting cut is never applied. It ends only in commands about time, which do apply it.

A print of the books' budget beside the model's showed something else. In both runs the books took a waiting **raise** during an entry at whose start and end the date was in doubt. So the doubt ended and came back within one entry.
The model looks only between entries, missed that, and went on judging that day by its older, lower budget. The books held a budget that the user had set.

So these two look like the model's error, and not like spending that nobody allowed. But it is not shown that the doubt should have ended at all, and if not, a raise reached a day that had ended. The model has to follow each command, and that question needs a test of its own.

## A mutant that went

"A final day pays no more than it left" was caught at seed 233. After [late wins came to need room today too](final-days-pay.md), three minutes on busy processors found no seed for it, and it was deleted. `FinalDaysTest` still covers the rule. It should come back with a scenario that aims at it.
