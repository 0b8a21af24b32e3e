# The changelog of releases up to 0.3.0-beta.3

These sections stood in the [changelog](../CHANGELOG.md) until 0.4. Each has its release's own steps, and what changed for its users. [The betas of 0.4.0](betas-of-0.4.0.md) have a page of their own.

## 0.3.0-beta.3

This release only fixes bugs. The [journal](bugs.md) has each one's cause and cost.

### Upgrading from 0.3.0-beta.2

The fleet rolls while it bids, in any order. Change no ledger members until step 4 is done.

1. Run `tamberlane ledger backup FILE`.
2. Run the new `tamberlane config check FLEET` on each machine. It now refuses a price key that is not 32 bytes, a `price_macro` that can't be read, two admin tokens with one secret, and a store's unreadable files. Check that every ledger node has `signing.fingerprints`, and the same `user_key_file`, and that no `profile_store` has an `allkeys` eviction policy.
3. Switch and restart the nodes as the [runbook](../docs/runbook.md#an-upgrade) describes. Include the machine that takes your backups, and do the profiles nodes before the bidders. Copy the bidder's systemd unit again. Load `deploy/monitoring/alerts.yaml` again.
4. Run `tamberlane ledger upgrade`. Do so soon, since [many fixes](formats-7-and-8.md#what-format-8-changes) begin only then.

A fleet file is refused if it has a YAML alias, which 0.3.0-beta.2 read as its own name, or settings after a line of `---`. Write each value out. For a `data_dir` or a key file, write the name that is in use.

Ids that were stored in braces, with spaces or with odd hyphens match only that spelling until you upload their list again.

Before step 4 you can switch back and restart the nodes. After it, the only way back is the backup.

### Upgrading from commit b3ad4fd6

**Stop the whole fleet.** That commit also calls itself 0.3.0-beta.3 and format 8, but lacks some of their fields and rules. Nothing refuses a mix of the two, in which wins get 503 and replicas may come to different books.

1. Run `tamberlane ledger backup FILE`, and step 2 above.
2. Stop the bidders, then the brokers and profiles nodes, then the ledger nodes.
3. Switch every machine, and start the nodes in the opposite order. The only way back is the backup.

### Changed

For exchanges:

- Under `billing_notice: markup`, our pixel comes before a banner's markup.
- A first price under both the floor and 1/500 of the bid is charged as stated, and [doubted](../docs/finance.md#doubted-prices). So a wrong `price_unit` costs the platform, and no longer the advertiser.
- A win is charged at most the bid for the impressions that its notice states. More is written off as `above_bid`, even if the request had a larger multiplier.
- New price settings apply to the bids that are made after them. Price keys may be in hex. Under `price_encryption` a win URL is 92 characters longer, as it carries those keys, encrypted under the signing key.
- Notice URLs end in `;end`, so that nothing that is appended joins the price. Bids are whole multiples of an exchange's `price_step`, which is a cent under `google`.
- Modifiers are judged at the time of the bid, and only on stated values. Every hour until an imp's `exp` must be the campaign's. Of several deals it takes the highest agreed price, or else its highest bid.
- A misshapen disclosure or list of excluded creatives gets no bid. Pods keep apart sibling domains, related categories and, if asked, media files.

For callers of the admin API:

- **An empty cell no longer removes caps, seats, a name or labels.**
- A write that would leave an active campaign on another date than its group's daily budget gets 400.
- A write that leaves a rejection out, or calls it `pending`, ends it only if it names the current version. An approved ad keeps its `reset_by`.
- `/v1/budget-changes` answers 400 for an order or an advertiser, where it listed nothing. Use `/v1/changes`.
- Audiences have versions, idempotency keys and fences. A write that can't honour a conditional header gets 400.
- An erasure is confirmed only once a profiles node has it, so it gets 503 while none is up, and 409 if none is listed. It takes about 2 s, and changes its audiences' versions.
- A list of ids is refused if a spreadsheet has rounded them, or its columns are parted by `|`. Write `="ID"` for such an id.
- An empty table of rates needs `force`, as does a currency that returns at a very different rate.
- **`/v1/wins` and `spend reconcile` refuse a `from` or `day` whose wins have begun to expire, with 410.** Leave `from` out to get all that are kept.
- Names and labels count against a shard's 1 GiB.
- A campaign can't be deleted while bids that a dead node or a restore hid may still win.
- A lower price or a changed offer gets 503, as a cut does, if it might not hold within 2 s.
- From format 8, an approval that comes with a changed or added ad counts only with its `reset_by` or the current version. Editing `mimes`, `bitrate`, `linear`, `secure` or `banner_type` makes a new ad.
- A macro in a `click_url` is refused. A time such as `09:00-05:00`, which could be a range, needs a `T`.

For operators:

- A group's budget that you state to `ledger settle` limits later settlements too.
- The date moves on while ledger nodes can't reach the leader's `link_port`. Bidding [waits](../docs/ledger.md#wrong-clocks) if the time then falls 8 s behind.
- **A signing key signs only once the ledger has pinned it.** Until then the last key goes on, and a fresh bidder stays unready.
- `ledger add` and `replace` last until the new node has the win log. A removed node runs until you stop it, and a replaced one exits 10 s after it has left every shard.
- A restarted sole member waits while another listed ledger node is down, until that is started or unlisted, or you run `ledger vouch`.
- A broker that starts trusts a sole member only once that lists the same ledger nodes.
- `ledger add`, `remove` and `replace` get 409 until `ledger upgrade`, unless they take out a member that does not answer. `ledger settle` honours idempotency keys.
- A ledger that is restored from a backup later than its clocks waits. Correct them if they are slow, and run `ledger confirm-time --back` only if they are right. While a ledger waits, that command refuses clocks that are behind its own machine's.
- After a restore, lost wins are taken for a whole horizon, whatever their bids' age. So days become final up to a horizon later then.
- **`ledger backup` fails, and keeps the old file, if it can't read that, or the running ledger lacks its history.** After restoring an older backup, move the newer one away.
- A bidder keeps spooled wins that the ledger refuses in `*.refused` files, and offers them again at each start. So a mistaken `ledger init` loses none.
- A bidder answers 503, and not 403, to a notice under a key id that it lacks, until it has heard the ledger's pins.
- An erasure gets 409 while a list of another user key exists, as that would bring the user back.
- After a restore, no audience is targeted until every listed profiles node has reported its erasures. Caps and blocks go on.
- A store with an `allkeys` eviction policy is refused even with no memory limit. A second profiles node on one store stays unready, and another fleet's store must be flushed before it is used. A store is scanned once at the upgrade, and capped campaigns wait for that.
- A cap that is raised past the wins that a profile kept counts as full. So does any cap for a request with over four ids of one `eids` source.
- After the ledger's machines boot, one witness that contradicts their clocks makes it wait, where it took that witness's time.
- A bidder's spool takes about twice the disk, as each file has a copy. Lost bids' money returns up to 6 s later while a broker is silent.
- The alert `JobOverdue` shows a periodic job that fails or hangs.

### Fixed

- Changes of members no longer give two leaders, lose wins, or leave a healthy majority without a leader or permits.
- An order's or advertiser's budget holds through joinings, time zones, refused wins and late wins, on any number of shards. Its final lines don't change, and no stored name refuses its pause.
- An edit of a group that changes its zone, or ends an outage across midnight, gives no more to a date that has ended. A restore that loses a group's move east opens no second daily budget, as all its members wait.
- After a restore, refused wins of a date that it skipped count against that date before today.
- A removed member can be added at a new address at once, and a ledger node opens a disk that was copied without its empty folders.
- `ledger settle` keeps within a group's budgets on old days, and leaves settled days alone.
- Commands go on to the next ledger node after a proxy's 502, and a limited token's `DELETE` gets 403.
- A slow write no longer ends a periodic job.
- No edit of a group, import, report, backup or snapshot runs a ledger node out of memory.
- Wins don't expire under a backup or a download, and a raised `win_retention` gives no short invoice.
- A late write no longer replaces a confirmed audience or table of rates.
- An erasure survives a restore, a wrong clock and a node with another key. Lost keys, old dumps, wrong clocks and restores lift no cap or block, and a store's restart or failover no longer stops a bidder's capped bids.
- A limited token can't target another advertiser's audience.
- A resumed campaign never bids its old price, nor a bidder that was cut off an old rate.
- A foreign win is rounded once, untidy markup swallows no tracker, and long billing windows don't defeat pacing.
- A price and a multiplier that come in separate notices are joined, in either order, which can add a `correction` line. A foreign win whose multiplier never comes reconciles.
- Boots no longer leave the ledger's time behind, a restore that loses a move east charges one budget a day, and a small `lowest_cost` flight lowers its price.
- A restore waits for long windows that were first used after the backup, and brings back no retired key's pin.
- A flood of repeats holds back only its own connections, a paused campaign's money does not wait for others' spooled wins, and an election does not lower the share of bids.
- A bad sector loses no spooled win. A timely win keeps its money while its file is unread, and through two links that are silent in turn.
- A busy connection's wins are read and kept in an outage, and beside a flood.
- A small ledger takes snapshots more often, and so restarts sooner. Brokers no longer repeat all their notices each time a busy leader's vote is late.
- Bids in long windows keep their win window when it is shortened. Going back from a false date keeps final days and the age of rates.
- A region's only broker strands no money as it restarts, a few wins don't put an exchange's losses in doubt, and a lower price stops no paced campaign.
- Opt-outs in the IAB's protobuf extensions count. A UUID is one user in any spelling, a placeholder such as `null` is nobody, and all ids of an `eids` source count.
- A full store recovers, a silent one stops only the campaigns that need it, a busy device keeps its profile, and a list of 20 million ids can be imported.
- An advertiser's name may have a slash. Groups' reports sum whole dates and their own budgets, and forecasts and funnels name more causes. `spend reconcile` reads totals, titles and joined files.
- Chunked imports and changes of members honour idempotency keys, and keys end on time.
- No campaign's modifiers, `ext` or long windows cost others their bids. Disclosures and protobuf bids are as exchanges require, and feedback counts in shed and malformed requests.
- The auction log has `multiplier`, and works under the shipped unit.
- The console overwrites nobody's amounts, reads times, lists and bids as they were meant, reports saves truly, and shows ended, spent and degraded states. For that, a `PATCH` takes `if_total_budget` and `if_bid_cpm`, and the stop switch's turns are on record.
- The Raft port refuses an expired certificate's resumed session, and a bidder whose request thread dies exits.

## 0.3.0-beta.2

There is no tested upgrade from 0.3.0-beta.1.

### Upgrading from 0.2.0-beta.2

The fleet rolls while it bids, in any order. From anything older, [upgrade to 0.2.0-beta.2](#upgrading-from-020-beta1) first, which is commit 3ed93135, or stop the whole fleet; its data opens whole. If `ledger members` shows a format below 6, wait until every spool is empty and run that release's `ledger upgrade` first, since no shard runs below 6 any more.

1. Run `tamberlane ledger backup FILE`.
2. Where you keep the authority's key, run the new `tamberlane config keygen FLEET`. It writes `signing.fingerprints` beside the fleet file, which old nodes ignore. Copy that to every bidder's and ledger node's machine. Until it is there, `config check` fails, and a new bidder starts only on a data folder that 0.2.0-beta.2 has run on.
3. Check your programs against [what has changed](#changed), and your exchanges' `network_allowance` against their real round trips.
4. Switch and restart the nodes as the [runbook](../docs/runbook.md#an-upgrade) describes. Take the new systemd units, and load `deploy/monitoring/alerts.yaml` again.
5. Check the ledger nodes' clocks, and run `tamberlane ledger upgrade`, which takes their time. Do so soon after the roll, since fences and [the other fixes that need format 7](formats-7-and-8.md#what-format-7-changes) begin only then. Afterwards you may add the new settings to the fleet file.
6. Run `tamberlane campaigns export --flagged`, and mend the creatives that it lists.
7. Replace HAProxy or nginx by [a balancer of connections](../docs/load-balancing.md). If the proxy ended TLS, first give the bidders its certificate as `bid_https`, and keep the old `notice_url` reachable for the horizon.
   Your proxy keeps working meanwhile, with `Tamberlane-Received` and `Tamberlane-Deadline`. If it loads `haproxy.lua` or `no-tickets.cnf` from the old release's folder, copy them out.

Before step 5 you can switch the link back and restart the nodes. After it, the only way back is the backup, restored with the old release's own `ledger restore`.

### Changed

For exchanges:

- **The HAProxy and nginx files are no longer shipped,** and the promises do not hold through a proxy that reads HTTP.
- A bidder answers with `Connection: close` once a connection is 30 to 45 s old (`bidders.max_connection_age`), and at once when it becomes unready. A drain takes up to 2 s longer.
- TLS 1.2's CBC suites are no longer offered. `bidders.idle_timeout` is 180 s by default, and a request's head may have 64 KiB.
- A connection's round trip comes off the deadline if it is longer than the exchange's `network_allowance`. A bidder whose sandbox allows neither io_uring nor AIO makes no bid, and fails `/readyz/bids`.
- A first price under its floor is charged as stated, since OpenRTB's price is that after any discount. Only one that is also under 1/500 of the bid is still charged at the bid. To audit a run that has older bidders, use the workload setting `without_discounts`.
- An advertiser's domain takes at most one imp of a pod, and so does a category under `poddedupe: [2]`. A creative whose markup contradicts its fields bids in fewer places.
- **From `ledger upgrade` on, a request that may be billed up to six hours later gets a bid,** whose money is held that long. To keep refusing those, set `max_billing_window` to the win window. Keep a retired signing key for that window plus the horizon.
- **A body of type `application/octet-stream` or `application/x-protobuf` is read as protobuf.** Send JSON under any other type.
- A deal's agreed price ranks as that price, and no longer as its campaign's `bid_cpm`, so a campaign that bids more in the open auction takes the imp.
- A request that requires a DSA disclosure gets only creatives that have one.
- An overloaded bidder keeps most of its bids. One that can't even refuse all of the excess in time holds those requests back.
- A thread that gets notices on connections of bid requests takes about 15% more CPU. A host name of its own in `notice_url` avoids that.

For callers of the admin API:

- **A late cut, pause or stop is made even if its sender has closed its connection.** Send a version with one that must not override later edits.
- **The CSV files of campaigns, spend and wins have new columns at their end.** A win's `cursor` is no longer the last, so find it by its heading.
- A write without a fence, whose sender has already closed its connection, loosens only what was set over 2 minutes ago. A client that half-closes may be sent one byte of TCP's urgent data.
- With `group_by=advertiser`, an advertiser that has a daily budget of its own shows that as `budget`.
- `campaigns import` and `bidding start` exit 1 if they would loosen what was set while they ran. Run them again if that is still wanted.
- An import that changes campaigns ends with 503 if a majority of the ledger is silent for 0.35 s. Repeat it.
- Large edits start slower. Across regions a 2 MB campaign takes 2.5 to 4.8 s where it took 0.4, and 20,000 new campaigns take 6.2 s where they took 4.4.
- The funnel gives a flight's times in the campaign's zone, and its `wrong_date` now means only that a restore lost a move east.
- An hour's plan that wins few bids on a slow exchange lags more in its first minutes, and flights of a few minutes lead by up to 5 points more.

For operators:

- **Run `ledger confirm-time`** after all ledger machines have booted from an outage of over 15 minutes, after correcting their clocks by over 10 s, and in tests that move clocks. The ledger's time now follows its machines' monotonic clocks. `cluster up` confirms by itself.
- **Run `ledger settle` after a restore.** A win that the budgets in force can't cover is written off as `restore`, and an edit no longer charges it. Its day is not final until its budget is stated.
- A spooled win that is over 91 days old, or had passed the horizon before format 6, gets one `unverified` line at no cost.
- A ledger that is founded or restored from now on has a random epoch in its bid ids, which makes them up to 13 characters longer.
- `ledger upgrade` marks a ledger that was founded without origins, and disks without the mark are then refused. `ledger vouch` needs `--accept-loss`.
- `config check` refuses a signing key that differs from its fingerprint, an HTTPS key that is neither RSA nor ECDSA, and certificates that are not PEM.
- `tamberlane_ledger_written_off_dollars_total` has the reason `restore`, and starts from zero under a new `epoch` label at a restore.
- A bidder takes up to about 9 s to become ready, where it took about 5 s, since it warms up for longer. Allow for that in restarts and probes.
- A bidder has an idle child process, `memory-holder`, with the same command line. A script that finds bidders by that line, or adds up their memory, sees two.
- Whoever starts the JVM without `bin/tamberlane` must add `--add-opens java.base/sun.nio.ch=ALL-UNNAMED`.
- Each broker and ledger node opens two connections to each ledger node's `link_port`.
- `audit` has the rule "No fall in the bidding", so a run that passed may now fail.

### Added

Most of these need `ledger upgrade`.

- [Advertisers and orders](../docs/orders.md) have hard daily and total budgets. Campaigns have `order`, `name` and `labels`.
- [Frequency caps and audiences](../docs/users.md) use a `profiles` node in each region, with its own store or with Valkey or Redis.
- `bid_cpm` is a ceiling, which [modifiers, models and `lowest_cost`](../docs/prices.md) can lower.
- Each bid has its own [billing window](../docs/billing-windows.md), and `bid_feedback` takes losses from later requests. The ledger stops freeing money for an exchange whose wins follow its losses.
- Exchanges have [profiles](../docs/exchange-profiles.md), [currencies](../docs/currencies.md), [protobuf](../docs/exchanges.md#protobuf), billing ids and approvals. Campaigns have `seats`, and creatives have `dsa`, `vast_url`, `weight` and `click_url`.
- The [auction log](../docs/auction-log.md) records bids, no-bids, wins, losses and clicks.
- The console creates and edits campaigns, orders and advertisers, imports files, reports spend, lists what will underspend, and works the stop switch.
- `ledger add` and `ledger remove` change the ledger's members while the fleet bids.
- An admin token can be limited to some `advertisers`. Add that only once every node runs this release.
- An archived campaign can be deleted. Monthly totals are kept for 25 months, from the month after `ledger upgrade`.
- `tamberlane-server-VERSION.tar.gz` has only what a fleet needs.
- `deploy/load-balancer/steer.py` keeps nftables rules in step with the bidders' readiness.
- Every admin answer has `Tamberlane-Position`. A write that sends it back in `Tamberlane-Fence` gets 412 if it would loosen anything that was set since. The commands and the console send it.
- The commands and the console send a cut, pause or stop to all ledger nodes under one key. `Idempotency-Key` works for bulk files of up to 64 KiB.
- The console asks before a steep raise and before it reactivates an archived campaign, hides its controls from `read` tokens, keeps its search and focus, and fits a phone.
- `ledger confirm-time`, `ledger init --date` and `ledger settle` are new, and `ledger replace` prints its progress.
- Spend has a last column `written_off_restore`, and wins have the flags `restore` and `unverified`.
- `spend reconcile` compares an exchange's bill with the win log. `spend --time-zone` and the group `month` give spend as an exchange invoices it.
- The alerts `LedgerAwaitsTime`, `LedgerClocksDisagree` and `SigningKeysDiffer` are new.
- An exchange's `verification_macro` marks its scanner's calls, which are not charged.
- Keys may be in PKCS #1 or SEC 1, and in one file with their certificates.

### Fixed

Wins and money:

- A kill lost up to 100 ms of unanswered wins, and now loses a few. A loss of power lost up to 7 s, and now only those of the syncs under way.
- A win is saved whatever is wrong with its request after the first line, and so are the wins behind a malformed request and those that cross a connection's close. Its URL may be percent-encoded, and text may follow the billing macro.
- No leap of a wall clock opens a budget, ends a flight or stops the date, and held money returns on time while commits are slow.
- A slow uplink no longer costs permits or timely wins, since votes, renewals and cuts never wait behind notices, claims or imports.
- A ledger node that can't save its term or vote exits. It used to acknowledge entries in a term that its disk lacked.
- A ledger node whose win log hangs still answers edits.
- A write that was refused is no longer made by a second copy that its node had sent, from format 7 on.
- A bidder can't start with a signing key that differs from its fingerprint, and two restores of one backup can't give two bids one id.
- The console no longer sends a refused Resume again over a later Pause, and a confirmed cut always has its 2 s.

Bids:

- A deal with no `at` is bid at its agreed price under the request's `at: 3`.
- A slot's rules are held against what the markup shows, `blocked_properties` against `publisher.domain`, and `Sec-GPC` against segments. A VAST that has no ad gets a warning, and a misspelt billing macro is refused.
- Content types match under their other names, a larger video fits a player of its shape, more GPP sections are read, and an untidy `Content-Encoding` no longer gets 415.
- Pacing measures each exchange's notice delays over all campaigns, so notices after a few seconds no longer stop `even` campaigns for minutes, and a new campaign does not rush.
- An election no longer makes bidders decline requests or followers refuse cuts, imports on slow links no longer stop the bidding, and a broker's death costs its bidders a tenth as many requests.
- A bidder that moves back to its own broker waits until its money has come.
- A ledger whose disks take a second to sync elects a leader, and a restarted follower's readiness no longer flaps.
- A replica that has heard no leader for 10 s, but reaches it, no longer forces an election.
- A node that joined by `ledger replace` no longer exits while it catches up, and a spool drains at once after a short outage.

## 0.2.0-beta.2

This release only fixes bugs.

### Upgrading from 0.2.0-beta.1

The fleet rolls while it bids, in any order. From anything older, [upgrade to 0.2.0-beta.1](#upgrading-from-8187283) first, which is commit b6e10370.

1. Run `tamberlane ledger backup FILE`.
2. On each machine, unpack this release beside the old one, and run its `config check FILE --role ROLE`. It now refuses a ledger host that no node could run under, such as one with an underscore.
   It also refuses a number such as `010`, which the old release read as 8: write the 8.
   If a node's user does not own its data folder, close that to others yourself with `chmod o=`.
3. Check your programs against [what has changed](#changed).
4. Switch and restart the nodes as the [runbook](../docs/runbook.md#an-upgrade) describes. A ledger node keeps its old faults until its own restart, so take those first.
5. Run `tamberlane campaigns export --flagged`, and mend what it lists. More kinds of markup now count as loading over HTTP, and get no `secure` impressions.
   Replace any CSV export that you keep for importing. In an old one, a list's entry that starts with an apostrophe, a quotation mark, `=` or an open bracket may be refused or lose that mark, unless you write its cell as a JSON list, such as `["'gold","silver"]`.
6. Load `deploy/monitoring/alerts.yaml` again, and take over the changes to your balancer's file in `deploy/load-balancer`. The old files still work, but keep their faults.
   HAProxy now needs Lua, as Debian's has. Install `haproxy.lua`, put its path in `lua-load-per-thread`, and keep `shards by-thread` on your `bind` line. It creates sockets beside its configuration file.
   If an answer can pass 300 KiB, raise `net.core.wmem_max` on the bidders to its size, or it becomes a no-bid.
7. Wait until `tamberlane_bidder_spool_bytes` is 0 on every bidder. Run `tamberlane bidding status`, and if it says that the shards differ, stop or start again. Otherwise the next step stops them all.
8. Run `tamberlane ledger upgrade`. `ledger members` then shows format 6, and [the fixes that need it](oldest-live-format.md#what-format-6-changed) take effect. The history then needs [a little more disk](../docs/sizing.md).

**The way back.** Before step 8, switch the link back and restart the nodes. If a bidder was killed, start and stop it once on this release first, as the old one neither reads its latest wins nor counts them in `spool_bytes`. Rename any `*.FROM-TO.damaged` to `NUMBER.spool` too.
After step 8, the only way back is the backup, restored with the old release's own `ledger restore`.

### Changed

Each of these is the price of a fix.

- **A day's `charged` or `written_off` can be negative,** and a correction can be on a later day than its win. That is how a price is booked that comes after its day is final.
- **Keep the connection open, both ways, until a write is answered.** A client that half-closes gets 503 if it starts bidding, or raises or resumes what was set in the last 2 minutes, or replaces without `If-Match` a campaign that was created in that time. An import stops when its client leaves.
- **The money that a lost bidder has claimed for its wins waits for the win window and 35 s,** where it was 37 s, so that they are charged if it comes back. So do a dead broker's last bids.
- **A win that gets 410 counts against its campaign's budgets,** on the current day if its own is final and has no room, or is over a week old. It is still charged to nobody. Spend lines end in two new columns for it, [`refused` and `refused_earlier`](../docs/finance.md#refused-notices).
- What is bid under a [false date](../docs/ledger.md#wrong-clocks) counts against the real day's budget as well as that date's.
- **`If-Match` on a bulk edit gets 400,** where it was ignored. Give each row its `version`.
- **An import refuses cells that read two ways,** and says how to write them: a budget such as `1.234`, a date such as `15/01/27`, and a list such as `101,102`. So is a title row with a cell that is a campaign's id. Exports are not affected.
- **After a restore, the backup's campaigns don't bid for a win window and up to 25 s.** Restore with the longest `win_window` that an open bid may have. A restore moves every shard to format 6, and later campaign versions have eleven digits.
- A broker or bidder that outlives a restore or a new `ledger init` exits with status 70, as does a ledger node of another founding. A cluster that this release founds or restores takes no older ledger node.
- A deal that is fixed at zero gets no bids. An `even` campaign whose traffic all comes in its last minute spends less of its budget.
- `bidders.kernel_guard: false` turns off only io_uring. Linux AIO then guards the sends, which `tamberlane_bidder_aio_guard` shows.
- HAProxy may answer only the first pipelined request of a client that half-closes a new connection, and can lose wins behind it.
- A client that never empties its pipeline gets no-bids through a balancer. The balancers take [more processor time](../docs/benchmarks.md), and HAProxy a second longer to stop or reload. In a `chroot` it needs `/proc` and its sockets.
- Cuts and stops, like other edits, get 503 once the disks that a majority needs have stalled for 5 s, where they waited. Repeat them when the disks are back.
- Starved ledger nodes replace a frozen leader up to 4 s later. A restore with nodes missing waits until a majority's clocks agree.
- In `bid_ext`, `0123` and `yes` go out as strings. A numeric id such as `7.0` is echoed as `7`. The ads of one answer take at most 1 MiB.
- A patch can mind one field in place of the version, with `if_status` or `if_daily_budget`. The console needs that, and an older node refuses it.
- `ledger backup` leaves `FILE.lock` beside its file, and does not replace another ledger's backup. `--advertiser ""` is refused.
- An admin or status request may have at most 100 headers. Reads past their [share of the port](../docs/admin-api.md) get 503.
- A region that is retired pages for an hour. A log that nobody reads loses its lines past 1 MiB.

### Fixed

The ledger:

- **A follower acknowledges an entry only once it has synced it,** also when it is sent again, after a truncation and after a restart. Acknowledged wins could be lost.
- A leader that was cut off or frozen no longer answers reads or backups with stale data. One whose disk hangs gives up its shards in about 2 s.
- The three replicas that outlive a region no longer keep each other from being elected. One shard's election no longer stalls the others, and a node hands over all its shards at once.
- A starved ledger keeps its leader, 64 shards start on four processors, and a leader whose thread spins is replaced in about 3 s. A read waits for a slow replica.
- A replica that catches up over a slow link no longer restarts its snapshot, a large entry or a long stretch of log, gives up on each piece of the win log, or deposes the leader. A connection that dies during a transfer is replaced up to 30 s later. Disks that all sync slowly elect a leader within seconds, a new leader with a slow disk hands over promptly, two slow disks no longer take turns leading, and a shard returns to the region with the most replicas only when its node there writes within 0.1 s.
- A leader that fails while it answers an entry exits with status 70, and a watching thread that fails starts again. The systemd units also restart a node after SIGHUP, so copy them anew.
- Unreadable sectors, missing files, bad checksum files and a leader's damaged snapshot are repaired. A snapshot that arrives while another loads no longer leaves a replica stuck.
- `ledger upgrade` takes 3 s longer, so that it hears of an older bidder that has only just started.
- A ledger whose disks all sync slowly elects a leader, and does not take them for an overload. A shard's first snapshot no longer races with a look for it.
- A ledger restarts under any locale, and one that was founded on wrong clocks returns to the right date if it has no campaigns yet.

Backups and restores:

- `ledger restore` or `init` on one node can't overrule the others, and nodes from different backups or foundings can't serve as one ledger.
- Brokers and bidders no longer bid an earlier ledger's ads with a new one's money.
- After a restore, the money of open bids is not bid again, and their timely wins are charged, whatever the outages, a minority of wrong clocks or a changed horizon. A lost raise that is made again after those wins still pays for them. An export from before it is stale.
- Overlapping backups can't damage the last good one. `ledger vouch` refuses a log that damage has cut, also for a bad bit in its last seconds.
- `ledger restore` and `ledger init` work when root runs them for a node of another user. `MoneyWrittenOff` fires after a restore too.
- A restore that loses a campaign's move east no longer lets it spend an earlier date's budget beside its open bids.
- Disks of two ledgers that 0.2.0-beta.1 founded or restored are told apart, once the odd disk's node runs this release.

Money:

- A spooled notice is charged and counted once, even after `win_retention`. It no longer reprices a settled win, and is not dropped by a final day or a shorter `horizon`.
- Wins without their multiplier no longer fill the ledger's heap. A late win after a final loss is flagged `after_loss`.
- A timely win is charged though its bidder was down for most of a window, or two links were silent in turn. An exchange that bills only past the horizon can no longer bill without limit.
- A spool of over 200,000 wins is claimed in full after its disk has stalled, delays no renewal while it is counted, and drains without a stall near the horizon.
- Claims keep no money of a lease that has no waiting win, or for a win that they came too late for. Neither a dead bidder's money nor a bid whose report was lost waits for a window that was raised later.
- A leap of the ledger's clocks no longer lets one real day bill two budgets, if the brokers' and bidders' clocks are right.
- With several shards, the 1% rule counts only the bids since the newest win in any of them.
- A paced campaign whose wins stop, or come slowly, no longer takes its open bids as lost, also when the delays vary. It learns that most bids lose only once the slowest notices have come, so a short flight with such notices may deliver less. A very small campaign that seldom wins may [skip matches](../docs/pacing.md#the-plan) until its next win. Yesterday's wins no longer speed up the start of a day. Impressions with any multiplier are funded, and don't strand the end of a budget.
- Zeros before prices, slow notices at a steady win rate, and a rush after midnight no longer let an `even` campaign bid far ahead of its plan. One goes on through a day that a move west has stretched, and after the ledger's clocks were ahead at its start, edit or first bid.
- A campaign that has spent its day, or nearly, bids at once after midnight. A new `time_zone` moves `hours_of_week` only when the day ends.
- One slow clock no longer stops the date when other nodes are lost, and an edit that ends an outage across midnight no longer changes yesterday's budget.
- `/v1/refused-notices` counts what exchanges sent, and not our own copies.
- A resumed campaign never bids its price from before the pause. A price such as `5.000000E-001` is read.

Wins at a bidder:

- A killed bidder loses only the unanswered wins of its last 100 ms or so, where it was up to 7 s.
- A drain uses a broker that answers, keeps queued wins without privileges, and also runs for a SIGTERM during the start.
- An unreadable sector holds back only the records on it. Its file becomes `*.FROM-TO.damaged`, stays in `spool_bytes`, and is tried again until it can be read or is deleted. A mended disk passes `/readyz/notices` again.
- Under overload the bidding keeps falling, retries are not spooled again, and senders that have left keep no place at the port. A spool drains at full speed past the horizon, and after a second outage.
- A bidder on a fresh disk stops if a signing key differs from the fleet's. It asks every broker before it bids, which takes up to 5 s while one is out of reach.
- A bidder takes the wins behind a request with a space in its URL, an oversized head or a bad `Tamberlane-Received`.
- HAProxy passes a notice on when its region's bidders have just died, and to any bidder that takes connections when none is ready.
- Both balancers pass on the wins of a sender that resets its connection, or pipelines them and leaves. HAProxy does so on connections that begin with a notice.

Bidding:

- A site, country, category or privacy signal in the wrong JSON shape no longer passes blocks. Nor do copies and odd addresses of a site, private page codes, or ids such as `7.0`.
- A blocked app gets no bids when either side names it by its page in a store or as `id123456789`, or when only `app.storeurl` names it. `badv` and `bapp` each block both sites and apps. A block of a store's page that hides the bundle is refused.
- Names match whether their accents are composed or not. A well-formed VAST's comments and extensions no longer count as its duration or protocol.
- Floors in `ext`, `acat` and a creative's second size are honoured. `seat: 0042` is no longer read as octal.
- No campaign can stall the indexer, no request can wedge a thread, and category blocks take bounded time. Clients with no key can't fill a bidder's memory or stop its bids.
- A quiet bidder no longer gives 503 to unfinished requests before they fill its 64 MiB. A client that is cut in mid-upload is reset.
- No bid is late for a wait behind the bidder's own TCP window, in a balancer's accept queue or pipeline, or for a pause where io_uring is off, as under Docker's defaults. A steady pipeline gets its bids.
- A bid that is cancelled over HTTPS, or that its socket can't take whole, is a 204 and not a closed connection. So is a request whose last bidder dies behind HAProxy.
- Bids don't wait behind a flood of notices. Far past its capacity a bidder answers new requests first, where it answered all of them late. A stuck request thread fails its readiness.
- A region no longer runs dry for up to 0.4 s at a time when a broker restarts after an election. A new fleet has its standing bids within about a second.
- A bidder whose broker dies finds another while the main region is lost and edits go on. One whose broker drains moves in time even if the others are slow to answer.
- A stop for one region or exchange no longer halts all bidding if its node dies, or if it meets an election. That needs this release on a majority of the ledger nodes, and on the broker.

Edits:

- A request that its sender has given up, or that lay at a frozen node, no longer undoes a later cut, pause or stop, but for some narrow cases. The stop switch has one order in all shards.
- With a restarted replica at its gate, an edit is refused in 0.4 s and not 10. A bulk edit whose node loses its majority is refused in about 1.2 s.
- A single import over slow links between ledger nodes no longer stops the bidding. Its batches start small, so a large one takes a few more round trips.
- An edit is also refused promptly when only the Raft ports are cut, or when the majority would need a disk that has hung for 5 s. A ledger that is whole but slow no longer refuses edits that cut nothing.
- An import without `--yes` makes no steep raise over a budget or price that is cut while it runs.
- The repeat of a keyed edit that was made succeeds. Bulk edits honour `If-None-Match: *`, and tally only what they changed.
- An empty `Idempotency-Key` is no key, so a second stop or pause that carries one is made.
- An import refuses a list's entry that is a piece of JSON.
- An import takes a spreadsheet's mark for text, as in `'007` or `="007"`, off a list's entries, and refuses what may be one. Marks that were stored earlier stay, so look for them in an export. It refuses a range of hours as a time, and the console a budget such as `1.500`.
- An import refuses a file with a second header, where it skipped the rows above it. It no longer calls sound text garbled, or waits for a frozen node.
- The console changes only what it showed, and reports every failed save. Its money adds up, and paging survives a double click. The funnel names a total budget, or the wait after a restore, where it blamed pacing.
- Tiny headers, wrong files, racing imports, dry runs and reads of `/v1/changes` can't fill a node's heap. A `read` token, or a crowd at another address, can't keep out a cut.

Operating:

- Commands no longer exit 0 with an empty or shortened report. A fresh cursor of the win log gets no 410, and a group's line is final only when all its campaigns' are.
- A region that has lost all its bidders pages. A broker's state is listed with 64 shards, and a 405 names its cause.
- Bidders that are short of processor time no longer keep changing brokers, and one that moves back to its own broker waits until that has its money.
- A blocked log no longer hangs a bidder, and a staged change of ledger ports no longer stops the bidding. A broker with too many shards stops.
- A backup or export may take over a minute on JDK 26 too.
- `Admin-Nodes` keeps the ports in use while new ones wait for a restart. `ledger upgrade` exits 1 if the nodes run an older release than the command.
- Several `Content-Encoding` headers count together, and the limit on native assets also holds inside a string.
- `ledger replace` refuses a NEW that is down, where it waited five minutes and kept the leader from handing over. It refuses an OLD that is no member, unless it repeats a replacement that the node has seen. A broker follows ledger nodes that swap addresses.
- A node that gets SIGTERM while it reads its settings exits 0. The systemd units also accept 143, which a JVM gives before it has loaded the program.
- A ledger node's drain no longer hangs now and then as it closes its log.
- `config check` fails on a signing key or a number of shards that a data folder on its machine rules out.
- A bidder that drains late in a ledger outage returns its money. An open console shows what a restore has undone.
- A pause of HAProxy no longer costs a bid on each idle connection, and counts against a request that began in it and ended later.
- nginx keeps pipelined wins through a reload, a stop and a connection's `keepalive_time`, and HAProxy those on a connection that began with a notice. HAProxy repeats a closed sender's win when its bidder dies, and sends on the wins of senders that left before it ends a soft stop.
- nginx no longer dates a request from a blank line that came with the one before it.
- A replaced token is noticed whatever its file's date, and an expired certificate resumes no link. The runbook's change of authority works.
- nginx no longer logs exchanges' keys, and an upgraded data folder is closed to other users.

## 0.2.0-beta.1

### Upgrading from 8187283

The fleet rolls while it bids, **in this order: ledger nodes, brokers, bidders.** From commit 346d2d1, [upgrade to 8187283](#upgrading-from-346d2d1) first.
From anything older, follow [the steps of 346d2d1](#upgrading-from-010) with this release and step 2 here, and then run `ledger upgrade`.

1. Run `tamberlane ledger backup FILE`.
2. **A ledger node that listens off loopback no longer starts without `admin_https`,** and the old example fleet was such a one. Choose one of these:
   - Add `admin_https: {cert_file: secrets/ledger.pem, key_file: secrets/ledger.key}` to the fleet file, which 8187283 reads too. From a ledger node's next start, its admin API,
     health checks and metrics are on HTTPS. Commands then need `https://` and `--ca-file secrets/ca.pem`, and probes and Prometheus must trust that file.
   - Where something else protects the tokens, keep plain HTTP. In step 4, put `ARGUMENTS=--admin-plain-http` in `/etc/tamberlane/NAME.env` just before you restart each ledger node.
3. On each machine, unpack this release beside the old one, and run its `config check FILE --role ROLE` for each role that runs there. Copy `deploy/systemd/*` to
   `/etc/systemd/system` again, and run `systemctl daemon-reload`. Switch a machine's `/opt/tamberlane` link only when its turn comes.
4. Switch and restart the ledger nodes one at a time, waiting for each one's `/readyz`, as the [runbook](../docs/runbook.md#an-upgrade) describes.
5. Run `tamberlane campaigns export --flagged`, and mend what it lists. The new bidders judge `blocked_categories` and VAST more strictly, as the entries in bold below say.
6. Switch and restart the brokers in the same way, and then the bidders. A new bidder gets no standing money from an old broker, so it would miss each campaign's first matches.
   Make any [ahead-of-time cache](../docs/bidder.md#the-jvm) again.
7. Load `deploy/monitoring/alerts.yaml` again, and take over the changes to your balancer's file in `deploy/load-balancer`. The old files still work, but keep their faults.
   - **`nginx.conf` needs nginx's Lua module,** which is Debian's `libnginx-mod-http-lua` and is part of OpenResty.
   - With HTTPS, **`haproxy.cfg` offers only TLS 1.2** until you install [no-tickets.cnf](proxies/no-tickets.cnf) as its first lines say.
8. If an exchange sends no win notices on purpose, give it `expects_notices: false`, or it will [get 1% of its bids](../docs/exchanges.md#when-notices-stop) after the next step.
   Add that setting, or `category_map`, only now: 8187283 refuses a fleet file that has either.
9. Run `tamberlane ledger upgrade`. `ledger members` then shows format 5, and [the fixes that need it](oldest-live-format.md#what-format-5-changed) take effect.

**The way back.** Before step 9, remove `expects_notices` and `category_map` from the fleet file. Then switch the link back and restart the bidders, then the brokers, then the ledger nodes.
Remove `--admin-plain-http` from each ledger node as you do, since 8187283 does not know it. After step 9, the only way back is the backup.

### Changed

Bidding:

- Categories are [judged in all of the IAB's taxonomies](../docs/lists.md#categories), `cattax` 1 to 9, and by name. An exchange's own code in `bcat` no longer stops every campaign, and a page
  that has public categories is judged by those. An exchange's `category_map` says what its own codes mean.
- `blocked_categories` also hold against a content's `genres` and IAB segments. A new entry that is a word and no category's name is refused.
  **A stored one, which blocked nothing, now keeps its campaign off every page that states a category.**
- **A VAST of a later version than its `protocol`, or a wrapper that is declared as inline, goes only to players that list its real protocol,** and has a warning.
- `XK` and `XKX`, for Kosovo, are valid in `countries` and `blocked_countries`.
- A bidder has one [rule for overload](../docs/bidder.md#overload), and sheds only what would otherwise be late. Under lasting overload its answers take 25 to 45 ms, where they took 10 to 20, and no exchange is shed before another.
- A lightly loaded bidder takes its requests in [turns of up to 10 ms](../docs/bidder.md#turns-and-threads), where it was 4. That saves CPU and adds about 3 ms to the median answer.
- `bidders.threads` is the most threads in use, and connections move between them with the load.
- **A bidder runs only on Linux.** Its kernel guard works from Linux 6.0 and tests itself at the start. Its sockets use Reno, whatever the machine's default.
- A gzip body of over 16 KiB with over 1,024 deflate blocks gets 413. Compressed answers cost less CPU, and are about a fifth larger.
- A client that sends a TLS `close_notify` still gets its answers.
- A bidder's JVM warns of the incubator module `jdk.incubator.vector` at each start, which is harmless.

Money:

- After `ledger upgrade`, **an exchange whose notices stop [gets 1% of its bids](../docs/exchanges.md#when-notices-stop)** in that region until a win arrives. The no-bid `no_notices` and the alert `ExchangeGetsFewBids` show it.
- After `ledger upgrade`, a win whose price [can still be corrected](../docs/finance.md#corrections) keeps its bid's money as `held` until its window ends. What a late price adds is charged whole, or written off as late.
- `awaiting_outcome` may trail the bids by up to 16 s for a campaign that has plenty of money leased, where it was 5 s.
- Notices and streams of edits are sent in fewer batches, so each is answered some tens of milliseconds later.

Operating:

- **`campaigns import` asks before it removes a `total_budget`,** as an empty cell does. Add `--yes` to a script that removes one. `refuse_steep_raises=true` refuses that too.
- Commands and the console [ask another ledger node](../docs/admin-api.md#trying-another-node) after 0.5 s of silence, and say within 3 s that an edit is not confirmed.
  A page of any origin that has a valid token may call the admin API.
- **Backups and data folders are closed to other users.** A job that copies them must run as their owner.
- Every port [keeps its connections](../docs/operations.md#install) below the limit on files, and at its limit drops the oldest that has shown no key.
- The admin API limits a request's line and its headers to 32 KiB each, and closes a connection that has over 32 requests waiting.
- Bidders that start together settle sooner, and a broker's `/readyz` waits until it has every campaign. `tamberlane_broker_opened_leases_total` counts the leases that it opens.
- Each release has its own version, so its archive unpacks to a folder of its own. `/v1/nodes` shows the versions.
- Bidders, brokers and ledger nodes take less CPU; see [Benchmarks](../docs/benchmarks.md). Brokers and ledger nodes do more of their compiling as they start.
- `lab/measure` [compares builds](../docs/load-testing.md), `bench` lists each role's CPU by thread, and the [promise check](../docs/testing.md#the-promise-check) has the scenarios `clients` and `silence`. Old seeds of `simulate` give other runs.

### Fixed

- A win that had reached a bidder whole could be dropped: when its sender closed or reset the connection, beside stalled uploads, after a full disk, or in a flood of repeats.
  One unreadable spool file held up the others.
- HAProxy dropped wins whose senders had left, from version 3.3 or under TLS 1.3, and a pause of nginx could make bids late. Both need the new files.
- Wins that were notified at zero and then at their price could run up a bill without limit, and past 100,000 of them a shard missed their corrections. These fixes need `ledger upgrade`.
- A shard forgot idempotency keys early past 100,000 edits in ten minutes, and ignored the claims of bidders past 2,000. These fixes need `ledger upgrade`.
- Money that was bid up to 10 s before a raise of `win_window` waited for the longer window. After `ledger upgrade`, only the last moments' money can.
- A paced campaign on requests with `exp` or `dt` stopped short of its budget. After `ledger upgrade`, it plans to the last moment at which it may bid, and the funnel then says `shown_too_late`.
- A flight with a little over one win window left rushed when a few notices were late.
- A ledger that was starved of CPU under many times the wins that it could commit stopped the bidding, and wrote off timely wins. It now goes on, but for one case.
- Idle connections could use up a ledger node's files and make it exit, and a node that dialled while it was out of files never dialled again.
- A founding replica that had briefly led might never become ready. A ledger of one node could answer a read from part of its log just after a restart.
- A pause could take over 2 s if it was the first edit at a restarted ledger node on a busy machine.
- After a stall, a large pool of HTTPS clients that gave each dial a second never got in again. A flood of notices on many connections, or one crafted gzip body, held up bids.
- A user name in a page's URL could pass a blocked site off as another, and one `badv` entry could stand in for another.
- The console could rewrite a budget under the cursor, and so save another amount than was meant.

## Commit 8187283

### Upgrading from 346d2d1

The fleet rolls while it bids. From anything older, follow [the steps of 346d2d1](#upgrading-from-010) with this release, and then step 5 here.

1. Run `tamberlane ledger backup FILE`.
2. On each machine, unpack this release beside the old one, run its `config check FILE --role ROLE` for each role that runs there, and switch the `/opt/tamberlane` link.
3. Restart the nodes in any order. Take ledger nodes and brokers one at a time, and wait for each one's `/readyz`.
4. Load `deploy/monitoring/alerts.yaml` again, and take over the changes to your balancer's file in `deploy/load-balancer`. Until step 5, any node can go back to 346d2d1.
5. Run `tamberlane ledger upgrade`. `ledger members` then shows format 4, and [the fixes that need it](oldest-live-format.md#what-format-4-changed) take effect.

### Changed

- Requests with shuffled fields, or with ids as field names, are read in about half to two thirds of the time, and no longer make garbage in bulk. A bidder that serves HTTPS warms up over HTTPS.
- `lab/fleet` runs a fleet on [separate machines](../docs/load-testing.md), `tamberlane cut` records a cut for the audit, and `bench` has a `failover` scenario.
- `bin/check --quick` leaves out the tests that start clusters or take long.
- After `ledger upgrade`, under half as many bytes cross between regions. Bidders send their brokers a third of the packets, and a win is answered up to 20 ms later for it.
- HTTPS, gzip and pipelining cost a bidder much less. Bids under 2 KiB are no longer compressed, and gzip needs a `java.io.tmpdir` that allows execution.
- A lightly loaded bidder takes its requests in turns of up to 4 ms, which saves CPU and adds about 2 ms to the median answer.
- A bidder sheds requests early only once a queue has lasted half a second, and first from the exchanges that it seldom bids on.
- A bid is sent at least 20 ms before its deadline, where that leaves it 50 ms.
- After `ledger upgrade`, the win log takes a third of the disk, and one shard takes over twice as many wins. `bench-ledger` measures the ledger alone.
- A stream of single edits costs the ledger about a third of the CPU.
- An edit of only `bid_cpm` costs no bids: bidders take the price from the campaign's listing and don't prepare it again. This waits for `ledger upgrade`.
- **After an outage or a quiet spell, a paced campaign spreads what is left over the time that is left.** It no longer catches up at 107% and leaves the rest unspent.
- A campaign that [will not spend its budget](../docs/pacing.md#when-a-budget-will-not-be-spent) says what it is heading for, in the console, `/money` and `/funnel`.
- With fewer than 128 bidders, a large budget keeps more money ready for crowds, so its `held` is larger. A resumed campaign bids sooner.
- `bench` and `audit` report money bid against a counter with the ledger's hold, and how far paced campaigns led their plans.
- **A `bcat` that holds anything but the `IAB` codes of taxonomy 1 gets no bid,** since it can't be judged. Nor does a campaign with `blocked_categories` or
  `blocked_countries` bid where the request names its category or country in a way that can't be compared.
- Reading and matching a request are each [bounded to about 2 ms](../docs/exchanges.md#untidy-requests). **A request with over about 15,000 listed values or 250 international names gets no bid,** and
  one with hundreds of store URLs now gets one. Matching that is cut short counts under the new reason `too_costly`.
- A creative with no `IAB` category, or whose VAST has another duration, has a warning. `campaigns export --flagged` gives the warnings, in a field or column that an import ignores.
- Every list refuses new entries such as `Loading...`, `N/A` and `m├╝ller.example`. A stored one has a warning, and stops no edit.
- `cluster up` takes `--https`, and `exchange` and `bench` take `--https`, `--gzip` and `--request-bytes`. `bench --servers DIR` measures another build.
- **`bench`'s floor is now a C server,** which costs about half of the Netty one, so shares of the floor are lower and can't be compared with earlier ones.
- What is written off for lateness counts against the daily and total budgets, so an exchange that bills late can't run up a bill without limit.
- `tamberlane_bidder_wins_total` and three alerts show an exchange whose notices are late, absent or unpriced.

### Fixed

- Each edit let an `even` campaign run further ahead of its plan, so frequent edits could spend a day's budget in minutes. A new campaign could lead by 5% and then stop for minutes.
- A dead bidder's standing money counted as lost bids and lowered the day's plan, and a short flight with cheap wins spent most of its budget by half time.
- More wins than the ledger could commit brought it to a standstill, stopped bidding and could lose notices. Now it commits all that it can, and bidders
  [bid less](../docs/bidder.md#notices) until wins fit. A win may wait up to 7 s for its answer meanwhile. The alert `LedgerBehindWithWins` tells of it.
- Pipelined notices no longer hold up a bidder's bids.
- No bid is made on an AMP, translated or archived copy of a blocked site, for `EL` when `GRC` is blocked, under a floor in a format or an `ext`, for VAST that is longer than
  allowed, or on an ad that may be shown after the campaign's `end_time` or hours.
- A TC string updated since March 2026 gives no consent without its disclosed vendors. Canada's GPP section is read with Fibonacci ranges too.
- The funnel no longer says that no request has matched a campaign whose matches are only too rare for its sample.
- A spool whose wins were crossing the horizon could stand still for minutes, and hold their money meanwhile.
- A timely win that waited in a spool could be written off if its bidder's links lost most messages, and a waiting repeat of a charged win kept other bids' money held.
- A bidder could go 0.2 s without bids when all its region's brokers lost the ledger.
- A bidder's key could stall the books with claims for campaigns that don't exist, or fill snapshots with made-up exchange names.
- After a false date near midnight, or a move across the date line, timely wins could be written off and money stayed held for good.
- A restore across two midnights refused the wins of the day between.
- After the win window was shortened, newer money waited for the longer one.
- A price of zero in a second-price auction with a floor was booked as $0. It is now charged at the bid and flagged, and a later price corrects any zero.
- A request that HAProxy repeated at a second bidder could get a late bid, and nginx refused wins with large cookies. **Take over the new files in `deploy/load-balancer`,** which stamp each
  request with [`Tamberlane-Received`](../docs/bidder.md#deadlines).
- `config check` on a node's machine checks the roles whose certificates are there, and no longer advises `keygen`. `config keygen` writes nothing there.
  **If you ran it on a node, delete the admin tokens, signing keys and exchange keys that it made there**, and copy out the fleet's own.
- A pause or cut takes hold within 2 s of its arrival however many edits queue ahead of it, and works at a node that has lost the leader and not yet heard of the campaign.
- Two patches that race can no longer leave `flight` pacing without a `total_budget`. A campaign that was stored that way can be paused and cut.
- An edit under an `Idempotency-Key` that changed nothing is remembered, so its repeat can't undo a later pause.
- The console's edits and `bidding stop` no longer wait for a hung or cut-off node, and typing still replaces a selected budget that another tab has just changed.

## Commit 346d2d1

### Upgrading from 0.1.0

This upgrade, from 0.1.0 or any build up to commit f5b803d, **stops the whole fleet**, because old and new nodes can't talk to each other.
Later ones [roll](../docs/runbook.md#an-upgrade). Data folders, backups, spools, `/v1/wins` cursors and the notice URLs of open bids all carry over.

1. Unpack the new release beside the old one. Where you keep the authority's key, run the new `config keygen FILE` on the unchanged fleet file, which makes a
   [certificate for each role](../docs/configuration.md#certificates). With your own authority, add the role's URI to each certificate instead.
2. Copy `ledger-node.pem` and `ledger-node.key` to the ledger machines, and likewise for brokers and bidders. On each machine, run the new `config check FILE --role ROLE`,
   or `--name NAME` on a ledger machine that has its own certificate. If it fails, copy what it names, and never run `keygen` there. Let every broker reach a majority of the ledger nodes.
3. With the old release, run `bidding stop` and wait for the win window. No notice is taken while the fleet is down, and some exchanges never repeat one.
4. With the old release, run `ledger backup FILE`. The old release can't read what the new one stores, so this is the only way back.
5. Stop every bidder, broker and ledger node, and keep their data folders.
6. Start them all on the new release, and wait for `/readyz`. The ledger converts its data by itself, and `ledger members` shows format 3.
7. Run `bidding start`, and load `deploy/monitoring/alerts.yaml` again. Then go through the changes below, above all those in bold.

For a local cluster, run the old `cluster down` and the new `cluster up`.

### Changed

- Bidders keep [as much money ready](../docs/pacing.md#how-money-is-placed) as a campaign can afford, so it bids on whole pages, sessions and crowds. **`held` is much larger,** up to
  most of a small budget, and a program that reads it as money about to be spent should use `awaiting_outcome` from `/v1/campaigns/{id}/money`.
- `pacing: flight` spreads `total_budget` until `end_time`, and makes up missed days.
- `even` [plans from the campaign's own results](../docs/pacing.md), so one that wins 1–2% of its bids spends more, and earlier in the day. Any edit starts a new plan.
  It makes up a quiet spell at 107% of its plan at most. **Give a campaign whose matches come only at certain hours its `hours_of_week`, or use `asap`.**
- Each role has its own [certificate](../docs/configuration.md#certificates), and the shared one admits nobody.
- `exchange` and `bench` take [`--workload field`](../docs/load-testing.md#workloads): sessions, pages, crowds, rivals and short flights. Name a workload file
  called `field` or `default` as `./field`. The audit checks flights, and also reports delivery with no campaign counted above its reference.
- `ledger upgrade` ends a rolling upgrade by raising the shards' [format](../docs/formats.md). `ledger members` and `tamberlane_ledger_format` show it.
- `/readyz/notices` passes while the spool takes wins, and `/readyz/bids` through a pause of the whole fleet. The old meaning of the first is now `/readyz/ledger`.
  `deploy/load-balancer` has configurations for HAProxy and nginx.
- A `/v1/wins` cursor that could skip wins, after a restore or past `win_retention`, gets 410. Notice URLs are about eight characters longer.
- `tamberlane_certificate_expiry_timestamp_seconds` has the label `setting`, and covers the HTTPS certificates and the authority.
- Permits come from a majority of the ledger's replicas, so a broken link, an election or a leader's slow disk no longer stops the bidding, and a cut
  takes hold within 2 s of its arrival with or without a leader. Every broker must be able to reach a majority of the ledger nodes. An edit
  that can't reach a majority gets 503 within 0.5 s. The money of an expired broker's lease returns up to 5 s later.
- Patches of budgets, status and price no longer wait for each other. A starting node answers an edit with 503 at once, and the commands and the console
  [try another node](../docs/admin-api.md#trying-another-node). An edit that is repeated under its `Idempotency-Key` is applied once.
- `audit` takes `--fault` and `--edit`, times cuts through elections, and fails on a gap in the bidding. `bench` has a scenario for each kind of fault and cut.
- `cluster cut A B [--one-way]` breaks any links of a local cluster. One made by 0.1.0 can be cut only between whole regions.
- The alerts `ShardNotBidding` and `LeaderOutOfReach` are new.
- The win log has [correction lines](../docs/finance.md#corrections), whose amounts may be negative. Sums stay exact. A program that counts lines, or expects each `bid_id` once, must skip or add up those flagged `correction`.
- `win_window`, `horizon` and `win_retention` come from a majority of the ledger nodes' files, and [can change while running](../docs/configuration.md#changing-the-win-window).
- `tamberlane_ledger_written_off_dollars_total` and the alert `MoneyWrittenOff` show write-offs.
- A creative with no category, or only the parent of a blocked one, no longer bids under `bcat`. **Give every creative its `categories`.**
- A write is refused if it adds a [list entry that can't work](../docs/lists.md), or garbled text. Stored ones stay, with `warnings`.
  After upgrading, run `campaigns export --flagged` and mend them: `properties: ["news.example/sports"]` now buys nothing.
- `crid` is the creative's id, a dash and a digest of the ad, so exchanges will review each ad once more. To get the id, drop the last 17 characters.
- `campaigns import` asks before a more than tenfold raise. Add `--yes` to a script that makes such raises.
- CSV exports of campaigns and spend start with a byte order mark, and a campaign's amount with more than two decimals has an apostrophe before it.
  A script should drop both, or read JSON Lines. An import refuses more amounts that read two ways.
- `GET /v1/changes` shows [who changed any field](../docs/finance.md#who-changed-a-campaign) of a campaign.
- A shard [holds at most](../docs/ledger.md#limits) 500,000 campaigns and 1 GiB of them. One that is past that opens, and takes every edit that does not grow it.
- The admin API [limits each kind of call](../docs/admin-api.md#limits), such as 16 downloads at once on a node. A script that runs more should repeat a call that gets 503.
- `/v1/traffic` gives null, not zero, for a region that the node can't hear, and a cut-off node lists the others as `unknown`, not `silent`. A script should allow for both.
  `/v1/nodes` gives each region's state, and the funnel has `state` and `complete`.
- A search for a whole advertiser or id finds only that. For every campaign that contains the text, pass `match=part`.
- [Privacy signals](../docs/privacy.md) are read in full, and the GDPR is taken to apply to a European user when `gdpr` is absent. To go on using segments
  in Europe, set `tcf_vendor_id`. A user whose GPP string shows no opt-out can now be reached, and a segment may name its provider.
- A bid for more or less than one impression has `${AUCTION_MULTIPLIER}` in its `burl`. A script that plays an exchange should replace it, with nothing if need be.
- For `exchange`, start the cluster with `cluster up --states-gdpr`, or its European users get few bids.
- Bidders, brokers and ledger nodes take less CPU and memory, and a new bidder is warmer. See [Benchmarks](../docs/benchmarks.md).
- A bidder is ready sooner, and pauses once to compact its heap just before that.
- A lost ledger leader is replaced in 0.2 to 0.4 s.
- Imports, bulk edits and exports are faster.
- Bidders collect garbage with G1, which pauses for a few milliseconds. To keep ZGC, add `-XX:+UseZGC` to `TAMBERLANE_JAVA_OPTS`.
- An overloaded bidder starts to shed requests at a queue of about 10 ms, not 35.
- Bid HTTPS uses BoringSSL. A client that sends `close_notify` before it has read its answer no longer gets one: read first, then close.
  An Ed25519 certificate needs TLS 1.3.
- Under heavy traffic, the funnel's "outbid" and "no money" counts come from fewer samples.
- `bench` sends every loss notice, so its figures are not comparable with those of 0.1.0. It has the new scenarios `peak`, `throughput`
  and `leader-freeze`, runs several on one cluster, and finds capacity in steps.
- `simulate` runs the real notice path and replicas' votes, and has scenarios for gaps in bidding, restores, wrong dates, damaged messages and
  huge totals. `--scenario` and `--faults` choose among them. Old seeds give other runs.

### Fixed

- An `even` campaign that won most of its bids spent a short flight's budget in seconds, and a small one rushed after an outage.
- A majority of wrong ledger clocks deleted wins and left the date ahead for good. No clock deletes anything now, and the date [comes back](../docs/ledger.md#wrong-clocks).
- Midnight no longer stops the bidding, and bids are booked to the new day from its first moment.
- A win's `cost` is all that its notice bills. It stopped at $1,000 above the bid.
- Totals no longer overflow. After $9.2 billion of lost bids, bidding stopped and the ledger could not read its snapshot or backup; such data now opens.
  A snapshot or a backup is read back before it counts.
- Days and changes are kept on disk, and no longer fill the heap. They move there at the first start, which takes about 15 s for 30 M changes.
- No log entry can keep the ledger from starting, and a log that 0.1.0 could not get past opens. No broker or bidder can use another's lease.
- After restores of different backups, a win could be charged to another advertiser.
- `config check` fails on a price macro, a price key, an HTTPS key or a ledger `host` that nodes can't run with, and `config keygen` mends the certificate.
- A bidder with another `win_window` no longer promises more time than the ledger holds money for, and a node with the wrong `shards` stops.
- Spooled wins are recorded, once, after a partition longer than the horizon.
- A bidder that is behind with its wins holds only their money, and no longer the whole shard's.
- A readable price corrects a win that was charged at the bid for want of one. A multiplier corrects one that was charged for all the impressions reserved.
- Block lists cover `*.` wildcards, several names in one entry, invisible characters, international domains, and encoded or scheme-less pages.
- Markup that loads over HTTP no longer bids on `secure: 1`. Native ads can carry the billing macro.
- Time-zone rules are edition 2026f on any JDK, so Vancouver and Edmonton are right from their next day. Check any `start_time` or `end_time` that was imported there without an offset.
- Two `cluster up`s at once no longer pick the same port.
- Stalled downloads, large campaigns and bulk files no longer use up a ledger node's heap, and readers no longer hold up bids or cuts.
- Behind nginx with its defaults, a download that breaks off no longer looks whole.
- The console hides what it should, takes a double click as one click, and no longer shows a stopped, empty or unheard region as healthy,
  a hung node as live, or a campaign that has stopped as bidding.
- A campaign with `blocked_segments` no longer bids where privacy rules hide the user's segments.
- Multipliers outside `imp.qty` are reserved and charged. Under `at: 1`, a price of zero or under the floor is charged at the bid.
- No bid is made on an imp that is displayed after the win window, on a `test` other than 0 or 1, or against `delivery` or `expdir`.
- `audit` and `bench` exit 1, not 0, when 1% or more of bids can't be judged late or on time. Give such a generator more processors.
- A ledger that fell behind on wins stayed behind, and could write off some that had come in time. Lost bids' money now stays held until
  it has caught up. The new alert `MoneyReturningLate` reports that.
- A bidder whose disk stalls, or won't delete or describe a file, goes on forwarding its wins, and deletes none unread.
- A ledger node whose Raft thread has failed exits, where it used to stay up and unready.
- The ledger's wall time is current as soon as an outage ends.
- A bulk edit that met a change of leader counted some changed rows as unchanged.

## 0.1.0

The first release. Every stored and wire format is at version 1.
