# Features and speed work that were never released

[unreleased-features.patch](unreleased-features.patch) applies to 996f03a2. It is all the work that was meant to be 0.3.0, and that never passed CI. It has its own journal entries.

It mixes three things, which could not be parted by commit, since only its last state survived.

| Part | What became of it |
|---|---|
| Fixes of wrong answers: unpinned keys, deep discounts, groups' write-offs, long windows after a restore, foreign rounding, false witnesses, ids from spreadsheets | Carried over by hand, each with a `bug-` entry of its own |
| Features: groups in bulk, groups' plans, spend totals, a second profiles node, `soak`, a quickstart | Left out |
| Speed work and tidying: reading requests, the pacer's tables, the packages of `books` | Left out. The readers and most of the loop were [ported later](leaner-wire.md) |

**Don't apply it as it is.** It changes what format 7 stores and how its entries replay, and format 7 is released. Carrying the fixes over showed three ways in which that does harm: a field in the middle of a message, a field in the middle of a snapshot's record, and a token whose missing rate was read as dollars.

## Faults that it saw and did not fix

They were seen on its build, and have not been tried on this one unless the README lists a test.

| Fault | What is known |
|---|---|
| An edit that uses a new feature gets 503 "damaged log entry", and not 409, while a 0.2 node leads | The old leader can't read the command. `BlockingEdit.submit` should ask `CommandCheck` first |
| With every feature at 1.2 M requests a second, 7% were shed before a region's loss and 22% after, with gaps of 0.86 s | Probably too few bidders for uneven hosts. No-bids for want of a profile rose to 5%, which was not traced |
| A soak beside other load had 83 gaps of up to 2 s, and one late return of money | It passed on processors of its own |
| Two reports take 4 to 10 s at 400,000 campaigns | They read the win log |
| `RollingRestartTest.toTheNextVersion` builds a release that can't read its own optional last fields | Links close about a thousand times in a run, so it can fail under load |
| `bench --protobuf` compares with the wrong floor | |
| `cluster up` claims its ports only until it exits | Another job can take them while a script has stopped all its nodes |
| Capped bids paused a second time, 3 s after a frozen Valkey master was replaced | Not traced |
