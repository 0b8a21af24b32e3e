# The mechanisms of 0.4.0-beta.1, in full

This text stood in the manual of that release, and is not kept up to date. [The protocol](../docs/protocol.md) has the core of it as it is today, and the classes that are named here have the present timers and sizes.

## Lending money

### Accounts and leases

Links lose, repeat and reorder messages, so no message says "add $1". Both ends of a lease keep an *account* for each campaign, and exchange only its running totals:
`granted` downwards, and `used`, `returned` and `wanted` upwards. Each message repeats every change since the last acknowledged one. The totals may wrap around, since only their differences are used.
The same code, `Holder`, serves a broker against the ledger and a bidder against its broker.

A holder has one lease for each shard, and renews it every 100 ms with the accounts that changed. Each report has the newest *stamp* under which any of the money may have been spent, which tells the ledger how long to wait for its wins.
After 10 s without a renewal a lease has expired for good, and all that it held counts as used, because nobody can know that it was not. A bidder's lease ends with its broker's.

An account also names a *generation*. A pause, or a cut below the charged and held money, starts a new one, and holders stop spending the old. That is a *recall*.

### Standing bids and large wants

A campaign should bid on its first match, so bidders [keep some money ready](../docs/pacing.md#how-money-is-placed). Its listing says how many bids the whole fleet may keep, and each reply says how many bidders there are, so a new bidder gets its share without a report for each campaign.
Renewals repeat that number, so a new leader knows it at once. A new count stands only once every broker has repeated it, or a dead broker's bidders would be counted twice.
A broker gives only a ration of each turn to loading new bidders, so no permit waits behind them.

Part of a price pays for nothing, so money for an impression that counts as many is asked for apart, as a `LargeWant`. The grantor gives at least the least useful amount, or nothing.

### Changing brokers

A bidder whose broker leaves a renewal unanswered for 0.3 s, or whose permit is half gone, opens a lease at another, in its own region if it can (`Wallet`, `BrokerSearch`). It opens its busy campaigns' accounts first.
The first broker may only be slow, so the bidder moves only when the new lease is filled or the old permit is about to end, and it moves back later.
It waits longer after several leases in a row, so that a fleet with slow brokers does not keep moving. Time in which its own thread stood still counts against no broker.

## Stopping within two seconds

### Permits

A bidder that hears nothing must stop in time for any cut, but bidding should go on through an election. So a permit needs two things, and no particular link or leader:

- Its broker's last renewal through the shard's log is under 5 s old. The broker sends it to the leader, or to any follower that reaches the leader.
- A majority of the replicas has voted for it. The broker asks all of them about four times a second (`PermitPoll`), and a vote is good for 1.5 s from when it asked, by its own monotonic clock.
  A replica answers from memory, so neither a busy state machine nor a slow disk delays a vote.

A permit's stamp is the latest ledger time at which it can run out.

### Embargoes

The node that takes an edit tells every replica as soon as it arrives, and logs the edit only once a majority has noted this *embargo* (`PendingEdit`). Two majorities always share a replica, so every later permit has a vote that knows of it.

For a cut, pause or stop, that majority must have had the embargo within 0.34 s of the edit's arrival, and have kept it since. With a permit's 1.5 s, that leaves 0.16 s of the promised 2 s.
Each replica counts an embargo's age from when it first heard of it, so one that hears late can't stand in for one that heard in time. Any edit is refused once a majority has been silent for 0.35 s.

| The edit | Until it is in force |
|---|---|
| A pause, or a cut below the charged and held money | Its campaign stops at once |
| Any other edit of a campaign | Permits don't grow, and the campaign stops if the edit takes over 0.8 s |
| An edit of an id that the node does not know | The same, for every campaign newer than those that it knows, since embargoes name campaigns by number |
| A stop of a region or an exchange | That region or exchange stops |
| A stop of the fleet, or a bulk edit's commits | Permits don't grow |

An embargo ends for each broker when the log has brought it the edit. Replicas keep embargoes only in memory, for 6 s (`EmbargoBoard`), so each vote says how far back its memory goes, and a restarted replica's counts only beside a newer renewal.
For 6 s after a change of members, both the old and the new majority are needed.

### Listings, prices and models

A reply carries every listing that its holder has not seen, and only the last page brings a permit. So no holder has a permit without knowing of each recall.
Definitions are fetched in pages, several at once by a broker that is far behind, and by a bidder no faster than it indexes them (`FeedReader`).

The price is in the listing, so a new `bid_cpm` needs no definition. A bidder goes on at the old price until its index has the new one, for 150 ms at most, and never past the permit that it had before.
The listing also has the price that the leader has found for a [`lowest_cost`](../docs/prices.md#lowest_cost) campaign. The books keep that within the campaign's bounds, so bidders can take it up with no deadline.

A [model](../docs/prices.md#models) goes into the first shard's log in pieces, and one entry then puts it in force. It reaches bidders in a feed of its own, which a broker serves last, and each bidder builds its table away from the request threads.

## Ordering edits

**Late edits.** A raise that was delayed on its way must not undo a later cut. So each shard numbers its edits, and remembers which one last set each part of a campaign, group or stop switch (`Marks`).
A write's [fence](../docs/admin-api.md#fences) is the number that its sender had seen, and the books refuse a write that would loosen anything that was set after it.
A call notes the number before it reads the books, so its answer's fence is never ahead of what it shows. For a caller that sends none, `Fence` takes one from a time when the caller had surely not given up, which `TcpPeer` asks the kernel.

**Retries.** Every admin write goes through `ConditionalWrite`. A route supplies one attempt, and says whether that was made, fenced or overtaken. The path tries again while the sender waits, and answers 412, 503 or 409 when it gives up.
Each row of a file with an idempotency key is noted in `RecentFiles`, so it counts once however the file is cut into batches.

**Large edits.** Renewals and cuts wait behind an import in the log. So the leader admits large edits only within a `BulkWindow`, which it sizes by their commit times, and each node's `BulkGate` keeps all its imports within that. A campaign that would not fit goes ahead in pieces.

**The stop switch.** A stop must wait for no other shard, and a start must not undo a stop that it never saw. So each switch has a number in each shard, which is odd while it is stopped, and a shard takes any higher number from another (`StopSwitches`).
A stop moves every shard to its next odd number at once. A start first brings all shards to the highest number, and then the first shard adds one, unless it has moved on.
A shard that fails a command turns a switch of its own, which is not copied, and which a start of the fleet ends too.

## Settling bids

### Tokens and periods

A bid's token has the books' [epoch](../docs/ledger.md#backup-and-restore), the account, the stamp, the amount reserved, a bid number, the exchange and region, and what the win log needs. The ledger tells repeats by bitmaps of bid numbers.

For each account, `held = granted − returned − resolved − lapsed`. A bid's first notice *resolves* the amount that it reserved, and a win adds its price to `charged`.
The ledger never hears of single bids, so it frees their money in 5 s *periods* of stamps. A period closes once ledger time passes its end plus the win window plus 15 s, and what was used in it and never resolved then *lapses*.
Periods close up to 6 s later while a broker is silent, since its bidders may have any lease's wins. A win whose price may still be corrected keeps the rest of its bid's money until its period closes.
A grant also leaves room for what was written off for lateness.

**Long billing windows.** Money for a [window](../docs/billing-windows.md) longer than the win window has accounts of its own, whose generation names the window, so no message needs a further field.
Such a bid's stamp leads its permit's by the window's length, so periods, claims and the horizon apply as they are. Its money lapses in sixtieths of the window, which keeps its account as small as any other.
Every recall and every midnight starts new accounts, so they never share their money with the next day.

**Changing the win window.** Each replica logs the win window, horizon, win retention and number of shards in its fleet file, and a majority decides. Every permit names the window, from which a bidder takes its bids' `exp`.
Each period has one window, so after a shortening newer periods close first. A bid may be reported under a later stamp than its own, so all that an account had unspent when the longer window's last permit ran out waits for that window too.

### Claims

The ledger frees a bid's money if no win has come by the end of its window. That would be wrong if the win were only stuck at a bidder, for example behind a slow link.
So a bidder with $3 of undelivered wins sends a *claim*, which says: keep $3 for me (`ClaimSender`). That money does not lapse, and only those wins may draw on it. All other money is freed on time.

A claim must get through when wins can't, so it is short. It lists some accounts' amounts exactly, and bounds the rest in groups (`ClaimSummary`). It names the smallest accounts' wins one by one, so that the leader can leave out those that are on record (`NeededClaims`).
While the ledger is behind, claims are shorter and rarer, and the leader looks up fewer names, so that they don't crowd out the wins themselves.

Claims get no answer, so the bidder and its broker each repeat the newest. They stand for the win window and 35 s, or 25 s if ledger time has stood still meanwhile. That gives a bidder time to restart and make them anew, from its spool or from the sums beside it.
A silent broker passes no claims on, so its lease's money does not lapse until 5 s after it is heard again. If that lease expires, the money of its last period waits as long as claims do.
A bidder forwards the wins of recalled accounts first, so a cut does not wait for other campaigns' backlog.

### Very late wins

A win that was spooled in time must be recorded once, however late it comes. So bitmaps that pass the horizon move to the history on disk, where each replica reads them as it applies a notice (`WinArchive`).
A win that a further notice could change also has a *note* there, of about 10 bytes. A forwarded win is judged by the longest horizon that has been in force since its bid.

The archive lacks the wins that passed the horizon before format 6, and loses the others when the history expires. A spooled win of such a bid can't be told from a repeat, so it gets a line flagged `unverified`, which no total counts.

### Clicks, conversions and silent exchanges

Clicks and conversions are notices that move no money, and travel with the losses. The books keep a hash of each for as long as its bid may bring a repeat, add it to its campaign's present day, and give it a row in the win log (`CountedEvents`).
A click id has no room for the creative's id, so it has a digest, which readers look up in the campaign and its history.

An exchange that sends no notices could bill without limit. So bidders tell each shard how many bids each exchange got in their region, and the books count those since its last new win.
Permits list the exchanges that have gone too long without one, and each bidder applies [the rule](../docs/exchanges.md#when-notices-stop) over all shards (`SourceWatch`).

## Sharing the links

A cut must not wait behind an import. So votes, embargoes, renewals and receipts are *control*, which leaves at once, and has a second connection to each ledger node. All else is *bulk*, which leaves in chunks, from *lanes* that share a busy link by weight (`Lane`).
New wins weigh more than pending wins, claims and imports, and losses weigh least.

A connection has no more bulk on its way than it carries in a round trip and 75 ms (`LinkWindow`). So control meets a queue of about 0.1 s at most, even in an uplink that knows no priority, and as much again for each further connection that fills it.
The window shrinks only after a *probe*, in which the link is left to empty and shows its true rate and round trip. So neither a longer route nor a busy receiver passes for a queue.

Notices cross three steps: bidder to broker, broker to leader, and leader to log. A notice is packed once, and those bytes are checked and passed on. Each step has under way only what the next answers in the time that it allows (`SendWindow`), so a backlog waits at the bidders, who have disks for it.
Receipts name a commit's usual time, so no sender has to estimate a distance. The leader takes new wins first, then pending wins and then losses, but gives pending wins an eighth, so that spools always drain. It does not log the repeat of a win that is on record.

Receipts also say when the ledger is *behind*. Reports and claims then keep to a small share, and bidders [bid less](../docs/bidder.md#notices) if new wins go on waiting (`BidThrottle`). What waited through an election does not count.
When its memory is full, a bidder stops reading notices, and drops no win.

## Groups

An [advertiser's or order's](../docs/orders.md) campaigns may lie in several shards, and no grant should wait for another shard. So every shard has a copy of each group, and a *share* of each of its budgets. A grant needs room in the shares too.
The first shard decides an edit, and the others copy the highest version. Its embargo goes to all shards at once. Each shard takes the whole of a cut from its own share, and recalls the members if they then hold too much.

Free money moves between shards in a *round* (`ShareRound`). Every shard first gives up what it should not keep, and then each gets a new share out of what the budget leaves.
A shard opens rounds only in rising order and takes a share only from the last, so any node may run one, or stop halfway. The first shard's leader usually does. The [journal](group-budgets.md) has the argument.

A win that neither held money nor its shard's share covers is *deferred*, since another shard may have the money. The books count it as taken, and its bidder asks again. The next round charges it from the whole group's free money, or writes it off.

## Time

**Two clocks.** Money must not be freed early because a clock jumped. So *ledger time* is a counter in the log, which the leader advances by its monotonic clock in capped steps (`LedgerClock`). It never runs fast, and stands still in an outage.
The shard's *wall time* is the median of what the replicas' monotonic clocks have counted since their wall clocks [were last believed](../docs/ledger.md#wrong-clocks) (`WallClock`). It decides which days are open, and never what is deleted.

**Midnight.** A recall would pause the bidding, so no ordinary money is recalled. Shortly before a campaign's midnight its accounts move to the next day, and what they hold stays held on the old day too.
Both budgets then cover each bid, so a bidder can book it by its own clock. Until the old day's last permit has run out, a grant needs room in both. The ledger takes about 10,000 campaigns a second through these steps.

**Restores.** A backup lacks the later bids, and any of its money may be in them. So the books release all that was held, grant the backup's campaigns nothing for one window, and pay earlier epochs' wins from free money (`RestoreWait`).
A win that this can't cover is written off as `restore`, and its day stays open until an operator [states its budget](../docs/ledger.md#settling-a-restore).
Tokens and bid ids carry their epoch's random tag, calls between replicas carry the *origin* id of their founding or restore, and a holder stops if its books' epoch changes. So the two pasts never mix.

**History.** Final days and changes leave the books for an append-only log on disk, which is copied and repaired as the win log is. Each record links to its campaign's earlier ones, so the books keep only the newest address, and readers follow the links without holding the books.

## Threads of brokers and ledger nodes

A wake-up costs more than most messages do, so both work in turns. A broker has one thread, which takes what has arrived on all its links every 25 ms, and a leader's links are served every 20 ms. Bulk transfers suspend these turns.
A ledger node sends and takes Raft's entries on one thread, and the leader's thread sleeps until an entry is due, which is every 100 ms at usual loads.
Both accept links and do their handshakes on a thread apart, so a crowd at the port delays no permit or embargo on an open link.

## Starts and stops

On SIGTERM a node hands each shard that it leads to a peer, one in its own region if it can. Restart nodes one at a
time, and wait for `/readyz` between them.

A node can't tell a restart from a disk that was wiped or rolled back, and a node that has forgotten a win could help to elect a leader that lacks it. So every start passes a *gate*, for each shard. `/readyz` says which stage it is in and what it waits for.

| Stage | The replica | Ends when |
|---|---|---|
| Polling | Takes no entries, casts no vote, answers no read. | Its peers have said how far their logs reach: every listed node, or after 2 s any three of the other four members. A peer on an empty disk doesn't count towards those three, nor does one that is no member. |
| Catching up | Takes entries. Votes only for a candidate whose log reaches that far. | Its own log reaches that far, and it has the history, and either the win log or [over 256 MiB of it to fetch](../docs/ledger.md#refilling-a-disk). While its log is short, it polls again every 10 s. |
| Open | May lead, and answers reads. | |

So a cold start needs four of the five nodes. The gate is safe with one rolled-back disk or two empty ones at a time, and with two rolled-back disks if all five nodes answer. While the members change, it is safe with one old or empty disk.

With another number of members, the peers that answer must be a majority of the members without the restarted node. Half would be too few, since the other half may have taken one of them out meanwhile.

| Members | A restarted node needs an answer from |
|---|---|
| Six | Four |
| Four or five | Three |
| Three | Both others |
| Two | Every listed node, as there is no such majority. Start a node that is down, or if it has been removed or was never added, take it out of the fleet file |
| One | Every other listed node, since any may have joined after its disk was copied. Start that node, or take it out of the fleet file |

A sole member whose fleet file is as old as its disk exits with status 70 when the real leader reaches it, and refuses edits once a broker has told it of later members.
A broker that starts gets no permit from a sole member until that has, since its own start, listed every ledger node that the broker does, and its `/readyz` says so. So list a new node at the ledger first, and take an old one out at the brokers first.

`GateModelTest` checks the claims about one old or two empty disks on a model of five replicas, and of two to six whose members change; `-Dtamberlane.gate-seeds=N` runs more seeds.
`MemberChangeTest` interrupts changes of one to five members; `-Dtamberlane.member-cases-every=1` runs every case.

## Elections

A crashed leader is replaced in 0.2 s, and one that is frozen, cut off or without power in 0.4 s. Bidding goes on meanwhile, because permits need no leader. Only new money and the saving of wins wait.

A follower that hears nothing from the leader for 250 ms, or whose link to it breaks, tells the other followers. Once a majority has said so, the one with the longest log calls an election.
A leader that has not heard a follower for 0.45 s sends to it only once a second, so a deaf leader is replaced in the same way. So is one that only stalls for 0.3 s, but none is doubted for silence in its first 10 s.
Then, and whenever followers can't agree, Raft's time-out of 0.6 to 1.8 s applies.

A node that is itself short of processor time waits longer, since a new leader would be no faster. Once its Raft thread has run over 75 ms late twice in 10 s, it gives a silent leader or follower up to 1.25 s more, and Raft's time-outs up to 4 s more.
Those also grow by 75 ms for each shard past the eighth that has no leader, or by 0.75 s for each of a shard's terms past the second that has had none, or by up to 1 s for a slow disk. A vote that takes over 1.5 s does not count, so where syncs take 0.5 s or more a candidate asks twice, and time-outs grow by four syncs. With syncs of 1 s an election then takes about 7 s. A leader that crashes is replaced as fast as ever.

Leadership settles in the region with the most ledger nodes, where a commit is quickest. A node there asks for it after keeping up for 30 s, and waits twice as long each further time, up to an hour.

## Wrong clocks

Each date has a budget of its own, so a clock that leapt a day ahead would spend tomorrow's budget today. The ledger therefore counts time for itself. The wall clocks set it when you run `ledger init`, `ledger restore` or `ledger confirm-time`.
From then on its time is the median of what the nodes' monotonic clocks have counted. Those count through elections, freezes and restarts of a process, and only a machine's boot resets them.
A wall clock that is within 10 s is followed by a millisecond a second, which takes in leap seconds.

You will usually meet this after a power cut. **If the ledger's machines have booted after an outage of over 15 minutes,** it stops the bidding until you confirm the time:

1. Run `ledger members`, which shows the ledger's time beside the clocks'.
2. If the clocks are right, run `ledger confirm-time`. It needs a majority that agrees within a minute, and a node whose own clock agrees with them.

`cluster up` does this itself. It is also the way to make the ledger follow a deliberate correction, or a host that was suspended.

While the ledger waits for its time, `/readyz` and `ledger members` say so, `tamberlane_ledger_awaits_time` is 1, `LedgerAwaitsTime` fires, and funnels show `unconfirmed_time`.
Its date is still that of the outage's start, and that day may have ended. So a new daily budget is stored at once, and applies from whichever day it is when the ledger has the time again. Until then the spend report shows the old one. `/v1/changes` lists such an edit under the time at which the ledger stood.

Shorter outages and wrong clocks mostly need nothing from you:

| What happens | The ledger |
|---|---|
| Any number of wall clocks leap, ahead or back | Goes on as before, unless they take back what it had believed, as described below. `LedgerClocksDisagree` fires if it is a majority. |
| Every process restarts, after any time, on machines that kept running | Knows the time. If that is over 15 minutes, and a wall clock shows over 15 minutes less, its machine counts as booted. |
| Too few ledger nodes reach the leader's `link_port` | Goes on by the leader's count, 3 to 4 s behind. If an outage or elections make that over 8 s, it stops the bidding until a majority is heard, and `/readyz` says so. |
| Some machines boot, and a node on another is heard | Takes the time from that node. One whose clock is over 10 s later needs a second *witness*: another such node or, if a majority has booted, a region's brokers that kept running. |
| A majority boots, and no other ledger node is heard in 5 s | Believes the wall clocks for an outage of up to 15 minutes. If a witness has counted a time that is over 10 s from theirs, it takes that one once a second agrees, and waits until then, as the first may have been suspended. A count from before a `confirm-time` is ignored. Such outages add up until it has run for an hour without one. |
| The same, for longer, or with clocks that are behind, or over 10 s apart in a bare majority | Takes wins and edits, but stops the bidding and waits. It goes on by itself if the clocks are corrected within those 15 minutes. |

Just after an outage, the books still show the time at which it began. The leader can tell that by its own machine's count. If a midnight may have passed, it stops the bidding, and holds all edits but turns of a stop switch, so that nothing is booked to a date that has ended.
That lasts until a majority's clocks are heard, which usually takes a round trip. After 4 s without them, edits go ahead as they do while the ledger waits for its time, and the bidding stays stopped. A leader whose machine has just booted has no count, so it waits in the same way at any time of day, usually for under 2 s.

### Undoing a false date

Clocks that were believed after a boot may turn out to have been ahead. Once a majority has been corrected, the ledger's time stands still until they catch up, so that no further day opens early. That takes as long as they were ahead, and it goes no further than what was believed since the last `ledger confirm-time`, or than 15 minutes.
Bidding goes on meanwhile, but paced campaigns get no further in their plans. `ledger confirm-time --back` ends it at once.

`ledger confirm-time --back` undoes a false date. Each campaign returns to its real date with what it had spent, and flights resume. While the ledger waits, the command refuses clocks that are over a minute behind those of the machine that runs it. It first waits up to 30 s for shards that are starting, and fails if one is then neither ready nor waiting for its time.
Wins of the false date stay under it, and count when that date comes. A final day is never opened again, so after more than a horizon on a false date, campaigns return to the day after the last final one. Once a confirmation or a restore has set the time over 12 hours ahead, a date that is skipped is final only with the next day that the campaign has had. Rates keep their age.

## Founding a cluster

Run `ledger init` once on each node, then start them. `cluster up` does both. A node that was not prepared by `init` or `restore` never founds a cluster, so five wiped disks give an outage and not an empty ledger.
Never run `init` for a node of an existing cluster. The number of shards can't change afterwards.

The ledger's time counts on from the one that `init` prints, whatever the clocks do before the first start, so check it. With `--date 2027-01-04`,
`init` refuses unless the clock shows that date in UTC. If the machines boot between the two, that counts as [an outage](../docs/ledger.md#wrong-clocks).

Two ledgers' data must never mix. So each founding, by `init` or by `restore`, has an *origin*, which each data folder records, and ledger nodes talk only to those with the same.

| A node that | Does this |
|---|---|
| Was prepared | Founds a cluster with those that were prepared in the same way, and from the same file. That takes four of five nodes, or a majority that you [vouch](../docs/ledger.md#a-restart-while-two-nodes-are-down) for. |
| Has an empty disk, or was prepared and missed the founding | Joins the ledger that three of its four peers have, and catches up. |
| Differs from a majority of the ledger nodes | Exits with status 70, and logs both origins. Its disk is unharmed. If the others are the ledger to keep, empty its data folder and start it. If they have yet to found theirs, prepare it as they were first. |
| Differs from fewer | Ignores them. If it has to wait for that, `/readyz` names them. |
| Is a broker or bidder, and has the campaigns of an earlier founding or restore | Exits with status 70 at its first reply from the new ledger, a bidder after draining. Start it again. |

A ledger that a release without origins founded or restored is known by its [epoch](../docs/ledger.md#backup-and-restore). Those of 0.1.0 all have one epoch.
Its first leader of this release gives such a ledger a random mark. Once every member has it, any disk without it is refused, and so is a copy of the ledger's own from before the upgrade.

## Wins that are still to come

A win's notice may come minutes after its bid, and until then the bid looks lost. A campaign that believed that would keep bidding, and run far ahead.
So the ledger estimates how many open bids have already won, and counts those as spent. An hour's plan then stays within about 5% of its budget, and a day's within about 2%.

The estimate comes from the campaign's own results, and from how long each exchange's wins have taken in the last 20 minutes or so, over all campaigns of a shard.
It errs on the high side, so a campaign that wins few bids on a slow exchange may lag behind its plan for its first minutes. A new leader or a restarted ledger node knows the delays too.

The estimate is weakest when it has no evidence, or when delays change. An exchange counts as *new* for the win window and 15 s after its first win, and so does every exchange after a change of the window.

| Case | What happens |
|---|---|
| A campaign has no win yet, or none for half an hour or so | It may make up to 300 *trial bids*, to find out how often it wins. They may be worth about 1% of what its day has left, or up to 10% once its exchanges' wins would have come. Beyond them and its lead, it assumes that every bid won, until bids expire. A plan of under 83 minutes gets no trial bids. |
| A campaign's wins stop | Once ten expected wins are missing, its notices may only have become slow. So it counts its new bids as won, until four wins have come or the bids expire. Noticing takes time: at 2% won, ten missing wins are 500 bids. If all its bids until then turn out to have won, it can be 12% ahead on a day of 10,000 bids. |
| A new exchange whose first wins are slow | A plan of about an hour counts every bid as won meanwhile. |
| A new exchange whose first wins are prompt | They are believed. If most come minutes later, an hour's plan can run 50% ahead, and a day's 10%. |
| Prompt wins go on, and bids that used to lose start to win slowly | The campaign runs ahead until the first of those is told. |

## How money is placed

A bid spends only money that its own bidder holds, and more takes up to a second to come. So each bidder keeps *standing bids* ready, which cover a page, a session or a crowd from the first request.
They show as `held`, though they are not spent: $18 of a $100 budget, with 600 bidders at a $2.50 CPM. The number depends on how many bids the rest of the budget would buy:

| Bids left for each bidder | Standing bids, rounded down |
|---|---|
| Up to 14 | Most of them, and at least one |
| 15 to about 90 | 12 |
| More | 20% of them, up to 512 with 128 bidders or more, and up to 8,192 with eight |

A paced campaign keeps no more than its lead allows, but one of two hours or more keeps its 12 while it has too few matches. The number follows the size of the fleet by itself.
It falls at once, and then does not rise for 30 s. A shard changes it for at most 5,000 campaigns a second, and looks at an idle campaign within 30 s of a change.

On top of that, a bidder holds a second of its demand, counting the matches that it missed, and up to ten bids for 20 s after a page. A broker holds 2 s of demand, and 3 s more for a busy campaign, so that bidding outlasts an election.
When the budget can't meet the requests that are waiting, money is *scarce*, and what lies idle is called back.

| Situation | What happens |
|---|---|
| New, resumed or raised campaign | It bids within a second, and a resumed one in about 0.3 s in the leader's region. |
| Demand jumps or moves to another region | Money follows within 2 s. |
| Under ten bids are left for each bidder | A session's first page may get few bids or none. [Fewer bidders](../docs/sizing.md#bidders) miss less. |
| Equal bids | They share the traffic. |
| A bidder or broker dies | What it had is `held` for the lease (10 s), the win window and up to 30 s more. |

**An impression that counts as many** (`qty`), as on a public screen, may cost more than a bidder holds, so the first one at each bidder may be missed. The bidder then asks for its whole price, gets all or none, and keeps room for one for 10 minutes, or a few seconds if money is scarce.
Ordinary requests are funded first, but take that room only while money is scarce. If only all the unbid money together can pay, it is called back.
A paced campaign saves up what its other bids leave. Impressions of half that price or less take from those savings only one at a time, so that a rush of them does not spend it.

To try a change, run the real code on virtual time with [`simulate-delivery`](../docs/load-testing.md#workloads).

## Writes without a fence

A write without a fence is still protected if its sender closes the connection when it gives up. The node fences the write itself, at what it had seen while the sender was surely still waiting.
If that fence refuses the write, the node tries again only if the sender is still there, which costs a commit. Otherwise it answers 503.

So have a proxy close its connection to the node when its own client leaves, which in HAProxy is `option abortonclose`. A request that is held back while its connection looks open is taken for a new one, and only its own fence or version can tell.

| The sender | Its write may override |
|---|---|
| Keeps its connection open | All that is set while the connection stays open. If the node has stood still for 1 s, only what it had seen before, since a proxy may have kept the connection |
| Shuts its sending half within 0.1 s of its request, and waits | All that was set before the node's one check that it still listens. If the node has stood still for 75 ms, or needs over 1 s, only what it had seen before |
| Closes while the write is on its way to the log | What the node had seen before the close. A bulk edit also ends at its next batch |
| Has closed before the node gets to the write | What was set over 2 minutes ago, since a network can hold a request back for about that long. At a node that is younger, it loosens nothing |

The check is one byte of TCP's urgent data, which the client's kernel keeps out of the answer. It is sent only for a write that would loosen something recent.

## What the commands and the console do

They send keys and try other nodes by themselves, and neither waits for a frozen node, so give a command the URLs of several. It tries each `--url`, and after a 503 the nodes in `Admin-Nodes`.
Nodes that answer 503 are asked again for 3 s, and for as long as another is silent. If an edit has not been confirmed within 3 s, each says so and goes on waiting.

| Call | Goes to all the other nodes too, under the same key |
|---|---|
| The console's edits, `bidding`, imports of up to 4 KiB, and the read of an import's fence | After 0.15 s, or when the first node fails |
| Imports of up to 64 KiB, and the commands' reads | When the first node fails, or has been silent for 0.5 s |
| Larger imports, and `ledger upgrade`, `replace` and `vouch` | Never. They go to one node that is awake, and on to another after a 503 or 5 s of silence. A large file that got no answer goes no further, since it may be the cause |

Commands and the console's edits also go on from a node that refuses the token or its role, since a new fleet file may have reached only the others.
A command sends its token to a plain HTTP node only if its own URL is in `Admin-Nodes` too, so not from behind a tunnel or a proxy. The console tries the others if it was opened at a URL in that list, and otherwise those on HTTPS or loopback.

A command exits 1 if its node falls silent for 5 s in the middle of an answer, or stays awake and sends nothing for 10 minutes. `spend reconcile` allows 12 hours for that.

## Limits on connections

A crowd of connections must not use up a node's files, or lock an operator out. So each port keeps its connections within a share of the process's limit on files, less 256 for its own use.

| Port | Share of the files | At most |
|---|---|---|
| `http_port` | An eighth | 4,096 on a ledger node, and 512 on the others |
| `link_port` | A half | 8,192 |
| `raft_port` | A sixteenth | 512 |

A bidder's `bid_port` has [its own limits](../docs/bidder.md#transport).

At its limit, a new connection takes the place of one that has shown no token or certificate, or only a `read` token. That is the oldest from the host that has most, if they fill a sixteenth of the port, and otherwise the oldest of all.
Up to a quarter of the places are spared for 10 s, for connections that came before the rush and have yet to make a call. Admin connections that rest between calls give way too, once they are the larger group.

On an `http_port`, connections that have shown no `write` or `operate` token are read with about a quarter of one thread between them, and only a sixteenth of the port's places are for those that have sent a head of over 20 KiB.
Others with such a head wait their turn, and to make room the oldest is closed after 3 s, or sooner if many wait.
Callers of `/metrics` share one scrape. A `link_port` keeps at most 2,048 unfinished handshakes.

## With nftables

[steer.py](../deploy/load-balancer/steer.py) asks each bidder for `/readyz` five times a second, or twice if it is far, and keeps one nftables table in step. It needs Python 3.11, `nft` and a Linux machine that forwards nothing else, since its rules drop all other forwarded traffic.

1. Unpack the archive and add the user `tamberlane`, as for [a node](../docs/operations.md#install).
2. Copy [steer.example.toml](../deploy/load-balancer/steer.example.toml) to `/etc/tamberlane/steer.toml`, and fill in the two addresses and the bidders.
3. Check the file, and start the unit. It applies [sysctl.conf](../deploy/load-balancer/sysctl.conf), which explains each kernel setting.

   ```sh
   python3 /opt/tamberlane/deploy/load-balancer/steer.py --check /etc/tamberlane/steer.toml
   systemctl enable --now tamberlane-steer
   nft list table inet tamberlane   # where new connections go now
   ```

The addresses work from other machines, and not from the balancer itself. Bidders see the balancer's address as the client's.

New connections go to the bidders of the first row that has any: by [weight](../docs/load-balancing.md#weights) for bid requests, and in turn for notices.

| Bid requests | Notices |
|---|---|
| Near, and pass `/readyz/bids` | Near, and pass `/readyz/ledger` |
| Near, and alive | Far, and pass `/readyz/ledger` |
| Far, and alive | Near and then far, and pass `/readyz/notices` |
| All near ones, in case the checks are what has failed | Near and then far, and alive. Last, all near ones |

A bidder is alive if it answers the check and is not draining. An unready one answers 204, and keeps wins on its disk. A far one [counts the detour](../docs/bidder.md#deadlines), so it answers 204 unless a bid would still be in time.
Such a bid is that of the far region, and `bidding stop --region` applies to it as to that region's others.

| When | Then |
|---|---|
| A bidder is added or removed | Edit the file and run `systemctl restart tamberlane-steer`. No connection is touched |
| A bidder starts, or becomes ready | It has its share within 45 s, as the others' [connections age out](../docs/bidder.md#how-a-connection-ends). That slows to a tenth once they are no more than 10 points busier. Clients that pipeline, or that ignore `Connection: close`, do not move |
| A bidder drains or becomes unready | It gets no new connection after about 0.2 s, and sends its clients away with their next answers |
| A bidder's host is slow | It gets few new connections, and gives up open ones while the others have room |
| The region is [drained](../docs/admin-api.md#the-stop-switch) | Its bidders are still alive, so a client that dials this address again comes back to them. Point the exchanges at another region first |
| A bidder is killed | Its connections are reset, and their unanswered requests are not repeated. A new connection for notices that meets it is tried again by the sender's kernel after 1 s, and gets another bidder |
| A bidder's machine vanishes or freezes | It gets no new connection after about 0.7 s. Its open ones stay silent until their senders give up, and a win that was sent to a machine that never returns needs the sender's retry |
| No bidder is alive anywhere | Connections for bid requests are refused, and those for notices wait |
| `steer.py` stops | The kernel goes on with the last rules. Watch the unit, since they no longer follow the bidders |
| The balancer's machine is lost | Its connections are lost with it. Run two with the same file, and move the addresses with VRRP, as keepalived does, or announce both by ECMP |

The script logs each change in a bidder's checks. Watch `node_nf_conntrack_entries` against its limit, since a full table drops new connections.

### Weights

Hosts differ in speed, so equal shares of connections would overload the slowest bidder while others idle.
A bidder answers each check with `X-Load-Balancing-Endpoint-Weight`, from 1 to 1,000. That is its request threads' spare time over the last half second, in thousandths. Time in which they have requests and wait for a processor is not spare.
`steer.py` deals new connections in proportion to it, in steps of a tenth, and updates the rules once a second. A bidder of an earlier release has no weight, and gets the mean.

Only the balancer knows whether the others have room, so it tells each near bidder, in the header `Tamberlane-Give-Up-Percent` of its checks. Keep `http_port` closed to others, as they could send that too.

| The bidder's weight, against the other ready ones | Header | The bidder |
|---|---|---|
| Under 200, and at least 60 below their mean | A tenth of that gap | Ends that percentage of its connections each second, up to 15 |
| Otherwise, within 100 of the best | 0 | Keeps its connections ten times as long |
| Otherwise | None | Ends its connections at the usual age |

So nothing moves while all are full, when more handshakes would only add to the load.

## Costly requests

One request must not hold up the others on its thread, so reading and matching are each bounded to about 2 ms. A usual request is far below both bounds.

Reading stops at 60,000 units, with no bid and the reason `unreadable_restriction`. Fields that the bidder skips cost none, and nor do the
categories of a site or app of up to 2 KB, which are read only if a campaign asks.

| What is read | Units | So the limit alone is about |
|---|---|---|
| A field; an item of a list; text | 1; 2; 1 for every 8 bytes | 15,000 plain domains in `badv` |
| A list's URL or loosely spelt code, which needs parsing | 2 more for each byte, or 8 if it is percent-encoded | 450 store URLs |
| Such an entry with characters outside ASCII | 12 more for each byte, and more if it is long | 250 international domains, unless they come as `xn--` |
| An address of over 256 bytes or over 8 names in `badv`, `bapp` or `storeurl` | Another 2 for each byte, up to 4,096 | |
| A name or id with characters outside ASCII | 1 more for each byte | 50 KB |
| Such a name whose letters and accents need composing | Another 2 for each byte, and more if it is long | 600 segment ids |
| A consent string | 1 more for every 2 bytes | 96 KB |
| `page` or `domain`, also the publisher's | 1,000 | |

Matching looks at the clock only after far more work than a usual request needs. It then stops at 2 ms or at the deadline. Imps that
have a bid keep it, and a request with none counts as `too_costly`. The ads of one answer take 1 MiB at most, with 1 KiB for each billing macro, and one that does not fit is passed over.

## How it works

A capped bid's token carries a keyed hash of each id into the win log. Several times a second, the profiles node asks the nearest ledger node for the wins, erasures and pages of lists that its store lacks.
It merges them into each user's *profile*, which has 16 bytes for each list, and for each win under its campaign, its order and its advertiser, and stores its progress beside them. Feeding anything twice changes nothing.

When a batch reaches the end of a log that the leaders have just confirmed, the node *seals* the store until 2 s after it asked. A bidder reads the seal and the profiles in one command, and believes none without it. Since the store's clock ends a seal, the bidder must also have seen one renewed in the last 2 s.
So a store that is frozen, cut off, emptied or set back lifts no cap. A cluster has 256 seals, each in the slot of its profiles. The seal also has the ledger's time, and names the user key and the lists that the profiles are whole for.

The ledger numbers each growth of a cap. While one is outstanding, each batch also has a part of a *second feed*, which reads the grown campaigns' wins from as far back as their caps count. The store's catalog names the caps that still lack wins, and the last growth that it knows of.
A bidder gets that number with the campaign, so it never judges a grown cap by a seal from before the edit.

A bidder asks for the profile of each spelling of an id, which makes two for a UUID, and adds them up. A request whose ids have over 96 spellings gets no profile.

A request thread judges these rules last. Only if the best match needs a profile does it ask for one, together with other requests' users. It finishes the auction as if the profile were empty, keeps the answer and its money, and goes on with other work.
When the profile comes, it judges the winners' rules, and sends the answer if they pass. If they don't, or no profile has come after 3 ms, the money goes back and the request is read and matched again.
No request waits if it has under 4 ms left, or if the store has given no sealed answer for a second.

A bidder's threads share one connection to the store. A thread that asks 64 times a second also opens one of its own, unless the store is a cluster, so allow a connection for each request thread in `maxclients`.
It drops that at any error, unsealed answer or silence of 0.1 s, and goes on through the shared one.

## Deadlines

A bid that comes late is worse than none, because it holds money and can't win. So a bidder sends a bid only before its request's deadline, and before the permit for its money ends. Otherwise the money goes back and the answer is 204.

The deadline is the request's arrival, plus its `tmax`, less the exchange's `network_allowance`. A bid also stays 20 ms short of that, as far as this leaves it 50 ms.
With a `tmax` of 80 and an allowance of 10, it is sent within 50 ms, so only a stall of over 30 ms inside the send can make it miss `tmax`.

If the shortest round trip of a request's connection is longer than the allowance, it comes off the deadline as well. So a bidder that a load balancer uses from another region answers 204, unless `tmax` leaves time for the detour.

### When a request arrived

A request may have waited before the bidder reads it, so its arrival is taken to be the last moment at which the bidder knew its socket to be empty. Time in a socket buffer or the accept queue therefore counts, and a split request is as old as its first byte.
That errs on the safe side, by about 4 ms on an idle bidder and by up to a [turn](../docs/bidder.md#turns-and-threads) on others.

Once 8 KiB have piled up unread on a connection, its sender may have had to keep more. What follows is taken to be older by as long as the pile waited, until the sender is seen to have caught up.
So after a pause, a connection that pipelines gets no-bids for a little longer than others.

A [proxy](../docs/load-balancing.md#your-own-proxy) can make a request older, but never newer, with the header `Tamberlane-Received`. Its value is a Unix time, in milliseconds or in
seconds with three decimals, and may end with `-` and a duration in the same form to subtract. Any other value gets 400. A bid for such a request
has the header `Tamberlane-Deadline`, in milliseconds on the proxy's clock.

### Large answers

The deadline holds for a bid's last byte. TCP sends about 14 KB at once on a new or rested connection, and needs a round trip for each further part, so those round trips come off the deadline.
An answer that is larger than the client's receive window, which starts at about 64 KB, would have to wait for its reader, and is never sent. In both cases the auction passes over the large ad and bids a smaller one, and an answer for many imps loses its last bids.
An answer counts by its size on the wire, so a client that accepts gzip gets more. Answers that wait together in a pipeline are judged again as they leave, and those that no longer fit become 204, counted as `unsent`.

A bid is sent only if its socket has room for all of it, and otherwise the answer is 204. A socket's buffer grows to hold 1.6 times `net.core.wmem_max`, so raise that for responses of over 300 KiB.
Over HTTPS, a bid that is cancelled after encryption becomes a 204 too. If the bid was over 400 KiB, that has a `Tamberlane-Padding` header, to fill as many TLS records.

### The kernel's timer

A process can be frozen between its last look at the clock and its send. So the kernel enforces the deadline, with a timer that empties any send that comes too late. Each thread tests its timer when it starts, and the log's first lines say which it has.

| Timer | Used | Gauge that is 1 |
|---|---|---|
| io_uring | On Linux 6.0 or later, unless it is forbidden, as by Docker's default seccomp profile or `bidders.kernel_guard: false` | `tamberlane_bidder_kernel_guard` |
| Linux AIO | Otherwise, on Linux 4.19 or later | `tamberlane_bidder_aio_guard` |
| None | In a sandbox that allows neither. The bidder then makes no bid and fails `/readyz/bids`, but takes notices | Neither |

Nothing recalls a bid that the kernel has taken. It is late if the thread loses its processor for too long inside the system call that sends, or if the network or the exchange's own reading takes longer than the allowance.

A send holds one response, or all that a pipelining client is due in that turn, and then has the earliest of their deadlines.
The bidder logs a warning for each bid whose send began in time and ended after the last moment for it.

## Notices

| Status | Means |
|---|---|
| 204 | On a quorum's disks, now or before. Also the answer to `AUDIT`, a test bid, and a loss whose reason is 0 or unreadable, none of which moves money |
| 403 | Not a token of ours, or not one for this kind of notice with the fleet's |
| 410 | Past the horizon and not on record, or for a bid that this ledger never made |
| 503 | Not saved yet; try again |

A notice is answered only once the ledger has it. Notices travel in batches, so while all is well one waits up to 100 ms for the bidder's next renewal, as long again for the ledger's next entry, and then for the commit. With thousands under way, both waits are a few tens of milliseconds.

A win is priced by its exchange's current settings. If the exchange has left the fleet file, the win is charged at its bid
and flagged.

### If the bidder is killed

An exchange may never retry, so a bidder saves each win on its own disk as it arrives, without waiting for the ledger. Another thread writes it to a `*.recent` file and syncs that with no pause. It also goes to a `*.recent.copy`, in case of a bad sector, which is synced every 100 ms.
A file goes once its wins are committed or spooled, and the next start forwards any that is left.
So a kill loses only the unanswered wins that were still in a socket or on their way to that file, and a loss of power also those since the last sync. [Benchmarks](../docs/benchmarks.md#earlier-figures) has both gaps.

A bidder has one idle child process, `memory-holder`, which lets a killed bidder's sockets close before its memory is freed. It shares that memory, so `ps` shows it with the bidder's command line and size, though it takes none of its own. It ends with the bidder.

### If the ledger can't be reached

A win with no receipt from the ledger after 2.5 s is written to the *spool*, which is `notices-SHARD/` in the bidder's data folder. It is synced, and only then answered 503. While other wins are getting receipts it waits up to 7 s, since a retry would only lengthen the queue.
The bidder forwards it until it commits, across restarts and past the horizon, so an exchange need not retry. A repeat of a win that is in the spool is not written again, up to 6 million wins a shard, except once after a restart.

**Keep the data folder until `tamberlane_bidder_spool_bytes` is 0.** Any bidder started on that folder forwards what it holds.
The spool needs about twice that much disk, because each file has a copy. No copy is written with under 32 MiB free, and a full disk gives up the copies of all shards to make room for wins.

If the disk refuses a win, or takes over 5 s, the win gets 503 and stays in memory, where it is offered to both the disk and the ledger until one takes it.
A disk that has refused a write is tried every second, so the bidder is ready again as soon as it is mended.

| Notices of one shard held in memory | Then |
|---|---|
| 20,000 | Losses get 503 at once. Losses are never spooled |
| 100,000 | Wins go straight to the spool, and `/readyz/ledger` fails |
| 180,000, which takes a full or stalled disk | Further wins wait in their sockets until the disk or the ledger has caught up. None is dropped, and repeats take no room |

### The spool's files

| File | Is | To give its wins up |
|---|---|---|
| `NUMBER.spool`, `NUMBER.copy` | Wins that wait, and a copy that replaces what a bad sector takes | |
| `NUMBER.sums` | What those wins have reserved, so that their money stays held while they are unread | |
| `*.damaged` | A file with bytes that its copy can't replace, as after a power cut in mid-write. Its sound records have been forwarded | |
| `*.FROM-TO.damaged` | A file with blocks that failed three reads. Its name gives the bytes still owed, and its other records have been forwarded | Delete it and its copy |
| `*.refused` | Wins whose campaign or epoch the ledger lacks. They are kept because the ledger may be the wrong one, and are offered again at each start and each day | Stop the bidder, and delete it |

The three reads are 5 s apart, or 0.5 s while the file's money is not claimed. A file with bytes owed stays in `spool_bytes`, and is tried again at each start, and at intervals that double from 2 s to 5 minutes. Its wins' money stays held meanwhile, and so their day does not become final.
If it has no sums either, nothing can claim that money anew. The earlier processes' claims then stand until they expire, as a dead bidder's do, and the file is tried every 2 s for the first 400 s.

Refused wins stay pending until their file is synced. Once a bid is 30 days old by the ledger's time, its refused win is kept without its users' hashes, as no cap can count it any more.

The bidder forwards up to 200,000 wins from memory, and reads files only for the rest. One that has gone missing by then, with its copy, is logged as an error, and no longer counts in `spool_bytes`. To forward it, stop the bidder and put it back under an unused number.

### When wins outrun the ledger

Only fewer bids can end that, so the bidder then bids on fewer requests, for that shard's campaigns only. `tamberlane_bidder_bid_share` shows the share, and the other requests get the no-bid `wins_behind`.
A slow link on the way to the ledger counts as a slow ledger. Elections, outages and floods of repeats don't lower the share, and a wait counts for less while the wins that arrive are of bids from before an outage.

| When | The share |
|---|---|
| New wins wait 1.5 s for a ledger that is answering | Falls, and settles where they wait about 2 s |
| Wins queue, and arrive over twice as fast as the ledger has lately answered any | Falls at once, to 6% at four times and no lower than 2%, until the ledger answers faster |
| The bidder has spooled wins too | Falls further, so that they get through. It does not rise past a fifth while the ledger is behind with those |
| New wins get 503, though the ledger is committing | Goes on falling, to under a thousandth if need be |
| The overload has ended, and the ledger has caught up with the spool | Is back at 1 within about 30 s, or 40 s from under 1% |

### Floods of notices

Notices get [a ration of each turn](../docs/bidder.md#overload), so a flood of them doesn't delay bids.

**A flood of repeats** is read as fast as that ration allows, since a new win may be among them. It counts as a flood while nine in ten of a shard's latest wins were repeats, and 5,000 wins await the ledger. A win that the thread has seen before, or that is past its window, then goes straight to the spool and gets 503. From 20,000, any win does. So a flood costs disk, and keeps only that many wins queued ahead of new ones.
Connections that bring such wins in bulk take turns behind the other senders of notices.

Answers leave in order, so one that waits for the ledger holds up those behind it on its connection. A thread has places for 262,144 unanswered requests. When three quarters are taken, wins wait only 0.5 s for their receipts before they are spooled.

## Overload

A request that has waited too long can't get a bid anyway, and serving it would make the next one late too. So a thread that is behind *sheds* bid requests: it answers 204 without decompressing or parsing them, and counts them as `overload`.
It reads every request all the same, so no win is shed.

Shedding is not free. Even an unparsed answer costs a read and a write, which are over half of what a full one costs, so bids [fall with the excess](../docs/benchmarks.md#overload) until refusals take half of the thread's time.
Past that the thread withholds some answers, so its clients run short of connections, and bids rise again. Withheld answers are late, and exchanges throttle a bidder for those, so [add bidders](../docs/sizing.md#bidders) when `SheddingRequests` fires.
A thread that holds its clients back may go on doing so until their load is under its capacity. A client that pipelines is shed only by the age of its requests.

Every turn follows the same rule.

| A turn | For how long | Spare time that it can save for this |
|---|---|---|
| Serves | For 256 requests. For 0.4 s after a turn had more and shed some, it serves for only 2 ms, which keeps the queue short and its sockets in the processor's caches. It always sheds a queued request that may have waited for nine tenths of the time in which its exchange's `default_tmax` allows a bid, so 45 ms by default | 100 ms |
| Refuses others with a 204 | For as long again, less in proportion to the connections whose answers are withheld | 300 ms |
| Withholds the 204 of the rest | Until the thread has time for it. That connection brings no more requests meanwhile | |

The saved time works off a pause or a swell. An overload leaves no debt, so normal service returns within 0.4 s of a load that a turn can serve.

Other work gets a ration of each turn. Past it, a connection of notices is set aside unread, so its requests wait in the kernel and its sender is held back. An idle connection's next request is looked at first, so a bid request never waits for what that connection carried before.

| Work | Ration of a turn |
|---|---|
| Notices, and requests without a key | 128, and two for each bid request. Each 512 bytes of input with no key that finishes no request count as one |
| Closing connections | 32, one for every 16 bid requests, and two for each new connection |

Connections are accepted, and leases renewed, on threads of their own. TLS handshakes have threads too, which get only a tenth of a processor that a request thread wants.

A client that does not read its answers is not read either.

## Turns and threads

Waking for each request would cost more than serving it. So a thread serves its sockets in turns and naps in between. It takes up to 32 sockets at a time: it reads them all, handles them all, and then answers them all, with one send for each.
A turn adds half its length to the median answer, and the busier the thread, the shorter it is.

| The thread is busy for | A turn |
|---|---|
| Up to 21% of the time | 10 ms |
| 35% | 5 ms |
| 50% | 2.7 ms |
| 73% or more | 1 ms |

A turn is also at most a quarter of the shortest time for a bid that recent requests have allowed, though that never makes it shorter than 4 ms. And it is short enough
that only a third of the connections wait at once. A thread does not nap under a few hundred requests a second, while it is behind, or when its clients seem to be waiting
for answers before they can send more.

A win that waits in a socket would be lost in a kill, so new connections, and those that carry notices, are read during the nap too. This has two consequences:

- Once one connection has carried both bid requests and notices, its thread takes no nap for ten minutes, which costs [more CPU](../docs/benchmarks.md#earlier-figures). A host name of its own in `notice_url` keeps the two apart.
- A connection that has carried 64 losses and no win is left until the nap ends, unless its thread has seen wins and losses on any one connection. So if a sender starts to mix them, its first wins can wait in their sockets for one nap.

`bidders.threads` is the most threads that serve requests, and the others sleep. A thread that is over 75% busy hands connections to one with room, and two threads' connections go to one once
it would be under 60% busy with both shares. A busy thread that waits for its processor over 5% of the time moves to one that is idle. Nothing is pinned.

## Starting and stopping

`/readyz/bids` passes once the bidder has warmed up, has indexed every shard's campaigns, and holds a permit from at
least one shard. Until then it indexes on all its processors. It warms up on 40,000 made-up requests, with their notices, sent to a private loopback port, through TLS if it serves HTTPS. It then waits for the compiler to fall quiet, and cuts both
short 8.5 s after the process started if its campaigns are loaded. However long it takes, it first makes 5,000 bids, so that a bidder on a busy machine does not meet its load cold. Last, it compacts its heap, which pauses it for about 0.1 s with 40,000 campaigns. It waits up
to 1.5 s for the link to its preferred broker, and 2 s for its answer, before it asks another. With `-Dtamberlane.brief-warm-up=true` in `TAMBERLANE_JAVA_OPTS`, the limit is 4.4 s with no least number of bids, and a heavy load is
answered late at first. That is the default on a local cluster, and without the optimising compiler.

It stays ready for bids without a permit if it reaches brokers in regions that hold a majority of the ledger, since then no other
bidder has one either. `/readyz/ledger` passes while it holds a permit from every shard. `/readyz/notices` fails only if that does and the
spool is not taking wins. `/readyz/bids` fails in a drained region. All three fail while a thread that serves the bid port has been stuck for 2 s. A bidder that is not ready still answers. Each check on `http_port` gives its [weight](../docs/load-balancing.md#weights).

On SIGTERM it reports unready, and goes on accepting connections, bidding and taking notices for `bidders.drain_notice`, which is 5 s by default. Load balancers send new connections for some seconds, and a win that finds the port closed may never be retried.
Then it stops accepting connections, closes each one after its
next answer, returns its leases, and waits until every notice is committed or spooled. That takes under a second when the
ledger answers, and about 9 s when it does not. A client that leaves an idle connection open adds 2 s. If the disk refuses wins too, the bidder waits for either for as long as it takes, and logs why.
Meanwhile its notices go to any connected broker that gives receipts. A bidder that gets SIGTERM while it starts finishes the start and then drains.

## Reading and matching

**Why reading is fast.** Vector instructions reduce the JSON, where it was received, to an *outline* without white space or the insides of strings. The whole grammar is checked on that, so malformed JSON is refused wherever the fault lies.
The decoder then enters only the objects that it needs, and decodes a page's hosts and categories only if a campaign asks. Tables do the same work until the vector code is compiled, and on processors without those instructions.

**Why matching is fast.** A campaign's rules and templates are one *row* of a large array, so a match reads a few adjacent cache lines. The index files each campaign under the values of its narrowest list, dearest first.
Each entry has a summary of the campaign's formats, countries, devices and price factors, so most campaigns are passed over without a look at their rows.
An edit files a new row in a small layer above the others, and layers are merged a second after the last edit. One bidder's rows can take 16 GiB at most.

## Transport

The bid address speaks HTTP/1.1, over TLS if the fleet file has `bid_https`. It takes keep-alive, pipelining, chunked
bodies, `Expect: 100-continue` and gzip, even if no header names it, and compresses bids of 2 KiB or more for a client that sends
`Accept-Encoding: gzip`. Smaller ones stay plain, as compressing them costs more than it saves. An HTTP/1.0 request gets its answer and the connection closes. There is no HTTP/2.
TLS 1.2 and 1.3 are done by BoringSSL, with AES-GCM or ChaCha20 and no CBC suite, and gunzip by libdeflate. Both come inside jars for x86-64 and ARM, and are unpacked into `java.io.tmpdir`, so that folder must be writable and allow execution. If it is not, the bidder exits and says so; name another with `TAMBERLANE_JAVA_OPTS=-Djava.io.tmpdir=FOLDER`.
TLS handshakes run on threads of their own, one for every two request threads, and must finish within 10 s. In a crowd the newest goes first, since the oldest clients may have given up.
A client may close its side of a TCP connection and still get its answers, and the same goes for a TLS `close_notify`.

Answers keep the order of their requests. Pipelined notices are committed together, but a bid request behind a notice
waits for that notice's trip to the ledger. Give notices their own connections.

Errors have no body. The `Tamberlane-Error` header names the cause.

| Status | Cause |
|---|---|
| 400 | Malformed HTTP, gzip or OpenRTB |
| 401 | The key is missing or wrong |
| 404, 405 | No such path or exchange; the wrong method |
| 413, 431 | Over a size limit |
| 415, 501 | A content encoding other than gzip, though `identity`, a charset or a content type in that header is passed over; a transfer encoding other than chunked |

| Limit | Value | Past it |
|---|---|---|
| Body, before and after decompression | 1 MiB | 413, as soon as the length is known |
| Deflate blocks in a gzip body of over 16 KiB | 1,024, where a usual megabyte has under 100 | 413 |
| Request line and headers | 64 KiB | 431 |
| Unfinished requests and unread answers, over all connections | 64 MiB, or 4 MiB a thread if that is more | The largest holders get 503 and are closed, first of all those that have shown no key |
| Connections | 50,000, or three quarters of the limit on open files | The oldest that has shown no key is closed, which may be the new one |
| TLS handshakes that have had our reply | 4,096, or 512 for every two threads if that is more | Other hellos wait unread. To make room, a client that has not finished 2 s after our reply is closed. That falls to 0.5 s while more stall than finish |
| TLS handshakes that have sent part of a message, or over 4 KiB | 512, or 64 for every two threads if that is more | The oldest is closed |
| Notices awaiting an answer on one connection | About 1,024, or more while its thread has under 262,144 in all | The connection is not read until some are answered |
| Time without a complete request | `bidders.idle_timeout`, 3 minutes | The connection is closed |

A connection has shown a key once the head of one of its requests holds an exchange's key or one of our tokens. Since anyone who sees an ad has a token, those that have sent no whole bid request keep at most three quarters of the connections' places. Further ones give way like those with no key.

A notice's request line says all, so a fault in the rest of its request does not lose it. If the line is a whole `GET` or `POST`, the notice is taken and gets its usual answer, in spite of an oversized head or body, a malformed header or a body that never comes.
Otherwise it is refused, and counted as `malformed`. After a request whose end is in doubt, such as one with a malformed length, nothing more is answered, but each later line that is a notice's is still taken.

### How a connection ends

A load balancer chooses a bidder only for a new connection. So the bidder sends its clients back to it, with `Connection: close` on an answer.

| When | Which answer is the last |
|---|---|
| The connection is 30 to 45 s old, by default (`bidders.max_connection_age`). Without that setting it ages a tenth as fast while [`steer.py` says](../docs/load-balancing.md#weights) that the load is even, unless its round trip is over 10 ms | The next |
| `steer.py` says that other bidders have room for this one's load, or the region is [drained](../docs/admin-api.md#the-stop-switch) | The next, on up to 15% of the connections each second, or 10% in a drained region |
| The bidder has just begun to fail `/readyz/bids` or `/readyz/notices` | The next |
| The connection was opened while the bidder was unready, and it still is | The next after a tenth of that age, so that a fleet that is unready as a whole is not swamped with handshakes |
| The bidder has stopped accepting, in a drain | The next that has no request waiting behind it |

In all but the last case the bidder leaves the client a second or two to close, and answers any request that comes all the same. Such a client is not asked again, except by a drain. Nor is one that has pipelined, since it would not read the answers that follow a last one.

However a connection ends, the bidder first reads all that has arrived on it and takes every notice, even if it can no longer answer.
When it ends a connection itself, even an idle one, it reads on for 2 s or until the client closes, so that it takes the wins that were on their way.

## The JVM

`bin/tamberlane` chooses a bidder's JVM options, and those in `TAMBERLANE_JAVA_OPTS` override them.

| Collector | Choose it with | Pauses | Heap |
|---|---|---|---|
| G1 | The default | A few milliseconds now and then, since usual requests leave no garbage, and longer ones during a bulk edit | About twice the size of the campaigns |
| ZGC | `-XX:+UseZGC`, or a `-XX:SoftMaxHeapSize` | Under a millisecond, for up to an eighth more CPU | That size, or else the campaigns and about 128 MiB |

A bidder reads JSON with the JDK's Vector API, so the JVM warns of an incubator module at each start. It reads by tables until the vector code is compiled,
which takes a few seconds, and for good if the processor lacks the instructions or the options hold `-XX:TieredStopAtLevel`. The answers are the same.

The JDK's ahead-of-time cache shortens a start by about a second. Making it logs an error about the module graph, which the incubator module keeps out of the cache, and
still succeeds. Make it again whenever Tamberlane or the JDK changes:

```sh
# Run a bidder under load, and stop it with SIGTERM.
TAMBERLANE_JAVA_OPTS='-XX:AOTMode=record -XX:AOTConfiguration=bidder.conf' tamberlane bidder --config fleet.yaml --name NAME
TAMBERLANE_JAVA_OPTS='-XX:AOTMode=create -XX:AOTConfiguration=bidder.conf -XX:AOTCache=bidder.aot' tamberlane bidder
# From then on:
TAMBERLANE_JAVA_OPTS='-XX:AOTCache=bidder.aot' tamberlane bidder --config fleet.yaml --name NAME
```

## Running the store

For up to a few million users, a profiles node in each region is all that you need, and you can leave out `profile_store`. For more, give each region a Valkey or Redis too.

```yaml
user_key_file: secrets/user-key
profiles:
  - {name: us-east-profiles-1, region: us-east, host: profiles-1.us-east.internal}
regions:
  - name: us-east
    notice_url: https://us-east.bid.example
    profile_store: {address: "valkey.us-east.internal:6379", password_file: secrets/valkey, tls: true}
```

Run `config keygen`, which makes the key and the role's certificate. Copy the key and `signing.fingerprints` to ledger nodes and bidders, and then the fleet file to all nodes. Then start
`tamberlane profiles --config FILE --name NAME`. No other node needs a restart.
**Keep the user key with your backups.** Under another key every count starts from zero, and each list must be uploaded again.
So `config keygen` pins it in `signing.fingerprints`, and never makes it again. `config check`, ledger nodes and bidders refuse another value.
If the key is lost or has leaked, delete or replace its file, and run `config keygen --revoke user-key FILE`. The old value is then refused for good, as it would bring back the users who were erased meanwhile.
The fleet's key is the one that most ledger nodes have. A node with another answers uploads and erasures with 503, and feeds no store.

A region has one profiles node. While it is down, the campaigns that need it do not bid there. While the ledger is whole, it can start again on an empty disk, and is ready once it has copied the [erasures](../docs/privacy.md#erasing-a-user) again. After a restore of the ledger only those disks have the later erasures, so keep them.

Without a `profile_store` the node is the store. It keeps profiles in memory, and rebuilds them at each start. For more than a few million users, name a Valkey or Redis 7, single or clustered, which is then fed from where it stood.

| `profile_store` | Default | Meaning |
|---|---|---|
| `address` | required | `host:port`, or a list of some of a cluster's nodes. It may stand alone as the value of `profile_store`. |
| `password_file`, `user` | none, `default` | Bidders and the profiles node of that region read the file. |
| `tls`, `ca_file` | `false`, the JDK's authorities | A `ca_file` turns `tls` on. The certificate must name the host. |

A missing profile would look like a user who has seen no ad. So these rules keep the store whole, and let the node notice when it is not. A *seal* is [its proof](../docs/users.md#how-it-works) to bidders that the store is up to date.

- Each region needs a store of its own. Its keys start with `tl`. A node is unready, and leaves the store alone, while another has fed it in the last 10 s.
- A store belongs to the fleet that has fed it, which is known by the name and address of any of its ledger or profiles nodes, or by the profiles node's data folder. No other fleet feeds or believes it. To hand it over, flush it and restart the new fleet's node.
- A store that is full takes no wins or lists, so the campaigns that need it stop. They go on once you raise its `maxmemory` or delete an audience, or old wins have run out.
- Its `maxmemory-policy` must not be one of `allkeys-*`, since an evicted profile would lift a cap. The node refuses to feed such a store, and rebuilds one that has evicted keys.
- The node counts the store's keys before each seal. If even one profile is gone, it deletes the others too and rebuilds the store, so that no erased win is left under another id.
- Keep no other keys there, since each could hide one such loss. While there is one, the node is unready and neither feeds nor seals the store. It goes on from where it stood once the key is gone. In a cluster, only the 256 slots that have its own keys matter.
- Its address may move to another server. The node dials it anew every 5 s, and goes to the server that answers. A bidder that has seen no seal for 4 to 8 s logs that, and dials again.
- It needs no disk and no replica, but they spare it a rebuild, which reads the win log as far back as the longest cap.
- It must answer within 3 ms, so keep it beside the bidders.

`cluster up --profile-store HOST:PORT,...` gives a local cluster's regions the stores that you have started.

## When the markup and the fields disagree

A spot that says `"duration": 15` and plays for 30 s would break a publisher's rule. So a request's rules are held both against what a creative declares and against what its markup plainly shows.
Where the two differ, it bids only where both are allowed, and has a warning.

| The markup shows | The creative then needs |
|---|---|
| Another `Duration` | A slot that allows both lengths. Its bids state the longer one |
| A later version of VAST, or a wrapper | A player that lists its real protocol |
| Media files | A player that takes one of them whole: its type, delivery and bitrate, and VPAID if it is such a file |
| A `skipoffset` | A slot that allows skipping. Its bids have attribute 16 |
| Only overlays, or only linear ads | A player of that `linearity` |
| Ads with a `sequence` | A slot for their total length, whose `maxseq` allows as many, and a player for each. Of ads without one, any one will do, though the slot must allow each one's length |
| `CompanionAds` that are `required` | A slot with a `companionad` |
| A script `mraid.js`, in a banner | A version of MRAID in `api` |

What stands in a comment, an extension or `AdParameters` does not count, except towards the duration and protocol of a VAST that is not well formed. A wrapper's files can't be seen, so its declarations stand for them.

In the same way, a creative whose markup loads anything over `http://` is not secure, whatever its `secure` says. Any such URL in a script counts, however it is escaped, but where a click leads does not.
Tamberlane can't see what a remote script or VAST wrapper goes on to load, or an address that a script builds from pieces, so set `secure: false` if that is not secure.

## The tests of each promise

1. Checked by `FreezeFaultsTest` and every other fault run, and by `DeadlineGuardTest`, `HttpListenerTest`, `SocketClockTest`, `SenderLagTest` and the scripts `wire_kernel_balancer`, `wire_large_bid_arrives_late` and `wire_no_kernel_timer`.
2. Checked by every fault run, after each event in the simulator, and by `OverdueWinsTest`.
3. Checked by every fault run, against each replica's own win log. `DiskFaultsTest` covers empty, old, corrupt and full disks; `RegionFaultsTest` and `CrashFaultsTest` cover notices that are late or never retried. `NoticeRulingsTest` covers each kind of write-off, unreadable prices, corrections, the horizon and a partition that outlasts it. `ConnectionEndTest` and the script `wire_kernel_balancer` cover senders that leave, `wire_crash_under_load` a loss of power, and `SickDiskTest` a bidder's failing disk.
4. Checked by `CrashFaultsTest`, `FreezeFaultsTest` and `RegionFaultsTest`. They stop a campaign just after each fault, and time its `held` money down to zero. Every fault run ends by pausing its 2,000 other campaigns, which must all come to hold nothing.
5. Checked by every fault run: each cuts or pauses a busy campaign during each fault, and ends with a bulk pause.
