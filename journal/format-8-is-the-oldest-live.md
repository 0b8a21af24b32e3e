# Format 8 is the oldest that a shard runs at

## The problem

A fleet of the last release could still be at format 6 or 7, so this build kept an edit path without fences, audiences without keys, links without lanes and a dozen refusals that asked for `ledger upgrade`.
Eight known faults existed only there. One reached even an upgraded fleet: a bidder assumed the oldest live format until it had heard the ledger, and so charged a doubted price at its bid.

## Options

| Option | Verdict |
|---|---|
| Fix those faults at formats 6 and 7 | Most need a field that those formats lack. |
| Bundle the older programs to replay old logs, as TigerBeetle does | It might save 1,500 lines, by an estimate from reading, and would ship their bugs. |
| **Raise `OLDEST_LIVE` to 8, [as it was raised to 6](oldest-live-format.md)** | Chosen. The books keep their old rules for replay, and the readers of stored bytes stay. |

## Raising the constant was not enough

- **The mark.** Any entry raises a shard's format, but only `Upgrade` carries the random mark by which origins and blocks tell two old ledgers apart. A leader of such a shard now logs one first. `FirstReleaseOriginTest` no longer runs `ledger upgrade`, and still requires that unmarked disks are refused.
- **The time.** Format 7 takes its time from the first clocks that agree. That needed no code, but it now happens at the first start on data of format 6 or older, and not at a command. The runbook says to check the clocks before.
- **`CommandCheck`** also runs in a replay, and asked for the format to write in, which follows `OLDEST_LIVE`. A command that format 6 refused would have been applied by this build. It now asks for the entry's own format.
- **A fleet that is still at 6 or 7.** A new ledger node stays unready there, and a broker or bidder exits. Both name the way out.
- **Commit b3ad4fd6** calls itself format 8, so it is not refused. A ledger node could tell its leader by the missing revision, but its brokers and bidders can't be told. So such a fleet is stopped whole, as before.

## Samples

The samples of the earlier releases were made with throwaway scripts. `lab/samples/make.py` now makes both kinds from a built checkout.
The simulator's runs are kept only if replaying their entries gives the live books' bytes, since a restore cuts the log at a point that has to be inferred from its ledger time.
The scenarios for prices, models, gaps, late edits, long restores and the long win window gave no log that had wins, replayed whole and fitted in 900 KB. So models are only in the sample of data folders.

## What stays, though it looks old

The plain layout of notices and renewals is still written, since spools and bidders' links use it.

## Tried by another

A model that had not written the fix upgraded a bidding fleet of 76440c80 with its own fleet file: three ledger nodes, two shards, a broker, a profiles node and two bidders. Wins went to either bidder, up to 10 s late.
After each of 16 restarts, every ledger node took edits, a longer cap and an erasure. An old ledger node was rebuilt from an empty disk beside two new ones. A bidder, the profiles node and a ledger node went back and forward before `ledger upgrade`, which was refused while old nodes ran.
All three replicas had each of the 4,090 acknowledged wins once. Their win logs and histories had the same bytes while the fleet was mixed, after going back, and at format 9. No win was refused, and a full cap was never lifted.

Not tried: several regions, orders, and a fleet that had been restored at format 8.
