# Even pacing

## The problem

An `even` campaign should spend 99% of its budget along a steady plan. But only about 5% of bid money is charged, the
share differs a hundredfold between campaigns, and the rest is held for 320 s. The pacer can only decide how much to
lease out, and it must start again from nothing on each new leader.

## The plan

What is left of a budget can be bid once in each hold, so it can fall by 1/e in no less than 322 s / 5% = 6,440 s. To
end under 1%, a campaign must have spent about 95% by 21:00. So the plan is a table of typical hourly traffic, times a
taper with that time constant over the last fifth of the bidding hours. It leads the simulated day's traffic (a sine of
±45% that peaks at 16:00, not the table) by at most 11.3%.

Learning each campaign's own curve and taper from yesterday would fit better at 1–2% wins, where this plan delivers 86%
and 95% against `asap`'s 94% and 99.6%. It would need replicated history, and would make the plan differ from day to
day. It was not built.

## The controller

| Option | Outcome |
|---|---|
| Lease up to `(plan − charged) / charged share` | The first version. It is 10 minutes ahead from the start, and after a pause in traffic all that was missed is available at once. |
| Cap `charged + share × held` at the plan | Rejected on paper. A burst is counted twice until it lapses, and then repeats itself every 320 s. |
| A rate: budget left × weight now / weight left, over the recent charged share, corrected over 10 minutes | Kept. A late start, a raise and an outage all come out of the one formula. |

The rate meters money *leased*, not money bid. That spreads a narrow campaign by itself: unspent allowance sits in
slices, and more of them get money until enough are matching.

The charged share starts at 5%, weighted as two minutes of planned spend. A fixed prior of a few bids would explode for
a large budget: before the first notice, every bid lowers the estimated share, which raises the rate.

**Standing money had to be exempt, and the first exemption was wrong.** A narrow campaign needs 600 bids out at
midnight, when its plan is at zero. So wants that are not urgent went unmetered unless charges were far ahead. The
day's totals looked right: 99.3–99.4% delivered, within 2.8% of the plan. Only the five minutes after an outage showed the
fault, at 332–337% of the plan for broad campaigns. With every slice full, every refill looks like a standing want. A second
bucket, on money actually bid, now closes the exemption: 130–138%. Lowering the catch-up from 25% to 15% gave 118–130%.

With 600 bidders a $50 campaign still shows 150–180% for those five minutes, because full slices are bid at once when
traffic returns. That is about 0.3% of its budget. Until then it can't be told from a narrow campaign.
