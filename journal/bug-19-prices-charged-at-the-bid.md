# Bug 19: `5.000000E-001`, and a deal fixed at zero, were charged at the full bid

**Found by** two independent testers, which were models, with `wire_long_exponent`, `auction_long_exponent_overcharged` and `auction_free_deal_full_price`.

**The exponent.** The pattern allowed two digits, and .NET and older Windows C libraries write three. Such a price was unreadable, and so charged at the bid. It now takes any exponent that a double can have, with any leading zeros.
The multiplier has another reader, which had no such limit. The fuzz target had not found this because its oracle had a copy of the same pattern, which we widened with it.

**The deal.** Under `at: 3` the agreed price replaced the campaign's only if it was above zero. So a free deal was bid at the campaign's price, and its zero was then disbelieved. It now gets no bid.
We chose that over bidding zero, since a bid that reserves nothing is limited by no budget and no pacing. A fixed deal that states no price is still bid at the campaign's, and charged what its notice says.

**Tests.** Five rows of `PriceFormatTest.numbers` and two of `RuleTest.deals`, which all failed first.

**Cost.** No bids on deals that are fixed at zero.
