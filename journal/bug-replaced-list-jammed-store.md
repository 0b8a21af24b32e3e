# Replacing a list stopped a region's caps for good

**Found by** an independent tester, which was a model.

**How it showed.** A list took 60% of a store. Its replacement got 200, the store filled, and 0 of 40 capped bids came after a minute.

**Cause.** The old list stayed in force until the new one was loaded, so the sweep could drop neither, and a full store took no wins.

**Fix.** `Room` holds back the pages that would pass nine tenths of the memory, and the wins go on. The list that such a page replaces goes out of force, and the sweep takes up to 16 steps with each batch until the page fits. The audience is unknown meanwhile, so it matches nobody and blocks everybody.

That weakened a promise, so the old list [now stays](bug-lists-compete-for-a-stores-room.md#a-replacement-took-the-old-list-out-of-force), and the new one waits.

**A wrong turn.** Zero stood for no waiting list, and is also the number of an expired one, whose audience would have become unknown. `CrowdedStoreTest` starts with such a list.

**Tests.** `CrowdedStoreTest`, and `users_replaced_list_jams_own_store`.

**Cost.** A list that never fits holds up later uploads in that region until it is deleted or the store grows.
