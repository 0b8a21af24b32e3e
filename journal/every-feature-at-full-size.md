# The whole job, with every feature

## The questions

Every run at full size so far had plain requests over HTTP, and [three of four](where-the-time-goes.md) had a late bid that nobody traced. One machine can't hold 600 bidders, so these need separate machines:

1. Where does the time go at 1.2 M requests a second on 600 bidders with HTTPS and every feature on, one campaign on 30% of the traffic, and four very busy users? What gives first at 1.5 and 2 times that?
2. When did each late bid leave its machine?
3. Do cuts hold in 2 s through several snapshots, a midnight, and hundreds of bidders that race for a last $40?

`lab/fleet/every-feature.json` is the smallest layout that we expect to carry it. The plain job filled over half of 30 machines, and this one should cost two thirds more, so it has 40 machines of 8 vCPUs, each with 15 bidders and their generator, and 13 of 4 vCPUs for the ledger, the brokers and the profiles nodes.

4. Does a lost region cost under a tenth of the bids if the others' bidders were 60% busy, as the job says? In today's run of `failover.json` a bidder of three threads carried 81,000 requests a second. So `failover-at-60.json` has 8, 7, 4 and 6 bidders, which are 62, 58, 62 and 55% busy. That was set before the run, no host is chosen or dropped, and it is run once.
