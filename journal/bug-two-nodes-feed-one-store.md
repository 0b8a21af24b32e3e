# Two profiles nodes undo each other's work in one store

**Found by** an independent tester, a model, which pointed a second fleet at the first one's Redis. The journal had admitted the same of two nodes in one region.

**How it showed.** The first fleet's campaign with a blocked audience stopped bidding, and both nodes said that they were ready.

**Cause.** The tokens refused a second writer only until it had opened the store again. Each node then found the other's epoch, and began a rebuild.

**Fix.** Before it opens the store, and before each batch, a node claims it for 10 s under its name and address. Any other is unready, and says who has it. A random name for each process would have made every restart wait. Safety still rests on the tokens.

**Test.** `LostKeysTest.aSecondFeederIsRefusedUntilTheFirstHasGone`, and the script `users_second_fleet_on_one_store`.

**Cost.** One more command for each batch. A node that replaces another under a new name or address waits up to 10 s.

That claim alone [let a second fleet in](bug-store-restart-admits-second-fleet.md).
