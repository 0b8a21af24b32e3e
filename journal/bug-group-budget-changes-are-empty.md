# `/v1/budget-changes` said that an order's budget had never changed

State: Fixed.

**Found by** two independent testers, models, as a lead.

**How it showed.** `?campaign=orders/ID` got 200 and no lines, even for an order that does not exist.

**Cause.** The route shares its look-up with `/v1/changes`, which lists groups in a second step.

**Fix.** It answers 400, and names the route that has them.

**Test.** A line in the admin API's `GroupsTest`, which failed first.

**Cost.** A program that asked this route about a group gets 400 in place of an empty list.

**Two leads that are no bugs.** `spend reconcile` lists a fully credited charge that the log lacks, as it promises to list each win that one side lacks. An agreed price of 1.100000023841858 is bid as 1.11 under a step of a cent, since 1.10 is under the stated floor.
