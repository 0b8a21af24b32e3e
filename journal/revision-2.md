# No node of revision 1 takes part in revision 2

## The problem

Format 9 at revision 1 is stored by users of commit e0de861b, and fees add fields and rules to it. A node that does not know fees must never bid for a campaign that has them, or charge one, since it would count the media price alone and overspend.
[An earlier replica stops](later-revisions.md) at revision 2. But brokers and bidders of e0de861b never learn a revision, and a build that is out can't be given a check.

## Options

| Option | Verdict |
|---|---|
| Format 10 | It is one constant, and `ledger upgrade` would let a fleet of e0de861b roll. It was built and committed first (86409228), and taken back before any release, since this release is to have one new format |
| Name the revision when a link opens, and refuse the others | Links have no greeting, so nothing tells e0de861b from 76440c80, which must roll. It also leaves an old bidder free to take a notice and spool it without its fees. Not built |
| **Start the ledger's terms, and any token or message that has fees, with 92** | Chosen. That is ten times the format plus the revision, and still one byte. Every earlier build takes it for a later format. So its broker or bidder exits at its first reply, answers such a token with 503, and leaves such a spool on disk |

The terms say 92 only at format 9, so a fleet of 76440c80 rolls as before, and gets fees with `ledger upgrade`.

## What it costs

A fleet of e0de861b can't roll: its nodes exit once a later ledger node leads. Their message speaks of "format 92", and says to run a later version.
A broker or bidder of 76440c80 that starts after the upgrade says the same. `RollingRestartTest` had expected "format 9" of those, and failed until it was given the new number.
