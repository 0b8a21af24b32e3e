# A replica stops at a revision that it does not know

## The problem

Rules will change again within format 9, each under a higher `Format.REVISION`. A replica took any revision from a step or a snapshot, stored it, and went on by the rules that it had.
Beside a later leader it would have come to other books and another win log, with no error. Only the docs forbade that, and a build that is out can't be given the check afterwards.
It was known from reading. `AbsurdEntryTest` then showed that both the entry and the snapshot were taken.

## Options

| Option | Verdict |
|---|---|
| Leave it to the docs | The first choice, since stopping is an outage. But books that differ are a wrong answer, and an outage only costs time |
| Refuse the link to a node of another revision | It needs a new field, and misses a node that goes back to an earlier build on its own disk, or restores a later backup. Not built |
| A format for each change | It would roll as any upgrade does, but each needs a `ledger upgrade` and its own samples. Not built |
| **Refuse it where the step or the snapshot is decoded** | Chosen. It is the path that a later format takes, so no command of that entry is applied and the folder is not set aside as damaged |

The step is the exact place to stop, provided that a later build holds back everything new until its step has been applied. The docs had said that a later tag needs no revision.
That is true of a later build that reads old bytes, and false of an earlier replica that passes over the tag, so the docs now say otherwise.

A follower that could not read its leader's snapshot already stopped, but its last line said only "Raft stopped, because of an error logged above". It now gives the cause.

## What is not solved

A leader names its own revision at once. So in a roll between revisions, the first later leader stops every earlier replica of that shard, and if those are a majority, the shard waits until they are switched.
A later build can avoid that by itself: it can name the revision in force until all members have said that they know the next. A member that says nothing has revision 1.
The last release has no such check, so a later rule must also wait for format 9, at which that release stops.

## On real processes

Two of three ledger nodes ran a build with `REVISION = 2`. The third exited at their first step with "the shard's revision 2 is unknown; this version reads up to 1, so run a later one", and again at its next start.
The later build then started on that folder and listed all 10 wins. The earlier one refused the snapshot that it wrote, and a backup, with the same words.
A snapshot that a leader sends was tried only in `ReplicaTest`.
