# Wins and seals waited behind additions

**Found by** an independent tester, which was a model.

**How it showed.** A Redis stood still for 4 s during an import, and a capped campaign then made no bid for 31 s. Files at five ledger nodes stopped it for 39 s and 75 s with no fault, and a flood of pixels could too.

**Cause.** A store was sealed only when it had the whole win log, and additions are rows of that log. The pace of files only kept the gap small while the store was sealed, so it ended just when it was needed. Pixels have no pace.

**Fix.** The seal no longer depends on the pace. A built store takes at most 8,192 additions with a batch, those of the quietest lists first. `Backlog` notes the lists that were passed over, and the feeder reads the log again for them between seals. A list that is 3 s behind is marked as lacking members, which stops only the campaigns that block it. The store's progress names the backlog's first row, so any build that opens it goes on correctly. As the store stays sealed it keeps reporting, and the pace holds.

**What was tried.** A second row in the ledger's feed would have let an older ledger node, which ignores it, lose additions. So the feeder does it all, and the ledger only heeds a smaller batch size. Applying the second reading's wins and catalog would end a cap's growth too early, so it brings only additions, pages and erasures. Reading the backlog whenever the log's end had been reached could starve the seal, since each renewal then met more than a batch. It now waits until a renewal has worked.

**Tests.** `CrowdedStoreTest`. `users_additions_outrun_store_after_hiccup` has a gap of 5.7 s, with the stall of 4 s in it. `users_pixels_outrun_store` now sends cookies, so that its calls still add, and its store keeps its seal through 194,000 additions.

**Cost.** The ledger sends a backlog's rows twice. Twenty files at five nodes took 58 s and 64 s, against 53 s in one run before, on a few shared processors.

**A relative.** Four long files took every place of the lane for additions, so another advertiser's single id took 10 s or got 503. Files of up to 16 KiB now have a lane of their own, and take 0.1 s in `users_long_files_hold_up_others_additions`.
