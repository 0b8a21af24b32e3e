# An exchange that bills late

How a win is corrected, and what money waits for that, is now in [wins whose price can still change](correctable-wins.md).

## The problem

With every `burl` six minutes after its bid, a $5 campaign was billed $18.85 in half an hour, and it never stopped. Its money lapsed after five
minutes and was bid again, so each late win found nothing free and was written off. The ledger's own books stayed within the budget throughout.

## Choices

- **Write-offs count before a grant, but not before a charge.** Counting them for both was one line less. But money that write-offs keep from
  grants is just what the next late win can be charged from, and the advertiser did get that impression. With both, the platform would pay for all of it.
  In `LateBillTest` the $5 campaign is now billed $10, of which $5 is charged, and stops.
- **They count against a total budget too.** With the day's alone, a $5 total under a $1,000 daily budget would be billed $1,000 every day.
- **A win after a final loss counts as late.** An exchange that sends a loss and then a win for every bid runs up a bill in the same way.
- **A price above the bid does not count.** It comes with a charge, so the budget does run out, and one misread price would stop a campaign for the day.
- **Notices past the horizon can't count.** Nothing tells them from repeats, so anyone who has one old URL could stop a campaign. They raise alerts.
- **The bidder counts late and unpriced wins, not the ledger.** It knows only configured exchanges, sees the wins that get 410, and also counts the bids
  that the alert for absent notices needs. It judges lateness by stamps, so no wall clock is involved.

## A price of zero

In a second-price auction with a $3 floor, `price=0` and then `price=7.5` booked nothing. We first meant to refuse any price under the floor, as in
a first-price auction. But sellers have soft floors, and a positive number is what the exchange bills, so charging the bid would overcharge. Only zero is
unreadable there. With no floor a zero can be true, so it is charged nothing and left open to one correction, as a win without its multiplier is.
