# Nothing refused a change of members before the upgrade

State: Fixed.

**Found by** a model, by reading the changelog, which only told the operator not to.

**Cause.** The check was for format 7. Nodes of that release can lose wins in a change of members, and may run until the shards are at format 8.

**Fix.** `ledger add`, `remove` and `replace` get 409 until then. The upgrade needs an answer from every member, so one that gives none may still be removed or replaced. A change that was begun may be finished.

**Test.** `ledger_members_change_before_upgrade`.

**Cost.** Taking out a frozen member before the upgrade takes 3 s more. A node that still runs the old release refuses nothing.
