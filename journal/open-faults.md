# More open faults

Readers and testers, which were models, listed these. Nearly all cost only bids or time, or hold money back. Most come from reading, and have no test unless one is named. The manual has the other [known issues](../docs/known-issues.md), [admitted-faults](admitted-faults.md) has the first readers' list as it stood at 76440c80, and [unreleased-features](unreleased-features.md#faults-that-it-saw-and-did-not-fix) has a few more.

## Wins and money

- A spool file whose sectors are dead in both copies claims its wins' money for ever, and keeps their day from becoming final, until an operator deletes it.
- A loss that the ledger can't take is not kept, so its money stays held.
- A refused win of a group's final day counts against today, unless its own shard's share of that day covers it.
- A leader that has read a snapshot since a bidder's death keeps small paced campaigns from bidding for minutes (`PacingTest`). One that has read it just after midnight can let a rush take 1.7% of a budget, and not 1.5%, which has no test.
- A clock report that is delayed through a second outage can end a doubt of the date.
- Nothing enforces the 30 days for which conversions need an old signing key.
- A signing key's wait is too short if `max_billing_window` was raised and lowered again with no run of `config keygen` between.
- A stated multiplier of 0 counts as unstated, so such a win pays `fee_cpm` on all that was reserved.
- In one run on real processes, `even` campaigns spent three times their plan's rate from second 30 to 90, and ended 1% of their budget ahead. [It was not compared](fees.md) with an earlier build.
- Seed 31001179, the one failure in 20,000 from 31000000, ends with the ledger's time 7.6 s behind, where 5 s are allowed. One of five clocks is still 16 s slow then. It fails on e0de861b too, and is untraced.
- Two checks of `PacingTest` hold on only about 60% of seeds, so any change to the timing of leases can turn them.

## Cuts and writes

- An import of over 64 KiB goes to one node, and waits 5 s if that freezes.
- `/v1/changes` lists an edit that was made while the ledger awaited its time under the time at which the ledger stood.
- An endless stream of cuts keeps a group's money from being divided again.

## Users

- A cluster's slot whose keys are half moved [stops the feeder](bug-moving-slot-stops-all-caps.md), and so the capped campaigns.
- A backup of format 8 is restored by that format's rules, so an empty profiles folder still ends its wait for erasures.
- A large store takes hours to rebuild.
- An exchange that loses `uses_user_id` is no longer reached by erasures, so the wins under its `user.id`s leave their profiles only [as they age](cookie-sync.md#userid).

## Crashes, stalls and access

- Disks that sync in over 1.3 s elect nobody.
- Permits once lapsed 17 s after the leader's region was cut off, on two processors. That [was not reproduced](stalls-of-a-large-ledger.md#permits-that-lapsed-17-s-after-a-cut).
- A leader that spins as it takes office stays for up to 10 s (`LeaderProgressTest`).
- A region that lacks a bulk edit stops bidding in an election of over 1.5 s (`QuorumTest`).
- A cut whose majority is lost 0.23 s after it arrives is refused after 0.6 s, in an election or if its node still hears a minority (`QuorumTest`).
- A replica waits ten minutes for a peer whose disk hangs.
- `/readyz` does not show that a ledger node is still refilling, so a supervisor that waits only for it can restart the next too soon. `ledger members`, a metric and `roll.py` know.
- `/healthz` opens only once a node has loaded.
- The check that keeps a lagging node of the preferred region from leading has no test.
- Six-hour windows with reported losses take about 3.6 GB of the ledger's heap at full load.
- A flood of TLS handshakes can delay a new link, a cut's own connection and honest clients.
- A connection that has shown only a notice's token counts as keyed among those that hold unfinished requests.
