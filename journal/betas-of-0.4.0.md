# What each beta of 0.4.0 changed

These lists stood in the [changelog](../CHANGELOG.md) until 0.4.0, which merges and shortens them. The steps of each upgrade are still there.

## 0.4.0-beta.2

### Added

- **[Fees](../docs/fees.md).** A campaign's `fee_percent` and `fee_cpm` are reserved with each bid and charged with each win, inside every budget.
- **[Cookie sync](../docs/users.md#cookie-sync),** with the fleet's `cookie_domain` and an exchange's `sync_url`. An exchange with `uses_user_id` has its own `user.id` count as an id.
- **[Live audiences](../docs/users.md#live-audiences),** which a pixel, `POST /v1/audiences/{id}/members` or `audiences add` fills one member at a time. An advertiser's token can make and use its own.
- **[`ledger lead REGION`](../docs/ledger.md#moving-the-leaders)** moves the leaders while the fleet bids. `ledger members` shows that preference, and the nodes that are refilling.
- **[`deploy/roll.py`](../docs/runbook.md#an-upgrade)** restarts a fleet node by node, and waits for readiness, spools and refills.
- **A Dockerfile and [manifests for Kubernetes](../docs/kubernetes.md),** which have not yet run on a real cluster. A node needs no usable `/tmp`, takes a data folder that is root's volume, and is named after its host by default.
- **Brokers** can be added and removed without restarting the bidders.
- **The console** shows audiences and drains, lists the campaigns and history of an order or advertiser, searches by name, exports campaigns, and asks before an edit uses up an order. `campaign-search` takes `advertiser` and `order`.
- **Models and bills** may have semicolons, tabs, decimal commas and titles.
- **`expects_prices: false`** silences `ExchangeSendsNoPrices` for an exchange, and the `prebid-server` profile sets it.
- **Metrics:** `tamberlane_bidder_drained`, `tamberlane_bidder_expects_prices`, `tamberlane_bidder_syncs_total`, and `event="pixel"` in `tamberlane_bidder_events_total`.
- **For load tests,** `fleet restart` and the plan `power-loss.json` in `lab/fleet`, `bench-fleet --slow-brokers`, `bench-ledger --ledger-cpus`, the workload's `fee_share`, and the cases `CROWDS` and `END_OF_DAY` of `simulate-delivery`.

### Changed

- **Overload.** A nearly full thread works off a swell for up to 0.5 s before it sheds, and bids on twice the backlog. In a lasting overload it refuses first the requests of exchanges with few bids. Late no-bids end with the heavy overload, and normal service returns within a second of a normal load.
- **Pacing.** A paced campaign keeps money ready through and after a crowd. Scarce money leaves a bidder within 20 s of the end of a session. A day that wins 18% of its bids or more gives up 0.05% of its budget, and not 0.4%.
- **Reports from the win log** skip its parts with other dates, from the second report after a ledger node's start.
- **Snapshots.** A ledger node's shards take turns at them, so wins and cuts wait less under heavy load.
- **Alerts.** A drained region fires neither `NodeUnready` nor `RegionNotBidding`.
- **`simulate-delivery`** runs for 1,000 s by default, and `FIELD`, `SCARCE` and `LOST_REGION` compare with a counter that holds lost bids as long as the ledger does. So their figures can't be compared with earlier ones. `bench` no longer prints capped spend.

### Fixed

- A download that failed midway could, rarely, look whole behind nginx or to an HTTP/1.0 client.
- **Lost wins.** In 0.4.0-beta.1 a kill could lose up to 10 ms more of unanswered wins, on connections that had carried only losses.
- **Refills.** In 0.4.0-beta.1, a power cut soon after a killed refill could leave holes in the win log of a node that counted as whole.
- **Disclosures.** Malformed protobuf could still hide a required DSA disclosure.
- **A storm of leases.** Hundreds of bidders whose brokers were slow could go on changing brokers without end, and 30% of their requests then had no permit. They now wait longer after a late answer, so a broker that freezes within 15 s of one is left up to 2.25 s later. A fleet that is starved of processors [can still churn](../docs/known-issues.md#bidding-under-load).

## 0.4.0-beta.1

This release counts clicks and conversions, bids faster with prices and caps, and fixes known bugs that lost data or gave a wrong answer. The [journal](bugs.md#fixed-after-76440c80) has each bug's cause and cost.

### Added

- **[Tags, clicks and conversions](../docs/conversions.md).** Ads may hold macros for the bid, the click and the user's consent, and an ad server's click can lead to the creative's own domains. The ledger counts clicks and conversions, every spend report has them, and `GET /v1/events` lists them.
- **`group_by=creative` and `group_by=hour`,** which the console's Spend page has too, with totals, sorting, click rate and cost for each conversion.
- **Weights.** A bidder's checks carry `X-Load-Balancing-Endpoint-Weight`, and `steer.py` moves connections off a full bidder while others have room. While it says that the load is even, connections last up to ten times as long.
- **`bidding drain --region`** sends a region's clients away by steps, and a changed `bid_https` certificate is taken up without a restart.
- **Alerts** for a fleet that is well and buys nothing: `ExchangeRefused`, `RequestsMisdirected`, `BidderLacksProfiles`, `HeapNearlyFull`, `ReplicaLacksWins` and `EventsFillTheirRoom`. `SlowAnswers` now fires at 25 ms, and not 15.
- **`bench --scenario full`.** Its campaigns, and those of `priced`, now differ in their modifiers and models, so `priced` can't be compared with earlier figures.

### Changed

- **Speed.** Modifiers, models, caps and the auction log cost a bidder far less, and requests are read faster. [Benchmarks](../docs/benchmarks.md#speed) has the figures. At light load the log's files are about a tenth larger.
- **Ties.** At an exchange with a `price_step`, of two lowered prices that round to one, the higher now mostly goes first, as for plain campaigns. They used to share by lot.
- **Overload.** Shedding no longer outlasts its cause. A bidder bids less within about 1 s of a surge of wins that the ledger can't take, so spools drain sooner.
- **Recovery.** A ledger node with an empty disk fetches wins from all its peers at once, and serves meanwhile. Brokers and bidders load many campaigns sooner, and a bidder on a busy machine warms up before it is ready, however long that takes.

### Fixed

Lost wins:

- **A change of members.** If an election fell within `ledger add`, `remove` or `replace`, and a member later came back with an empty or old disk while the informed members were out of reach, acknowledged wins could be lost.
- **A bidder's stop.** It refused connections from one second after SIGTERM, while load balancers were still sending them. It also exited after 25 s even if neither its disk nor the ledger had taken its wins.
- **A flood of repeats.** The flooding connections were left unread, so a kill lost the new wins on them. Likely repeats are now spooled, and get 503.
- **Failing disks.** The files of unanswered and of refused wins had no copy, and a win that the wrong books refused was dropped if the disk refused it too.
- **Signing keys.** A key could be removed while its bids were open, and their wins got 403. A bidder that was cut off through a rotation gave the new key's wins 403, and now gives 503.
- **Backups.** `ledger backup` could replace the only backup that had a confirmed edit. A file of wins from another restore of the same backup was believed.

Money and dates:

- **Prices.** A price of zero was charged the whole bid, and a doubted price counted twice against budgets until its window ended. A price and a multiplier in separate notices could cost too much. While price keys were being changed, each win was charged at its bid, so `price_encryption` now takes two pairs.
- **Late wins.** A win that came after its day was final was written off, though that day had left money. It is now charged on the current day's line, or by a correction on the first later one that has room. A timely win could be written off after its bidder started beside an unreadable spool file. A charged win's repeat could get 410, refused wins were overcounted, and a timely win in a long billing window could count as late.
- **Outages over midnight.** Bids could be booked to the day before, and a new budget could change the day on which the outage began.
- **Wrong clocks.** Days kept opening early after the clocks were corrected. A false date made orders and advertisers forget their days' bills, so a new member could spend that day again.

Bids:

- **Large bids could arrive late,** behind a small receive window or on a connection that had rested. An ad that can't be shown to arrive in time now gives way to a smaller one, and an answer for many imps may lose its last bids.
- **Prebid Server** labelled video and native bids as banners on imps with several formats. Its profile now bids only an imp's first format.
- **Some bidders read JSON at half speed** until they were restarted.
- **Disclosures.** Unparsable bytes in protobuf field 201 could hide a required DSA disclosure. Such a request now gets 400.
- **Ads that can't work** were taken in silence. An unused `click_url`, an unfilled consent macro and a banner that is not HTML now have warnings, and our macros are refused where they are not filled. A prefetch is no longer logged as a click.

Edits:

- **A late raise could undo a cut,** if other writes had refused it twice. The repeat of a large import could undo a pause, and a late `ledger vouch` could vouch for a later start.
- **Streams of other writes** could keep out an early `end_time`, or a pause that named other settings.
- **Approvals.** A rejection could be dropped in silence, and an old file could approve an ad that it had changed.
- **The console's import** overwrote edits that were made after its preview. Programs can ask for the same guard with `refuse_overtaken=true`. The console also cut off amounts, lost a form that was left during its save, removed two rows at a double click, and listed spent orders as active.

Users:

- **An empty or damaged upload** replaced a list or a model, and so lifted a block. Lists with a spreadsheet's errors, formulas or a Markdown fence are now refused.
- **Caps were lifted** by a longer `per`, a joined order, a short `win_retention`, another program's keys in the store, a false date before an erasure, and `config keygen` making a missing user key anew.
- **Erasures** could leave a device's entries under another letter case, a win under the user's other ids, or hashes in a bidder's refused wins. After a restore, a new profiles node ended the wait for its region's erasures. If that node's folder is lost, start it once with `--accept-loss`.
- **Lists** that were uploaded just after a long outage could end early.
- **A store that moved** left bidders with the old server, so capped campaigns stopped without a word.

Reports and operations:

- `spend reconcile` passed over rows such as `Total fees`. `/v1/changes?from=` missed edits of a false date. A group's `limit` in an old month, and a funnel's wait after a restore, could be wrong.
- One ledger node that did not yet know a token or its role ended a command, or an edit in the console. A node without a majority could take 10 s to refuse some writes.
- A ledger node on an empty disk kept waiting for as many peers as its first fleet file called for.
- `cluster cut` and `cluster partition` missed added ledger nodes, and the link from a bidder to its profiles node.
