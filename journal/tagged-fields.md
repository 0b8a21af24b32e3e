# New fields have a number and a length

## The problem

Up to format 8 a field was known only by its position, and a reader asked `more()` whether any bytes were left. That has two faults.
A field that is written only when it is set lets the next one be read in its place, and [about 50 could be misread so](bug-unset-fields-misread.md).
And two changes that each append to one record merge without a conflict into bytes that neither reads. When eight authors last changed formats at once, [fixes for 18 bugs were withdrawn](withheld-fixes.md).
Format 9 was again to be written by eight authors, and later to gain fields in three more steps.

## Options

None but the chosen one was built, so there are no measurements to compare.

| Option | Verdict |
|---|---|
| Go on by position, with one reviewer for all | It is what failed. Each step would also need a format of its own, since format 9's reader could not tell which step wrote a record. |
| Protobuf or SBE for everything | Every stored layout would need a converter, while the old readers stay. Protobuf also promises no canonical bytes, and replicas must store the same. |
| A plain number and length after the positional fields, which must then all be written | It was the first plan. It is safe only if nobody forgets a field. Results leave out an absent position to this day, and rows and monthly totals would have had to change their bytes at the upgrade, though they are packed before their format is known. |
| **A number that is padded to two bytes, then a length** | Chosen. Every older field starts with a varint, and no writer pads one, so `0x80 \| n, 0x00` can't be the start of any. `more()` is false there, whatever was left out before it. |

A set field costs three bytes and its value, which is one more than in the first plan. An absent one costs nothing, so data that uses no new field keeps format 8's bytes.

## Making misuse fail early

- A `Tag` holds the number, the absent value, the writer and the reader, so the two sides can't disagree. We considered an enum whose ordinal is the number. But a careless merge reorders an enum without any test failing.
- The writer checks that numbers rise and that no other field follows them, and does so for absent values too. Otherwise a clash would show only in the rare test that sets both.
- A reader looks a tag up without moving, so it may ask in any order. It throws if positional fields are left unread.
- `SnapshotLayout` had 14 pairs of branches that had to match. A new part is one line in `TAGGED_PARTS`. Later parts' pages come last, so an older reader just stops before them.

Campaigns keep their own numbered fields, which have no length. A bidder that passed over an unknown rule of targeting would bid where it must not, so refusing is right there.
Their numbers moved into the enum `AddedField`, with each one's format, by which `CommandCheck` refuses a field before the upgrade with no further code.

## What nearly went wrong

`WireWriter.forRows` meant "fill unset fields from format 9 on", and the monthly totals were packed in the newest format. Merely raising `NEWEST` would have changed their bytes in a shard at format 8, beside replicas of the last release. Rows now never fill.

## What is not solved

A build of format 8 does not know the padding, so a record that it reads must still have all its positional fields. `AppendedFieldTest` checks that for all that the simulator encodes.
Nothing stops an author from storing a value in replicated state before the upgrade. Only `RollingRestartTest` would show that, and only if its load sets the field.
Ledger nodes of two revisions of one format can't run together for long: [the earlier ones stop](later-revisions.md) once a later one leads.
