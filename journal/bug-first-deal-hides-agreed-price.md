# An auction deal that is listed first hides a campaign's fixed deal

**Found by** an independent tester, a model.

**Promise.** A campaign bids a deal's agreed price whenever its `bid_cpm` covers it, and ranks at that price (P19, P20).

**How it showed.** A campaign at $2 with a factor of 0.1 had an auction deal and a guaranteed one at $1.50. With the auction deal first in the request, it bid $0.20 there. With the fixed one first, it bid $1.50. An earlier tester had seen this once. The script is `auction_first_deal_hides_agreed_price`.

**Cause.** `CampaignRules.meetsTerms` returns at the first of the request's deals that fits.

**Fix.** It tries them all, and keeps the highest agreed price, or else the highest of its own. So the request's order no longer decides between two fixed deals or two auctions either.

**Test.** `PricingTest.anAgreedPriceAndThenTheHighestPrevailsInAnyOrder`, of whose six cases four failed first. An older assertion there expected the first of two auctions. It is about which modifier applies, and now gives the second a floor that is out of reach.

**Cost.** A campaign without modifiers still stops pricing auctions at the first that fits, but looks through the rest for fixed deals.
