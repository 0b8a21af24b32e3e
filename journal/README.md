# The journal

Each entry tells of one design decision: the problem, what was tried, and why we chose as we did. Its figures are those of its time.
[Architecture](../docs/architecture.md) describes the product as it is, and [Benchmarks](../docs/benchmarks.md) has the current figures.

Where the last column names a later entry, read that one first. Entries name the bugs' scripts by their paths of the time. Those that remain are now in folders, and run with `lab/bug-scripts/run NAME`.

## Key decisions

Read these first. The rest of the design follows from them.

| Entry | Decides |
|---|---|
| [central-counter](central-counter.md), [escrow-design](escrow-design.md) | Bidders spend leased money, and ask no central counter |
| [quorum-permits](quorum-permits.md), [holds-on-arrival](holds-on-arrival.md) | A cut holds within 2 s, and bidding needs no leader |
| [pending-wins](pending-wins.md), [claims](claims.md), [first-write](first-write.md) | A win waits on its bidder's disk, and its money waits for it |
| [consensus-library](consensus-library.md), [start-up-gate](start-up-gate.md) | Raft comes from Ratis, and no restarted disk is trusted |
| [steady-time](steady-time.md) | The ledger counts its own time, and follows no wall clock |
| [request-loop](request-loop.md), [free-guard](free-guard.md), [kernel-balancer](kernel-balancer.md) | The bidder owns its sockets, and the kernel keeps its deadlines |
| [campaign-rows](campaign-rows.md), [unjudged-rules](unjudged-rules.md) | Campaigns are rows of an array, and a rule that can't be judged gets no bid |
| [fences](fences.md) | A late edit can't undo a later cut |
| [tagged-fields](tagged-fields.md), [rolling-upgrades](rolling-upgrades.md) | Old data always opens, and a fleet upgrades while it bids |
| [simulator](simulator.md), [auditing-from-outside](auditing-from-outside.md) | The promises are checked on virtual time, and from the exchange's side |
| [where-the-time-goes](where-the-time-goes.md) | What to make faster, by the hardware's limits |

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
| [holds-on-arrival](holds-on-arrival.md) | How a cut takes hold within 2 s of reaching any node | In part, by [time-limits](time-limits.md) |
| [overflow](overflow.md) | Sums that outgrow a `long` | |
| [time-limits](time-limits.md) | The sum of a cut's time limits, and which delays are limits | |
| [changing-brokers](changing-brokers.md) | What a broker's death cost its bidders | |
| [billing-windows](billing-windows.md) | An account for each billing window, whose stamps run ahead | |
| [group-budgets](group-budgets.md) | How shards share the budget of an order | |
| [currencies](currencies.md) | Why a token carries its foreign bid | |
| [fees](fees.md) | Fees inside the hard budget, and how they are hidden | |
| [lease-storm](lease-storm.md) | Why a storm of new leases sustained itself, and what damps it | |
| [new-brokers](new-brokers.md) | Taking up a new broker without a restart | |
| [links-thread](links-thread.md) | What a small bidder's links cost | |
| [starting-with-many-campaigns](starting-with-many-campaigns.md) | Starting with many campaigns | |

## Pacing

| Entry | Tells of | Replaced |
|---|---|---|
| [even-pacing](even-pacing.md) | The plan, with its tail for lost bids | In part, by [plan-marks](plan-marks.md) |
| [plan-marks](plan-marks.md) | Pacing from only the books and the time | |
| [showing-delay](showing-delay.md) | Planning to the last moment at which a bid is allowed | |
| [win-estimator](win-estimator.md) | Telling lost bids from slow wins, by each exchange's delays | |
| [paced-prices](paced-prices.md) | Six controllers for `lowest_cost`, on real prices | |
| [savings-and-delays](savings-and-delays.md) | Two things that pacing forgot | |
| [sudden-crowds](sudden-crowds.md) | Keeping a paced campaign's money ready for a crowd | |
| [delivery-at-the-end-of-a-day](delivery-at-the-end-of-a-day.md) | A day's last dollars, and a counter that holds lost bids as we do | |
| [ledger-estimator-queues](ledger-estimator-queues.md) | What was carried over of the ledger's unreleased speed work | |

## Notices and bills

| Entry | Tells of | Replaced |
|---|---|---|
| [notice-spool](notice-spool.md) | Keeping uncommitted wins on the bidder's disk | In part, by [pending-wins](pending-wins.md) |
| [pending-wins](pending-wins.md) | One set of wins that is offered to both the disk and the ledger | |
| [packed-notices](packed-notices.md) | Packing a notice once, and passing on its bytes | |
| [win-overload](win-overload.md) | The first answers to a ledger that falls behind | In part, by [claims](claims.md) and [notice-flow](notice-flow.md) |
| [notice-flow](notice-flow.md) | Windows at each step, and bidding less | In part, by [send-windows](send-windows.md) |
| [send-windows](send-windows.md) | Windows sized by time alone, for a starved ledger | In part, by [lanes](lanes.md) |
| [claims](claims.md) | Keeping only the money that waiting wins could claim | |
| [wins-past-the-horizon](wins-past-the-horizon.md) | Recording a spooled win once, however late | In part, by [correctable-wins](correctable-wins.md) |
| [billed-amounts](billed-amounts.md) | Multipliers, zeros and ads that are shown later | |
| [late-bills](late-bills.md) | Counting late write-offs against budgets | In part, by [correctable-wins](correctable-wins.md) |
| [correctable-wins](correctable-wins.md) | Keeping a bid's money while its price can change | |
| [silent-exchanges](silent-exchanges.md) | Limiting an exchange whose notices stop | |
| [lanes](lanes.md) | Why control never waits behind bulk, and why credit lost | |
| [first-write](first-write.md) | How soon a win is on disk | |
| [refused-requests](refused-requests.md) | Why a notice's first line is enough | |
| [stated-prices](stated-prices.md) | Believing a discounted price, and reading rewritten notice URLs | |
| [unverified-wins](unverified-wins.md) | A line at no cost in place of a search of the win log | |
| [wins-that-nobody-told](wins-that-nobody-told.md) | Two kinds of write-off that no system can prevent | |
| [bid-feedback](bid-feedback.md) | Losses from later requests, and when they are doubted | |
| [auction-log](auction-log.md) | The log's buffers and sampling, and clicks without state | |
| [joined-prices](joined-prices.md) | The books guessed prices from costs | |
| [refused-wins](refused-wins.md) | One receipt meant three things | |
| [final-days-pay](final-days-pay.md) | Wins were written off though their money was there | |
| [unreadable-claims](unreadable-claims.md) | Claims for a file that can't be read | |
| [surges-and-names](surges-and-names.md) | Why spools drained slowly, and why bids stayed low after a restart | |
| [auction-log-cost](auction-log-cost.md) | What the auction log costs | |
| [clicks-and-conversions](clicks-and-conversions.md) | Clicks and conversions | |

## The books

| Entry | Tells of | Replaced |
|---|---|---|
| [books](books.md) | One shard's state machine and its snapshots | In part, by [flat-books](flat-books.md) |
| [ledger-apply](ledger-apply.md) | Cheaper applying, and a smaller win log | In part, by [flat-books](flat-books.md) |
| [flat-books](flat-books.md) | Accounts as rows, and notices applied from their bytes | |
| [own-windows](own-windows.md) | Closing each period by its own win window | |
| [midnight](midnight.md) | Crossing midnight without a recall | |
| [wrong-clocks](wrong-clocks.md) | Surviving a majority of wrong clocks | By [steady-time](steady-time.md) |
| [time-zone-rules](time-zone-rules.md) | Where the rules of time zones come from | |
| [win-log](win-log.md) | A row for every win, the same on every replica | |
| [win-log-spans](win-log-spans.md) | Letting reports skip the parts of the win log with other dates | |
| [history-on-disk](history-on-disk.md) | Moving final days and changes out of the heap | |
| [epochs](epochs.md) | Telling restored books apart | In part, by [random-epochs](random-epochs.md) |
| [agreed-settings](agreed-settings.md) | Settings that a majority decides | |
| [steady-time](steady-time.md) | Why the books count time by monotonic clocks | |
| [settling-a-restore](settling-a-restore.md) | A restore's write-offs, and `ledger settle` | |
| [random-epochs](random-epochs.md) | Random tags in bid ids, marks for old ledgers, and vouching | |
| [kept-records](kept-records.md) | Deleting campaigns, and keeping months | |
| [backups-never-overwrite](backups-never-overwrite.md) | A backup overwrites nothing, and a block names its epoch | |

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
| [overwritten-signing-keys](overwritten-signing-keys.md) | Noticing a signing key that was overwritten | By [pinned-signing-keys](pinned-signing-keys.md) |
| [evolving-formats](evolving-formats.md) | Formats that can gain a field | |
| [rolling-upgrades](rolling-upgrades.md) | Who may raise the format, and what an old node does | |
| [ratis-faults](ratis-faults.md) | Five faults of Ratis, and how each is worked around | |
| [pinned-signing-keys](pinned-signing-keys.md) | A file of fingerprints in place of an exchange between bidders | |
| [making-room](making-room.md) | Splitting the files that every change met in, and the places that format 7 keeps free | |
| [oldest-live-format](oldest-live-format.md) | Why no shard runs below format 6, and what formats 4 to 6 changed | |
| [changing-members](changing-members.md) | Adding and removing ledger nodes without a restart | |
| [failover-repeated](failover-repeated.md) | Losing a region at full size, after the links were redesigned | |
| [tagged-fields](tagged-fields.md) | New fields have a number and a length | |
| [later-revisions](later-revisions.md) | A replica stops at a revision that it does not know | |
| [revision-2](revision-2.md) | Why no node of 0.4.0-beta.1 runs beside one that knows fees | |
| [format-8-is-the-oldest-live](format-8-is-the-oldest-live.md) | Format 8 is the oldest that a shard runs at | |
| [refilling-a-ledger-node](refilling-a-ledger-node.md) | Refilling a ledger node | |
| [default-heaps](default-heaps.md) | Default heaps, and imports that bidders can't hold | |
| [alerts-on-buying](alerts-on-buying.md) | Alerts for a fleet that is well and buys nothing | |
| [power-loss](power-loss.md) | Cuts of power, simulated, which lost nothing | |
| [moving-the-leaders](moving-the-leaders.md) | Where a preferred region is kept, why it can't flap, and what a move and a roll cost | |
| [other-supervisors](other-supervisors.md) | What container platforms do to a node, and what had to change | |
| [planned-is-no-alarm](planned-is-no-alarm.md) | Drains, removed bidders and unpriced wins raise no alarm; one CSV reader | |
| [ledger-cold-caches](ledger-cold-caches.md) | What the ledger, the brokers and a bidder's other threads cost | |
| [stalls-of-a-large-ledger](stalls-of-a-large-ledger.md) | A lost leader, a shared midnight, and permits that lapsed after a cut | |
| [a-million-notices](a-million-notices.md) | The ledger's share of 12 M requests a second, and snapshots in turn | |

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
| [load-balancers](load-balancers.md) | Readiness, late bids and lost wins behind HAProxy and nginx | By [kernel-balancer](kernel-balancer.md) |
| [bidder-cpu](bidder-cpu.md) | Where a bidder's CPU went in the first releases | |
| [request-bounds](request-bounds.md) | Each stage of a request against the hardware's bound | |
| [bidder-collector](bidder-collector.md) | G1 against ZGC | |
| [bidder-start-up](bidder-start-up.md) | A bidder's memory and warm-up | |
| [miss-allowance](miss-allowance.md) | Why a fresh bidder was slow | |
| [kernel-balancer](kernel-balancer.md) | nftables in place of HAProxy and nginx | |
| [limits-of-a-deadline](limits-of-a-deadline.md) | What is left of late answers, and why | |
| [shorter-queues](shorter-queues.md) | A rule for lasting overload, whose measurement showed nothing | |
| [protobuf](protobuf.md) | One set of readers for two formats | |
| [large-bids](large-bids.md) | A large bid's last byte | |
| [leaner-wire](leaner-wire.md) | Reading, framing and naps, made a little leaner | |
| [overload-slope](overload-slope.md) | One rule for overload, with no debt | |
| [weights](weights.md) | Moving load off a slow host | |
| [bookmarks](bookmarks.md) | Dating the requests that come during a long turn | |
| [request-thread-limits](request-thread-limits.md) | Where each microsecond of a request goes, the designs that gave nothing, and what stands in the way | |
| [signing](signing.md) | Signing from a saved state, which was taken out again | |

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
| [auction-steps](auction-steps.md) | The request as plain data, and the auction's five steps | |
| [what-markup-shows](what-markup-shows.md) | Holding a slot's rules against the markup | |
| [fitting-exchanges](fitting-exchanges.md) | Seats, approvals and macros in one template | |
| [users](users.md) | Where caps and audiences are kept, and how a request waits | |
| [cookie-sync](cookie-sync.md) | Cookie sync, and matching audiences on any id | |
| [live-audiences](live-audiences.md) | Additions to an audience as rows of the win log | |
| [models](models.md) | How a table travels | |
| [price-bounds](price-bounds.md) | Bounds on prices | |
| [one-auction](one-auction.md) | One auction for a capped request, and a line to the store for each thread | |
| [tail-through-edits](tail-through-edits.md) | What makes the tail through a bulk edit | |
| [second-feed](second-feed.md) | A cap that grows gets its older wins | |
| [store-counts-as-whole](store-counts-as-whole.md) | Three ways in which a store counted as whole | |
| [erasures-and-dates](erasures-and-dates.md) | Erasures were ordered by wall dates alone | |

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
| [fences](fences.md) | Fencing a late edit by what its sender read | |
| [clients-ask-every-node](clients-ask-every-node.md) | Why commands and the console race all nodes under one key | |
| [imports-share-one-window](imports-share-one-window.md) | One window for imports, at the leader | |
| [advertiser-tokens](advertiser-tokens.md) | Why a route is closed to limited tokens unless it says otherwise | |
| [console-forms](console-forms.md) | Forms that send only what was touched, and a safe preview | |
| [one-path-for-writes](one-path-for-writes.md) | One path for every admin write | |

## Checking the promises

| Entry | Tells of | Replaced |
|---|---|---|
| [simulator](simulator.md) | The simulator, and what it took to make it fail | |
| [one-simulated-world](one-simulated-world.md) | One virtual fleet, with the real notice path | |
| [fault-runs](fault-runs.md) | Faults on real processes | |
| [auditing-from-outside](auditing-from-outside.md) | Judging the promises from the exchange's record | |
| [finding-gaps](finding-gaps.md) | Finding gaps in the bidding on a busy machine | |
| [independent-check](independent-check.md) | A second check, written from the docs alone | |
| [disagreements](disagreements.md) | How the places where two documents disagreed were settled | |
| [falls-in-bidding](falls-in-bidding.md) | Auditing a fall in bids, and not only a gap | |
| [what-stands](what-stands.md) | An attempt to refute each claim that a fault is impossible to prevent, or harmless | |
| [scheduling-tests](scheduling-tests.md) | Running the tests side by side, each on its own processors | |
| [spool-in-the-simulator](spool-in-the-simulator.md) | The real spool in the simulator | |
| [seeds-after-format-9](seeds-after-format-9.md) | Eight of 20,000 fresh seeds failed | |
| [tests-read-again](tests-read-again.md) | The changed tests, read by one who wrote none of them | |
| [promise-check-of-0.4.0](promise-check-of-0.4.0.md) | Every feature at once under faults, judged from the clients' record | |
| [soak-of-0.4.0](soak-of-0.4.0.md) | Forty minutes of random faults, and what levelled off | |
| [seeds-of-0.4.0](seeds-of-0.4.0.md) | Fresh seeds, a check that was wrong, and suspected wrong answers about money | |
| [fault-scripts-of-0.4.0](fault-scripts-of-0.4.0.md), [operators-scripts-of-0.4.0](operators-scripts-of-0.4.0.md) | Whether the old bugs stayed fixed | |
| [tests-read-for-0.4.0](tests-read-for-0.4.0.md) | The last fixes and changed tests, read by one who wrote none of them | |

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
| [cost-of-revision-2](cost-of-revision-2.md) | What revision 2 and its features cost | |
| [failover-and-power-loss](failover-and-power-loss.md) | The failover, and a loss of power, at full size | |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, beside the hardware's limits | |

## Releases and the manual

| Entry | Tells of | Replaced |
|---|---|---|
| [targets-of-0.4.0](targets-of-0.4.0.md) | Each target of that release: met, missed with its figure and cause, or not reached | |
| [figures-of-0.4.0](figures-of-0.4.0.md) | Every run behind its figures | |
| [upgrade-to-0.4.0](upgrade-to-0.4.0.md), [betas-of-0.4.0](betas-of-0.4.0.md) | Its upgrade as an operator met it, and what each beta brought | |
| [newcomers-trial](newcomers-trial.md), [ten-pages-checked](ten-pages-checked.md) | The manual, tried by two models that had not seen it | |
| [mechanisms](mechanisms.md) | The timers, sizes and smaller mechanisms that the manual had until 0.4.0-beta.1 | |
| [formats-7-and-8](formats-7-and-8.md) | The fields and rules that those formats added | |
| [earlier-releases](earlier-releases.md) | The changelog and upgrade steps up to 0.3.0-beta.3 | |
| [figures-at-0.4.0-beta.1](figures-at-0.4.0-beta.1.md) | The published figures of that release | By [benchmarks](../docs/benchmarks.md) |
| [figures-at-8187283](figures-at-8187283.md) | The published figures of that commit | By [benchmarks](../docs/benchmarks.md) |
| [figures-up-to-346d2d1](figures-up-to-346d2d1.md) | The published figures of that commit | By [benchmarks](../docs/benchmarks.md) |
| [the-manual](the-manual.md) | Why the manual grew, and how it was halved | |
| [unreleased-features](unreleased-features.md) | Features and speed work that were never released | |
| [withheld-fixes](withheld-fixes.md) | Fixes that were taken out, and brought back | |
| [figures-before-0.4](figures-before-0.4.md) | Figures that the manual no longer has | |
| [cost-of-the-fixes-after-76440c80](cost-of-the-fixes-after-76440c80.md) | What the fixes after 76440c80 cost `bench` | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since 996f03a2 cost the default benchmark | |
| [cost-of-the-bug-fixes](cost-of-the-bug-fixes.md) | Earlier measurements of what the fixes cost | |

## Decisions behind the fixes of format 10

| Entry | Tells of |
|---|---|
| [checks-restored-with-format-10](checks-restored-with-format-10.md) | Which loosened checks are restored |
| [ci-by-chance](ci-by-chance.md) | What could fail CI by chance |
| [cost-of-a-start](cost-of-a-start.md) | What a bidder's start costs |
| [each-call-fails](each-call-fails.md) | Failing each call at every node |
| [every-feature-at-full-size](every-feature-at-full-size.md) | The whole job, with every feature |
| [format-10](format-10.md) | Why these fixes have a format, and not a revision |
| [kept-notices](kept-notices.md) | Where events and unverified wins wait |
| [lost-region-at-60](lost-region-at-60.md) | A lost region, among bidders that are 60% busy |
| [open-bugs-in-ci](open-bugs-in-ci.md) | CI runs the script of every open bug |
| [overload-in-time](overload-in-time.md) | An overloaded thread answers in time again |
| [proof-of-damage](proof-of-damage.md) | What a start may give up |
| [rooms-for-edits](rooms-for-edits.md) | Which edits a full node refuses |
| [small-bidders](small-bidders.md) | What a small bidder pays whatever its load |
| [testers-of-format-10](testers-of-format-10.md) | What independent testers found while format 10 was made |
| [tracing-late-bids](tracing-late-bids.md) | When did a late bid leave its machine? |
| [waiting-for-lost-bidders](waiting-for-lost-bidders.md) | Whose money waits for a lost bidder |
| [what-a-plan-relies-on](what-a-plan-relies-on.md) | What a plan relies on |

## Bugs

Each bug has an entry with its cause, its fix and what that cost, and [they have an index of their own](bugs.md). [open-faults](open-faults.md) lists those that are known only from reading the code.
