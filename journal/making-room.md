# Splitting the files that every change met in

## The problem

A review of 3ed93135 counted the edits to each file since 8187283: `ShardState` had 19, `Format` 18 and `Message` 14. Eight changes were about to start at once, and each needed a new command or message. A new message took edits in four places (`Message`, two switches in `Wire`, and `Parts`), and a new command in four more.

## Options

| Option | What a new field or type costs | Verdict |
|---|---|---|
| Leave the records where they are, and split only the codecs | Still two files for a field, and `Message` stays contested | No |
| One file for each record | 18 messages and 19 commands, most under ten lines | Too scattered to read a protocol |
| A sealed interface for each family, whose records write and read themselves | One record for a field; one record and two lines of an enum for a type | Chosen |
| Protobuf for new records | A second codec beside ours, since old data needs ours for good | Not tried |

Messages have four families and commands six. `ShardState` hands four of those to handlers, and keeps the two that only delegate. `Parts` is gone, since each value writes itself.
`SnapshotLayout` was not split. Its order is the format, and one list shows that order better than four would.

The rename touched 247 files, so a script made it, in the first ten minutes, before the other changes had many edits. It met three conflicts. We expected the compiler to find every mistake, and it missed one: a mutant's replacement named `Command.NO_KEY` in a file that no longer imports `Command`, which only the mutants' own test showed, ten minutes later.

## The same books

`ReleasedLogTest` replays logs of five earlier builds and compares the win log byte for byte. We added 14 simulated logs of 3ed93135 and the data folders of a real cluster of it, both written by that commit's own classes, so that format 6 has a witness before its rules are touched.

## Cycles

The review counted 24 pairs of packages that import each other. Nearly all came from one of two habits: a module's root held both its wiring and the types that its parts share, or a codec sat apart from the values that it writes. Moving those classes ended them, and `LayersTest` keeps it so.

We first moved `AdminApi` down into a package of its own, which would have made a dozen members public for its tests. Moving the five shared types down instead needed two.

ArchUnit found two impurities in modules that the docs call pure: `SweepsTrial` starts a thread and reads a clock, and `KeySet` draws a seed. Neither changes a result, and the test names them. It also found that the audit's central counter uses the product's `Plan`. Readers of stored records still import `books.released`, and the test allows that.

## What the splits cost

They removed no logic, and the product grew with them, mostly by imports and the two methods that each record now has. We had guessed that they would be neutral.

## The places that format 7 keeps free

Records grow at their end, and an absent field means what the last release did, so no bytes need reserving. What has to be agreed is the order in which later work appends, and which additions an old node must not drop.

| For | Where it goes | May an older node drop it? |
|---|---|---|
| A bid's class of billing window | After `SOURCE` in `BidField`; in the account's key, so at the end of `Report`, `Grant`, `Claim` and `Allotment` | No, so such a token starts with format 7 |
| The rate and currency of a bid | Next in `BidField`, and a bit in `WinRows` | No |
| A user's keyed hash | Next in `BidField`, and a bit in `WinRows` | No |
| The paced price | At the end of `Listing` | Yes, it then bids the ceiling |
| A campaign's order, caps, modifiers, model, seats, name and labels | `ByteSink.putAdded`, at the end of its group | It refuses the campaign |
| Advertisers and orders | A family of commands, last in `CommandType`, and a kind of page that goes last | They are logged only at format 7 |
| Rates, models and audiences | The same | The same |

We first gave `Format` a constant for each design before it was built. Three of the eight went unused, as the designs changed: ledger time needed no new field, the links need no credit, and the pacer's delays are not replicated. So later constants are added with their rules.
