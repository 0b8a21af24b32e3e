# Eight of 20,000 fresh seeds failed

`tamberlane simulate --runs 20000`, from seed 222086104885288, ran on 1f31852a. One of 25,000 had failed on 76440c80. All eight are traced, fixed and in `FailedSeedsTest`.

A seed does other things on another build, so each was traced on 7e607506, and then run there with only its own fix. Each fault of the product also has a direct test that failed first.

| Seed, after 222086104 | The check said | Cause | Wrong was |
|---|---|---|---|
| 885678, 900612 | A campaign's money rose over its budget | Reports from before a second outage ended a doubt of the date | The product |
| 904870 | A late win was written off, though free money covered it | A doubt rightly ended and returned within one entry | The model |
| 891481, 903547 | An advertiser's money rose over a share, or its budget | Leased money crossed midnight past a group's waiting budget | The product |
| 902146 | A bidder can't bid after the faults | It took a page of listings that skipped one | The product |
| 896693 | A spool is not empty | A loss of power brought back a deleted file, whose sector had not been mended | The simulated disk |
| 894223 | A lease holds too little | [An unreadable page's wins lost their claims, and took others' money](unreadable-claims.md) | Both |

Since the fixes, 5,500 fresh seeds have passed: 1,500 before the change to claims, and 4,000 with it. That is too few to show a lower rate than 8 in 20,000.

## May a doubt end and return within one entry?

Yes, if the books have the true time in between. In 904870 they came to within 0.2 s of it, and the next report was of another boot. `WrongClockTest.aDoubtThatTheTrueTimeHasEndedMayReturnInTheSameEntry` has that case.

**Our wrong guess** was that the first two seeds were the same, and so the model's error. A print of the true time beside the books' showed them 28 s and 34 s behind when the doubt ended. A second outage had come while the time was awaited. Ledger time leaves that out, so the reports from before it still made a majority. The first fresh report set off the belief in them, and believing cleared the doubt. A waiting raise so went to a day that may have ended. Teaching the model to follow each command would have hidden this.

| Option | Verdict |
|---|---|
| Silence every older report when one shows an outage | A replica that was not heard before shows none |
| Believe only clocks that are near the report at hand | It leaves outages of up to 10 s |
| **Believe them, as that time has surely been reached, but let only the report at hand end the doubt** | Built |

Reading found two more of the kind, and tests confirmed both. Any slow wall clock could end a doubt, even one that was an hour behind. And a date that began during the doubt took the waiting budget, though it may have ended too.

**Left.** One report that was itself on its way through the second outage can still end the doubt. So can a clock that is slow by just that outage.

**The model** now sees each command by itself while the date is in doubt. That let us drop its allowance for a budget that goes to either of two days. Books that are rebuilt from a snapshot take each entry whole, and must equal the live ones byte for byte, so the split can hide no fault of whole entries.

## Money crossed midnight past a waiting budget

At midnight leased money moves to the new day if the groups' shares have room. They were judged by the budget from before the doubt, which was unlimited in one seed. Nothing was bid with that money, since bidding stops in the doubt and the new budget recalls it. We could have had the check excuse it. But no money is granted in a doubt, and this is a grant in all but name, so it is now recalled instead. The check is unchanged.

## A page of listings with a gap

A damaged copy of a bidder's first renewal said that it had seen five listings. The broker answered that copy, the bidder took the later listings, and never asked for the earlier ones. It would have missed a recall in the same way. No node may lie, so this needs a bug or bad memory at the sender, but it lasted until a restart. A reply with listings now says which one its page follows, and the holder drops one that would leave a gap. Other replies are no longer than before.

## The file that came back

The end of the faults mends every sector, but did so only for files that had a name. One had just been deleted, and a later loss of power undid that. The product was right to keep a file that it could not read.

## The mutant that went

"A final day pays no more than it left" is back. The scenario `FINAL_DAYS` spends part of a day's freed money again before its wins come, and catches it at seed 6.

## After the fixes

On 8e200c4c, none of 20,000 fresh seeds failed. They began at 225107038809441.
