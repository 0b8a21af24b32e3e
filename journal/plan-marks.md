# Pacing from the books and the time

This replaces the controller of [even-pacing.md](even-pacing.md). That entry's plan, with its tail for the hold, stays.

## The problem

The throttle kept a dozen notes in the leader's memory: an allowance, a head start, a limit on standing money, faded results. Every edit and every new
leader reset them, and each reset was generous, because a new campaign must not be held back. So a cent's change every 10 s was a fresh 3% lead every 10 s.
Our cases never edited a campaign while it bid, and delivery was capped at the counter's, which hides a lead. We wrote those cases first (`82c61fe`).

Figures are from `simulate-delivery`. We tuned on seeds 1 and 2, the tests use 7, and "after" is seed 901.

| 12 bidders, shares of the budget | Before | After |
|---|---|---|
| `EDITS`: furthest ahead of an unedited twin, over six habits | 10–89% in ten minutes | 0.01–0.08% in five |
| `COLD_START`: furthest ahead, with the leader killed twice a minute | 4.4%, then 490 s without a bid | 1.0%, and 26 s |
| The same with 600 bidders | 10.6% and 541 s | 3.1% and 33 s |
| `LOST_BIDDERS`: the day's plan | Fell to 30% | Did not move |
| `LATE_MATCHES`: delivered | 31–59% | 99.6–100% |
| `CHEAP_WINS`, prompt notices: furthest from a straight line | 40% | 4.9% |
| Named numeric constants in `books.pacing` | 61 | 30 |

## What can be a function of the books

| Design | Why not, or why |
|---|---|
| No state: out ≤ plan(now) − charged | After an outage it catches up in one burst. Spreading needs to know that time was missed. Rejected on paper. |
| No state: held ≤ what is left × hold ÷ time left | Right only when bids lose. Won money turns over as fast as its notices come. Rejected on paper. |
| The books' own anchor, kept continuous across edits | The books would have to work out the old plan at each edit, in floating point, on every replica. Rejected on paper. |
| **A mark that the leader logs** | Kept. It is a token bucket whose level is in the day's books. |

A mark is where the plan stood, how fast it rose, how far ahead the campaign had run, and when bidding began. Nothing but the next mark changes it. The limit is

    leased + undecided ≤ (planned + lead − charged) / weight

and `planned` rises only as far as it is used. Each new mark spreads what is left over the time that is left, so there is no rule for catching up, for an outage or for an edit.
A mark costs one small command for each campaign that wants money, about twice a minute. Before format 4 the leader keeps its marks in memory, so edits are safe at once, and a new leader starts from the last edit.

The plan that users see is a second line, from the day's opening. We first showed the throttle's own, but that follows a slow campaign down, and an idle one would always be on plan.

## What we got wrong

- **Storing the excess over the lead.** Halving and restoring the budget shrank the lead, booked the difference as excess, and then added the whole lead again: 13% ahead. The mark now stores how far ahead it is.
- **A plan that is made afresh must agree with itself.** The old one aimed to leave the hypotenuse of 0.5% and the least that the hold allows. Made afresh every 30 s, it gave way a little each time, and a day at 1%, 2% and 10% won delivered 86%, 92% and 97%.
  The larger of the two is consistent. With 20% more speed where the hold leaves no time to spare, those are 93.4%, 99.6% and 99.6%, against 93.3%, 98.8% and 99.5% before. The price is that a plan at 2% won has spent 74% by 06:00, where it had 61%.
- **Lowering the standing bids is too slow a brake.** A slice that has seen a page keeps ten bids for 20 s whatever the listing says. $100 at a $20 CPM ran 45% ahead on 600 bidders. The pacer now recalls the generation, as a cut does: 2.9%.
  Without the recall, `field` at 600 bidders had leads of 33% and delivered 0.4 points less.
- **The first marks take every bid as won.** A three-minute flight that wins 10% then bid all its money in the first minute. While it learns, the plan is capped at its present speed times the time since the first bid.
- **A few stragglers look like lost bids.** With 360 s left, 3% lost tells the plan to spend a third of its money in 38 s, which is right if they are lost. Such a flight led by 13%. A quarter more than the young bids is now given the benefit of the doubt: 3%.
- **Fetching money before the bidders ask** takes two renewals off a resume. But a starting fleet counts bidders twice, brokers kept money for those that never came, and narrow `even` campaigns at 600 bidders fell from 98.8% to 95.5%.
  We blamed the recall, and tried three tolerances, before a trace showed 8,988 bids leased against a limit of 8,512.
- **Leased money counts as used, but must still be spent.** Leaving it out of what the plan spreads cost $10 flights on 600 bidders over a point.
- **A new leader has not counted the fleet,** so every page looked like a surplus and was recalled. Reading the code found that, and no case had.

A dead bidder's money looks exactly like lost bids to the ledger. A stronger prior would hide one death but not ten, so the broker now says what was forfeited.

## Terms tried without

Each was one run of `FIELD` with 48 bidders unless stated, where 0.05 points is noise.

| Without | Showed | Kept |
|---|---|---|
| The 6 s in the lead | Short flights delivered 51% | Yes |
| The 3 s before pages | 3% ahead at a $20 CPM, 12 bidders | Yes |
| Pages only for long plans | Late flights 7–10% ahead, for 3% | Yes |
| The 20% more speed | Hold-limited flights lost up to 3 points | Yes |
| The half second that freed money takes to come round | Cheap wins lost 0.5 points | Yes |
| 85% of a small budget standing, in place of all | 0.9 points in `SCARCE`, and 0.3 at 600 bidders | Yes |
| The broker's reserve for a crowd | A crowd's first quarter second fell to 69% | Yes |
| Lumps of eight bids; the broker's cushion; its silence while held back; its waiting surplus | 18%, 10%, 9% and 4% more ledger entries | Yes |
| The 30 s before standing bids rise; their margin | 6% and 2% more bidder entries | Yes |
| 3,000 bids as "plenty"; two bids for chance in a slice | Nothing, now that pages stand ready | No |
| Four limits on the review of standing bids; a size for the cache of schedules; a length for lumps | Folded into others | No |

## Delivery and cost

`FIELD` with 1,000 campaigns and 3,000 requests a second, on seeds 901–903:

| Bidders | Delivered before, % | After | Furthest lead of a day's budget before | After: 10,000 bids or more | After: smaller |
|---|---|---|---|---|---|
| 12 | 99.0–99.2 | 99.15–99.4 | | 1.0% | 4.7% |
| 48 | 98.8–99.0 | 99.1–99.25 | 15.7% | 0.9% | 7.9% |
| 600 | 95.7–96.6 | 96.3–97.0 | | 3.3% | 4.6% |

Tuning seed 2 gives 98.8% with 48. Short `asap` flights lose 0.55 points there, and no change to pacing or placement moved them. Small fleets may now stand up to 8,192 bids, which gained 0.2 points at 30 requests
a second for each campaign, nothing at 3, and doubles the money held with 12 bidders. Marks and recalls add 6–14% to the ledger's entries, and recalls about 45% to the bidders' in the first ten minutes of 600.

The final code gave 99.2% with 12 bidders, 99.1–99.2% with 48 and 96.1–96.4% with 600 on seeds 911 and 912, where one larger campaign led by 1.85% with 12. A day at 1% won delivered 93.0% on seed 911.

On real processes, with two bidders and 100 matches a second for each campaign, $100 campaigns stayed 0.5% ahead of their plans for 330 s, edited or not, and none paused for over 5 s.
A killed bidder did not move an idle campaign's plan, and ten resumes took 0.14–0.31 s to the first bid.

## Not solved

- The leader's thread takes 33 ms a second with 40,000 campaigns and 10,000 requests a second, against 37 on `346d2d1` and 19 on `f5b803d`, on a busy machine. Sweeping idle campaigns every 30 s took the review of standing bids
  from 19% of its samples to 8%, and the total did not move. The pacer is a little over half of the samples. We did not profile `f5b803d`, so the rest of the gap is unexplained.
- A page at every bidder can be most of a budget that buys only a few thousand bids, and a rush spends some before the recall lands. Pages and a bound on the lead can't both hold there, and we chose pages.
- With notices after 20 s on average, a new campaign overshoots by 0.5% and then pauses for 63–78 s. Counting the wins that are still to come as already ahead did not shorten that.
- A three-minute flight that pays a tenth of its bids, with notices after 2.5 s, still leads a straight line by 38%, as it must turn its money over ten times. With 600 bidders it delivers 97%, where it had 98.8%.
- Win rates come from the whole day's totals, so they follow a change of price slowly. The weight's floor bounds what that can cost. Steering by price may need totals that fade, which the mark could carry.
