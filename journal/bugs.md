# The journal's bugs

These are listed by the release in which they were found, the oldest first. The [index](README.md) has the design decisions, some of which also fixed bugs.

## Found in b6e10370 and after

Each of these tells of one bug: who found it, its cause, the fix, what failed on the way and what it cost. Numbers are those of a list that independent testers, which were models, made for b6e10370. The rest were found later.

| Entry | Tells of |
|---|---|
| [bug-01-unsynced-acknowledgements](bug-01-unsynced-acknowledgements.md) | Followers acknowledged entries that they had not synced |
| [bug-02-restore-on-one-node](bug-02-restore-on-one-node.md) | One restored node overruled four healthy ones |
| [bug-03-mixed-backups](bug-03-mixed-backups.md) | Nodes restored from different backups served as one ledger |
| [bug-04-holders-outlive-their-ledger](bug-04-holders-outlive-their-ledger.md) | Brokers and bidders that outlived their ledger bid its ads with the next one's money |
| [bug-05-overlapping-backups](bug-05-overlapping-backups.md) | Overlapping backups replaced the last good one with a fragment |
| [bug-06-win-counted-twice-after-retention](bug-06-win-counted-twice-after-retention.md) | A win was charged or counted twice once its win log had expired |
| [bug-07-settled-win-repriced](bug-07-settled-win-repriced.md) | A notice past the horizon repriced a settled win |
| [bug-08-price-after-final-day](bug-08-price-after-final-day.md) | A spooled price vanished once its day was final |
| [bug-09-shorter-horizon-drops-spool](bug-09-shorter-horizon-drops-spool.md) | A shorter horizon dropped spooled wins that had come in time |
| [bug-10-restore-forgets-open-bids](bug-10-restore-forgets-open-bids.md) | After a restore, open bids held no money |
| [bug-11-restore-ages-bids](bug-11-restore-ages-bids.md) | After a restore, timely wins got 410 |
| [bug-12-restore-writes-off-timely-wins](bug-12-restore-writes-off-timely-wins.md) | After a restore, timely wins were written off with the budget unspent |
| [bug-13-given-up-request-undoes-cut](bug-13-given-up-request-undoes-cut.md) | A request that its sender had given up undid a confirmed cut |
| [bug-14-stop-switch-splits-shards](bug-14-stop-switch-splits-shards.md) | A stop and a start left the shards apart under "Bidding is on" |
| [bug-15-stale-reads](bug-15-stale-reads.md) | A leader that was cut off served stale reads |
| [bug-16-slow-prices-defeat-pacing](bug-16-slow-prices-defeat-pacing.md) | Zeros before prices, or slow notices, let an `even` campaign bid its day in minutes |
| [bug-17-midnight-rush](bug-17-midnight-rush.md) | A rush just after midnight took 10% of the new day |
| [bug-18-resume-at-old-price](bug-18-resume-at-old-price.md) | A resumed campaign bid the price that it had before its pause |
| [bug-19-prices-charged-at-the-bid](bug-19-prices-charged-at-the-bid.md) | `5.000000E-001`, and a deal fixed at zero, were charged at the full bid |
| [bug-20-rows-above-the-header](bug-20-rows-above-the-header.md) | An import skipped campaigns above a later header |
| [bug-21-cells-that-read-two-ways](bug-21-cells-that-read-two-ways.md) | An import guessed at cells that read two ways |
| [bug-22-bulk-ignores-create-only](bug-22-bulk-ignores-create-only.md) | A bulk write ignored `If-None-Match: *` |
| [bug-23-keyed-repeat-called-stale](bug-23-keyed-repeat-called-stale.md) | The keyed repeat of an edit that was made got 412 |
| [bug-24-console-overwrites-and-loses-edits](bug-24-console-overwrites-and-loses-edits.md) | The console revived, overwrote and lost edits |
| [bug-25-founded-on-wrong-clocks](bug-25-founded-on-wrong-clocks.md) | A ledger that was founded on wrong clocks kept the false date |
| [bug-26-stale-spool-failure](bug-26-stale-spool-failure.md) | One disk error left a bidder unready for good |
| [bug-27-haproxy-dead-bidders](bug-27-haproxy-dead-bidders.md) | HAProxy dropped wins just after its region's bidders died |
| [bug-28-balancers-drop-wins](bug-28-balancers-drop-wins.md) | Both balancers dropped the wins of senders that left |
| [bug-29-drain-to-dead-broker](bug-29-drain-to-dead-broker.md) | A draining bidder sent its wins to a dead broker |
| [bug-30-drain-without-privileges](bug-30-drain-without-privileges.md) | Drains lost wins without privileges, and at the start |
| [bug-31-kill-before-the-spool](bug-31-kill-before-the-spool.md) | A killed bidder lost the wins of its last seconds |
| [bug-32-bad-sector-in-spool](bug-32-bad-sector-in-spool.md) | One bad sector held back a whole spool file |
| [bug-33-overwritten-signing-key](bug-33-overwritten-signing-key.md) | A fresh bidder served with an overwritten signing key |
| [bug-34-closed-connections-wait](bug-34-closed-connections-wait.md) | Closed connections filled the bid port while wins waited |
| [bug-35-wins-behind-refused-requests](bug-35-wins-behind-refused-requests.md) | Wins behind a refused request were never read |
| [bug-36-throttle-lets-go](bug-36-throttle-lets-go.md) | The throttle let go under heavy overload |
| [bug-37-repeats-fill-the-spool](bug-37-repeats-fill-the-spool.md) | Retries filled a large spool |
| [bug-38-spool-past-the-horizon](bug-38-spool-past-the-horizon.md) | A spool past the horizon drained slowly |
| [bug-39-timely-wins-written-off](bug-39-timely-wins-written-off.md) | Timely wins were written off when their bidder was down |
| [bug-40-bills-without-notices](bug-40-bills-without-notices.md) | Nothing limited a bill if only some notices stopped, or came past the horizon |
| [bug-41-closed-window](bug-41-closed-window.md) | Requests that the bidder's own window held back got late bids |
| [bug-42-late-bids-through-balancers](bug-42-late-bids-through-balancers.md) | Late bids through the balancers |
| [bug-43-pause-without-io-uring](bug-43-pause-without-io-uring.md) | Without io_uring, a pause made a bid late |
| [bug-44-bidder-closes-unanswered](bug-44-bidder-closes-unanswered.md) | A bidder closed connections with no answer |
| [bug-44-haproxy-closes-unanswered](bug-44-haproxy-closes-unanswered.md) | Bug 44, HAProxy's part: a closed connection when the last bidder died |
| [bug-45-misshapen-values](bug-45-misshapen-values.md) | A value in the wrong JSON shape passed every block |
| [bug-46-addresses-codes-and-ids](bug-46-addresses-codes-and-ids.md) | Copies and odd addresses of a site, private page codes, and ids such as `7.0` passed blocks |
| [bug-47-insecure-markup](bug-47-insecure-markup.md) | Markup that loads over HTTP bid on `secure: 1` |
| [bug-48-floors-acat-and-sizes](bug-48-floors-acat-and-sizes.md) | A bid under an `ext` floor, a category outside `acat`, and a second size passed over |
| [bug-49-early-eviction](bug-49-early-eviction.md) | A bidder gave 503 with 5 MB held |
| [bug-50-shards-silence-exchange](bug-50-shards-silence-exchange.md) | With several shards, the 1% rule silenced an exchange too soon |
| [bug-51-empty-and-cut-reports](bug-51-empty-and-cut-reports.md) | Commands exited 0 with an empty report, or a table cut short |
| [bug-52-false-tally](bug-52-false-tally.md) | Racing imports both claimed to have created the same campaigns |
| [bug-53-after-loss-flag](bug-53-after-loss-flag.md) | A late win after a final loss lacked `after_loss` |
| [bug-54-console-figures-and-paging](bug-54-console-figures-and-paging.md) | The console's money did not add up, confirmations stayed, and paging broke |
| [bug-55-dead-region-pages-nobody](bug-55-dead-region-pages-nobody.md) | When a region's bidders were all gone, nothing paged |
| [bug-56-dropped-report-and-bare-405](bug-56-dropped-report-and-bare-405.md) | With 64 shards an unready broker was `unknown`, and a 405 named no cause |
| [bug-57-tiny-headers](bug-57-tiny-headers.md) | Tiny headers with no token killed any node |
| [bug-58-keyless-input-at-a-bidder](bug-58-keyless-input-at-a-bidder.md) | Clients with no key killed a bidder, or stopped its bids |
| [bug-59-readers-shut-out-cuts](bug-59-readers-shut-out-cuts.md) | A read token, or a crowd with none, shut out cuts and stops |
| [bug-60-stuck-leader](bug-60-stuck-leader.md) | A leader whose disk hung was never replaced |
| [bug-61-correctable-wins-fill-heap](bug-61-correctable-wins-fill-heap.md) | Wins without their multiplier ran the ledger out of its heap |
| [bug-62-a-file-fills-the-heap](bug-62-a-file-fills-the-heap.md) | One wrong file killed a majority of the ledger |
| [bug-63-calls-that-copy-campaigns](bug-63-calls-that-copy-campaigns.md) | Small calls on large campaigns filled a ledger node's heap |
| [bug-64-many-shards-stall](bug-64-many-shards-stall.md) | With many shards, a brief partition left nodes with no leader for minutes |
| [bug-65-locale-hides-win-log](bug-65-locale-hides-win-log.md) | Under a locale with its own digits, a restarted ledger never came back |
| [bug-66-overlapping-snapshots](bug-66-overlapping-snapshots.md) | A second snapshot during the first one's load left a replica stuck |
| [bug-67-damage-never-repaired](bug-67-damage-never-repaired.md) | Damage that was never repaired |
| [bug-68-slow-campaign-and-huge-answer](bug-68-slow-campaign-and-huge-answer.md) | One valid campaign stalled every bidder's indexer, and one request wedged a thread |
| [bug-69-category-blocks-unbounded](bug-69-category-blocks-unbounded.md) | Category blocks took 54 ms for a small request, and bids waited behind notices |
| [bug-70-blocked-log](bug-70-blocked-log.md) | A log that nobody read hung a bidder, which still said that it was ready |
| [bug-71-staged-ledger-ports](bug-71-staged-ledger-ports.md) | A fleet-file change that should wait for a restart stopped all bidding |
| [bug-72-import-waits-for-frozen-node](bug-72-import-waits-for-frozen-node.md) | An import waited for a frozen node |
| [bug-73-old-secrets-keep-working](bug-73-old-secrets-keep-working.md) | A replaced token stayed valid, and an expired certificate resumed a link |
| [bug-74-secrets-left-readable](bug-74-secrets-left-readable.md) | nginx logged exchanges' keys, and an upgraded data folder stayed open |
| [bug-75-pre-vote-livelock](bug-75-pre-vote-livelock.md) | Pre-votes livelocked when the main region was lost |
| [bug-76-edits-strand-bidder](bug-76-edits-strand-bidder.md) | With the main region lost, edits kept every broker from taking bidders |
| [bug-77-claims-keep-other-money](bug-77-claims-keep-other-money.md) | Claims kept money that no waiting win needed |
| [bug-78-money-waits-for-later-window](bug-78-money-waits-for-later-window.md) | A dead bidder's money waited for a window that was raised later |
| [bug-79-slow-refusals](bug-79-slow-refusals.md) | Some edits without a majority took 10 s to be refused |
| [bug-80-slow-ledger-refuses-edits](bug-80-slow-ledger-refuses-edits.md) | A slow but whole ledger refused edits as if it had no majority |
| [bug-81-starved-ledger-changes-leader](bug-81-starved-ledger-changes-leader.md) | A starved ledger kept changing its leader |
| [bug-82-new-day-waits](bug-82-new-day-waits.md) | A campaign that had spent its day waited 5 s for the next |
| [bug-83-young-fleet-misses-pages](bug-83-young-fleet-misses-pages.md) | A young fleet kept one bid ready |
| [bug-84-gap-after-a-broker-restarts](bug-84-gap-after-a-broker-restarts.md) | A region passed over a funded campaign after a broker restarted |
| [bug-84-starved-bidders-keep-moving](bug-84-starved-bidders-keep-moving.md) | Starved bidders kept changing brokers, and one moved to a lease without money |
| [bug-85-overload-collapse](bug-85-overload-collapse.md) | Past its limit, a bidder answered everything late |
| [bug-86-many-shards-drain](bug-86-many-shards-drain.md) | A ledger node with many shards overran its drain |
| [bug-87-steps-that-fail](bug-87-steps-that-fail.md) | `config check` passed hosts that could not run, a broker with too many shards never stopped, and a change of authority hung |
| [bug-all-leaders-rest](bug-all-leaders-rest.md) | Two brief disk stalls left a healthy majority with no leader for 10 s |
| [bug-backup-lock-of-root](bug-backup-lock-of-root.md) | One backup as root made the owner's later backups fail |
| [bug-backup-time-of-one-clock](bug-backup-time-of-one-clock.md) | A backup claimed wins that it did not hold |
| [bug-balancer-fixes-side-effects](bug-balancer-fixes-side-effects.md) | Five bugs that the fixes of 28 and 42 caused |
| [bug-balancer-reloads-and-stops](bug-balancer-reloads-and-stops.md) | Wins that the balancers lost in reloads, stops and a bidder's death |
| [bug-batched-slow-wins-rush](bug-batched-slow-wins-rush.md) | An `even` campaign runs 30% ahead when slow wins come in batches |
| [bug-bids-crowd-out-spools](bug-bids-crowd-out-spools.md) | After an overload, bids came back before the spools had drained |
| [bug-blocked-app-gets-bids](bug-blocked-app-gets-bids.md) | A blocked app gets bids when it is named by its store page, or with Apple's `id` prefix |
| [bug-check-passes-refused-file](bug-check-passes-refused-file.md) | `config check` calls a file valid that the node has refused and can't restart with |
| [bug-claims-that-cannot-pay](bug-claims-that-cannot-pay.md) | A dead broker's money waited for claims that could not use it |
| [bug-clock-step-stops-moved-campaign](bug-clock-step-stops-moved-campaign.md) | A clock that is put back by two minutes stops a campaign that has moved west |
| [bug-console-keeps-lost-edits](bug-console-keeps-lost-edits.md) | An open console went on showing edits that a restore had lost |
| [bug-console-resume-kept-out](bug-console-resume-kept-out.md) | A stream of price edits kept the console's Resume out |
| [bug-credit-is-text-in-csv](bug-credit-is-text-in-csv.md) | A credit was text in the spend report's CSV |
| [bug-cut-sender-waits-at-closed-window](bug-cut-sender-waits-at-closed-window.md) | A client that was cut while its window was closed waited two minutes |
| [bug-dead-bidder-stops-paced](bug-dead-bidder-stops-paced.md) | One bidder's death stops a paced campaign at every other bidder for five minutes |
| [bug-disk-from-before-restore](bug-disk-from-before-restore.md) | A disk from before a restore served another win log |
| [bug-drain-in-outage-strands-money](bug-drain-in-outage-strands-money.md) | A bidder that drained during an outage stranded its money |
| [bug-early-losses-stop-paced](bug-early-losses-stop-paced.md) | A small `even` campaign whose first bids lose stops bidding for five minutes |
| [bug-edit-after-outage-changes-yesterday](bug-edit-after-outage-changes-yesterday.md) | An edit that ended an outage across midnight changed yesterday's budget |
| [bug-edit-in-leap-stops-plan](bug-edit-in-leap-stops-plan.md) | A plan that began while the ledger's clocks were ahead stands still after they are put right |
| [bug-empty-key-drops-stop](bug-empty-key-drops-stop.md) | With an empty `Idempotency-Key`, a second stop or pause was not made |
| [bug-failed-command-stops-fleet](bug-failed-command-stops-fleet.md) | A failed command stopped every shard |
| [bug-failed-start-exits-zero](bug-failed-start-exits-zero.md) | A ledger node that could not listen on its Raft port exited 0 |
| [bug-final-group-changes](bug-final-group-changes.md) | One wrong clock made a group's spend line final, and it then changed |
| [bug-first-snapshot-race](bug-first-snapshot-race.md) | A look for snapshots failed beside the first one |
| [bug-flaky-spool-ruling](bug-flaky-spool-ruling.md) | A test expected a late win where the ledger had rightly kept the money |
| [bug-foreign-node-passes-edits](bug-foreign-node-passes-edits.md) | A node that outlived its ledger passed edits to the next one |
| [bug-fresh-cursor-refused](bug-fresh-cursor-refused.md) | A filtered win-log cursor got 410 when it was ten minutes old |
| [bug-funnel-after-restore](bug-funnel-after-restore.md) | After a restore, the funnel blamed pacing |
| [bug-given-up-cut-restores-price](bug-given-up-cut-restores-price.md) | A given-up budget cut undid a confirmed price cut |
| [bug-haproxy-drops-closed-first-request](bug-haproxy-drops-closed-first-request.md) | HAProxy dropped a first request whose sender had already closed |
| [bug-haproxy-failed-reload-ends-balancer](bug-haproxy-failed-reload-ends-balancer.md) | A reload of HAProxy that can't bind a port ends the running balancer |
| [bug-haproxy-failed-sf-drops-wins](bug-haproxy-failed-sf-drops-wins.md) | A reload by `-sf` that can't bind a port drops 2 s of wins |
| [bug-haproxy-half-close-cuts-answers](bug-haproxy-half-close-cuts-answers.md) | HAProxy serves only the first pipelined request of a client that half-closes |
| [bug-haproxy-misses-pause-of-split-request](bug-haproxy-misses-pause-of-split-request.md) | A request that began in a pause of HAProxy and ended after it could get a late bid |
| [bug-haproxy-pause-ages-idle-connections](bug-haproxy-pause-ages-idle-connections.md) | After a pause of HAProxy, each idle connection's next request gets no bid, however much later |
| [bug-haproxy-reload-drops-distant-wins](bug-haproxy-reload-drops-distant-wins.md) | A reload of HAProxy drops the pipelined wins that are on their way |
| [bug-haproxy-reload-drops-waiting-senders](bug-haproxy-reload-drops-waiting-senders.md) | An HAProxy reload drops the pipelined wins of senders that are still there |
| [bug-haproxy-reload-refuses-bids](bug-haproxy-reload-refuses-bids.md) | Each reload of HAProxy gave 0.2 s of no-bids on new connections |
| [bug-healed-region-stops-paced](bug-healed-region-stops-paced.md) | When a cut-off region comes back, paced campaigns stop bidding everywhere for minutes |
| [bug-hung-disk-refuses-slowly](bug-hung-disk-refuses-slowly.md) | Where a hung disk costs the majority, an edit is refused after 10 s |
| [bug-import-on-slow-links-stops-bids](bug-import-on-slow-links-stops-bids.md) | An import over very slow links between ledger nodes stops the shard's bidding |
| [bug-import-raises-fresh-cuts](bug-import-raises-fresh-cuts.md) | An import made steep raises over fresh cuts |
| [bug-import-still-guesses](bug-import-still-guesses.md) | An import still dropped rows above the header, and split some ids |
| [bug-imports-at-once-stop-bids](bug-imports-at-once-stop-bids.md) | Several imports at once over slow links still stop the bidding |
| [bug-input-that-reads-two-ways](bug-input-that-reads-two-ways.md) | A typed budget, a range of hours and a decomposed name were misread |
| [bug-jdk-26-cuts-long-answers](bug-jdk-26-cuts-long-answers.md) | On JDK 26, a command's answer would end after 60 s |
| [bug-json-pieces-block-nothing](bug-json-pieces-block-nothing.md) | A block that a CSV cell gave as JSON without brackets blocked nothing |
| [bug-large-heads-close-each-other](bug-large-heads-close-each-other.md) | Valid edits with large cookies closed each other |
| [bug-large-spools](bug-large-spools.md) | A large spool stalled near the horizon, was claimed in part, and delayed renewals |
| [bug-long-catch-up](bug-long-catch-up.md) | A replica that caught up slowly restarted its snapshot, and deposed its leader |
| [bug-lost-stop-halts-fleet](bug-lost-stop-halts-fleet.md) | A node that died with one exchange's stop halted all bidding |
| [bug-midnight-wins-look-cheap](bug-midnight-wins-look-cheap.md) | A rush just after midnight takes 2.7% of a paced budget |
| [bug-mixed-restore-advice-hangs](bug-mixed-restore-advice-hangs.md) | After a restore from mixed backups, the logged advice gave no ledger |
| [bug-multiplier-strands-budget](bug-multiplier-strands-budget.md) | Impressions with a multiplier stranded the end of a budget, or got no money at all |
| [bug-nginx-holds-wins-of-endless-sender](bug-nginx-holds-wins-of-endless-sender.md) | nginx held a sender's wins for as long as it kept sending |
| [bug-nginx-stop-drops-pipelined-wins](bug-nginx-stop-drops-pipelined-wins.md) | A graceful stop of nginx dropped pipelined wins, and a reload closes idle connections |
| [bug-origin-bad-sector](bug-origin-bad-sector.md) | An unreadable `origin` kept a node from starting beside a sound copy |
| [bug-origin-has-no-checksum](bug-origin-has-no-checksum.md) | One bad bit in `origin` made a healthy node call itself foreign |
| [bug-plan-below-zero](bug-plan-below-zero.md) | A plan below zero made an entry that no replica could read |
| [bug-price-cut-dropped](bug-price-cut-dropped.md) | A pause or cut that also lowered the price was dropped |
| [bug-put-pause-starves](bug-put-pause-starves.md) | Top-ups kept out a PUT that paused the campaign |
| [bug-record-check-missed-overspends](bug-record-check-missed-overspends.md) | The record's checker seemed to miss an overspend of 15% |
| [bug-refilled-replacement-exits](bug-refilled-replacement-exits.md) | A node that joined by `ledger replace` exited while it refilled a lost disk |
| [bug-refusal-after-restore-is-free](bug-refusal-after-restore-is-free.md) | After a restore, a refused win did not count against its budget |
| [bug-refusals-overcounted](bug-refusals-overcounted.md) | Our own copies of a notice were counted as refusals |
| [bug-reload-on-stalled-disk](bug-reload-on-stalled-disk.md) | A key that was added while a bidder's disk stalled hung the whole bidder |
| [bug-replace-nobody](bug-replace-nobody.md) | `ledger replace` reported success for a member that never was |
| [bug-restore-as-root](bug-restore-as-root.md) | A restore by the manual, run as root, leaves nodes that can't start |
| [bug-restore-hides-write-offs](bug-restore-hides-write-offs.md) | After a restore, `MoneyWrittenOff` stays silent |
| [bug-restore-loses-zone-move](bug-restore-loses-zone-move.md) | A restore that lost a move east billed two budgets in one real day |
| [bug-restore-repeats-bid-ids](bug-restore-repeats-bid-ids.md) | Two bids had one id after three restores |
| [bug-restore-reuses-versions](bug-restore-reuses-versions.md) | After a restore, an older export undid a cut |
| [bug-seat-read-as-octal](bug-seat-read-as-octal.md) | `seat: 0042` bid as the seat 34 |
| [bug-slow-clock-stops-the-date](bug-slow-clock-stops-the-date.md) | One slow clock and a lost region stopped the date |
| [bug-slow-syncs-elect-nobody](bug-slow-syncs-elect-nobody.md) | A ledger went through a term a second without a leader |
| [bug-slow-syncs-hold-money](bug-slow-syncs-hold-money.md) | Slow syncs slow the ledger's time, so money returns late |
| [bug-slow-syncs-throttle-bids](bug-slow-syncs-throttle-bids.md) | With syncs of 0.4 s, 40 wins a second passed for an overload |
| [bug-small-wrong-answers](bug-small-wrong-answers.md) | Nine small wrong answers |
| [bug-sound-text-called-garbled](bug-sound-text-called-garbled.md) | Sound ads were refused as garbled |
| [bug-spool-stalls-after-later-outage](bug-spool-stalls-after-later-outage.md) | After an earlier outage, the next spool hardly drained |
| [bug-stalled-backup-keeps-lock](bug-stalled-backup-keeps-lock.md) | A backup that stalled on one node's disk kept out all later ones |
| [bug-stalled-hellos-hold-up-handshakes](bug-stalled-hellos-hold-up-handshakes.md) | Stalled TLS hellos shut out half of an exchange's new connections |
| [bug-stop-deadlocks-in-ratis](bug-stop-deadlocks-in-ratis.md) | A ledger node's stop could hang for good |
| [bug-stopping-node-rejects-task](bug-stopping-node-rejects-task.md) | A stopping ledger node threw `RejectedExecutionException` |
| [bug-text-mark-kept-in-lists](bug-text-mark-kept-in-lists.md) | A CSV list keeps a spreadsheet's mark for text, so the block blocks nothing |
| [bug-two-slow-disks](bug-two-slow-disks.md) | Two slow disks passed the leadership back and forth |
| [bug-unheard-failures](bug-unheard-failures.md) | Failures that nobody heard of |
| [bug-upgrade-misses-new-bidder](bug-upgrade-misses-new-bidder.md) | `ledger upgrade` passed over an old bidder that had just begun to bid |
| [bug-upgrade-renumbers-key](bug-upgrade-renumbers-key.md) | The upgrade renumbered a signing key that was written `010` |
| [bug-vast-read-by-pattern](bug-vast-read-by-pattern.md) | A VAST's comment or extension is taken for its duration or for a wrapper |
| [bug-vouch-for-cut-log](bug-vouch-for-cut-log.md) | A node could be vouched for after damage had cut its log |
| [bug-waiting-replace-blocks-hand-over](bug-waiting-replace-blocks-hand-over.md) | A `ledger replace` that waits for its new node can't be repeated, and keeps the leader from handing over |
| [bug-zone-move-after-leap-bills-two-budgets](bug-zone-move-after-leap-bills-two-budgets.md) | A zone move during or after a clock's leap bills two budgets in one real day |
| [bug-zone-moves-hours-at-once](bug-zone-moves-hours-at-once.md) | A new time zone moved a campaign's hours at once |
| [leads-crashes-and-logs](leads-crashes-and-logs.md) | Suspected faults in logs, crashes and load, and what each came to |
| [leads-from-reviews](leads-from-reviews.md) | Suspected faults that nobody has run |
| [leads-money-and-answers](leads-money-and-answers.md) | Suspected faults in money and answers, and what each came to |

## Bugs of 0.3.0-beta.2, and of their fixes

[Known issues](../docs/known-issues.md) says which are still open.

| Entry | Tells of |
|---|---|
| [bug-archived-videos-starve-live-one](bug-archived-videos-starve-live-one.md) | Archived video campaigns take most of a live one's bids, on imps with two billing windows |
| [bug-bidders-clock-lifts-caps](bug-bidders-clock-lifts-caps.md) | One bidder's wrong clock lifts caps at all of them |
| [bug-campaign-deleted-before-its-wins](bug-campaign-deleted-before-its-wins.md) | A campaign could be deleted while its wins might still come |
| [bug-charged-wins-keep-lost-bids](bug-charged-wins-keep-lost-bids.md) | Claims kept lost bids' money for charged wins, and up to twice that of unpaid ones |
| [bug-check-passes-missing-store-files](bug-check-passes-missing-store-files.md) | `config check` passes a store whose password or authority can't be read |
| [bug-checker-leaves-bids-undecided](bug-checker-leaves-bids-undecided.md) | The promise check could not judge over 1% of the bids |
| [bug-ci-hides-its-failures](bug-ci-hides-its-failures.md) | CI did not say what had failed, and could pass without its fault tests |
| [bug-claims-fill-a-starved-log](bug-claims-fill-a-starved-log.md) | The shortest claims took a tenth of a starved log |
| [bug-costly-request-drops-feedback](bug-costly-request-drops-feedback.md) | A request that is too much to read loses all its feedback |
| [bug-cut-ignores-refused-wins](bug-cut-ignores-refused-wins.md) | A cut recalled nothing if refused wins had used the new budget |
| [bug-damaged-ids-replace-list](bug-damaged-ids-replace-list.md) | Rounded ids, or rows with bars, replace a good block list |
| [bug-damaged-list-changes-members](bug-damaged-list-changes-members.md) | One flipped bit changed the ledger's members |
| [bug-deep-discount-charged-at-bid](bug-deep-discount-charged-at-bid.md) | A deeply discounted win was charged at its bid |
| [bug-doubted-price-frees-bid-before-upgrade](bug-doubted-price-frees-bid-before-upgrade.md) | Before the upgrade, a doubted price can free its bid's money |
| [bug-edits-hold-up-late-wins](bug-edits-hold-up-late-wins.md) | Edits of an order keep its late wins off the record |
| [bug-election-passes-for-overload](bug-election-passes-for-overload.md) | An election passed for an overload |
| [bug-empty-cells-remove-caps](bug-empty-cells-remove-caps.md) | Empty cells in an import removed caps, seats, names and labels |
| [bug-erasure-erases-nobody](bug-erasure-erases-nobody.md) | A confirmed erasure erases nobody, at a node with a wrong clock or another key |
| [bug-expired-audience-still-targeted](bug-expired-audience-still-targeted.md) | An expired audience is still targeted |
| [bug-expiry-spans-excluded-hours](bug-expiry-spans-excluded-hours.md) | A campaign buys an ad that may be shown in its excluded hours |
| [bug-expiry-spoils-backup](bug-expiry-spoils-backup.md) | A backup that met the expiry of old wins could not be restored |
| [bug-export-refused-after-price-cut](bug-export-refused-after-price-cut.md) | After a cut below `min_bid_cpm`, another fleet refuses the whole export |
| [bug-failover-stops-capped-bids](bug-failover-stops-capped-bids.md) | After a failover in the store's cluster, a bidder never connects again |
| [bug-first-deal-hides-agreed-price](bug-first-deal-hides-agreed-price.md) | An auction deal that is listed first hides a campaign's fixed deal |
| [bug-foreign-minority-stops-members](bug-foreign-minority-stops-members.md) | Two foreign nodes of five made the real members exit |
| [bug-foreign-win-rounded-twice](bug-foreign-win-rounded-twice.md) | A foreign win cost a nano-dollar too much |
| [bug-former-sole-member-leads-alone](bug-former-sole-member-leads-alone.md) | The first node of a ledger that had grown led alone |
| [bug-funnel-hides-what-stops-bids](bug-funnel-hides-what-stops-bids.md) | The funnel lists no problem for three kinds of campaign that can never bid |
| [bug-going-back-keeps-rates-fresh](bug-going-back-keeps-rates-fresh.md) | Rates that were set on a false date outlast their 96 hours |
| [bug-going-back-lifts-caps](bug-going-back-lifts-caps.md) | A false date that is undone leaves every frequency cap lifted |
| [bug-going-back-reopens-final-days](bug-going-back-reopens-final-days.md) | `confirm-time --back` reopens days that were reported as final |
| [bug-healed-bidder-uses-old-rate](bug-healed-bidder-uses-old-rate.md) | A bidder that had been cut off bid at an old rate |
| [bug-hex-price-keys](bug-hex-price-keys.md) | Price keys in hex were read as base64 |
| [bug-joining-changes-final-lines](bug-joining-changes-final-lines.md) | An order's final spend changed afterwards |
| [bug-joining-confirmed-too-soon](bug-joining-confirmed-too-soon.md) | A joining stopped its order late, and its repeat was confirmed at once |
| [bug-joining-pauses-unlimited-order](bug-joining-pauses-unlimited-order.md) | A joining pauses an order that has no budget |
| [bug-keyed-import-repeat-refused](bug-keyed-import-repeat-refused.md) | The keyed repeat of an import was told that nothing had changed |
| [bug-labels-fill-the-heap](bug-labels-fill-the-heap.md) | Names and labels filled the ledger's heap |
| [bug-lagging-member-elects-nobody](bug-lagging-member-elects-nobody.md) | A member that had missed a change would not vote for the newcomer |
| [bug-large-impression-starves-across-shards](bug-large-impression-starves-across-shards.md) | Idle money was not called back for another shard's large impression |
| [bug-large-pause-stops-all-bids](bug-large-pause-stops-all-bids.md) | A large advertiser's pause stopped everyone's bids |
| [bug-large-snapshot-taken-for-damaged](bug-large-snapshot-taken-for-damaged.md) | A snapshot of over 2 GiB was taken for damaged |
| [bug-late-settle-overspends-order](bug-late-settle-overspends-order.md) | `ledger settle` with no file overspends an order's day that is over a week old |
| [bug-late-write-destroys-audience](bug-late-write-destroys-audience.md) | A late or conditional write destroys a confirmed audience |
| [bug-late-write-replaces-rates](bug-late-write-replaces-rates.md) | A late or stale write replaces confirmed rates |
| [bug-leaving-node-exits-too-soon](bug-leaving-node-exits-too-soon.md) | A node that left the ledger exited while it was still needed |
| [bug-ledger-behind-defeats-erasure](bug-ledger-behind-defeats-erasure.md) | While the ledger's time is behind, an erasure misses wins and caps last too long |
| [bug-limited-delete-gets-404](bug-limited-delete-gets-404.md) | A limited token's `DELETE` of another's campaign got 404 |
| [bug-limited-token-targets-audience](bug-limited-token-targets-audience.md) | A token for one advertiser targets an audience that it may not |
| [bug-long-name-blocks-pause-after-going-back](bug-long-name-blocks-pause-after-going-back.md) | A name that is accepted before the upgrade makes 996f03a2 refuse a pause |
| [bug-long-windows-defeat-pacing](bug-long-windows-defeat-pacing.md) | Wins that used their long billing window defeated pacing |
| [bug-markup-swallows-tracker](bug-markup-swallows-tracker.md) | Untidy markup swallowed our tracker |
| [bug-member-put-stops-order](bug-member-put-stops-order.md) | A member's write stops its order while the order is being edited |
| [bug-members-cannot-change-again](bug-members-cannot-change-again.md) | After a removal that met an election, every change of members failed |
| [bug-model-deleted-while-named](bug-model-deleted-while-named.md) | A model is deleted while a campaign takes it, and the campaign stops with no stated cause |
| [bug-modifier-applies-without-country](bug-modifier-applies-without-country.md) | A modifier by `blocked_countries` applies to a request that names no country |
| [bug-moved-cap-forgets-wins](bug-moved-cap-forgets-wins.md) | A cap that moves to the order forgets its wins, until the store is rebuilt |
| [bug-moved-ledger-starves-store](bug-moved-ledger-starves-store.md) | A profiles node never follows a ledger node to a new address |
| [bug-moved-member-escapes-order](bug-moved-member-escapes-order.md) | A campaign from another time zone spent past its order's daily budget |
| [bug-new-member-votes-without-wins](bug-new-member-votes-without-wins.md) | A new member counted before it had the win log |
| [bug-new-store-password-unnoticed](bug-new-store-password-unnoticed.md) | A store's new password is not noticed, and capped bids stop at the next broken connection |
| [bug-old-list-grants-permits](bug-old-list-grants-permits.md) | An old list of members granted permits, or stopped them all |
| [bug-old-machine-leads-alone](bug-old-machine-leads-alone.md) | A former sole member with its old fleet file leads alone |
| [bug-one-false-witness-sets-time](bug-one-false-witness-sets-time.md) | One false witness set the ledger's time |
| [bug-open-bids-read-by-new-price-settings](bug-open-bids-read-by-new-price-settings.md) | Open bids were read by their exchange's new price settings |
| [bug-order-edit-fills-the-heap](bug-order-edit-fills-the-heap.md) | One edit of an order ran every ledger node out of memory |
| [bug-paused-money-waits-for-backlog](bug-paused-money-waits-for-backlog.md) | A paused campaign's money waited for the whole backlog |
| [bug-periodic-jobs-end-silently](bug-periodic-jobs-end-silently.md) | One slow write ended a node's periodic jobs |
| [bug-pixel-blanks-frameset](bug-pixel-blanks-frameset.md) | Our pixel blanks an ad that is a frameset |
| [bug-pod-shares-a-category](bug-pod-shares-a-category.md) | A pod gets two ads of one category, if they code it differently |
| [bug-pod-takes-sibling-domains](bug-pod-takes-sibling-domains.md) | Two subdomains of one advertiser fill the same pod |
| [bug-proxy-error-ends-stop](bug-proxy-error-ends-stop.md) | One proxy's 502 ends `bidding stop`, though a majority is in reach |
| [bug-raised-retention-shortens-invoice](bug-raised-retention-shortens-invoice.md) | A raised win_retention gave a short invoice |
| [bug-rare-wins-make-losses-doubted](bug-rare-wins-make-losses-doubted.md) | An exchange's losses are doubted though only 0.5% of its wins followed one |
| [bug-rebuild-after-outage-lifts-caps](bug-rebuild-after-outage-lifts-caps.md) | After a long outage or a restore, every rebuild of a store lifts caps |
| [bug-reconcile-denies-expired-wins](bug-reconcile-denies-expired-wins.md) | `spend reconcile` calls charged wins `not_logged` once they have expired |
| [bug-refused-append-ends-connection](bug-refused-append-ends-connection.md) | A refused append could end the connection between two replicas |
| [bug-refused-wins-pass-order](bug-refused-wins-pass-order.md) | Refused wins counted against no daily budget of their order |
| [bug-repeats-keep-new-wins-unread](bug-repeats-keep-new-wins-unread.md) | A flood of repeats kept new wins unread, and a kill lost them |
| [bug-replace-needs-the-newcomer](bug-replace-needs-the-newcomer.md) | Replacing a dead member stops the ledger if the newcomer dies too |
| [bug-replace-splits-the-ledger](bug-replace-splits-the-ledger.md) | `ledger replace` under network cuts gave two leaders |
| [bug-reports-fill-the-heap](bug-reports-fill-the-heap.md) | Reports ran ledger nodes out of memory |
| [bug-resent-win-counts-twice-against-cap](bug-resent-win-counts-twice-against-cap.md) | After a restore, a win counts twice against a cap |
| [bug-restart-drops-old-list](bug-restart-drops-old-list.md) | A restart of the profiles node drops the old list while the new one loads |
| [bug-restore-forgets-long-windows](bug-restore-forgets-long-windows.md) | A restore forgot the long windows that were first used after the backup |
| [bug-restore-keeps-false-date](bug-restore-keeps-false-date.md) | A restore keeps its backup's false date, though it prints the right one |
| [bug-restore-pins-retired-key](bug-restore-pins-retired-key.md) | A restore pinned a retired signing key again |
| [bug-restore-stalls-large-advertiser](bug-restore-stalls-large-advertiser.md) | After a restore, a large advertiser stalled its shard |
| [bug-restore-undoes-erasure](bug-restore-undoes-erasure.md) | A restore brings an erased user back |
| [bug-resumed-campaign-bids-old-price](bug-resumed-campaign-bids-old-price.md) | A resumed campaign bid its old price |
| [bug-settle-charges-accepted-write-off](bug-settle-charges-accepted-write-off.md) | `ledger settle` with no file charges a write-off that was accepted under an order's stated budget |
| [bug-settle-ignores-other-shares](bug-settle-ignores-other-shares.md) | After `ledger settle`, another shard charges an order's money a second time |
| [bug-settle-passes-stated-budget](bug-settle-passes-stated-budget.md) | `ledger settle` passes the daily budget that is stated for an order |
| [bug-share-passes-for-budget](bug-share-passes-for-budget.md) | A shard judged a late win by its own share of an order's budget |
| [bug-shorter-window-cuts-long-bids](bug-shorter-window-cuts-long-bids.md) | Shortening `win_window` writes off timely wins of open bids in long windows |
| [bug-signed-rounded-ids-accepted](bug-signed-rounded-ids-accepted.md) | Rounded ids with a minus, or with no plus, replace a good list |
| [bug-silent-store-stops-other-campaigns](bug-silent-store-stops-other-campaigns.md) | A silent store stops campaigns that do not need it |
| [bug-simulator-misjudges-confirmed-price](bug-simulator-misjudges-confirmed-price.md) | The simulator misjudged a price that confirmed a win |
| [bug-slow-snapshot-starts-again](bug-slow-snapshot-starts-again.md) | A follower could need one snapshot after another for ever |
| [bug-small-sheet-makes-huge-entry](bug-small-sheet-makes-huge-entry.md) | A small import made an entry of hundreds of megabytes |
| [bug-snapshots-double-the-heap](bug-snapshots-double-the-heap.md) | A slow backup, or a snapshot from the leader, doubled the heap |
| [bug-sole-member-stays-unready](bug-sole-member-stays-unready.md) | The only member could not finish a restart beside a listed node |
| [bug-stalls-delay-money](bug-stalls-delay-money.md) | Stalled commits hold a dead bidder's money past its time |
| [bug-store-restart-stops-capped-bids](bug-store-restart-stops-capped-bids.md) | After its store restarts, a bidder makes no capped bid until it is restarted |
| [bug-store-with-lost-keys-counts-as-whole](bug-store-with-lost-keys-counts-as-whole.md) | A store that lost keys, or came back from an old dump, counts as whole |
| [bug-stored-name-blocks-pause](bug-stored-name-blocks-pause.md) | An accepted name made an order refuse every pause |
| [bug-time-taken-back-defeats-erasure](bug-time-taken-back-defeats-erasure.md) | After the ledger's time is taken back, erasures miss earlier wins and cover later ones |
| [bug-two-members-lose-one-disk](bug-two-members-lose-one-disk.md) | A ledger of two never had a leader again after one lost disk |
| [bug-uncompiled-replay-outlasts-the-check](bug-uncompiled-replay-outlasts-the-check.md) | The promise check's slowed ledger was not ready in time |
| [bug-unpinned-key-signs](bug-unpinned-key-signs.md) | A bidder signed with a key that the ledger had not pinned |
| [bug-upgrade-misses-old-profiles-node](bug-upgrade-misses-old-profiles-node.md) | `ledger upgrade` passes over an old profiles node, and erasures then fail |
| [bug-wrong-rates-pass-the-guard](bug-wrong-rates-pass-the-guard.md) | An inverted rate after a gap, or an empty table, passes the guard |
| [admitted-faults](admitted-faults.md) | What became of the faults that 996f03a2 admitted |
| [bug-advertiser-with-slash](bug-advertiser-with-slash.md) | An advertiser such as "Nordic A/S" could not be paused |
| [bug-appended-digits-join-price](bug-appended-digits-join-price.md) | Digits that a script appended to a billing URL became part of the price |
| [bug-auction-log-drops-feedback-minimum](bug-auction-log-drops-feedback-minimum.md) | The auction log drops the least winning bid in feedback |
| [bug-auction-log-ignores-multiplier](bug-auction-log-ignores-multiplier.md) | The auction log's report shows $0.10 for $4 charged |
| [bug-auction-log-makes-refused-model](bug-auction-log-makes-refused-model.md) | One untidy property in the auction log spoils a model |
| [bug-awaited-time-backdates-capped-wins](bug-awaited-time-backdates-capped-wins.md) | A win that comes while the ledger waits for the time is backdated, and misses its cap |
| [bug-bids-that-the-exchange-refuses](bug-bids-that-the-exchange-refuses.md) | Three kinds of bid that the exchange refuses |
| [bug-blank-ext-name-breaks-answer](bug-blank-ext-name-breaks-answer.md) | A blank name in one creative's `ext` spoils the whole answer |
| [bug-blocks-name-no-owner](bug-blocks-name-no-owner.md) | Another shard's or ledger's file of wins was served as true |
| [bug-busy-device-loses-its-profile](bug-busy-device-loses-its-profile.md) | 1,400 wins shut a device out of every capped campaign |
| [bug-changed-ad-stays-approved](bug-changed-ad-stays-approved.md) | A changed or rejected ad became approved, and bid |
| [bug-chunked-import-ignores-key](bug-chunked-import-ignores-key.md) | A chunked bulk edit ignores its idempotency key |
| [bug-click-url-macro-unfilled](bug-click-url-macro-unfilled.md) | A macro in a `click_url` is accepted and never filled |
| [bug-clock-leap-dates-wins-ahead](bug-clock-leap-dates-wins-ahead.md) | A bidder dates its wins ahead for 30 s after its clock leaps |
| [bug-conditional-stop-refused](bug-conditional-stop-refused.md) | A stop with `If-Match` is refused |
| [bug-confirm-time-ends-new-list](bug-confirm-time-ends-new-list.md) | `ledger confirm-time` ends a list that was uploaded while the ledger waited |
| [bug-console-advertiser-of-no-campaign](bug-console-advertiser-of-no-campaign.md) | A mistyped advertiser's budget limited nothing |
| [bug-console-advises-thousandfold-bid](bug-console-advises-thousandfold-bid.md) | The console's advice made a bid of $2.125 one of $2,125 |
| [bug-console-blames-store-for-expired-audience](bug-console-blames-store-for-expired-audience.md) | A campaign's page blamed a healthy store for an expired audience |
| [bug-console-calls-orders-limit-written-off](bug-console-calls-orders-limit-written-off.md) | Money beyond an order's budget was called written off |
| [bug-console-calls-unsaved-edits-saved](bug-console-calls-unsaved-edits-saved.md) | "Saved." stayed beside an unsaved pause |
| [bug-console-cap-without-profiles](bug-console-cap-without-profiles.md) | A cap stopped an order's campaigns without a word |
| [bug-console-double-click-denies-save](bug-console-double-click-denies-save.md) | A double click on Save said that nothing had changed |
| [bug-console-gives-wrong-reasons](bug-console-gives-wrong-reasons.md) | The form gave the API's and a parser's words for plain slips |
| [bug-console-hides-unconfirmed-pause](bug-console-hides-unconfirmed-pause.md) | An unconfirmed pause vanished with its page |
| [bug-console-import-preview-omits](bug-console-import-preview-omits.md) | An import's preview left out what was being confirmed |
| [bug-console-lists-with-commas](bug-console-lists-with-commas.md) | A list with commas matched nothing |
| [bug-console-overtaken-import-names-no-row](bug-console-overtaken-import-names-no-row.md) | An overtaken import did not name its stale row |
| [bug-console-resets-approvals-silently](bug-console-resets-approvals-silently.md) | An edit reset an ad's approvals without a word |
| [bug-console-rounds-ext](bug-console-rounds-ext.md) | Editing one ad rounded a number in another |
| [bug-console-saves-empty-seat](bug-console-saves-empty-seat.md) | A seat with no value was called saved |
| [bug-console-shows-two-statuses](bug-console-shows-two-statuses.md) | Ended and paused campaigns looked alive |
| [bug-console-spent-order-looks-active](bug-console-spent-order-looks-active.md) | A spent or ended order looked active |
| [bug-console-stale-form-is-stuck](bug-console-stale-form-is-stuck.md) | A stale form could never be saved |
| [bug-console-zone-moves-end-time](bug-console-zone-moves-end-time.md) | A new zone moved the end time on the screen |
| [bug-dead-request-thread](bug-dead-request-thread.md) | A request thread that dies of an `Error` leaves its bidder half alive |
| [bug-download-waits-for-ever](bug-download-waits-for-ever.md) | A download waited for ever on a node that stalled but answered probes |
| [bug-edits-far-away-stop-rounds](bug-edits-far-away-stop-rounds.md) | Across regions, one program's edits of an order keep its money from its members |
| [bug-erasure-file-has-no-checksum](bug-erasure-file-has-no-checksum.md) | A damaged file of erasures is believed |
| [bug-erasure-keeps-audience-version](bug-erasure-keeps-audience-version.md) | An erasure leaves an audience's version as it was |
| [bug-expired-certificate-resumes-raft](bug-expired-certificate-resumes-raft.md) | An expired certificate resumed a session on the Raft port |
| [bug-fleet-healthy-without-profiles](bug-fleet-healthy-without-profiles.md) | A region whose profiles node was dead was healthy |
| [bug-full-store-never-recovers](bug-full-store-never-recovers.md) | A full store never recovers |
| [bug-google-rounds-bill-past-budget](bug-google-rounds-bill-past-budget.md) | The `google` profile bid fractions of a cent, which Google rounds up |
| [bug-group-spend-mixes-dates](bug-group-spend-mixes-dates.md) | A group's line showed a date whose sum it was not |
| [bug-hiccup-delays-refusal](bug-hiccup-delays-refusal.md) | A cut-off node that paused briefly refused a cut after 0.6 s |
| [bug-hour-modifiers-skipped-with-exp](bug-hour-modifiers-skipped-with-exp.md) | Modifiers by hour are skipped for an imp with `exp` |
| [bug-joining-over-cut-link-stops-order](bug-joining-over-cut-link-stops-order.md) | With one broken link, a joining stops its order for ten seconds |
| [bug-large-import-times-out](bug-large-import-times-out.md) | A list of 20 million ids can't be imported |
| [bug-leaked-url-fills-bidder](bug-leaked-url-fills-bidder.md) | One leaked notice URL could shut every new connection out of a bidder |
| [bug-ledger-calls-forget-keys](bug-ledger-calls-forget-keys.md) | The keyed repeat of a change of members undid a later one |
| [bug-media-urls-and-images-not-judged](bug-media-urls-and-images-not-judged.md) | A pod's media URLs and a banner's images are not judged |
| [bug-misshapen-disclosure-and-lists](bug-misshapen-disclosure-and-lists.md) | A misshapen disclosure or list of excluded creatives is passed over |
| [bug-modifiers-stall-bidder](bug-modifiers-stall-bidder.md) | One campaign's modifiers hold a thread for 100 ms |
| [bug-month-ignores-group-budget](bug-month-ignores-group-budget.md) | An order's month showed its campaigns' budgets |
| [bug-new-broker-trusts-old-machine](bug-new-broker-trusts-old-machine.md) | A broker that had just started trusted a machine from an old image |
| [bug-nine-to-five-read-as-offset](bug-nine-to-five-read-as-offset.md) | `09:00-05:00` in a spreadsheet was read as nine in New York |
| [bug-no-bid-over-a-million-units](bug-no-bid-over-a-million-units.md) | A campaign whose price is over a million units does not bid |
| [bug-old-key-drops-renewal](bug-old-key-drops-renewal.md) | An expired idempotency key still drops an upload or a table of rates |
| [bug-one-device-is-several-users](bug-one-device-is-several-users.md) | One device is several users, many are one, and an erasure takes another user |
| [bug-only-broker-restart-strands-money](bug-only-broker-restart-strands-money.md) | A clean restart of the only broker stranded its bidders' unbid money |
| [bug-order-cap-misses-joined-wins](bug-order-cap-misses-joined-wins.md) | An order's later cap misses wins from after a campaign joined it |
| [bug-outage-hides-expired-wins](bug-outage-hides-expired-wins.md) | After any outage, a range of wins that has expired gets 200 and a short list |
| [bug-outage-leaves-wins-unread](bug-outage-leaves-wins-unread.md) | A bidder that is cut off leaves a busy connection's wins unread, and a kill loses them |
| [bug-protobuf-opt-out-ignored](bug-protobuf-opt-out-ignored.md) | An opt-out in the IAB's earlier protobuf extensions is ignored |
| [bug-protobuf-types-refused](bug-protobuf-types-refused.md) | Sound protobuf gets 400 under its other media types |
| [bug-rebuild-revives-erased-win](bug-rebuild-revives-erased-win.md) | A rebuild brings back an erased win, if its bidder's clock was a second ahead |
| [bug-reconcile-misreads-bill](bug-reconcile-misreads-bill.md) | `spend reconcile` listed false differences for an ordinary bill |
| [bug-refused-doubted-win-never-settles](bug-refused-doubted-win-never-settles.md) | A refused win with a doubted price is deferred again and again |
| [bug-remainder-stalls-paced-campaign](bug-remainder-stalls-paced-campaign.md) | A paced campaign that bid under its `bid_cpm` stopped for a minute |
| [bug-repeats-lose-busy-senders-wins](bug-repeats-lose-busy-senders-wins.md) | A sender of only new wins is taken for a flood, and a kill loses seconds of them |
| [bug-replaced-list-outlasts-ttl](bug-replaced-list-outlasts-ttl.md) | A list that is being replaced outlasts its ttl |
| [bug-replaced-list-reads-as-empty](bug-replaced-list-reads-as-empty.md) | An audience that is being replaced can read as empty |
| [bug-restart-stops-long-window-bids](bug-restart-stops-long-window-bids.md) | A bidder that starts under requests in a long window never bids in that window |
| [bug-restore-holds-back-capped-bids](bug-restore-holds-back-capped-bids.md) | After a restore, one missing profiles node stops capped bids everywhere |
| [bug-settings-overwrite-amounts](bug-settings-overwrite-amounts.md) | Settings turned a raise into a cut of 87% |
| [bug-settle-beside-late-wins-overspends](bug-settle-beside-late-wins-overspends.md) | `ledger settle` overspends an order while another shard takes late wins |
| [bug-settled-foreign-win-misses-bill](bug-settled-foreign-win-misses-bill.md) | A foreign win keeps its estimated bill after the notice that settles it |
| [bug-shortfall-ignores-order](bug-shortfall-ignores-order.md) | A campaign's forecast ignored its order |
| [bug-sibling-win-trims-later-cap](bug-sibling-win-trims-later-cap.md) | A sibling's win drops the wins that a later cap should count |
| [bug-slow-leader-edits-yesterday](bug-slow-leader-edits-yesterday.md) | After an outage across midnight, a leader with a slow clock applied an edit to yesterday |
| [bug-slow-replicas-delay-price-cut](bug-slow-replicas-delay-price-cut.md) | A confirmed price cut could take over 2 s if the replicas were slow |
| [bug-small-flight-keeps-full-price](bug-small-flight-keeps-full-price.md) | A small `lowest_cost` flight kept its full price |
| [bug-sole-replace-cannot-finish](bug-sole-replace-cannot-finish.md) | An interrupted `ledger replace` of a sole member leaves its shards on two nodes for good |
| [bug-stop-switch-has-no-record](bug-stop-switch-has-no-record.md) | Nothing showed who stopped or started bidding |
| [bug-twice-refused-write-undoes-cut](bug-twice-refused-write-undoes-cut.md) | A write with no fence that was refused twice could undo a later cut |
| [bug-two-nodes-feed-one-store](bug-two-nodes-feed-one-store.md) | Two profiles nodes undo each other's work in one store |
| [bug-unheaded-gpp-section-refused](bug-unheaded-gpp-section-refused.md) | A Maryland GPP string that opts out of nothing is refused |
| [bug-unit-blocks-auction-log](bug-unit-blocks-auction-log.md) | Under the shipped unit, the auction log is never written |
| [bug-unreadable-price-macro](bug-unreadable-price-macro.md) | A `price_macro` that could not be read was accepted, and every win was charged at its bid |
| [bug-upgrade-passes-old-fence](bug-upgrade-passes-old-fence.md) | After the upgrade, an older fence replaces a list that was set before it |
| [bug-video-takes-banners-turns](bug-video-takes-banners-turns.md) | A video that can't bid takes its banner's turns |
| [bug-whole-range-of-wins-refused](bug-whole-range-of-wins-refused.md) | A range of wins was refused though none of them had expired |
| [bug-widened-cap-misses-wins](bug-widened-cap-misses-wins.md) | A first or widened cap misses older wins |
| [money-faults-left-open](money-faults-left-open.md) | Faults of wins and days that were studied, and not fixed |
| [bug-boot-before-founding-loses-time](bug-boot-before-founding-loses-time.md) | A short boot between `ledger init` and the first start can leave a shard without the time |
| [bug-equal-writes-keep-out-stop](bug-equal-writes-keep-out-stop.md) | Writes that change nothing keep out the end of a flight |
| [bug-erased-device-counts-earlier-bid](bug-erased-device-counts-earlier-bid.md) | An erased device with capitals in its id keeps the count of an earlier bid |
| [bug-idle-lowest-cost-price-falls](bug-idle-lowest-cost-price-falls.md) | A small `lowest_cost` campaign's price fell while it had no traffic |
| [bug-late-batch-hides-failed-download](bug-late-batch-hides-failed-download.md) | A download that failed behind nginx could look whole |
| [bug-late-copy-of-erasure-lifts-cap](bug-late-copy-of-erasure-lifts-cap.md) | An erasure that is handed in late lifts the caps of later wins |
| [bug-old-mark-blocks-approval](bug-old-mark-blocks-approval.md) | A file can't approve an ad that was changed at the last release |
| [bug-reconcile-drops-rows-above-header](bug-reconcile-drops-rows-above-header.md) | Charges above a bill's first known header are passed over |
| [bug-renewed-list-lifts-block](bug-renewed-list-lifts-block.md) | A blocked list that is renewed in time can lift its blocks |
| [bug-restarted-broker-doubts-sole-member](bug-restarted-broker-doubts-sole-member.md) | A broker that restarts with an older fleet file doubts a sound sole member |
| [bug-restore-on-slow-clock-opens-budget](bug-restore-on-slow-clock-opens-budget.md) | A restore under a slow clock gave a spent campaign a second budget |
| [bug-second-rejection-dropped](bug-second-rejection-dropped.md) | A second rejection gets 200 and is dropped, so the ad bids |
| [bug-slow-ledger-refuses-raises](bug-slow-ledger-refuses-raises.md) | A slow ledger refuses patches that cut nothing |
| [bug-store-restart-admits-second-fleet](bug-store-restart-admits-second-fleet.md) | A store's restart can hand it to a second fleet |
| [bug-keyed-removal-gets-503](bug-keyed-removal-gets-503.md) | A member that removes itself under a key answers 503 |
| [bug-named-model-refuses-fence](bug-named-model-refuses-fence.md) | Naming a model gets its next fenced upload refused |
| [bug-price-step-stops-tied-campaigns](bug-price-step-stops-tied-campaigns.md) | A price step stops the bids of thousands of equal campaigns |
| [bug-spools-drain-slowly-after-overload](bug-spools-drain-slowly-after-overload.md) | After an overload, the spools can take over 60 s to drain |
| [bug-time-stays-behind-after-boots](bug-time-stays-behind-after-boots.md) | The ledger's time can stay seconds behind after many boots |
| [open-faults](open-faults.md) | More open faults |

## Found in b3ad4fd6, and in the fixes that followed

| Entry | Tells of |
|---|---|
| [bug-alias-read-as-its-name](bug-alias-read-as-its-name.md) | A YAML alias in the fleet file is read as its own name |
| [bug-alias-within-anchor-is-lost](bug-alias-within-anchor-is-lost.md) | An alias within an anchor is lost |
| [bug-backup-replaces-later-history](bug-backup-replaces-later-history.md) | After a restore of an older backup, `ledger backup` replaces the newer one |
| [bug-charged-win-gets-410](bug-charged-win-gets-410.md) | A win that is charged gets 410 |
| [bug-console-approves-colleagues-new-ad](bug-console-approves-colleagues-new-ad.md) | The console approves an ad that a colleague has replaced |
| [bug-console-drops-rejection](bug-console-drops-rejection.md) | The console drops a rejection when a colleague changes the ad's weight |
| [bug-console-replaces-colleagues-ads](bug-console-replaces-colleagues-ads.md) | After a 412, the console's next save replaced a colleague's ads |
| [bug-cut-link-ports-stop-the-date](bug-cut-link-ports-stop-the-date.md) | The date stands still while ledger nodes can't reach the leader's link port |
| [bug-detours-swamp-busy-leader](bug-detours-swamp-busy-leader.md) | Brokers' detours swamp a busy leader, and bids fall |
| [bug-early-confirmation-takes-slow-clock](bug-early-confirmation-takes-slow-clock.md) | An early `confirm-time --back` takes a restored ledger's slow clocks |
| [bug-erased-device-stays-listed](bug-erased-device-stays-listed.md) | An erased device's entries were hidden, and not deleted |
| [bug-erasure-lifts-namesakes-cap](bug-erasure-lifts-namesakes-cap.md) | An erasure lifts the cap of a namesake |
| [bug-foreign-screen-never-reconciles](bug-foreign-screen-never-reconciles.md) | A foreign win whose multiplier never comes does not reconcile |
| [bug-funnel-misnames-groups-lost-move](bug-funnel-misnames-groups-lost-move.md) | A funnel gives the wrong wait for a group's lost move |
| [bug-funnel-misses-ended-budget](bug-funnel-misses-ended-budget.md) | The funnel misses the budget of a date that a group has come back to |
| [bug-group-budget-changes-are-empty](bug-group-budget-changes-are-empty.md) | `/v1/budget-changes` said that an order's budget had never changed |
| [bug-lagging-replica-takes-cut-for-raise](bug-lagging-replica-takes-cut-for-raise.md) | A replica that had missed a raise took a cut for a raise |
| [bug-late-win-reopens-accepted-write-off](bug-late-win-reopens-accepted-write-off.md) | One more win lets `ledger settle` charge the write-offs that were accepted |
| [bug-later-zero-wipes-price](bug-later-zero-wipes-price.md) | A later zero wipes out a win's price |
| [bug-losing-flight-price-falls](bug-losing-flight-price-falls.md) | A small `lowest_cost` flight that wins nothing lowered its price |
| [bug-lost-profile-keeps-erased-win](bug-lost-profile-keeps-erased-win.md) | An erased win stays under a second id when the first one's profile is lost |
| [bug-members-change-before-upgrade](bug-members-change-before-upgrade.md) | Nothing refused a change of members before the upgrade |
| [bug-missing-snapshot-folder-sets-log-aside](bug-missing-snapshot-folder-sets-log-aside.md) | A disk that was copied without its empty folders lost its log |
| [bug-mistaken-init-drops-late-wins](bug-mistaken-init-drops-late-wins.md) | A mistaken `ledger init` still deletes spooled wins that came late |
| [bug-mistaken-init-empties-spools](bug-mistaken-init-empties-spools.md) | A mistaken `ledger init` empties the bidders' spools |
| [bug-moving-slot-stops-all-caps](bug-moving-slot-stops-all-caps.md) | One moving slot stops every capped campaign |
| [bug-new-leader-bids-on-ended-date](bug-new-leader-bids-on-ended-date.md) | A new leader bids on an ended date while the link ports are cut |
| [bug-new-setting-hides-base64-price](bug-new-setting-hides-base64-price.md) | A new verification macro makes open bids’ base64 prices unreadable |
| [bug-old-disk-replaces-later-backup](bug-old-disk-replaces-later-backup.md) | A ledger on an old disk replaces a backup that has more wins |
| [bug-old-machine-confirms-edits](bug-old-machine-confirms-edits.md) | A former sole member from an old image confirmed edits |
| [bug-old-reports-undo-settings](bug-old-reports-undo-settings.md) | A former leader logs old reports, which undo a raised horizon |
| [bug-old-user-key-undoes-erasure](bug-old-user-key-undoes-erasure.md) | An erasure misses the lists of an earlier user key |
| [bug-order-edit-after-outage-changes-yesterday](bug-order-edit-after-outage-changes-yesterday.md) | An order's edit that ends an outage across midnight changes yesterday's budget |
| [bug-order-leaving-zone-changes-yesterday](bug-order-leaving-zone-changes-yesterday.md) | An order that leaves an eastern zone loses yesterday's budget |
| [bug-paid-day-forgets-stated-budget](bug-paid-day-forgets-stated-budget.md) | A day that is paid in full forgets its order's stated budget |
| [bug-price-mutant-found-by-chance](bug-price-mutant-found-by-chance.md) | The mutant of the paced price was found only by chance |
| [bug-protobuf-bad-field-hides-dsa](bug-protobuf-bad-field-hides-dsa.md) | One mistyped protobuf field hides a DSA requirement |
| [bug-recall-races-history-flush](bug-recall-races-history-flush.md) | A look-up of an old win raced the history's write, and stopped a ledger node |
| [bug-rejection-after-approval-dropped](bug-rejection-after-approval-dropped.md) | A rejection that follows an approval is taken for a repeat |
| [bug-removed-member-keeps-old-address](bug-removed-member-keeps-old-address.md) | A removed member can't be added at its new address |
| [bug-repeated-file-lifts-rejection](bug-repeated-file-lifts-rejection.md) | The repeat of a file that changed an ad lifts its rejection |
| [bug-restore-advises-going-back](bug-restore-advises-going-back.md) | `ledger restore` advised going back to a slow clock |
| [bug-restore-shortens-open-bids-horizon](bug-restore-shortens-open-bids-horizon.md) | A restore does not renew the horizon of bids that were open at the backup |
| [bug-returned-disk-misses-refused-wins](bug-returned-disk-misses-refused-wins.md) | Refused wins are never offered to their own ledger when it returns |
| [bug-returning-bidder-refuses-wins](bug-returning-bidder-refuses-wins.md) | A bidder that missed a key's rotation refuses true wins as it starts |
| [bug-rollback-blinds-key-count](bug-rollback-blinds-key-count.md) | After a rollback, the count of profiles misses deletions |
| [bug-second-id-escapes-cap](bug-second-id-escapes-cap.md) | A user's second id escapes a cap |
| [bug-second-id-stalls-older-broker](bug-second-id-stalls-older-broker.md) | Nothing refuses a fleet that mixes b3ad4fd6 with a later build |
| [bug-settle-forgets-its-key](bug-settle-forgets-its-key.md) | A late repeat of `ledger settle` undid a later statement |
| [bug-silent-links-write-off-timely-win](bug-silent-links-write-off-timely-win.md) | Two links that were silent in turn wrote off a timely win |
| [bug-skipped-day-refusals-take-today](bug-skipped-day-refusals-take-today.md) | Refused wins of a date that a restore skipped use up today's budget |
| [bug-small-multiplier-hides-price-above-bid](bug-small-multiplier-hides-price-above-bid.md) | A price above the bid is charged in full if the multiplier is smaller than reserved |
| [bug-spool-copies-crowd-out-other-shard](bug-spool-copies-crowd-out-other-shard.md) | One shard's spool copies keep another shard's wins off a full disk |
| [bug-spool-sums-keep-wins-unpacked](bug-spool-sums-keep-wins-unpacked.md) | Summing spooled wins kept them unpacked, and an outage ran a bidder out of memory |
| [bug-spooled-resend-misses-restores-horizon](bug-spooled-resend-misses-restores-horizon.md) | A lost win that is sent again into a spool misses the restore's horizon |
| [bug-store-clock-revives-seal](bug-store-clock-revives-seal.md) | A store that restarts with its clock behind revives an old seal |
| [bug-two-tokens-share-a-secret](bug-two-tokens-share-a-secret.md) | Two admin tokens with one secret had the rights of the first |
| [bug-unpriced-win-drops-multiplier](bug-unpriced-win-drops-multiplier.md) | An unpriced win drops a later notice's multiplier |
| [bug-unread-wins-claim-nothing](bug-unread-wins-claim-nothing.md) | Wins that were not yet read claimed no money |
| [bug-unreadable-backup-is-replaced](bug-unreadable-backup-is-replaced.md) | `ledger backup` replaces another ledger's backup if it can't read it |
| [bug-unset-fields-misread](bug-unset-fields-misread.md) | A later version's field is read as one that was left out |
| [bug-word-read-as-price](bug-word-read-as-price.md) | `NA` in a notice is read as a CPM of $4 |

## Fixed after 76440c80

One list sorted that release's known faults by cause, and each entry here tells of one cause. Where an entry above says that a fault is open, look here first.

| Entry | Tells of |
|---|---|
| [bug-ads-taken-in-silence](bug-ads-taken-in-silence.md) | Ads that could not work were taken in silence |
| [bug-books-act-on-doubted-date](bug-books-act-on-doubted-date.md) | The books acted on a date that they had reason to doubt |
| [bug-console-loses-edits](bug-console-loses-edits.md) | The console lost or hid what a user saved |
| [bug-cut-misses-nodes](bug-cut-misses-nodes.md) | `cluster cut` said that nothing passed, and cut nothing |
| [bug-drain-refuses-and-drops-wins](bug-drain-refuses-and-drops-wins.md) | A drain refused wins after a second, and dropped others after 25 s |
| [bug-empty-upload-lifts-block](bug-empty-upload-lifts-block.md) | An empty or damaged upload lifts a block list |
| [bug-gate-misses-a-change-of-members](bug-gate-misses-a-change-of-members.md) | A change of members, an election and one lost disk lost wins |
| [bug-keys-change-under-the-fleet](bug-keys-change-under-the-fleet.md) | Keys that went, or changed, while the fleet still needed them |
| [bug-large-file-ignores-key](bug-large-file-ignores-key.md) | A large file took an idempotency key and ignored it |
| [bug-lone-count-puts-time-ahead](bug-lone-count-puts-time-ahead.md) | One machine's count put the ledger's time 9 s ahead |
| [bug-one-401-ends-stop](bug-one-401-ends-stop.md) | One node's 401 ends a stop, though a majority is in reach |
| [bug-small-false-answers](bug-small-false-answers.md) | Four small answers were guesses |
| [bug-store-address-moves](bug-store-address-moves.md) | A bidder stays with a store that is no longer fed |
| [bug-wins-wait-behind-repeats](bug-wins-wait-behind-repeats.md) | Wins waited unread behind repeats, where a kill could take them |
| [bug-zero-price-charged-at-bid](bug-zero-price-charged-at-bid.md) | A stated price of zero was charged the whole bid |

## Fixed for 0.4.0

| Entry | Tells of |
|---|---|
| [bug-erasure-misses-own-ids](bug-erasure-misses-own-ids.md) | An erasure missed the wins of an exchange that no longer had `uses_user_id` |
| [bug-mistyped-fee](bug-mistyped-fee.md) | A mistyped fee was taken without a question |
| [bug-old-key-and-conversions](bug-old-key-and-conversions.md) | An old signing key could go while conversions needed it |
| [bug-own-store-outgrows-heap](bug-own-store-outgrows-heap.md) | A profiles node exited when its own store outgrew its heap |
| [bug-restore-keeps-lost-additions](bug-restore-keeps-lost-additions.md) | A store kept the additions that a restore lost |
| [bug-single-edits-outgrow-bidders](bug-single-edits-outgrow-bidders.md) | Single campaigns and models were not checked against the bidders' heaps |
| [bug-delayed-reports-end-a-doubt](bug-delayed-reports-end-a-doubt.md) | Clock reports that waited through a second outage let an edit into an ended date |
| [bug-attempts-fill-the-heap](bug-attempts-fill-the-heap.md) | Racing edits of an order ran a ledger node out of memory |
| [bug-overtaken-patch-loses-a-field](bug-overtaken-patch-loses-a-field.md) | A patch was acknowledged, and only half of it was made |
| [bug-additions-dated-before-an-outage](bug-additions-dated-before-an-outage.md) | After an outage, members left a live audience early |
| [bug-erasure-dated-before-an-outage](bug-erasure-dated-before-an-outage.md) | An erasure just after an outage missed a pixel that had waited |
| [bug-second-outage-leaves-time-behind](bug-second-outage-leaves-time-behind.md) | A second outage during the wait for the time left the ledger 10 s behind |

## Fixed with format 10

| Entry | Tells of |
|---|---|
| [bug-added-parameter-spoils-click](bug-added-parameter-spoils-click.md) | A parameter that a script added to a click's address led to a wrong page |
| [bug-additions-filled-stores](bug-additions-filled-stores.md) | One advertiser's additions filled a store, and stopped everybody's caps |
| [bug-advertiser-lifts-own-balance](bug-advertiser-lifts-own-balance.md) | An advertiser's own token lifted its balance |
| [bug-advertiser-with-a-space-gets-no-audience](bug-advertiser-with-a-space-gets-no-audience.md) | An advertiser whose name has a space could have no live audience |
| [bug-awaited-time-backdates-events](bug-awaited-time-backdates-events.md) | While the ledger awaited its time, events were counted on the day of the outage |
| [bug-backup-of-two-moments](bug-backup-of-two-moments.md) | A backup held each shard at another moment |
| [bug-balancer-waits-for-names](bug-balancer-waits-for-names.md) | Slow name servers made the balancer drop a region, or keep a stopped bidder |
| [bug-bid-without-a-margin](bug-bid-without-a-margin.md) | A bid with a short deadline kept no time for its own send |
| [bug-bids-keep-old-date-after-confirm-time](bug-bids-keep-old-date-after-confirm-time.md) | Bids kept the old date for a moment after `confirm-time` had returned |
| [bug-browser-signals-half-read](bug-browser-signals-half-read.md) | A browser's signals were half read |
| [bug-busy-campaign-keeps-cuts-out](bug-busy-campaign-keeps-cuts-out.md) | Writes to one busy campaign got another's cut refused |
| [bug-busy-user](bug-busy-user.md) | One busy user ended a bidder, or stopped everybody's capped bids |
| [bug-campaigns-end-bidders](bug-campaigns-end-bidders.md) | Campaigns that were accepted ended every bidder, and again at each start |
| [bug-click-leaves-domain](bug-click-leaves-domain.md) | A click led to another owner's domain |
| [bug-conversion-misread](bug-conversion-misread.md) | A conversion got 204, and was misread or dropped |
| [bug-corrected-zero-keeps-total-budget](bug-corrected-zero-keeps-total-budget.md) | A zero that was corrected after its day was final kept its whole bid out of the total budget |
| [bug-crowd-of-edits-gets-cuts-refused](bug-crowd-of-edits-gets-cuts-refused.md) | A crowd of edits got every cut refused |
| [bug-cut-off-node-refuses-slowly](bug-cut-off-node-refuses-slowly.md) | A node that was cut off refused too slowly |
| [bug-cut-waits-for-backup](bug-cut-waits-for-backup.md) | A cut waited for a backup |
| [bug-cuts-taken-for-raises](bug-cuts-taken-for-raises.md) | In a crowd, some pauses and cuts were taken for raises |
| [bug-disk-seems-empty-of-wins](bug-disk-seems-empty-of-wins.md) | A disk's only copy of wins could be given away |
| [bug-edits-dated-before-an-outage](bug-edits-dated-before-an-outage.md) | An edit just after an outage was on record as made at its start |
| [bug-election-counts-addition-twice](bug-election-counts-addition-twice.md) | An election counted an addition twice |
| [bug-erasures-stall-the-ledger](bug-erasures-stall-the-ledger.md) | Erasures that were sent many at once stopped all bidding |
| [bug-expired-certificate-replaces-good-one](bug-expired-certificate-replaces-good-one.md) | An expired certificate replaced a good one on every bidder |
| [bug-expired-days-give-short-total](bug-expired-days-give-short-total.md) | A report left out its expired days, and called the short total final |
| [bug-failed-export-lifts-block](bug-failed-export-lifts-block.md) | A failed export lifted a block list |
| [bug-failed-start-throws-log-away](bug-failed-start-throws-log-away.md) | One failed start threw a sound log away at every ledger node |
| [bug-files-read-in-four-ways](bug-files-read-in-four-ways.md) | A model took rounded ids, and `spend reconcile` passed wrong bills and refused right ones |
| [bug-final-days-zero-takes-today](bug-final-days-zero-takes-today.md) | Zero prices for a final day's unpriced wins took the next day's budget |
| [bug-first-write-fails-in-silence](bug-first-write-fails-in-silence.md) | A win's first write failed in silence |
| [bug-footer-hides-a-fee](bug-footer-hides-a-fee.md) | A bill's footer hid a fee, and a model's export could not be imported |
| [bug-full-bidder-loses-https-wins](bug-full-bidder-loses-https-wins.md) | A full bidder lost most wins that came on new HTTPS connections |
| [bug-going-back-reopens-unnoted-leap](bug-going-back-reopens-unnoted-leap.md) | `confirm-time --back` reopened final days that an older release had skipped |
| [bug-idle-shards-fill-heap](bug-idle-shards-fill-heap.md) | An idle ledger with many shards filled its heap |
| [bug-import-removes-fees-unasked](bug-import-removes-fees-unasked.md) | An import removed fees without asking |
| [bug-kept-events-never-written](bug-kept-events-never-written.md) | A new bidder kept its events only in memory |
| [bug-labels-refuse-campaigns-that-fit](bug-labels-refuse-campaigns-that-fit.md) | Names and labels got campaigns refused that every bidder could hold |
| [bug-last-try-overwrites-end](bug-last-try-overwrites-end.md) | A form's last try overwrote a colleague's end |
| [bug-late-addition-revives-erased-user](bug-late-addition-revives-erased-user.md) | A late addition brought an erased user back |
| [bug-late-erasure-lifts-live-block](bug-late-erasure-lifts-live-block.md) | A late erasure lifted a live block |
| [bug-ledger-node-does-not-leave](bug-ledger-node-does-not-leave.md) | A ledger node hung in its stop, or stayed after its replacement |
| [bug-lists-compete-for-a-stores-room](bug-lists-compete-for-a-stores-room.md) | Lists competed for a store's room |
| [bug-log-report-takes-unpriced-repeat](bug-log-report-takes-unpriced-repeat.md) | The manual's report from the auction log priced a win at its bid |
| [bug-lookalike-advertiser-escapes-balance](bug-lookalike-advertiser-escapes-balance.md) | A sheet's `Acme` spent outside acme's balance |
| [bug-lost-fingerprints-lift-caps](bug-lost-fingerprints-lift-caps.md) | Lost fingerprints let a fleet take another user key |
| [bug-many-models-delay-start](bug-many-models-delay-start.md) | Each model added 0.1 s to a bidder's start |
| [bug-mended-file-takes-others-money](bug-mended-file-takes-others-money.md) | One bidder's mended file got another bidder's timely wins written off |
| [bug-midnight-starts-a-lease-storm](bug-midnight-starts-a-lease-storm.md) | Midnight stops 600 bidders, and starts a storm of leases |
| [bug-modifiers-silence-all-campaigns](bug-modifiers-silence-all-campaigns.md) | A few hundred campaigns with many modifiers stopped every advertiser's bids |
| [bug-old-form-overwrites-colleague](bug-old-form-overwrites-colleague.md) | An old form overwrote a colleague's end, name or labels |
| [bug-old-receipts-delay-a-repeat](bug-old-receipts-delay-a-repeat.md) | A bidder that woke from a freeze throttled its own bids |
| [bug-one-pixel-took-the-ration](bug-one-pixel-took-the-ration.md) | One pixel used up the other audiences' ration |
| [bug-one-slow-voter-elects-nobody](bug-one-slow-voter-elects-nobody.md) | One slow disk among two survivors elected nobody |
| [bug-order-edit-stops-member](bug-order-edit-stops-member.md) | A new budget on an order stopped a member for good |
| [bug-outage-drops-events](bug-outage-drops-events.md) | An outage dropped clicks, conversions, additions and some wins |
| [bug-per-second-deal-overbid](bug-per-second-deal-overbid.md) | A deal that was priced by the second was bid above its agreed price |
| [bug-price-step-ties-never-share](bug-price-step-ties-never-share.md) | Campaigns whose prices round to one step did not share |
| [bug-promise-check-asks-one-node](bug-promise-check-asks-one-node.md) | The promise check sent a file only to a node that had to refuse it |
| [bug-refused-removal-changes-a-shard](bug-refused-removal-changes-a-shard.md) | A refused `ledger remove` had already changed a shard |
| [bug-refused-win-takes-groups-next-day](bug-refused-win-takes-groups-next-day.md) | With two shards, refused wins of a final day took an order's new day |
| [bug-region-start-is-two-writes](bug-region-start-is-two-writes.md) | A region's start was two writes |
| [bug-repeated-click-drops-others](bug-repeated-click-drops-others.md) | The repeats of one click got other advertisers' clicks dropped |
| [bug-replaced-list-jammed-store](bug-replaced-list-jammed-store.md) | Replacing a list stopped a region's caps for good |
| [bug-reset-ends-balancer](bug-reset-ends-balancer.md) | A reset connection ended `steer.py` |
| [bug-restore-drops-fees-of-zero-prices](bug-restore-drops-fees-of-zero-prices.md) | After a restore, wins at a price of zero lost their fees for good |
| [bug-roll-takes-last-bidder](bug-roll-takes-last-bidder.md) | A roll could leave a region with nobody to take wins |
| [bug-saved-time-starves-short-deadlines](bug-saved-time-starves-short-deadlines.md) | Saved time costs bids under short deadlines |
| [bug-scans-of-a-store-missed-users](bug-scans-of-a-store-missed-users.md) | Scans of a Valkey or Redis missed users |
| [bug-size-model-hides-other-size](bug-size-model-hides-other-size.md) | A model that priced out a creative's first size hid its others |
| [bug-slow-erasure-undone-by-rebuild](bug-slow-erasure-undone-by-rebuild.md) | A rebuild undid part of a slow erasure |
| [bug-small-untrue-answers](bug-small-untrue-answers.md) | Seven answers said what was not so |
| [bug-spend-crashes-on-old-month](bug-spend-crashes-on-old-month.md) | The command for invoices crashed on an old month |
| [bug-stale-plan-undoes-confirmed-write](bug-stale-plan-undoes-confirmed-write.md) | A stale write got 200, and undid a confirmed one |
| [bug-stale-stamp-refuses-timely-win](bug-stale-stamp-refuses-timely-win.md) | A timely win got 410 because its bidder had been cut off |
| [bug-stalled-snapshot-rests-long](bug-stalled-snapshot-rests-long.md) | A stall during a snapshot put off the next for three times as long |
| [bug-starved-start-opens-three-leases](bug-starved-start-opens-three-leases.md) | A starved bidder opened three leases as it started |
| [bug-starved-thread-makes-garbage](bug-starved-thread-makes-garbage.md) | A starved request thread made garbage |
| [bug-stop-on-small-disk-lifts-block](bug-stop-on-small-disk-lifts-block.md) | A stop on a nearly full disk dropped pixels and marked no audience |
| [bug-ticket-outside-the-window](bug-ticket-outside-the-window.md) | A TLS ticket pushed a connection's first bid past the client's window |
| [bug-token-takes-audience-that-another-names](bug-token-takes-audience-that-another-names.md) | A limited token made an audience that another advertiser's campaign named |
| [bug-two-new-spellings-at-once](bug-two-new-spellings-at-once.md) | Two spellings of a new advertiser were both stored |
| [bug-unclaimed-wins-written-off](bug-unclaimed-wins-written-off.md) | Timely wins were written off though their bidder was back in time |
| [bug-unprepared-day-takes-bids-past-midnight](bug-unprepared-day-takes-bids-past-midnight.md) | A campaign that could not prepare its midnight went on bidding for the old day |
| [bug-version-lets-erased-member-back](bug-version-lets-erased-member-back.md) | A version did not keep an erased member out of a live audience |
| [bug-vote-on-full-disk](bug-vote-on-full-disk.md) | A vote on a full disk cost a node its whole log |
| [bug-waiting-wins-past-the-limit](bug-waiting-wins-past-the-limit.md) | Past 50,000 waiting wins, a final day's wins stayed written off |
| [bug-way-back-strands-spool](bug-way-back-strands-spool.md) | One spooled win with fees stranded the others after the way back |
| [bug-whole-too-soon](bug-whole-too-soon.md) | An empty disk lacked no bytes |
| [bug-win-refused-for-its-wait](bug-win-refused-for-its-wait.md) | A win that came before its horizon got 410 for having waited |
| [bug-wins-waited-behind-additions](bug-wins-waited-behind-additions.md) | Wins and seals waited behind additions |
| [bug-zero-multiplier-charged-in-full](bug-zero-multiplier-charged-in-full.md) | A notice that billed no impression was charged for all that were reserved |
