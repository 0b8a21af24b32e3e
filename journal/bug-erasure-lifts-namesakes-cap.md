# An erasure lifts the cap of a namesake

State: Fixed.

Found by an independent tester, a model. It is a regression of c55f993e, as b3ad4fd6 passes.

**Promise.** R36, U16 and U18: each win counts, from the time of its notice. docs/privacy.md: another user whose id differs in letter case is not taken for new.

**How it showed.** `users_erasure_lifts_namesakes_cap` has two parts.

| Before the erasure | Erased | Then |
|---|---|---|
| A win for the `eids` ids X and `kx7qa` | `Kx7Qa` | X alone gets 39 of 40 bids past a cap of one, and a rebuild does not mend it. |
| A bid for the `buyeruid` `mx7qa`, under a cap of one in 10 s | `Mx7Qa` | The bid is billed 8 s later, and 3 s after that the user gets 40 of 40 bids. |

**Cause.** `ErasureRoute` erases the other letter cases in full, and `User.addNamesake` makes up for it with a doubt. But `Changes.followLinks` and `UserFeed` take the win from X too, which is not doubted. And the erasure covers wins by the time of their bids, while the doubt ends one `per` after the erasure.

**Relatives.** The namesake also loses its place in every targeted list (U28, U33), now in capitals too. If `bob` and then `BOB` are erased, the `buyeruid` `bob` counts as a namesake, and gets no capped bid for a whole `per`.

**Fix.** That part of c55f993e is undone, with its doubt. Sparing links and lengthening the doubt would still have deleted another user's wins and places in lists. `UsersTest.anErasureSparesTheIdThatDiffersInCase` is back, and failed first.

**Cost.** [The older bug](bug-erased-device-stays-listed.md) is open again.
