# Fees inside the hard budget

## The problem

A platform lives on its margin, and an advertiser's budget covers media and fees. Netting fees off by hand is no hard limit: a $1 CPM fee that is planned on $5 media overspends by a quarter if media clears at $2.
The fees must also stay hidden from exchanges, which could read every field of a token, and from advertisers' tokens.

## What happens in each case

`Fees.grossNanoUsd` gives media plus both fees, rounded down once. The *gross* is what a bid reserves and what a budget is charged. A win's `cost` and its write-offs stay media.

| Case | What happens | Runs in |
|---|---|---|
| Fees are edited between a bid and its win | The token has the terms, so the win pays those. An edit is a new definition, which the wallet enforces as it does a cut | `FEES` |
| A price above the bid | Fees are on the bid's media. The excess is written off and earns none, though the reserved gross might cover it | `FEES` |
| A price of zero | The impression pays `fee_cpm`. The rest of the reserved gross is kept, and counts as doubted | `FEES` |
| A correction | The gross is worked out anew. If only a part can be paid, the win is charged the most media whose gross that covers | `FEES` |
| A multiplier | `fee_cpm` is for the impressions stated, up to those bid for, so the gross never passes the reservation | `FEES_MULTIPLIED` |
| Another currency | The cost is converted and rounded up first. Fees are on those dollars | `FEES_MULTIPLIED` |
| A late win | It needs free money for its gross, or is charged nothing | `FEES`, `FEES_IN_LONG_WINDOWS` |
| A write-off, or a refused win | It counts against the budgets for its media, which is all that anyone is billed | `FEES` |
| A win of a final day | That day's rest and a later line must each cover the gross | `FEES_OF_FINAL_DAYS` |
| `ledger settle` | The stated budget must cover the gross. The win's note has the terms, so nothing is looked up | `FEES_RESTORED` |
| A deferred win of an order on several shards | Each round allows for its gross | `FEES_BILLED_LATE`, `FEES_IN_GROUPS` |
| A spool | Its notices have the terms, and its claims the gross. [An earlier build leaves it on disk](revision-2.md) | `FEES` |
| A restore | The win pays its token's terms, even if the backup lacks them | `FEES_RESTORED` |
| A bid from before the upgrade | Its token has no terms, so it pays no fees | `FeesTest` in the books, since the simulator has one format. `FEES` has bids from before a campaign's first fees |

The scenarios are older ones with fees added, and run only by name, so no seed has changed. They check fees in exact fractions. `FeeMutants` removes 14 rules.

## Options

None but the chosen ones was built.

| Question | Chosen | Not chosen |
|---|---|---|
| What a notice carries | The gross and the terms. Escrow, claims and the pacer then need no change, and the media is found by the exact inverse | The media as a third number, which is 3 more bytes in each such win. Or only the media, and every user of a reservation would have had to learn fees |
| Rounding a reservation | Down, as a win's. The gross rises with the media, so no win can pass it | Up, which needs a second function and has no exact inverse |
| How terms reach a bidder | In the definition, and in a word at the end of the campaign's row, flagged in a word that a match reads anyway. Listings carry only the fees of one bid, to size slices | In the listing, as prices do. A thread could then pair old terms with a new slice, and each slice would grow |
| What a win's record keeps | The terms and the impressions. Its fees follow from its charge | The amount, which can't be split again when a correction is paid in part |
| Hiding them in a token | One AES block of the bid's id, as a mask over 13 bytes of fixed width. A feedback token has no room, so only its amount is masked in place | A second HMAC. Or numbers of varying length, which tell their size |
| Hiding them from a limited token | `Table` drops the columns by name, for every report at once | A list of columns for each route, which the next report would forget |

## What it costs

The aim was under 1% more processor time. Campaigns without fees meet it. With fees on every campaign it is not shown, and the figures lean to 1 to 3%.

`lab/measure/duel --cpu 24 BEFORE AFTER 'AFTER +fees'` ran on four processors of a busy machine, for 60 s on seed 73 and for 50 s on seed 74. BEFORE is 82831006, and AFTER is that with only the commits of fees. The builds bid on the same share of requests.

| Build | Request thread, as a multiple | All servers, mean µs a request |
|---|---|---|
| Before, seed 73 | 1 | 49.95 |
| After, no fees | 1.000 (0.985 to 1.015) | 49.68 |
| After, both fees on every campaign | 1.016 (1.004 to 1.029) | 51.09 |
| After, no fees, seed 74 | 1 | 48.92 |
| After, both fees on every campaign | 1.008 (0.998 to 1.021) | 49.88 |

That is two runs, and the tool resolves only about 2%. The ledger's share alone differed by 6% between the two builds that had no fees.
In a loop, working out the gross and signing a token took 44, 45 and 43 ns more with fees, at the best of 41 rounds in each of three processes. At 40% bids and up to two tokens a bid, that would be about 0.1% of a request.
So the arithmetic and the mask explain little of the difference. The rest may be noise, or cache misses for the row's last word and the AES key. It was not profiled, and `bench` with a `fee_share` of 0 and 1 on an idle machine would tell.

## On real processes

- `FeesFaultsTest` kills the leader and a bidder, and cuts a region off. The campaign ended at $39.924314377 of its $40 and the order at $39.796849737, each within a bid for each shard. All 762 wins matched the exchange's record to the nano-dollar, and `spend reconcile` found no difference.
- `lab/promise-check/run --fees 42 2 clients` held every check, with 45,409 wins. The other scenarios have not been run with fees.
- A broker and a bidder of e0de861b each exited at their first reply from this ledger.

## A try at breaking them

A model that had written none of this used fees on real processes, and worked out each expected amount in exact fractions. It found no wrong amount and no leak.

| What | How much | Result |
|---|---|---|
| Ranges and spreadsheets | 62 JSON values, 22 sheets with commas, semicolons or tabs, and an export imported back | Each was stored as meant, or got 400 with its field |
| Single wins: above the bid, zero, corrections, multipliers, euros, a long window, and fees edited before the win | 40 cases | All were exact. A stated multiplier of 0 counts as none, so it pays `fee_cpm` for all that was reserved |
| Budgets of campaigns, an order and an advertiser on two shards, with kills of both bidders, the broker and two of three ledger nodes | Two runs of 80 s, with 1,979 wins, 187 edits of fees, 84 lines flagged late, and spools through a kill | No win was lost, and each paid terms that were in force within 2 s of its bid. The second run charged 82% to 98% of each budget |
| A late win, and `ledger settle`, for a campaign and an order | Budgets of exactly the gross, and of a nano-dollar less | The first was charged and the second written off, also where the backup lacked the fees |
| A loss, by `lurl` and by feedback, after an edit of the fees | Two bids each | Each freed exactly its gross |
| Corrections of a final day, up and down | One each | The next day's line had the difference in `fees` |
| Reports | 144 groupings and ranges, and `spend reconcile` | All summed to the win log |
| Upgrades | A roll from 76440c80, and a stop and start on data and a spool of e0de861b. Then a restore of each one's backup | Fees got 400 until the roll's `ledger upgrade`. Earlier bids paid none |
| A limited token | 544 reads of 31 routes, 35 writes and dry runs, and 151 writes that raced 93 edits of the fees | It saw none and changed none |
| An exchange | 750 bids under five sets of terms, at five exchanges | Tokens had the same lengths for all four sets with fees, and those of dollar bids had no plain gross |

- The console read `fee_percent` as dollars. It refused `15%` and saved `$15` as 15 percent. It now has an editor of its own.
- The manual said that an empty cell changes nothing, but `--replace` removes the fee, as it does any field that a row lacks. It now says so.
- Pacing first looked wrong. After their first 30 s, three `even` campaigns with fees spent $0.35 in two minutes, and two of three with the same gross and no fees spent $0.22. With six of each in a shuffled order and a common start, they ended at means of $1.515 and $1.533. In the delivery simulation the two kinds were charged the same at six times on each of four seeds. So fees are not the cause, though what was is not known.
- The check for tenfold raises, in imports and the console, passes over fees. A `fee_cpm` of 75 for 0.75 is taken without a question.

## What nearly went wrong

- The loss address and the feedback token hold the reserved amount too. Beside the price, that alone gives the margin away.
- A limited token's `PUT` replaced the campaign at any version, with the fees of the replica's copy. A copy that lagged would have undone a change of fees. All its replacements now merge on the digest of the other settings.
- An empty CSV cell first removed a fee, as it does `min_bid_cpm`. A margin that vanishes unnoticed is worse than one that stays.
- Escrow did not depend on the campaign module. It now does, for this one function.

## What is not solved

- An advertiser who sees `charged` and `bid_cpm` can estimate the fees, and at first price almost exactly. Hiding `charged` would hide its own bill.
- A limited token can create a campaign without fees.
- The audit takes each campaign's fees from the start of its record, so it can't judge a run in which they change. Its comparison of delivery with a central counter leaves fees out.
