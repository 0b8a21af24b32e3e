# A stated price of zero was charged the whole bid

**How it showed.** A first-price win of a $10 bid stated a price of 0, as after a full discount, and its advertiser was charged $0.01. The manual said so, but it breaks the ruling that an advertiser is never charged more than the exchange bills. A price of 0.001 in the same notice was already charged as stated.

**Cause.** `NoticeUrls` read a doubted zero as no price at all. That dates from when a doubted price had only two possible fates, which were to be believed or to be charged at the bid. [Doubted prices](stated-prices.md) later got a third, and the zero was left behind.

| Option | Verdict |
|---|---|
| Believe every zero | No. An exchange that sends zeros and bills real prices would free each bid's money at the end of its window, and run up a bill without limit. |
| **Doubt it, as any other price under the least** | Chosen. It is charged nothing, counts for its whole bid against every budget, and a later price corrects it. The books needed no change, so a fleet of both builds agrees on it. |
| Also doubt a zero in a second-price auction with no floor | Not at first, but [see below](#tried-by-another). A sole bidder really pays nothing there. Each such win would take its whole bid from the budget for good, and raise `ExchangeSendsNoPrices`. It counts for its whole bid until its window ends, as before. |

**Cost.** If an exchange sends zeros and bills more, the platform now pays, where the advertiser did. The budgets still bound that bill, and the alert still fires.

**Tests.** `NoticeUrlsTest.aPriceUnderTheLeastIsDoubted` and `NoticeRulingsTest` had the old answer written into them. So had the audit, which also still expected the bid for any other doubted price. No workload states one, so nothing had shown that.

## Tried by another

A model that had not written the fix read it against the rule that a zero counts for its whole bid against budgets.

**The exception broke that rule.** In a second-price auction with no floor, a zero freed its money when its window ended. That is the kind of auction that a request gets by saying nothing, so an exchange that sends zeros and bills more could still run up a bill without limit. Every zero is now doubted. The cost is that a win which really was free takes its bid from the budget, and is flagged `unpriced`.

We also considered counting such a zero without flagging it. The books would have needed a mark on each win, to tell those from before the upgrade, and finance could not have seen why a campaign had stopped.

**A doubted price counted twice until its window ended,** as kept money and as doubt. The simulator's checks even allowed for that. It hardly mattered while doubted prices were mistakes, but some exchanges send a zero before every price. Their campaigns would have paused at half their budgets, and the pacer would have read each such win as two.

| Option | Verdict |
|---|---|
| Keep no money for an unpriced win, since the doubt already stops grants | No. A late win or a cut could take the money, and a timely price would be written off. |
| Count the greater of a day's doubt and its kept money | No. Money that is kept for a multiplier would hide doubt whose window has ended. |
| **Note which kept money is for unpriced wins, and leave that out of the doubt** | Chosen. It is one sum for each campaign and open period. Wins from before the upgrade have no such note, and count twice for one more window. |

`LateBillTest.aZeroCountsForItsWholeBidOnceUntilItIsCorrected` shows both formats. The pacing case "zeros first" now sends doubted zeros, and half of the simulator's early zeros are doubted.

On real processes, a budget of $1 gave exactly ten bids of $0.10 that were won at zero in a second-price auction with no floor, and none after their window. Four prices that came after that day was final were charged.
