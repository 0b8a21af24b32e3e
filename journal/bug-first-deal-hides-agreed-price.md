# An auction deal that is listed first hides a campaign's fixed deal

**Found by** an independent tester, a model.

**Promise.** A campaign bids a deal's agreed price whenever its `bid_cpm` covers it, and ranks at that price (P19, P20).

**How it showed.** A campaign at $2 with a factor of 0.1 had an auction deal and a guaranteed one at $1.50. With the auction deal first in the request, it bid $0.20 there. With the fixed one first, it bid $1.50. An earlier tester had seen this once. The script is `auction_first_deal_hides_agreed_price`.

**Cause.** `CampaignRules.meetsTerms` returns at the first of the request's deals that fits.

**Relatives.** From reading, of two fixed deals it also takes the first, and so may rank below a rival that its other deal would beat.

**Suggested fix.** Try all of the campaign's deals, and keep an agreed price if there is one, and else the highest.

**State.** Open.
