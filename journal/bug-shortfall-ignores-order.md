# A campaign's forecast ignored its order

**Found by** an independent tester, a model, with `daily_shortfall_ignores_order`.

**How it showed.** A flight of $3,000 that could spend $900 before its order ended had no shortfall. A member of a spent order was told to bid higher.

**Cause.** `Shortfall` read only the campaign's own settings and money.

**Fix.** `GroupRoom` bounds the forecast by each group's flight and by what its budgets have left, and the causes `order` and `advertiser` name it. The pace is not judged while a group has not started or has no money for a bid. A member of a paused or ended group has no forecast, as a paused or ended campaign has none. The first draft of the tests gave those a shortfall, which would have filled the list of underspending campaigns with every finished order.

**Tests.** `ShortfallTest.aGroupBoundsTheForecast` and `nobodyIsToldToBidHigherWhileAnOrderIsInTheWay` failed first.

**Cost.** `/money` and the search for underspending read each group's members, as the funnel did. The bound counts whole days, and supposes that the other members spend no more.
