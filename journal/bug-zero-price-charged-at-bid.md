# A stated price of zero was charged the whole bid

**How it showed.** A first-price win of a $10 bid stated a price of 0, as after a full discount, and its advertiser was charged $0.01. The manual said so, but it breaks the ruling that an advertiser is never charged more than the exchange bills. A price of 0.001 in the same notice was already charged as stated.

**Cause.** `NoticeUrls` read a doubted zero as no price at all. That dates from when a doubted price had only two possible fates, which were to be believed or to be charged at the bid. [Doubted prices](stated-prices.md) later got a third, and the zero was left behind.

| Option | Verdict |
|---|---|
| Believe every zero | No. An exchange that sends zeros and bills real prices would free each bid's money at the end of its window, and run up a bill without limit. |
| **Doubt it, as any other price under the least** | Chosen. It is charged nothing, counts for its whole bid against every budget, and a later price corrects it. The books needed no change, so a fleet of both builds agrees on it. |
| Also doubt a zero in a second-price auction with no floor | No. A sole bidder really pays nothing there. Each such win would take its whole bid from the budget for good, and raise `ExchangeSendsNoPrices`. It counts for its whole bid until its window ends, as before. |

**Cost.** If an exchange sends zeros and bills more, the platform now pays, where the advertiser did. The budgets still bound that bill, and the alert still fires.

**Tests.** `NoticeUrlsTest.aPriceUnderTheLeastIsDoubted` and `NoticeRulingsTest` had the old answer written into them. So had the audit, which also still expected the bid for any other doubted price. No workload states one, so nothing had shown that.
