# Who may raise the format, and what an old node does

## The problem

[Records](evolving-formats.md) let two builds read each other, but something has to say when the newer one may store its
fields and apply its rules. Once it does, an old ledger node can't follow the log, and an old broker or bidder would drop
fields that now matter.

## Raising it

**By itself, once all nodes are new** (not built) saves the operator a step, but takes away the way back at the moment when
the new build has had the least use. So it is a command, `ledger upgrade`.

**Reporting formats through the log** (not built) would let the books refuse the entry themselves. But 600 bidders would be
writing to the log for something that is asked once a release, and it would still miss a node that is down. Status frames
already carry a report from each node every second, so the report gained one number.

A ledger node that has just restarted has heard no reports, and that is the usual state of the last node in a roll. So the
node that takes the command asks every member what it hears, and refuses if one is silent. A broker or bidder that no
member hears does not block the upgrade, or a dead machine would block it for ever. It stops at its first reply instead.

## Before that first reply

We thought that stopping at the first reply was enough. Reading the notice path showed that it is not: a bidder takes
notices and forwards its spool before it has any reply, and a broker relays them. Making notices wait for a reply (not built)
would delay wins after every restart, to guard against a rare case. Instead a field that must not be dropped raises the
version at the start of its token or message. Links and spools already refused such bytes and lost nothing. Tokens did not:
the old bidder called one forged, and answered 403, which no exchange repeats. It now checks the signature first, and
answers 503.

## Testing with a build that does not exist

The plan was to add one field each to a message, a token, a command and a page, in edited copies of the sources. That would
have tested four layouts of several dozen. One edit to `WireWriter.record` adds a field to every record instead, and one to the
reader fails if anything else is left over. So the test also covers layouts that are added later.

`Format.NEWEST` is a compile-time constant, so the test has to recompile every class that names it.

Its first run found that a write which the leader refuses got 500, not the reason. That is the very answer that a user
would get for a new campaign field before the upgrade.

## Released data

Each released build ran a cluster of three ledger nodes and two shards over three days of shifted clocks, with 64 campaigns
in four time zones and about 230 wins. It was killed with eight bids open and eight wins in the spool, and with one replica's
last snapshot 700 to 970 entries behind the others'. This build then gave the same campaigns, spend, wins and budget changes on
every replica, charged the 16 wins once and in their window, resumed three old cursors, and stored identical win logs and
histories. The old backup restored likewise.

One difference looked like a fault: 181 rows had other cursors than before. A cursor holds a position in every shard, and
the forwarded wins had moved the first shard's end. The old cursors still resumed at the right rows.

## Testing against the real release

`NextVersion` shows that the formats can grow. It can't show that this build kept to them, since both of its sides come from today's source. So two more tests use commit 346d2d1 itself.

**Its logs.** A rule that forgets to wait for format 4 would split the replicas of a fleet in mid-upgrade. The simulator's runs seldom have a zone edit across the date line, a
restore over a midnight or a late write-off followed by a grant, so six seeded random stories were added to three of them, all applied by the release's own jars. Each log ends with a
snapshot, which holds the final books to the release's too. As a check of the test, the one-line fix for days that share their money was applied with no gate, and 8 of the 26 cases failed.

**Its fleet.** `RollingRestartTest` builds the release from git's history, has it make the cluster, and rolls that under load. Nothing is committed but the hash. After each restart
it pauses a campaign at one of the ledger nodes, because an edit's hold crosses versions too and steady bidding does not use it.
