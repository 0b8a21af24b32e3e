# A first or widened cap misses older wins

**Found by** a reader of the manual, a model. `users_widened_cap_misses_wins` shows it.

**Cause.** A profile keeps what the caps of the day need, with some room: twice `impressions`, and a day at least. Nothing feeds it the older wins when a cap grows, or when a campaign joins an order.

**A first cap** can't count earlier wins at all. Their bids name no user, since a fleet keeps nothing of users for uncapped campaigns.

| Weighed on paper | Why it was not done |
|---|---|
| Keep 1,000 wins for 30 days under every cap | A store under daily caps would grow up to thirtyfold. |
| Count the cap as full where wins were dropped, as a full profile does | A raised cap would go on refusing users who are far below it. It also misses wins that ran out by age. |
| Feed the win log again when a cap grows | It is the right fix. But it needs a second position in the log, and a seal that says which caps are whole, or every capped campaign stops for each such edit. |

**State.** Open.
