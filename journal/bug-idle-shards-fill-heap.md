# An idle ledger with many shards filled its heap

**Found** by an independent tester, a model. A node with 8 shards and 256 MB ran out after 63,500 small entries in each. By calculation 64 idle shards fill the advised 2 GB in two hours, at all nodes together.

**Cause.** Ratis keeps the open segment and two closed ones on the heap, and closes a segment only at a size. 16 MB is 100,000 idle entries, at 401 bytes of heap each.

**Fix.** `SegmentLimit` closes a segment at 2,048 entries, so by calculation three take 2.5 MB. Past eight shards the size is also divided, to 2 MB at 64, which bounds large entries.

**Rejected.** A small size for all would have a busy shard open dozens of files a second, and leave too little in memory for a distant follower. Closing the segment from our own thread can lose the task, since an install of a snapshot clears Ratis's queue. So the limit is lowered for a moment, and Ratis's next append closes it.

**Tests.** `limits_many_shards_fill_ledger_heap`, and `SharedFaultTest.manySmallEntriesCloseASegment`.

**Cost.** An idle shard opens a new file every 200 s. Ratis still keeps an index of every entry that is not trimmed, which the snapshots hold in proportion to the books.
