# An order's month showed its campaigns' budgets

**Found by** an independent tester, a model, with `money_month_ignores_group_budget`.

**How it showed.** An order had $10 a day and its member $1,000. For one day, the line by day had a budget of $10, and the line by month $1,000.

**Cause.** `SpendGroups` put a group's own budget only into lines by day, and the monthly totals kept only the campaigns'.

**Fix.** `OwnBudgets` replaces the campaigns' budgets day by day. A group forgets its budgets with the history, so a final month would have changed after 92 days. From format 8 each monthly total therefore keeps its order's and its advertiser's daily budgets, with a bit for each day, and what its campaigns had on those days (`GroupDays`).

**Rejected.** Keeping each day's charges for 25 months would about triple those totals, by estimate. Without them, an old month's `limit` is the greater of its budget and its charges, which is less than its days' sum if a budget was cut below what its day had spent.

**Tests.** `FinanceTest.aGroupsMonthSumsTheBudgetsOfItsDaysHoweverOld` failed first.

**Cost.** Such totals grow in format 8, and these reports count twice the heap for a line. Days that became final before the upgrade show their campaigns' budgets once their month has begun to expire.
