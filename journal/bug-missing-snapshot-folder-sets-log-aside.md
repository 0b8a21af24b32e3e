# A disk that was copied without its empty folders lost its log

State: Fixed.

**Found by** `ReleasedDataTest`, whose zip of b3ad4fd6's data had no snapshot, and so no folder `sm`.

**How it showed.** Every replica was "waiting for its peers", and had "heard from []".

**Cause.** `ShardMachine.initialize` syncs the folder of snapshots, and failed as there was none. Each node took its whole log for damaged and set it aside, so none was left to testify.

**Wrong guess.** We blamed the new Raft ports, and `Roster.follow` for keeping a stored address. `GuardedTransport` takes the listed addresses before Ratis starts, so that was never so. The test's logging was off, and its first line named the cause.

**Fix.** The folder is made again if the log begins with entry 0, and so needs no snapshot. The sample data was written again by b3ad4fd6, with snapshots and a boot id of its own.

**Test.** `ReplicaTest.disksThatWereCopiedWithoutEmptyFoldersOpenAtNewAddresses`, which failed without the fix. It changes every port too.

**Cost.** None.
