# A user's second id escapes a cap

State: Fixed, but for what is left below.

**Found by** a reader, a model. `users_second_id_escapes_cap` showed it.

**How it showed.** After a win for several ids of one `eids` source, the last of them alone got 40 of 40 bids past a cap of one, and its erasure left the win. A hex `buyeruid` in mixed case passed its cap and its block in another case.

**Cause.** A bid named one hash. A hex id was filed as it was sent, and is sought only so, in lower case and in capitals.

**Fix.** From format 8 a token, a notice and a win's row have up to three more hashes. The win is filed under each, with a link to the others, and a bidder counts equal entries once. An erasure follows those links in a store, and the ledger feeds no win of which any id is erased. A request with over four ids passes no cap, since its win could not be counted for all.
Hex ids are filed in lower case, which every spelling already sought and erased. No stored hash is lost.

**Tests.** Four of the script's five parts failed before. The new cases in `LookUpsTest`, `ChangesTest`, `UserHasherTest`, `TokensTest` and `PackedMessagesTest` need the new code.

**Cost.** About 13 characters of a billing URL for each further id, and a profile of its own with one more entry for each other id. A notice has three more numbers in memory. The speed was not measured.

**Left open.** Wins and lists from before the upgrade stay filed as they were. A node that dies in the middle of a cluster's batch can erase one id, and leave the win under the other until it runs out.
