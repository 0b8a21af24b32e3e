# A rebuild brings back an erased win, if its bidder's clock was a second ahead

**Found by** an independent tester, a model.

**Promise.** An erasure ends the counts of all earlier bids, and no rebuild brings an erased record back (`docs/privacy.md`, U38, U39). Caps go by the ledger's time, whatever a bidder's clock shows (`docs/users.md`).

**How it showed.** A bidder's clock was 1 s ahead. Five users were each erased 0.3 s after a win's 204. All five got bids again, so the erasures had worked. After a restart of the profiles node, all five were capped by their erased wins. With a right clock none was. The script is `users_rebuild_revives_erased_win`.

**Cause.** `ClockCorrection` leaves a clock uncorrected while it is up to 1.5 s ahead. `ErasureRoute` allows only for a bidder that is behind, so the bid is dated after its erasure. A level store drops the win by the feed's order, but a rebuild goes by `Erasures.coversWin`, which compares the dates.

**Relatives.** From reading: such a bid's win also counts if its notice comes after the erasure, or if the store was not level. The bid must precede the erasure by less than the clock's lead.

**Fix.** An erasure is dated 1.5 s further ahead, and is answered once that time has passed. The script is the test.

Dating a win by its place in the log would need no wait. But it would miss a notice that comes after the erasure, and drift could move a later win before it.

**Cost.** An erasure takes about 1.8 s, where it took 0.3.
