# One wrong file killed a majority of the ledger

**Found by** an independent tester, which was a model.

**How it showed.** A dry run of a 126 MiB CSV file, whose lists lacked quotation marks, ran a node with 2 GB out of heap. The command took the node for down and sent the file to the next, which died too.

**Cause.** Every cell was kept as a `String`, some 46 bytes for 2 of the file, while the lane reserved twice the file's size. Reading on found five more ways in which a file's size did not bound its cost.

| Way | Now |
|---|---|
| Short or empty cells | A row keeps only its headed cells, as UTF-8 in one array |
| One endless row | A row has at most 32 Mi characters, and asks its lane for heap as it grows |
| Sixteen cells of JSON, each within the limit of tokens | A row's cells share one limit |
| Rows or stored campaigns of megabytes, unpacked by four threads | Those over 1 MiB go one at a time on a node |
| A short row, such as a new price, copies its whole campaign | Past 32 MiB of copies, a plan keeps outlines and works each change out again when it commits. It then lets go of the old version |
| A thousand faults that each quote 50 KB, and a time cell that Unicode normalisation makes 18 times as long | Messages are cut to 1,000 characters, and a time has at most 64 |

A command that has sent over 64 KiB to a node, and gets no answer, now stops. One repeat would not do, since the second death is the majority of three. Small files still go on to the next node, because a cut must.

**What was rejected.** Making `PackedCampaign.withOutline` lazy would cover prices but not a new country, which encodes the whole offer again. A cap on a plan's size would refuse edits that users really make.

**Test.** `FileHeapTest`, `ImportHeapTest`, and `OtherNodesTest.aLargeFileGoesOnFromANodeThatRefusedButNotFromOneThatFellOver`.

**Cost.** Rows past the 32 MiB are worked out twice. A large import whose node dies while checking it must be run again.
