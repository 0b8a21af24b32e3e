# The date stands still while ledger nodes can't reach the leader's link port

Found by an independent tester, a model. State: Fixed, but for [the first 3 s after an outage](bug-new-leader-bids-on-ended-date.md).

**Promise.** M29, M30, L18: a day starts on time at a bidder whose clock is right, and a win belongs to the day of its bid.

**How it showed.** In `ledger_cut_link_ports_stop_the_date`, three ledger nodes lose each other's link ports 16 s before midnight, as under a wrong firewall rule. Their Raft ports work, and the broker reaches them all. The ledger's time stayed at 23:59:43. All 20 bids from 00:00:15 were charged to the day before, and a campaign that had spent that day's budget made no bid. All three nodes were ready.

**Cause.** `HostedShard.report` sends a replica's clocks only over its direct link to the leader. `WallClock.report` moves the time only while a majority is heard, and `awaitsTime` is true only after boots. Commits need just the Raft ports, and permits just the brokers' links, so money is granted and bid on a date that has ended, for as long as the fault lasts.

**Wrong guess.** A leader that nobody at all can dial, brokers included, is replaced, and bidding goes on.

**Relatives,** by reading. No flight starts meanwhile, caps and rates don't age, and no change of the agreed settings is counted. Edits need the same links, so a pause is refused while bidding goes on.

**Fix.** While no majority is heard, `WallClock.runOnIfUnheard` adds each step of ledger time to the wall time, up to the least count that is heard. Ledger time never runs fast, so no lone clock can start a date early, as following the one count that is heard could. Only stopping the bidding would have been simpler, but bidding is promised wherever a broker reaches a majority.
Ledger time drops outages. So once a replica that is heard has counted 8 s more than the books, replies stop the bidding and `/readyz` says why, until a majority reports. That changes no state, so it holds at format 7 too, where the time still stands.

**What failed.** Without that bound, seed 30168501485807 put the books 869 ms ahead: a step that commits late can cover time from before the last reports.

**Tests.** The script failed first. `UnheardClocksTest` came with the fix, and its case at format 7 shows the time standing.

**Cost.** `Format.RUNNING_DATE_REVISION`. During the fault the time is 3 to 4 s behind, which is within a day's early opening. An outage or a few elections on top of it stop the bidding until the links are back.

**Left, by reading.** A replica counts as heard for 3 s of ledger time. If the links are cut during an outage that crosses midnight, bids of the first 3 s after it may still take the old date.
