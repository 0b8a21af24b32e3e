# An erasure missed the wins of an exchange that no longer had `uses_user_id`

State: Fixed. It was found by reading, when the setting was built.

**Cause.** A win under `user.id` is filed under its hash mixed with the exchange's name. The call that erases named that hash only for the exchanges that had the setting at that moment, in that ledger node's fleet file. So the wins stayed in the stores, came back in a rebuild, and would have counted again with the setting.

| Option | |
|---|---|
| Name the hash for every exchange | One line. But erasures are kept for good, at about 140 bytes of each ledger node's heap and a profile in each store. With 20 exchanges, 100,000 erased UUIDs would take 560 MB, and not 28. This is calculated |
| Remember which exchanges ever had the setting | A new replicated rule |
| **Work the hashes out where they are needed** | Built. Nothing more is kept, and no format changes |

**Fix.** The mix can be undone, and each row of the win log names its exchange. So the feed tries each win's id both as it is and unmixed, against the erasures. A profiles node mixes each erased id with every exchange of its fleet file, and drops the wins that it finds there. `SecondFeedTest` failed first, and `FeederFaultsTest` has the store's half.

**Cost.** A second look-up for each fed win, and one read of the store for each erasure and exchange. Neither was timed.

**Left open.** If the exchange has left the fleet file, a store keeps those wins until they age or it is rebuilt. No request can reach them.
