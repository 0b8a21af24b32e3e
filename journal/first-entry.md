# The founder that never became ready

## What holds today

A follower commits only as far as the request in hand shows its log to match the leader's. `Messages.committingOnlyWhatMatches` lowers
each request's commit index to that point before Ratis sees it, so it also protects against leaders of earlier releases.

## The problem

Once in 29 first starts, a replica that had led for 1.5 s with only its own entry 0 said "the ledger is starting" for good. It was open,
knew its leader, and had applied nothing that the books use.

## The cause

Ratis 3.3.0 sends `min(leader's commit, previous index + number of entries)`, and takes a missing previous entry for index 0, not -1. A heartbeat
has no previous entry while entries are on their way, and it travels on a connection of its own. When it came first, it told the old
leader to commit index 0, which was its own entry of the earlier term. From then on the follower refused the true entry 0 as already
committed, and refused entry 1 because its entry 0 did not match. The leader went back and forth between the two for ever.

The same sum is one too high for a request that starts at entry 0, so a follower could have committed, and applied, a stale entry just
after those sent. Lowering the index covers both.

## A relative

A ledger of one node once answered 404 for a campaign that it had acknowledged before a restart. Ratis confirms a read on a lone leader at once, without waiting
for that leader's first commit, when its commit index is still the one that it started with. `ReplicatedLog.awaitCurrent` now waits for that commit. Larger
groups were not affected.

## How the first was found

Forcing the order of elections alone did not show it: the leader's first message to arrive named a previous entry, and the follower
cut its log as it should. `ReplicaTest` therefore also delivers the heartbeat, as Ratis builds it. Without the fix, the follower's log
then repeats the two refusals until the test gives up.
