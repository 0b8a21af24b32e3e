# What independent testers found while format 10 was made

Three testers, which were models, each had about 35 minutes with a fixed build from before the fixes, on three crowded processors. They started from the earlier testers' lists of what had not been tried. Further ones then read and tried each group of fixes. Each find has an entry of its own in the [index](bugs.md#fixed-with-format-10), or a row in the [known issues](../docs/known-issues.md).

| Part | Finds | What held |
|---|---|---|
| Money, wins and edits under faults | 4, all fixed | Four recorded runs with about 30,000 bids lost no acknowledged win, passed no budget and missed no cut. Only rules of timing failed, on starved nodes. Six kinds of write error at all three replicas lost nothing. |
| Clients and connectors | 11, of which 9 are fixed | Three regions went through cuts, freezes and kills with no wrong bid in 43,294 requests under caps, blocks and erasures. In five currencies, 2,114 wins cost what they should. |
| The operator's tools | 3, of which 2 are fixed | Changes of members, backups and restores under faults lost no win. 740,370 wins survived a killed restore and a killed refill. |

The worst was a passing read error at all replicas, after which the ledger came back ready with none of its wins. The fix for a failed start, which was being written at the same time, would not have covered it. The worst find in a fix was that its last small commit kept every event from reaching the disk, after its scripts had passed.

## Before the fixes

Of the 106 scripts that earlier testers wrote for 0.4.0-beta.2, ten passed on the work that had been done for 0.4.0 by then: those of a key's early removal (three), `keygen`'s status, single writes that end bidders, additions that a restore lost (two), additions dated before an outage, additions at several nodes, and an erasure under a former `user.id`. The race of an order's new budget passed by chance.

## Leads that nobody has run

- A profiles node waits 0.7 s for each silent ledger node in turn, so two may pause capped bids every 30 s.
- A spent order's member may strand two bids' worth of its advertiser's money in its shard.
- A deleted campaign's late win of a final day may stay written off.
- Cuts took up to 3.1 s to be answered during a `ledger settle` whose leader was killed, and 2.1 s without that.
- Resending 500,000 wins after a restore outlasted a horizon of 90 s, so a restore at full size may outlast the usual hour.
- A start on a half-restored folder ends in a stack trace.
- `&amp;` in a `click_url` gets no warning, a `www.` domain allows no click to the bare one, and `gpp_sid: "2,6"` leaves its macro empty.
- A pixel with `?cb=123gdpr=1`, which lacks an ampersand, tracks its visitor.
- `Straße` and `STRASSE` pass as two advertisers, and months past the 25th read as empty.
- A bidder's death before `ledger upgrade` is not recorded, so a later loss might hold its money past promise 4.
- Models may be skipped when a nearly full bidder restarts, and a renewed certificate may be refused for an expired extra one in its chain.
- A pixel's redirect probably gets 403 at a bidder of an earlier release.
- Not tried at all: browsers, protobuf, long billing windows and `spend reconcile` on the newest code, limits on files or threads, a backup on a full disk, and a change of members that lasts over an hour.

## Gaps that the fixes' authors named

These are from reading, and have no test. Each fix's entry has more.

- A kill loses a bidder's last few milliseconds of events, and marks no audience.
- A fleet that is rebuilt on empty disks, with lost fingerprints and another user key, starts its caps again.
- A mended spool file can displace its own bidder's other wins, and a group's other members can spend each new day before a waiting win is paid.
- An edit that is made while the ledger awaits its time keeps the time that stood still. A second `confirm-time` during the first one's wait returns at once.
- A bidder that starts with an expired certificate serves it.
- A profiles node of an earlier release ignores the mark for dropped members.
- When both peers freeze for 0.6 s, a cut that is sent 0.2 s before they wake is now refused. A later `start_time` or narrower targeting counts as a raise in a crowd.
- In the middle of a roll, a backup under constant edits can get 503, since older leaders can't pause them.
- In a crowd of edits a raise's 503 takes 3 to 5 s, and more deep cuts than a node can commit get some refused.
- The rule for a lost vote is not in the gate's model, and the dating of edits is not in the simulator.
