# Bug 56: with 64 shards an unready broker was `unknown`, and a 405 named no cause

**Found by** an independent tester, which was a model, with `outside_broker_report_dropped` and `wire_405_without_cause`.

**The report.** A receiver drops a report with a text of over 300 characters, to keep a peer from filling its frames. A broker's list of 64 shards has 319, and a bidder's would too. Every node now shortens its own reasons.
The receiver's rule stays. `StatusTest.aNodesOwnLongReasonIsShortenedAndItsReportKept` failed first.

**The 405** built its own headers, and lacked `Tamberlane-Error`. The script is its test.

**Cost.** None.
