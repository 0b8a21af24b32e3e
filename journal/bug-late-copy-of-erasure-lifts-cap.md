# An erasure that is handed in late lifts the caps of later wins

Found by an independent tester, a model. State: Open. It is a regression, as 996f03a2 passes.

**Promise.** U40 and U16: wins after an erasure count against caps.

**How it showed.** In `users_late_copy_of_erasure_lifts_cap`, only one profiles node has an erasure that the backup lacks. It is down at the restore, and is unlisted, as the manual advises. The user then wins under a cap of one. Once the node was listed and started again, that user got 39 of 40 bids. If it stayed listed, the user got none.

**Cause.** With the node unlisted, no batch says that it may lack erasures, so `Feeder.wasLevel` is true. `Changes` then takes the old erasure to follow every stored win, and drops them all, whatever their dates.

**Relatives.** By reading, a rebuild counts the win again, so regions can disagree.

**Suggested fix.** Let an erasure that was handed in drop wins by date alone.
