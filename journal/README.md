# The journal

Each entry tells of one design decision: the problem, what was tried, and why we chose as we did. Its figures are those of its time.
[Architecture](../docs/architecture.md) describes the product as it is, and [Benchmarks](../docs/benchmarks.md) has the current figures.

Where the last column names a later entry, read that one first.

## Money and leases

| Entry | Tells of | Replaced |
|---|---|---|
| [escrow-design](escrow-design.md) | Why money is leased at two levels, as running totals | |
| [central-counter](central-counter.md) | What the simple design, one counter in Valkey, would cost | |
| [slice-policy](slice-policy.md) | The first rules for where money waits | In part, by [standing-money](standing-money.md) |
| [standing-money](standing-money.md) | How many bids each bidder keeps ready | In part, by [flat-leases](flat-leases.md) |
| [flat-leases](flat-leases.md) | Leases that open with one message, on flat accounts | |
| [large-fleet](large-fleet.md) | What hundreds of bidders cost, and the bidder's one beat | In part, by [flat-leases](flat-leases.md) |
| [top-ups](top-ups.md) | Why a dry bidder does not ask for money within the deadline | |
| [quorum-permits](quorum-permits.md) | Permits from a majority of the replicas, with no leader | |
| [holds-on-arrival](holds-on-arrival.md) | How a cut takes hold within 2 s of reaching any node | |
| [overflow](overflow.md) | Sums that outgrow a `long` | |

## Pacing

| Entry | Tells of | Replaced |
|---|---|---|
| [even-pacing](even-pacing.md) | The plan, with its tail for lost bids | In part, by [plan-marks](plan-marks.md) |
| [plan-marks](plan-marks.md) | Pacing from only the books and the time | |
| [showing-delay](showing-delay.md) | Planning to the last moment at which a bid is allowed | |

## Notices and bills

| Entry | Tells of | Replaced |
|---|---|---|
| [notice-spool](notice-spool.md) | Keeping uncommitted wins on the bidder's disk | In part, by [pending-wins](pending-wins.md) |
| [pending-wins](pending-wins.md) | One set of wins that is offered to both the disk and the ledger | |
| [packed-notices](packed-notices.md) | Packing a notice once, and passing on its bytes | |
| [win-overload](win-overload.md) | The first answers to a ledger that falls behind | In part, by [claims](claims.md) and [notice-flow](notice-flow.md) |
| [notice-flow](notice-flow.md) | Windows at each step, and bidding less | In part, by [send-windows](send-windows.md) |
| [send-windows](send-windows.md) | Windows sized by time alone, for a starved ledger | |
| [claims](claims.md) | Keeping only the money that waiting wins could claim | |
| [wins-past-the-horizon](wins-past-the-horizon.md) | Recording a spooled win once, however late | In part, by [correctable-wins](correctable-wins.md) |
| [billed-amounts](billed-amounts.md) | Multipliers, zeros and ads that are shown later | |
| [late-bills](late-bills.md) | Counting late write-offs against budgets | In part, by [correctable-wins](correctable-wins.md) |
| [correctable-wins](correctable-wins.md) | Keeping a bid's money while its price can change | |
| [silent-exchanges](silent-exchanges.md) | Limiting an exchange whose notices stop | |

## The books

| Entry | Tells of | Replaced |
|---|---|---|
| [books](books.md) | One shard's state machine and its snapshots | In part, by [flat-books](flat-books.md) |
| [ledger-apply](ledger-apply.md) | Cheaper applying, and a smaller win log | In part, by [flat-books](flat-books.md) |
| [flat-books](flat-books.md) | Accounts as rows, and notices applied from their bytes | |
| [own-windows](own-windows.md) | Closing each period by its own win window | |
| [midnight](midnight.md) | Crossing midnight without a recall | |
| [wrong-clocks](wrong-clocks.md) | Surviving a majority of wrong clocks | |
| [time-zone-rules](time-zone-rules.md) | Where the rules of time zones come from | |
| [win-log](win-log.md) | A row for every win, the same on every replica | |
| [history-on-disk](history-on-disk.md) | Moving final days and changes out of the heap | |
| [epochs](epochs.md) | Telling restored books apart | |
| [agreed-settings](agreed-settings.md) | Settings that a majority decides | |

## Replication and nodes

| Entry | Tells of | Replaced |
|---|---|---|
| [consensus-library](consensus-library.md) | Why Apache Ratis | In part, by [ledger-wake-ups](ledger-wake-ups.md) |
| [start-up-gate](start-up-gate.md) | Surviving a disk that is empty or was rolled back | |
| [leader-failover](leader-failover.md) | Electing a new leader quickly | In part, by [quorum-permits](quorum-permits.md) |
| [first-entry](first-entry.md) | A founder that never became ready, and a lone replica's stale read | |
| [ledger-cpu](ledger-cpu.md) | What ledger nodes and brokers spend CPU on | In part, by [ledger-wake-ups](ledger-wake-ups.md) |
| [ledger-wake-ups](ledger-wake-ups.md) | Turns, our own Raft appender and the compiler's thresholds | |
| [node-links](node-links.md) | The TLS links between nodes | |
| [open-files](open-files.md) | Keeping every port below the limit on files | |
| [roles](roles.md) | What each role's certificate may do | |
| [fleet-file](fleet-file.md) | One fleet file, reloaded by polling | |
| [overwritten-signing-keys](overwritten-signing-keys.md) | Noticing a signing key that was overwritten | |
| [evolving-formats](evolving-formats.md) | Formats that can gain a field | |
| [rolling-upgrades](rolling-upgrades.md) | Who may raise the format, and what an old node does | |

## Serving requests

| Entry | Tells of | Replaced |
|---|---|---|
| [http-framing](http-framing.md) | Why the bidder frames HTTP itself | |
| [http2](http2.md) | Why there is no HTTP/2 | |
| [request-arrival-time](request-arrival-time.md) | Dating a request by its socket | In part, by [request-loop](request-loop.md) and [overload-rule](overload-rule.md) |
| [late-bids](late-bids.md) | A freeze between the last check and the write | In part, by [free-guard](free-guard.md) |
| [free-guard](free-guard.md) | A kernel guard that costs nothing for each send | |
| [socket-rounds](socket-rounds.md) | Reading, handling and answering sockets in rounds | In part, by [request-loop](request-loop.md) |
| [request-loop](request-loop.md) | Our own loop, so that no connection takes a win with it | |
| [turns-and-shedding](turns-and-shedding.md) | The earlier rules for naps and overload | By [turns-and-threads](turns-and-threads.md) and [overload-rule](overload-rule.md) |
| [turns-and-threads](turns-and-threads.md) | How long a turn lasts, and how many threads serve | |
| [overload-rule](overload-rule.md) | One rule for overload, and why bids fall with the excess | |
| [https-and-gzip](https-and-gzip.md) | The move to BoringSSL and libdeflate | In part, by [tls-records](tls-records.md) and [gzip](gzip.md) |
| [tls-records](tls-records.md) | Calling BoringSSL directly, and crowds of handshakes | |
| [gzip](gzip.md) | Bounding gunzip's work, and compressing answers | |
| [load-balancers](load-balancers.md) | Readiness, late bids and lost wins behind HAProxy and nginx | |
| [bidder-cpu](bidder-cpu.md) | Where a bidder's CPU went in the first releases | |
| [request-bounds](request-bounds.md) | Each stage of a request against the hardware's bound | |
| [bidder-collector](bidder-collector.md) | G1 against ZGC | |
| [bidder-start-up](bidder-start-up.md) | A bidder's memory and warm-up | |
| [miss-allowance](miss-allowance.md) | Why a fresh bidder was slow | |

## The auction

| Entry | Tells of | Replaced |
|---|---|---|
| [request-reader](request-reader.md) | Reading by learned phrases, and what to do in doubt | In part, by [reading-in-bulk](reading-in-bulk.md) |
| [reading-in-bulk](reading-in-bulk.md) | Reading JSON by vector masks | |
| [campaign-index](campaign-index.md) | Anchors, signatures and fingerprints | In part, by [flat-index](flat-index.md) and [campaign-rows](campaign-rows.md) |
| [flat-index](flat-index.md) | An index in layers, and the stall in bulk edits | In part, by [campaign-rows](campaign-rows.md) |
| [campaign-rows](campaign-rows.md) | Campaigns as rows, and what matching waits for | |
| [bounded-matching](bounded-matching.md) | Bounding the work of one request | In part, by [campaign-rows](campaign-rows.md) |
| [block-lists](block-lists.md) | Lists that block what was meant | |
| [unjudged-rules](unjudged-rules.md) | No bid under a rule that can't be judged | In part, by [category-tables](category-tables.md) |
| [category-tables](category-tables.md) | Categories in every taxonomy, and blocks that failed open | |
| [privacy-signals](privacy-signals.md) | Reading TCF and GPP strings | |

## Edits and the admin API

| Entry | Tells of | Replaced |
|---|---|---|
| [campaign-edits](campaign-edits.md) | Edits that are checked outside the state machine and merged inside it | |
| [cost-of-edits](cost-of-edits.md) | What an edit costs the ledger and the bidders | |
| [unconfirmed-cuts](unconfirmed-cuts.md) | A cut that is sent to a frozen node | |
| [admin-plain-http](admin-plain-http.md) | Admin tokens in clear | |
| [admin-speed](admin-speed.md) | Faster imports and exports | |
| [admin-limits](admin-limits.md) | Bounding each kind of call | |
| [spreadsheets](spreadsheets.md) | Reading what spreadsheets save | |
| [status-and-console](status-and-console.md) | The funnel, the fleet's status and the console | |

## Checking the promises

| Entry | Tells of | Replaced |
|---|---|---|
| [simulator](simulator.md) | The simulator, and what it took to make it fail | |
| [one-simulated-world](one-simulated-world.md) | One virtual fleet, with the real notice path | |
| [fault-runs](fault-runs.md) | Faults on real processes | |
| [auditing-from-outside](auditing-from-outside.md) | Judging the promises from the exchange's record | |
| [finding-gaps](finding-gaps.md) | Finding gaps in the bidding on a busy machine | |
| [independent-check](independent-check.md) | A second check, written from the docs alone | |

## Measuring

| Entry | Tells of | Replaced |
|---|---|---|
| [local-cluster](local-cluster.md) | Four regions on one machine | |
| [load-generator](load-generator.md) | The load generator and its record | |
| [benchmark-workload](benchmark-workload.md) | The default workload | |
| [field-workload](field-workload.md) | A second workload, with traffic in clumps | |
| [floor-and-wire](floor-and-wire.md) | The C floor, and measuring over HTTPS and gzip | |
| [full-size-runs](full-size-runs.md) | What each step up to full size broke | |
| [failover-at-full-size](failover-at-full-size.md) | A lost region, many bidders and too many wins, on separate machines | |
| [figures-at-8187283](figures-at-8187283.md) | The published figures of that commit | By [benchmarks](../docs/benchmarks.md) |
| [figures-up-to-346d2d1](figures-up-to-346d2d1.md) | The published figures of that commit | By [benchmarks](../docs/benchmarks.md) |
