# A spent or ended order looked active

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** An order with a total of $2 and $9.72 charged was a green "active", over "Budget $1,500.00, Share of budget 0.6%".

**Cause.** The page showed the stored status. For a group with no daily budget, the API's `budget` is the sum of its members', as documented.

**Fix.** The page says "ended", "spent" or "spent for today", and the list says "ended". A group with no daily budget has no columns for one.

**Tests.** `ConsoleStatesTest.anOrderSaysThatItIsSpentOrEnded`, which failed first.

**Cost.** The end is judged by the browser's clock. A budget counts as spent within a cent, so one whose members all bid over $10 CPM can stop just short of that. The list reads no spend.
