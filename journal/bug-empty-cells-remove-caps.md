# Empty cells in an import removed caps, seats, names and labels

**Found by** an independent tester, which was a model, on real processes: `admin_empty_cells_remove_caps`.

**How it showed.** A sheet lowered a budget and left five other cells empty. All five settings went, and a capped user got 20 bids in 20 requests. An empty `order` made a pause fail.

**Cause.** Six newer columns were marked as ones whose empty cell means none. The manual lists such columns, and has none of the six.

**Fix.** Their empty cells are as if absent. `[]` removes caps or labels, and `null` seats.

**Tests.** `EmptyCellsTest` tries every exported column that is not on the manual's list, so a new column is tried too. Six failed first. The script passes.
`GroupsTest.ordersNamesAndLabelsSurviveASpreadsheet` had asserted the bug for `name`, and now asserts that the name stays.

**Cost.** A sheet can remove a name only with `--replace`. JSON still can.
