# Two things that pacing forgot

## The exchanges' delays, at a restart

The estimator is in no snapshot, so a leader that had just started took every exchange for new. `simulate-delivery RESTARTED_LEADER --bidders 12 --seconds 480 --seed 7` showed an hour's plan 45% ahead, where a tenth of the wins are prompt and the rest come every two minutes.

The estimator could not go into snapshots as it is: it uses floating point, and replicas that began at different times differ. To be cautious for a window after each start would make every plan on a prompt exchange lag. So the leader logs each known exchange's curve every 30 s, in millionths, and the books only store it, as they do a plan's marks. A fresh estimator goes by that note until it has watched a whole hold itself. The same run is now 2.9% ahead.

## A slice's savings, in a rush

A paced campaign saves up at a bidder for an impression that counts as many. Any bid above the ordinary one could draw on that, so ten seconds of double impressions spent the $15 that waited for one of 300.

| Rule | Why not |
|---|---|
| Savings for each size | The first impression of each smaller size is missed though the money is there, and a budget that covers only the largest serves no other |
| Smaller bids draw only while the savings are whole | If they can't be made up, as at the end of a budget, the money is stranded for as long as the large requests go on |
| The same, but another may draw once no large bid has been paid for in 3 s | **Chosen** |

Only the last was built. In `LargeBidsTest` the rush now spends under $6, and the large impression is bought 5 s later. Where the savings can't be made up, smaller impressions get them at one in 3 s, until the campaign is scarce.

## Delivery with 600 bidders

The targets of 98% on `field` with 600 bidders, and of 96% on `SCARCE`, are still missed, and nothing here changes them. [Top-ups](top-ups.md) are the only design that has reached them, by making a fifth of the requests wait for a broker, and money must be local to a bid.
