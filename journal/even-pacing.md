# Even pacing

The controller, the catching up and the standing money below were later [replaced](plan-marks.md). The plan remains.

## The problem

A paced campaign should spend its budget along a steady plan. The pacer can only decide how much to lease out. It does
not know what share of bid money will be charged, which differs ten-thousandfold between campaigns. Lost bids hold
their money for 322 s, and each new leader starts with no notes.

The first pacer assumed 5%, both in its prior and in a fixed taper. An outside check showed what that costs. With every
bid won, a four-minute budget went in 20 s. At 1% and 2% won, `LOW_WIN_RATES` delivered 86.7% and 95.3%, against `asap`'s
93.2% and 99.5%. After an outage a $50 campaign ran at 156–166% of its plan.

Figures are from `simulate-delivery`. We tuned on seeds 1–3 and report in the benchmarks on others.

## The plan

If a share `u` of what is left survives one hold of bidding flat out, then at most `left × u⁻ⁿ` may remain `n` holds
before the end. The plan is the slowest line along typical traffic that touches this curve, and then the curve. `u` comes
from three totals that the day already has: used, resolved and charged. So the plan needs no new replicated state, and
the console, the audit and a new leader all find the same one. Learning from yesterday was not built: it needs history,
and knows nothing of a new campaign. `flight` only lowers the day's goal, so missed days need no mechanism of their own.

What we got wrong:

- **The wait for a notice is a hold too.** With every bid won at 2% of its price, a three-minute flight must turn its
  budget over 50 times. It delivered 68% of a plan of 100%. The plan now uses whichever wait dominates.
- **That made the plan jumpy.** At a 2% price, taking 1.5% of bids as lost when they were only young switched it to the
  five-minute hold, and a ten-minute flight fell from 90% to 79%. Bids now count as young for longer where wins are cheap: 97.5%.
- **A line along traffic can outrun the hold.** A property test found plans that needed 124% of the budget at once,
  when traffic falls after the start. Two guesses at the cause were wrong before we printed the cases. A plan that the
  hold limits throughout now follows the curve from its start.
- **Following a plan with no slack loses.** At 1% won, each lucky run of wins paused the bidding, and the time never came
  back: 92.5%. Such a plan now gets ten minutes' lead: 93.4%, like `asap`.

A flight shorter than the hold spreads the share that it can reach. Following a straight line until the money is all
held would deliver the same in a fraction of the flight, and was not built. A flight of a little over a whole number of holds could
deliver more in steps, such as 19% against 12% at 10% won over six and a half minutes. That is arithmetic; it was not built either.

## The controller

Both start by taking every bid as won in full. Silence may lower that belief by a factor of e in 20 s at most, or slow
notices would feed a runaway.

| | Rate: meter what is leased, corrected by the gap (`067e07b`) | Position: lease what brings expected charges up to an allowance |
|---|---|---|
| Furthest from the plan in `SHORT_FLIGHTS`, 12 and 600 bidders | 6.1% and 8.1% | 4.7% and 6.4% |
| Three minutes, all won, $10 over 600 bidders | 98.5% delivered | 97.5% |
| Fastest five minutes in `OUTAGE`, 12 bidders | 294% for $50 with all won, 127–136% otherwise; 113–117% for $1,000 | 114–123%; 112–113% |

We kept position. It counts money that is leased and not yet bid against the campaign, where a rate forgets it once it
is out. The rate version was tuned less. The earlier journal had rejected position control on paper, since
`charged + share × held` counts a burst for 320 s. Counting only the bids of the last few seconds avoids that.

Position has its own fault, which only `MIXED` showed. It reacts to chance: a $50 campaign whose first wins come early is held
back, so money bid over 200 s fell from 99.9% of the counter to 97.7%. A long plan now leads by 90 s, about 0.1% of a budget, and that is
100.0%. Such a short run then spends 106% of the counter, so the figure says that none is held back, not that all are exact.

## Catching up

The limit of 125% leaves room for a rate of 107%, ten seconds of saved allowance, and chance: a $50 campaign has about 70
wins in five minutes. At 110%, two of 27 runs reached 126% and 128%. The price is that a campaign whose matches come only in the evening no longer spends its whole day's
budget then. The ledger can't tell that from an outage.

Applied everywhere, that limit cost delivery on the `field` workload: with notices in 30 s batches, short flights fell from
97% to 90% of the counter, because what the cautious start lost was never made up. Catching up is now free in a plan's first 150 s and in
flights of up to 375 s, and 40 s are saved unless there has been a silence. With larger slices as well, that class is at 98.7%.

## Standing money

Money that stands ready is a lead waiting to happen. Held to 3% of the plan, it would leave an idle $100 campaign about two
bids at each of 600 bidders, which misses most of a page. So a long plan may stand 90% of its money until it first outruns its
allowance. This had a cost. Broad campaigns in `field` spent 378% of the counter in their first minute, and then stopped until their plan
caught up. `LOST_REGION` measures from the second minute, and showed it. The first guess, money stranded in the lost region, was wrong.

| `LOST_REGION`, 12 bidders, seeds 1 and 2 | Broad and small `even` | All ample `even` |
|---|---|---|
| Pause until the plan catches up | 60% and 52% | 91.5% and 92.2% |
| Give back a lead of up to 1.5% slowly, and recall standing money at once | 82% | 92.8%; with 600 bidders it fell from 93.6% to 86.3% |
| The same without the recall | 70% and 71% | 96.8% and 95.7% |
| Up to 3% | 91% and 95% | 98.4% and 97.6% |
| And only 3% of a paced budget ready for crowds, not 20%. Kept | 91% and 98% | 98.2% and 96.9% |

The step from 1.5% to 3% showed that the mean lead of 0.3% had hidden campaigns that were ten times as far ahead. The last row bounds that lead, at some
cost to ad-break campaigns: 87% became 78% on seed 2.

Once a campaign has been held back, its limit follows what is leased, and regrows when allowance goes unused. Regrowing
by 20 bids for each one made is right for a narrow campaign, but after an outage it overshot: 127–135% for a narrow $50 with
600 bidders. It now regrows slowly until the silence is made up: 103–118%.
