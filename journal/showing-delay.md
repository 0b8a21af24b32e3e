# Pacing to the last moment at which a bid is allowed

Today: bidders measure how long after each bid its ad may be shown, by `imp.exp` and `imp.dt`. The mean travels up in
reports, and the plan leaves out the times at which such an ad would miss the campaign's end or its hours.

## The problem

A bid is refused if its ad may be shown after `end_time`. On traffic with `exp` 300, a $5 flight of 15 minutes could bid
for only 600 s, but its plan ran to 900 s. It stopped at $3.37, and the funnel's last word was that pacing had held it
back. Three relatives had the same fault: an `even` campaign with an end, one whose end falls just after midnight, and
one with `hours_of_week`, which lost the last five minutes of each run of hours.

## Options

| The plan ends early by | Verdict |
|---|---|
| The win window, always | Needs no message, but a flight on traffic without `exp` would finish a third early. |
| The longest delay seen | One request in a million would do the same. |
| The shortest delay seen | One request in a million would bring the fault back. |
| The fading mean over its bids | Chosen. The time left out is just the share of the traffic that is lost. |

The mean corrects itself on mixed traffic. Past the first deadline only the prompter requests get bids, so the mean falls
and the plan spreads the rest over the time that this gives back. If the mean leaves no time at all, the pacer plans as if
there were no delay, so that a prompt request that does come finds money.

`simulate-delivery SHOWN_LATER --bidders 12`, with 15 minutes left and `exp` 300:

| Campaign | Spent after 300 s | Delivered |
|---|---|---|
| `flight`; `even`; `even` in its last hour | 51% | 100% |
| `even`, ending 60 s after midnight | 47% | 100% |
| `flight`, with 95% of its traffic delayed | 50% | 100% |
| `flight`, with half of it delayed | 41% | 100% |

The plan mark stores the mean, so that a new leader starts from it, and so that every ledger node can draw the plan and
name the cause in the funnel.
