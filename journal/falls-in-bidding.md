# Auditing a fall in bids

**The problem.** In a failover at full size the bidders declined up to 31% of requests for 9 s, and the audit did not see it. A gap is an unbroken run of misses, and any bid ends it.

**Options.** We weighed these by argument.

| Option | Why not |
|---|---|
| Bids a second, against the seconds before | The load itself changes in a failover, and budgets run out. |
| The bidders' own counts of reasons | The audit shares nothing with the product. |
| The share of each single second | One gap of 0.24 s, which is allowed, is a quarter of a second. |
| **The share of the watched campaigns' requests that a region passes over in 5 s** | Chosen. Those campaigns must win what they want, so a miss needs no model of the traffic. |

The limit is a tenth, which is two allowed gaps. The run above averaged about 14%. The share before the first fault is subtracted, and fewer than 20 misses count as chance.
Counts are kept for each bidder, since one bidder may be excused while its region is not, and are added over all records.

**Checked** by eight stories in `DoctoredRecordsTest`. The records of 17 fault runs, made side by side on a busy machine, all gave 0.0%. We no longer have the record of the full-size run, so that it would fail is arithmetic.

**Limit.** A throttle under real overload is allowed, and fails this rule if a fault is on record too.
