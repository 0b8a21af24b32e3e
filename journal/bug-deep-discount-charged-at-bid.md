# A deeply discounted win was charged at its bid

**Found by** a reader, which was a model, who refuted our argument that it could not be fixed. An independent tester, also a model, wrote `record_deep_discount_charged_at_bid`: a bill of $0.00001 was charged $0.01.

**Cause.** A first price under both the floor and 1/500 of the bid was taken for one in the wrong unit. Charging it as stated would have let a wrong unit run up a bill of a thousand budgets.

**Fix.** The win is charged as stated, and its whole bid counts against the budgets.

| Option | Outcome |
|---|---|
| A fifth kind of notice, with sums of its own | Not built. We put the fix off because we took this for the only way. It changes packed runs, spools and win rows |
| The ledger doubts any cost under 1/500 of the bid | It knows neither the floor nor the auction's type, so cheap second prices would use up budgets |
| Count such a win as no win, so that its exchange falls to 1% of its bids | A wrong unit would bill up to three budgets in the first ten minutes, and go on |
| **An unpriced notice carries the stated cost, and every unpriced win counts for its whole bid** | Chosen. No message or row changes. A day has one more number, which is added to its late write-offs, and total budgets, groups and the pacer already read those |

Books at format 7 would free the rest of the bid, so a bidder that knows its shard to be there still charges the bid. A refused win is noted with all that it counted for. The first version worked that out again when the note was withdrawn, which across an upgrade would have given back more than it took.

A tester, which was a model, saw that we read the format from the permit, and took a bidder with no lease to be at format 8. Before the upgrade, a budget of $10 so won $19, in `money_doubted_price_frees_bid_before_upgrade`. The format now comes from the wallet. A bidder that has not heard the ledger since its start still charges the bid, until a repeat of the notice corrects that.

**Tests.** `LateBillTest`, `NoticeUrlsTest.aPriceUnderTheLeastIsDoubted`, and three mutants of the simulator, whose exchange now states every third unpriced win in the wrong unit. The mutants are what shows that the checks fail without the rule.

**Cost.** It needs format 8. The platform, and no longer the advertiser, pays for a wrong `price_unit`: up to one budget a day for each campaign, until someone answers `ExchangeSendsNoPrices`. Until its window ends, the rest of such a bid is both held and doubted, which errs towards bidding less.
