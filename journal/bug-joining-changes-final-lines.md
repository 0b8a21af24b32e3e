# An order's final spend changed afterwards

**Found by** two independent testers, which were models, with `money_joining_changes_final_lines`, `admin_joining_changes_final_lines` and `money_group_spend_final_too_soon`.

**How it showed.** Yesterday had two final lines by order, of $3 and $20. A campaign joined the order, and one line of $23 was left. And a group's own spend called yesterday final at $3, and showed $8 once a campaign had started further west.

**Cause.** Reports filed every day under the order that its campaign has now. And `GroupSpend` lacked the wait of `/v1/spend` until the date is over in every zone.

**Fix.** From format 8 a joining stores the earliest date that is still running on earth. Earlier days stay under no order in every report and in the monthly totals, which all ask `OrderOfDays`. They still count in the order's budgets and `total_charged`. `GroupSpend` waits for the same date.

The testers suggested the campaign's first day that is not final. That is too early: its day can be open, under a long billing window, when the order's line for that date is already final.

**Tests.** `FinanceTest.aJoiningChangesNoFinalLine` and `anAdvertisersOwnSpendIsNotFinalWhileTheDateLastsAnywhere`.

**Cost.** A joined campaign's page has one more number. A joining from before the upgrade has no date, so all its days stay under the order, as they were last shown.
