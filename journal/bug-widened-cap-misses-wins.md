# A first or widened cap misses older wins

**Found by** a reader of the manual, a model. `users_widened_cap_misses_wins` showed it.

**Cause.** A profile keeps what the caps of the day need, with some room: twice `impressions`, and a day at least. Nothing feeds it the older wins when a cap grows, or when a campaign joins an order.

**A first cap** can't count earlier wins at all. Their bids name no user, since a fleet keeps nothing of users for uncapped campaigns.

**Fix, for `impressions`.** A profile that drops a win for their number marks the oldest that it keeps, as a full profile does. A cap that reaches back to that mark counts as full. The caps of the day are full by then anyway.

**Tests.** The script, which failed before, and `ChangesTest.aProfileSaysThatItHasDroppedWinsWhichAWiderCapWouldCount`.

**Cost.** After a raise past what is kept, a user who had more wins than that gets no bid for up to `per`, though the new cap may allow one.

**Fixed later** by [a second feed](second-feed.md): a `per` that grows past the time for which wins were kept, and a joining.

| Weighed on paper | Why it was not done |
|---|---|
| Keep 1,000 wins for 30 days under every cap | A store under daily caps would grow up to thirtyfold. |
| Rebuild the store at each such edit | Every capped campaign would stop, for hours in a large store. |
| Feed the win log again beside the usual feed | It is the right fix. But the books must note when a cap last grew, the store needs a second position in the log, and the seal must say which caps are whole. |
