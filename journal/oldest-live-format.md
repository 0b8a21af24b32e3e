# Format 6 is the oldest that a shard runs at

[Format 8 has since taken its place](format-8-is-the-oldest-live.md).

## The problem

A shard stayed at its format until `ledger upgrade`, so every part of the fleet had to work at formats 3 to 6. The pacer, the wallet, claims, the stop switch and each message's writer kept their older ways beside the new.
Those ways had the known faults that later formats ended, and the simulator runs none of them.

## Options

| Option | Verdict |
|---|---|
| Ship 0.2.0-beta.2 as a converter, and delete the old rules from the books too | Not built. What any release stored must open whole in this one, and a log can only be read by replaying it. |
| Freeze the old books as a second state machine | Not built. It would copy most of `books.state` to save some tests of a number. |
| **A leader's first entry raises the shard to 6, as it raised 1 and 2 to 3** | Chosen. Only the state machine and the readers of stored bytes then meet older formats. |

Tests of a format up to 6 in the product, counted as comparisons with such a constant or calls of `has`:

| Where | Before | After |
|---|---|---|
| The state machine, for replay | 86 | 86 |
| Codecs of messages, tokens and commands | 43 | 23 |
| The pacer and the leader | 7 | 0 |
| Bidders and brokers | 5 | 0 |
| The admin API and the ledger node | 5 | 0 |
| These together | 146 | 109 |

Seven constants went with them. What is left in the codecs reads old bytes, writes the rows that an old entry must give again, or writes the plain form of notices and renewals, which spools and passed-on messages use.
We first packed every renewal at format 6. `PackedMessagesTest` showed that this drops the fields of format 7 wherever the reader's format is not known, so the plain form stays.
The state machine's tests stay where they are. Most are one line inside a rule that needs the books' private state, and moving them would have opened that state to another package.

## What it costs

A fleet of 0.2.0-beta.2 that never ran `ledger upgrade` must run it before this release is installed, and an older fleet must stop for the upgrade. A node of this release does not guess under an older leader: a ledger node stays unready, and a broker or bidder exits and says why.

Nothing writes an entry below format 6 now, so the tests of old rules hand their commands to the books without the codec. `ReleasedLogTest` still reads the real bytes of each release.

## What format 6 changed

| Constant in `Format` | From format 6 on |
|---|---|
| `LASTING_WINS` | Bitmaps of wins move to the history at the horizon, and so do notes on correctable wins when 32 MB are full. So a spooled notice is never charged twice, and reprices no settled win. A correction after a final day goes on the current one, whose totals may then be negative. A forwarded win is judged by the longest horizon since its bid. Final losses are remembered until the horizon. A new price may charge a written-off win. Kept money keeps its window though no lease is left. |
| `RESTORE_WAITS` | A restore does not move ledger time. It releases all held money, grants the backup's campaigns none for a window, and charges earlier bids' wins as timely meanwhile. Later versions of campaigns count on from the wall time. A restore is always logged in the newest format. If its entry ends in a nonce, that picks its lease ids under a clock that is behind, an edit charges the wait's written-off wins, and earlier epochs' refused wins count against budgets. Snapshots then keep those written-off wins. |
| `ORDERED_EDITS` | Each turn of a stop switch has a number, which snapshots keep and shards copy from each other with `CopyTurns`. A start names the turn that it ends. An edit names a ledger time after which it is refused. Each of its writes has a guard: the status, budgets and price that it was planned against, and whether it yields, refuses steep raises or needs a field unchanged. A shard that fails a command turns a switch of its own, which is not copied. A key goes by a body's sorted fields. |
| `DATE_RETURNS` | A majority's earlier date takes a shard that has no campaigns back to it, [however far](../docs/ledger.md#wrong-clocks). With `RestartPlan`, the pacer starts a plan again that began later than the wall time. |
| `SILENT_CLOCKS_RUN` | A silent replica's last wall time runs on with ledger time. Snapshots keep each report's age. |
| `REFUSED_ONCE` | A refusal counts once for each arrival. Snapshots keep the hashes and days of the last 32,768. |
| `HOURS_WAIT` | After a change of `time_zone`, definitions keep the old zone until the day ends. A campaign's page keeps that zone. |
| `FRESH_DAYS` | A spent campaign starts a generation at midnight, which needs no room in the old day. So does a recall in a day's first seconds. Its page keeps that day. |
| `LONG_CLAIMS` | Claims stand for the win window and 35 s, and count all waiting wins. A silent broker's money does not lapse, and an expired lease's last period waits as long as claims. A step says whether time was dropped. Snapshots keep the silences and recent recalls. |
| `REFUSED_BILLS` | A refused win that is not on record has a note in the archive, and counts against its budgets. A day keeps the sums, in the history too, and a campaign what its last 7 final days left unspent. |
| `DATED_COUNTS` | The books keep when a source's bids were made. Permits carry that and its last win at once. |
| `GROUPED_CLAIMS` | Claims group their unlisted accounts by lease, generation and size. |
| `DATED_CLAIMS` | A claim may name its bids' oldest stamp, and then keeps nothing until that period has closed. An account may have several. |
| `WITNESSED_DATES` | The log keeps the latest wall clock of a broker and its bidders, and until format 7 the leader grants nothing to one that is far behind. What 0.2.0-beta.2 noted of false dates in snapshots is passed over. |
| `DATED_FORFEITS` | A report gives its forfeited money a stamp of its own. |
| `OWN_SHARES` | A day lets go of its share when its own last period closes. |
| `LARGE_WANTS` | A report may name the least and the most that it wants for impressions that count as many, which accounts keep. A plan mark says what was saved for them. Until then a bidder saves up for at most 1,000 times its bid, in pieces. |
| `REMEMBERED_FLEET` | The log keeps the size of the fleet that each renewal repeats. Renewals carry it at any format. |

Until then a shard has the faults that these rules end, and a spool that has passed the horizon drains slowly.

## What format 5 changed

| Constant in `Format` | From format 5 on |
|---|---|
| `SOURCES` | A notice names its bid's exchange and region. Bidders send `BidsSent`, and the books count the bids of each that [bring no win](../docs/exchanges.md#when-notices-stop). Tokens carry the field at once. |
| `KEPT_FOR_CORRECTIONS` | A win whose price may still change keeps the rest of its bid's money until its period closes, and is remembered until the horizon, however many there are. What a late price adds is charged whole or written off as late. Wins from before the upgrade keep no money. |
| `UNCOUNTED_MEMORY` | Claimants, their closings and the keys of edits are forgotten only for their age. |
| `WINDOW_PERIODS` | The bids of a new win window are stamped from the first period that no earlier permit reaches. The ledger's terms name that stamp. |
| `SHOWING_DELAYS` | Reports and plan marks say how long after its bids a campaign's ads may be shown, and its plan ends that much sooner. |
| `FLEET_STANDING` | A listing gives the standing bids of the whole fleet, and a renewal has no watermark. Until then the leader lists each bidder's share. |
| `JOINED_RUNS` | A batch of notices may be several runs, so brokers and the leader join and log batches by copying their bytes. Until then each step writes the batch anew. |

Until then, wins at zero and exchanges whose notices stop can run up a bill, only 100,000 wins can be corrected, and money bid within 10 s of a change of `win_window` waits for the longer one.

Other fields of messages are sent at once, and an older reader passes over them: `Renewal.wantsStanding`, `Reply.bidders`, `Reply.filling`, `FetchDefinitions.packed`,
`Receipts.behind`, `Receipts.usualMillis`, `EmbargoNoted.ageNanos`, `Open.stranded` and `Opened.epoch`. `PackedDefinitions` goes only to a bidder that asks for it.

## What format 4 changed

| Constant in `Format` | From format 4 on |
|---|---|
| `LISTED_PRICES` | An edit of only the price makes a new listing and no new definition. Bidders take the price from the listing in any format. |
| `NAMED_CLAIMS` | Logged claims end in a list of bids, which the leader has emptied. Messages carry the list at once. |
| `BOUNDED_EXCHANGES` | A day's spend and its refused notices name at most 100 exchanges, and count the rest as `(other)`. |
| `DAYS_SHARE_ONCE` | A day shares its money with one later day at a time. The upgrade frees what a second share left held. |
| `DAYS_SINCE_BACKUP` | After a restore, a win opens its bid's day if the backup never had it. |
| `OWN_WINDOWS` | A period closes when its own win window has passed. Those from before the upgrade still close in order. |
| `PACKED_ROWS` | An entry's win rows are one record, in which each gives its differences from the last. A new field gets a bit in `WinRows`. Allotments have no records of their own. |
| `PRICE_AFTER_ZERO` | A price corrects a zero even if neither notice has its multiplier. |
| `LATE_WRITE_OFFS` | Write-offs for lateness count against the budgets, starting with those of the days that are still open. |
| `PLAN_MARKS` | A day keeps a mark of where its pacing stands, which a new leader goes on from. Only a resume, or an edit of the pacing, the end, or a budget by over 1%, starts the published plan again. |
| `FORFEITS` | Logged reports say how much of the used money a dead bidder was only holding. Messages carry that at once. |
| `MORE_STANDING_BIDS` | A listing may have up to 8,192 standing bids, where the most was 512. |
| `PACER_RECALLS` | The pacer may recall a campaign's money, and a pause keeps its standing bids. |
| `PACKED_MESSAGES` | A broker's notices and reports, on its link and in the log, are written as differences from the one before. Such a message starts with 4. |
