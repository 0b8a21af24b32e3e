# A failed command stopped every shard

**Found by** an independent tester, which was a model.

**How it showed.** By reading the docs against the promises: a command that fails halfway should stop only its own shard.

**Cause.** The shard turned the fleet's stop switch, and shards now copy that from each other.

**Fix.** A shard has a switch of its own, numbered like the others but never copied. A start of the fleet ends the stops that it read there, unless it is the repeat of a start that was made.

**Test.** `AbsurdEntryTest.aCommandThatFailsHalfwayStopsBiddingAndNotTheLedger` and `StopSwitchTest.aShardThatStopsItselfStopsNoOtherUntilANewStart`.

**Cost.** A new scope of switch in format 6. Such a start takes a read and one more commit.
