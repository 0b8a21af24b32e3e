# Losing a leader without losing bids

`LeaderWatch` still elects as described here, but permits now come [from a quorum](quorum-permits.md) and need no leader. What it still
buys is measured in [fewer wake-ups](ledger-wake-ups.md#is-leaderwatch-still-needed).

## The problem

A permit lasts 1.5 s from when it was asked for. With real links, a leader that fell silent paused its shard's bidding
for 2-3 s: Ratis notices after 0.6-1.8 s, and then come a pre-vote, a vote, a first commit, an announcement, a renewal and
its commit, each a trip across regions.

## The options

**Permits from a quorum.** Not built. A cut would have to wait for a quorum to apply it, followers would have to answer
brokers, and a permit's stamp would come from a replica that can't advance ledger time. That changes the rules that keep
the money safe. An election that fits inside a permit changes none.

**Shorter Ratis time-outs.** Not built. A follower sleeps a whole time-out before it looks, the same figure makes a leader
step down, and equal followers split the vote.

**Followers confer.** Built (`LeaderWatch`). A leader sends something every 120 ms. A follower that hears nothing for
250 ms tells the others how long its log is. After 150 ms more, if a majority doubts, the one with the longest log stands
with no pre-vote. The exchange replaces the pre-vote, and runs during the wait. A broken link starts it after 50 ms, which
replaced the earlier special case for a dead process. A new leader announces itself before its first commit, and brokers
renew on hearing it.

## What it took

- **The first heartbeat held up the first commit by 0.3 s.** Heartbeats have their own connection, which a node that has
  never led must first open. A new appender now sends entries first.
- **A leader that woke at the wrong moment left none at all.** A real 0.4 s pause of the collector showed it: the old
  leader's entries reached the voters just before the request, the candidate lost, and everyone waited for Ratis's
  time-out. That made a harmless stall into an outage. A second round is not possible, as Ratis takes a request to stand
  only in the term of the last entry. So followers that have seen a majority refuse that term's entries for 400 ms. Seven
  stalls of 0.30-0.52 s then each gave one clean election, and one of 0.25 s gave none.
- **Two stood at once** when the first one's doubt lapsed before its request arrived. It now keeps doubting.
- **Bids dipped a second time** under load. The new leader logged 60,000 waiting notices with its first renewals, in code
  that it had never run, and commits took 700 ms. It now lets in 15,000 at a time for 1.5 s, and the pacer's work for one
  entry is bounded. We could not show a gain from that: the test machine was saturated before and after.

## Results

The longest time that any wallet had no permit, with five nodes 70-150 ms apart and eight brokers on 7 shared vCPUs.
The runs were made while the fixes above went in, so they span several builds.

| Fault | 34,000 bids a second | About 220,000, processors saturated |
|---|---|---|
| SIGKILL | 0, 0, 0 s | 0.43 s |
| SIGSTOP | 0, 0.09, 0.14, 0.56 s | 0, 0.09, 0.40, 0.61, 0.71, 1.03, 1.42 s |
| A stall of 0.30-0.52 s | 0 s six times, 0.44 s once | |
| SIGSTOP of a leader too new to be doubted | 0.52, 2.3 s² | 1.8 s |

² With the election just before it, which followed a 0.8 s stall of the previous leader that we did not explain.

The worst are a node's first time as leader, when its code is cold. Before, `bench` measured 0.24 s after SIGKILL and
1.5 s after SIGSTOP, on a faster machine.

## Not solved

- A leader that stalls for 0.3 s is now replaced, where before it had 0.6 s or more. Only one that has led for 10 s can
  be, so a starved cluster changes leader at most that often for this reason.
- A large renewal waits for its reply, so a distant broker's permit may be 0.7 s old when the leader goes. Renewals that
  ask only for a permit would win back about 0.2 s, at the price of repeating every unacknowledged grant. Not built.
- While nodes of the first release remain, they close the link on which a doubt arrives. It is redialled in 0.2 s, and
  Ratis's time-out elects the leader unless three newer followers agree.
