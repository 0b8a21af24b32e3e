# Holding an edit from its arrival

## The problem

A cut must stop the bidding within 2 s of reaching any ledger node. At `346d2d1` the hold that does this was sent only once the edit had passed its lane,
been parsed, and been looked up in the books. The simulator passed, because it ran a copy of the protocol that had no lanes and whose replicas never lagged.

Five ledger nodes 70–150 ms apart, on a machine with a load average of 30 to 45, one run each. Times run from the first call's start.

| Case | `346d2d1` | Held on arrival |
|---|---|---|
| A follower is cut from the leader, and is asked to pause a campaign that was created since | 503 after 10.1 s, with bids throughout | 200 after 1.0 s, last bid at 0.77 s |
| The stop switch at that follower | 503 after 10.4 s | 200 after 0.47 s |
| 80 `PUT`s pause campaigns with 5,000-entry lists | Last bid at 3.73 s | 1.16 s |
| 400 `PATCH`es do, which took the client 0.9 s to send | 2.62 s | 1.94 s |
| Slowest 503 at a leader that is cut off with edits in flight | 1.05 s | 0.45 s |

## Naming a campaign that the node has not heard of

Brokers and bidders know campaigns by number, and a lagging node knows only the id. We weighed these by argument, and built the last.

| Option | Why not |
|---|---|
| Keep all permits from growing, as the stop switch does | Every creation and every 404 looks the same, so one that queued for 1.5 s would stop the fleet. |
| Send the id, and let each replica look it up | A majority has the creation in its log, but need not have applied it. |
| Send the id on to the brokers | They would have to decode definitions, which can also come later than listings. Older brokers would hold nothing. |
| Hold every number from the node's count of campaigns upwards | Built. Numbers are given in order, so an unknown campaign must be there. |

It needs no id on the wire and no new format: an older node reads it as a hold on the first of those numbers. The broker expands the range after each reply, since it may learn of the campaign after the vote.
The price is that other campaigns which are too new for that node stop for as long as the edit takes. The numbers are in a concurrent map, so the hold waits for no lock.

## Reading through the log

A refusal, or an edit that seems to change nothing, must rest on the latest state. That was a Raft read, which needs a link to the leader, whereas a write can go through any follower.
A new kind of call would have had to wait for a format. But a patch of no parts is already a valid command, and its outcome carries the stored campaign. So the read is now such a write.
Sent with the caller's key, it also makes the books remember an edit that changed nothing. It costs a log entry, as an edit does.

## A rule that spanned two parts

[Merged patches](campaign-edits.md) assumed that no validation rule spans two parts. One does: `flight` pacing needs a `total_budget`. Validating in the books would have changed the effect of old entries.
Instead, the two patches that can break the rule are version-checked writes again. Neither is a cut, so their retries delay nothing that is promised.

## What else we got wrong

- **A hold from the first byte** would let a stalled upload stop a campaign for as long as it liked. A large body is held while it waits for us, and let go if its sender then takes over a second.
- **The late 503** was no slow path, but the 1 s for which a note counts. An edit now gives up after four of its own ticks without a majority's answer. Ticks, unlike time, don't pass while the node itself is paused.
  The 1.74 s that had been reported in an election did not recur in our runs of either build.
- **The console** asked one node at a time, for 30 s each. It now asks the next as well after 0.7 s, under the same key, and bypasses the browser's cache.
