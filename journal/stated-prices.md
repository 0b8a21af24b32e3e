# Believing the price that a notice states

## The problem

On `3ed93135`, a $2 bid over a $1.80 first-price floor was charged $0.002 when its notice said 1.60. We had taken any first price under the floor for nonsense ([billed amounts](billed-amounts.md)).
But since its 202606 release, OpenRTB says that `${AUCTION_PRICE}` is the price after the seller's discount, and section 7.16 of its implementation notes gives such a case.

Three other faults had one cause, which is that a notice's URL had to come back exactly as we wrote it. A cache-buster after the billing macro made the price unreadable, so the bid was charged.
`%41` for an `A` in the token got 403, and a slash after the token 404, which both lost the win. And a scanner's call with no price was charged in full.

## The discount

| Option | For | Against |
|---|---|---|
| Carry `${AUCTION_DISCOUNT_CPM}`, and believe a low price only beside a discount. Not built | The old rule stays for everyone else | An exchange that discounts and lacks the new macro is still overcharged. A client that replaces only the documented macros is left with braces in its URL, which Java's `URI` refuses. A released bidder would read the longer price as unreadable during an upgrade |
| Believe any price above zero. Not built | The least code | A wrong `price_unit` would charge a thousandth of the bill, where it now raises `ExchangeSendsNoPrices` |
| **Believe it unless it is under the floor and under 1/500 of the bid** | Keeps that alarm, and changes no URL and no token | A real discount of over 99.8% is charged at the bid |

No price that was believed before is disbelieved now. The least price travels in the token, so a released bidder applies the new rule to a new bidder's bids, and both apply the old rule to an old bidder's.

The default workload clears about 0.9% of its wins under the floor, and must not change. Those wins now cost what they state, and the audit expects that. Released bidders can't pass such an audit, so the upgrade test
plays the workload `without_discounts`.

## Why the threshold stays

A reader, which was a model, objected that the discount's own macro would tell a 99.9% discount from a wrong unit. It would, but only if every notice URL had that macro, and no request says whether its exchange knows it.
An exchange that doesn't may leave the braces in the URL, or reject the bid, so the cure would lose real wins to mend a case that no exchange is known to have. Without the macro the two notices are the same bytes.
One of them must then be misread. Believing both would let a wrong `price_unit` run up a thousand budgets, and doubting both overcharges one flagged impression by less than its bid.

A second reader refuted that. The win could be charged as stated, while its bid counts against the budgets, which does neither harm. That is not built yet.

## The URL

`Target` now undoes escapes once, before it splits anything, and ends a value at `&`, `;`, `?` or `#`. That replaced a list of four spellings of `;qty=`. A key is still compared as it was sent, since it may hold any of those signs.

Ending the price at those signs is not the whole fix: `${TAMBERLANE_BILLING_URL}[CACHEBUSTING]` turns 0.5 into 0.512345678, and a price of 2 into 212345678, which no reader can tell from a real one.
Refusing such a creative would leave the stored ones wrong, so the template puts a semicolon between the URL and any text that would run into it. A comma ends nothing, since `1,25` must not be read as 1.
A script that appends digits to the URL as it runs is beyond both.

My first version also *started* a term at any of those signs, and undid `%26`. A tester, which was a model, then appended an encoded URL that held `?qty=5`, and was charged for five impressions; another supplied the price.
Now only a real ampersand starts a parameter, and the multiplier and the scanner's mark count only directly after the price.

## Scanners

We could not open a page that gives the values of Google's verification macro. From memory, the buyer chooses them, as in `%%?VERIFICATION:1:0%%`, and no real scan was seen. To take a real call for a scan loses a win, and the reverse charges one impression.
So only five values mark a scan, and an empty, unexpanded or unknown one is a real call.

The tests are in `NoticeUrlsTest`, which escapes every character of a URL in turn, and `BillingTermsTest`.
