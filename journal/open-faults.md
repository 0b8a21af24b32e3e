# More open faults

Readers and testers, which were models, listed these for 996f03a2 or while it was being fixed. Most come from reading, and have no test unless one is named. The [README](../README.md#known-issues) has the other known issues, [admitted-faults](admitted-faults.md) has the state of each that the first readers listed, and [unreleased-features](unreleased-features.md#faults-that-it-saw-and-did-not-fix) has a few more.

## Wins and money

- `spool_copies_crowd_out_other_shard` once found none of its spooled wins on record, [probably as the bidder had not come up](bug-spool-copies-crowd-out-other-shard.md). It is untraced.
- A `*.recent` page has no sums, nor has an older build's spool file, so those claim nothing while they can't be read.
- A spool file whose sectors are dead in both copies claims its wins' money for ever, and keeps their day from becoming final, until an operator deletes it.
- `ledger backup` replaces a backup that is ahead only by edits, if it is less than a second later than the one restored, or the ledger is on an old disk. It also does so once a ledger on an old disk has as many wins again.
- A long bid whose win window was shortened since gets no further grace while another broker is silent.
- A win is lost with its bidder's disk, or when a drain gives up after 25 s with neither disk nor ledger taking it.
- A bidder that has not heard the ledger since its start charges a doubted price at its bid.
- A loss that the ledger can't take is not kept, so its money stays held.
- A protobuf field 201 with unparsable bytes before its `dsa` counts as foreign data, so an ad with no disclosure can bid.
- A foreign block of a win log would be believed if it is from before format 8, or from another restore of the same backup.
- After an outage over midnight, bids can be dated yesterday for one round trip. If the link ports were cut before it, that [lasts up to 3 s](bug-new-leader-bids-on-ended-date.md) (`ledger_new_leader_bids_on_ended_date`).
- A refused win of a group's final day counts against today, unless its own shard's share of that day covers it.
- A leader that has read a snapshot since a bidder's death keeps small paced campaigns from bidding for minutes (`PacingTest`). One that has read it just after midnight can let a rush take 1.7% of a budget, and not 1.5%, which has no test.
- A win whose price and multiplier come in separate notices can cost 2 nano-dollars more than its bill, as it is rounded twice. `record_check.py` saw 2 in 32,548 wins, both charged less than their bills.
- In a month past the history, a group's `limit` can be below the sum of its days after a cut.

## Cuts and writes

- A former sole member that returns with its old disk and fleet file confirms edits until the real leader or a broker reaches it.
- At format 6, a refused write can still be made (`OrderedEditsTest`), and a late resume can undo a pause that changed nothing. A win that is too old to judge then blocks its spool, which `LastingWinsTest` shows.
- `ledger vouch` takes an idempotency key and [can't remember it](bug-settle-forgets-its-key.md).
- An ad that a file changed before `ledger upgrade` is approved again by an edited copy of that file.
- `spend reconcile` refuses a sound bill with unnamed totals or subtotals.
- An import of over 64 KiB goes to one node, and waits 5 s if that freezes.
- An endless stream of cuts keeps a group's money from being divided again.
- `/v1/changes?from=` can miss the edits of a false date.
- Another fleet refuses an export that has an old list entry which can never match.

## Users

- `config keygen` makes a missing user key anew for a fleet that exists, which [lifts every cap](bug-old-user-key-undoes-erasure.md). The old key's return brings back the wins of users who were erased meanwhile, and a backup from before the change brings back their places in lists.
- A bidder's `*.refused` files never expire. So they keep users' hashes past `win_retention`, those of erased users too, until an operator deletes them.
- A rebuild [can't name](bug-lost-profile-keeps-erased-win.md) an erased win of several ids that it does not read. If the erased id's profile was lost, the win stays under the others until it runs out. It also does if the profiles node [dies in a cluster's batch](bug-second-id-escapes-cap.md).
- A cluster's slot whose keys are half moved [stops the feeder](bug-moving-slot-stops-all-caps.md), and so the capped campaigns.
- A list from a false date passes that date to erasures (`users_false_dated_list_lifts_cap`), and one that is uploaded in the first second after a long outage can end early (`UserBookTest`).
- A large store takes hours to rebuild, and then misses wins that are past `win_retention`.
- An erasure in another letter case hides the entries of an `ifa` that is no UUID or hex number, and does not delete them (`users_erased_device_stays_listed`).
- A list's `ifa` in mixed case that is no UUID or hex number matches only requests in that case, and an erasure in another only hides it (`UserHasherTest`).
- An unlisted profiles node that hands in an erasure while the ledger awaits `confirm-time` drops that user's later wins (`FeederFaultsTest`).
- During an upgrade, old bidders miss what new nodes file for ids in braces, quotes or spaces (`UserHasherTest`). Until its profiles node is upgraded, a new bidder can find a user who was erased under another spelling.
- A second fleet's node can take a store that is empty at that node's start.
- Each key of another program in a store hides the deletion of one profile.
- A fleet file can't list two profiles nodes in a region. But after a restore, one that has replaced another reports for both.

## Crashes, stalls and access

- Disks that sync in over 1.3 s elect nobody.
- A leader that spins as it takes office stays for up to 10 s (`LeaderProgressTest`).
- A region that lacks a bulk edit stops bidding in an election of over 1.5 s (`QuorumTest`).
- A cut whose majority is lost 0.23 s after it arrives is refused after 0.6 s, in an election or if its node still hears a minority (`QuorumTest`).
- A replica waits ten minutes for a peer whose disk hangs.
- Six-hour windows with reported losses take about 3.6 GB of the ledger's heap at full load.
- A flood of TLS handshakes can delay permits, cuts and honest connections.
- A connection that has shown only a notice's token counts as keyed among those that hold unfinished requests.
- An open connection outlives its certificate.
