# A removed member can't be added at its new address

State: Fixed.

**Found by** an independent tester, a model.

**Promise.** `ledger add` gives a listed node on an empty disk its vote, with no other restart.

**How it showed.** One of three members was lost, and got a new address in the fleet file. The operator removed it, started it there, and added it. That failed with "can't reach east-ledger-3. Start that node", though it ran. The ledger stayed at two members. After an unrelated edit of the fleet file, the same command passed.

**Cause.** `Roster.follow` keeps a member's old address, and runs only when the fleet file changes. Nothing runs it again when the name stops being a member.

**Fix.** Each replica takes up a removed member's listed address within a second.

**Script.** `ops_removed_member_keeps_old_address`.

**Cost.** None known.
