# A sibling's win drops the wins that a later cap should count

**Found by** an independent tester, a model.

**Promise.** A cap that a campaign's order or advertiser gets later counts its capped wins too, up to 100 for each user (`docs/users.md`, U19, R36).

**How it showed.** A user filled a campaign's cap of 20 a day, and then saw one ad of a sibling with a cap of 3. The cap of 20 was set on the advertiser, and then taken off the campaign. With 21 wins, the user got 40 bids in 40 requests. Without the sibling's win, the user had 20 wins and got none. The script is `users_sibling_win_trims_later_cap`.

**Cause.** `Counters.of` sizes the counter of an order or advertiser with no cap by the winning campaign's own caps, which gives 16 for the sibling. `Changes.applyTo` then trims that shared key to the size that came last in the batch, so the advertiser keeps 16 of 21 wins.

**Relatives.** From reading: ten campaigns with caps of 3 leave their advertiser 16 of 30 wins. `mostByKey` is for the whole batch, so another user's win can set the size. This is what is left of [the moved cap](bug-moved-cap-forgets-wins.md).

**Fix.** A counter with no cap always keeps 100 wins, and a batch trims a key to the largest size that it names.

**Tests.** The script, and `CountersTest`, which had asserted the old size.

**Cost.** A busy user has up to 100 entries for each order and advertiser, where it had as few as 16.
