# Lists still compete for a store's room

These two bugs are open. An independent tester, which was a model, found them in [the fix that keeps room for wins](bug-additions-filled-stores.md). Each stops campaigns, and neither lifts a block or a cap.

**Many audiences take all the shares.** A share is an audience's, and a limited token can make any number. With 18 it took a store to nine tenths. The replacement of a block list of 1,000 ids then took the old list out of force and never fitted, so its campaign stopped with a tenth of the store free (`users_many_audiences_take_others_room`). By reading, each new feeder also starts the shares again. A fix needs a share for each advertiser, which the catalog does not name, and room that only uploads may take.

**A rebuild drops members that fitted.** A live audience took 66% of a store, and an uploaded list then 20%. A rebuild loads the pages beside the first rows, so the same additions met the limit of four fifths, and the campaign that blocks them stopped (`users_restart_drops_members_that_fitted`). Letting a rebuild take additions up to nine tenths was weighed and dropped, since an old flood would then take the room of the quiet lists that follow it in the log.

That script's first control failed too, with 74% and 2%. By reading, `Room` counts 128 bytes for a member that takes 80, and drops by that count, while a rebuild's batch has 32,768 of them. So a rebuild can drop members up to 1.5 MB below the limit, which is a tenth of that small store.
