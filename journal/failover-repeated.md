# The failover at full size, repeated

## The question

On 3ed93135, losing the leader's region at 1.2 M requests a second failed its audit. [Lanes](lanes.md) and the [time limits](time-limits.md) removed the causes that one machine could show.
But the 33 s without money never appeared on one machine, which can't make that load beside its servers. So only separate machines can answer this:

1. With the same plan, does the audit pass, with no gap over 0.25 s, no cut refused or over 2 s, and under 1% declined as `wins_behind` in every second?
2. Are bidders that start together ready in 10 s? A start takes 13 CPU-seconds, so even one broker's 75 need about 100 processors for that.

The first needs 27 machines with 180 processors, as before. The second is tried on the same machines, with one broker's share of the fleet.

## The second question

The first run failed on a gap, whose cause a test now shows, and on a fall in us-west, which we had loaded to 97% of its measured capacity where the plan had 87%.
Does the audit pass with that cause fixed, and the plan's 87%? The rule is set beforehand: after the capacity run, each region drops the machines whose hosts withheld most, as long as its peak stays within 87% of the rest.
