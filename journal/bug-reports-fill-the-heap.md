# Reports ran ledger nodes out of memory

**Found by** an independent tester, which was a model, on real processes: `stress_spend_report_kills_ledger`, `stress_group_spend_reads_kill_node` and `stress_order_changes_kill_node`.

**How it showed.** One report of 30,000 advertisers and 90 days ended all three nodes, as the command asks the others when one is slow. 256 reads of a large advertiser's spend ended one, and so did 16 downloads of an order's changes.

**Cause.** Each kept all that it read until its end, in a lane that counts no heap.

**Fix.**

- A grouped report holds 125,000 lines, or one day if that has more. When it is full it drops its latest day, and a later pass over the campaigns starts there. No day is split between passes, or a campaign that joined an order meanwhile could count twice. A limit on lines was rejected, since the manual allows 200,000 groups and 92 days.
- It reserves that heap among the downloads, as the invoice report now does. It takes a whole window at once, so that reports which start together don't each hold a part and wait.
- A group's spend is summed as it is read, and one of over 200 members is a large read. So are a model's rows, which has no test.
- A group's changes are read one at a time, and so are the groups.

**Tests.** Three cases of `ReportHeapTest` failed first: a stalled report held 251 MB, and an order's changes 75 MB. The fourth compares a report of several passes with shorter ones. All three scripts pass, and the first gets its 2,700,001 lines from nodes with 512 MB.

**Cost.** A long report reads the campaigns once for each pass. Four large reports run at once, and others wait up to 10 s for a 503. Of 256 simultaneous reads of 40,000 members, 60 were answered and 196 got 503.
