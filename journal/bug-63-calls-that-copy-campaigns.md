# Small calls on large campaigns filled a ledger node's heap

**Found by** an independent tester, which was a model.

**How it showed.** With 2 GB of heap and campaigns of 420 KB or more, each of these ended a node: three racing imports of 13 KB, eight dry runs of a file of prices, and sixteen reads of `/v1/changes`.

**Cause.** Each call was limited by its own size, and its cost went by the size of the stored campaigns.

- A merged write that another had overtaken was answered with its whole campaign, in batches too, where nobody reads it. One answer came to 420 MB and was copied several times.
- A plan kept a copy of each campaign whose price changed.
- Each reader of changes unpacked two versions into JSON trees on its own thread, with no turn.

**Fix.** Only a single write is answered with its campaign. Results are neither logged nor stored with campaigns, so no format changes. A plan [keeps at most 32 MiB of copies](bug-62-a-file-fills-the-heap.md), a batch copies at most 2 MiB or one campaign, and about 24 MiB are in flight.
Comparisons of two versions take a reader's turn, and those over 1 MiB go one at a time, in dry runs too.

**Test.** `OrderedEditsTest.onlyASingleWriteThatWasOvertakenIsAnsweredWithItsCampaign`, `ImportHeapTest`, and `ChangesTest.changesOfHugeCampaignsAreComparedOneAtATime`.

**Cost.** New prices for large campaigns take more batches, and so more round trips. Pauses and budgets copy nothing, and keep their batches of 1,000. Reads of the changes of huge campaigns wait for each other.
