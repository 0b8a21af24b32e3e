# The date stands still while ledger nodes can't reach the leader's link port

Found by an independent tester, a model. State: Open.

**Promise.** M29, M30, L18: a day starts on time at a bidder whose clock is right, and a win belongs to the day of its bid.

**How it showed.** In `ledger_cut_link_ports_stop_the_date`, three ledger nodes lose each other's link ports 16 s before midnight, as under a wrong firewall rule. Their Raft ports work, and the broker reaches them all. The ledger's time stayed at 23:59:43. All 20 bids from 00:00:15 were charged to the day before, and a campaign that had spent that day's budget made no bid. All three nodes were ready.

**Cause.** `HostedShard.report` sends a replica's clocks only over its direct link to the leader. `WallClock.report` moves the time only while a majority is heard, and `awaitsTime` is true only after boots. Commits need just the Raft ports, and permits just the brokers' links, so money is granted and bid on a date that has ended, for as long as the fault lasts.

**Wrong guess.** A leader that nobody at all can dial, brokers included, is replaced, and bidding goes on.

**Relatives,** by reading. No flight starts meanwhile, caps and rates don't age, and no change of the agreed settings is counted. Edits need the same links, so a pause is refused while bidding goes on.

**Suggested fix.** Let the time follow the counts that are heard, or treat a shard whose time has not moved for some seconds of ledger time as awaiting it, and say so in `/readyz`.
