# What formats 7 and 8 changed

No shard runs below format 8, so these tables left [Formats](../docs/formats.md). Old log entries still replay by them.

## What format 8 changes

Here and for format 7, a change is still a constant in `Format` if old entries replay differently without it.

| Change | From format 8 on |
|---|---|
| `WHOLE_MEMBERS` | Each shard's folder has `members`, which is Raft's list of members with a CRC32C. |
| `HARD_GROUPS` | A win that its shard's share can't cover gets the receipt `DEFERRED`, waits in a snapshot page of its own, and is settled by `Conclude`. A member is closed while it is on another date than its group's daily budget. Refused wins count in groups' days. `ChargeWriteOffs` has steps that hold off `Conclude`. A group's page keeps that hold, and the version of its last cut. A campaign's page has its first day in its order. A monthly total ends in the daily budgets of its order and advertiser. |
| `COUNTED_SIZES` | Names and labels count against a shard's size, and `Delete` drops them. |
| `FENCED_USERS` | `SetAudience`, `RemoveAudience` and `Erase` carry a version, a key and a fence, and `SetRates` a fence. `ErasuresCopied` notes what a profiles node has. Snapshots keep those, the marks of audiences and rates, and the rates of dropped currencies. A restore raises both kinds of version, and awaits each region's erasures. `Erase` may end in hashes that it only hides. It raises the version of each audience that loses a member or lists one of them. Bidders file the wins of an `ifa` with capitals, if it is no UUID or hex number, under a hash that only devices have. |
| `STAMPED_USERS` | A clock report has the user key's fingerprint. Snapshots keep those votes, each list's end in wall time, and where the time was last taken back. A store's catalog has each list's end. |
| `OTHER_USERS` | A token, a notice and a win's row may have the hashes of three more ids of their user. Such a message starts with format 8, and such a token with 7. Such a win's profiles also get a link to each other id, which is an entry under no cap's key. A `Batch` ends in the entries of such wins that are erased. Hex ids are filed in lower case. |
| `AWAITED_BROKERS` | A step of ledger time ends in a flag, under which periods close up to 6 s later while any broker is silent. Snapshots keep that delay. |
| `REVISIONS` | A step then ends in its leader's `Format.REVISION`, and snapshots keep the highest. From revision 1 the wall time moves while no majority's clocks are heard, the horizon stands still for its own length after a restore, and a refused win of a skipped date counts against that date. |
| `KEPT_STATEMENTS` | `StateBudgets` ends in groups' budgets, which each unsettled day keeps. |
| `EXACT_CLAIMS` | Claims end in the packed names of their wins, which are empty in the log and in snapshots. |
| `DOUBTED_PRICES` | An unpriced win counts against its budgets for its whole bid, and a cheaper unpriced notice corrects it. A day keeps that sum. A notice that changes only a foreign bill logs a correction. |
| `STATED_MULTIPLIERS` | A notice and a win's row may have the multiplier that was stated. The books keep it, and the foreign bill, while the win may be repriced. |
| `ENDED_DATES` | A group's `Write` and `Copy` end in a flag, under which a change of zone keeps the budgets of the dates that have ended. The group's page ends in those. |
| `NOTED_WINDOWS` | After a restore, a notice of a lost bid makes its campaign wait for that bid's window. Bidders keep their long windows in `shard-N.windows` and a copy, and tell them as such notices. |
| `UNKNOWN_BIDS` | `Delete` waits for days whose money lapsed, and for a restore's horizon. |
| `RESTORE_UNPINS` | A restore forgets the signing keys' pins. |
| `TWO_WITNESSES` | Terms and renewals end in the number of `ConfirmTime`s. Snapshots keep it, and the witnesses of an outage. |
| `LONG_BIDS_KEEP_WINDOW` | After `win_window` is shortened, a period closes a second time for the long bids from before. Snapshots keep those shortenings, and the claims that stood at each such closing. |
| `UNDONE_DATES` | Rates keep their age when the time is set. Snapshots keep the start of the first leap of over 12 hours. A campaign's page has the budget of the dates that it has skipped since, which join their month with its next final day. |
| `COUNTED_WINS` | Snapshots keep the count of every source's recent wins. |
| `FRESH_COUNTS` | `WallTime` ends in when its clocks were read. One without that replays by the earlier rules. |
| `LOST_MOVES` | `Restore` ends in a flag, which snapshots keep. Late wins of a date that a lost move had opened then share today's budget, and its groups'. |
| `OWNED_BLOCKS` | The spare bytes of a block's offset and time name its ledger, shard and log. |
| `FULL_CRIDS` | A creative may have `full_crid`. |
| `LONG_NAMES` | Combining marks do not count towards the 255 characters of a new name, label or advertiser. |
| `GUARDED_MODELS` | `GuardModel` bars a model in each shard before its deletion, and snapshots keep the bars among the pages of models. The page of a model that was kept ends with the mark that fences its deletion. |
| `NAMED_TURNS` | `Switch` and each turn of `CopyTurns` end in their actor. Snapshots keep that, and the last 1,000 turns with their times. |

## What format 7 changes

| Change | From format 7 on |
|---|---|
| `FENCED_EDITS` | Snapshots keep the count of edits, the marks of campaigns and stop switches, and pieces of large campaigns. An edit has an attempt, whose refusal stands for its copies. An edit or a start may carry a fence, and an edit no longer yields. Its time is optional, and is the one after which its fence counts. A guard lists the parts that its write names. `Reaffirm` marks an import's unchanged rows, and `Piece` uploads part of a campaign. Results carry the position, and the leader's answer its credit for bulk edits, at once. |
| `DELETED_CAMPAIGNS` | `Delete` empties an archived campaign, whose page then ends with a flag. |
| `MONTHLY_TOTALS` | Snapshots have a page for each month, with its final days summed by advertiser and order, and by advertiser and exchange. |
| `RESTORE_WRITE_OFFS` | A win that a restore leaves unpaid has the timing `AFTER_RESTORE`, and totals keep its amount apart. Its day keeps the stated budgets, and is not final until `StateBudgets` closes it. `ChargeWriteOffs` charges such wins, and the history keeps each statement. A restore that was logged at format 6 keeps its rules. |
| `UNVERIFIED_WINS` | A forwarded win that the archive can't judge gets a row with the timing `UNVERIFIED`. |
| `STEADY_TIME` | A replica's report has its machine's boot id and monotonic clock, by which the books [count the time](../docs/ledger.md#wrong-clocks), and `ConfirmTime` sets it. Snapshots keep each replica's count. A time that is taken back resumes a day by that day's own hours. |
| `RANDOM_EPOCHS` | `Found` and a restore give their epoch a random tag, which has bit 62 set and goes into bid ids. A restore starts the count of write-offs again. An upgrade logs a random mark, which snapshots keep and origins take. |
| `USERS` | The first shard's books keep audiences and erasures, through `AddMembers`, `SetAudience`, `RemoveAudience` and `Erase`. |
| `ADDED_NUMBERS` | A token, a notice and a win's row may have further numbers, such as the user's hash. A token or message that has one starts with format 7. |
| `CURRENCIES` | `SetRates` gives the first shard a table of rates, which its snapshots and permits carry. A bid in another currency has that currency and its cost there in its token, and its notices and win rows also have the amount billed. |
| `EXCHANGE_MARKS` | Each report in a renewal ends in a 14-bit hash of the exchange of its latest bid. It only advises the pacer. |
| `GROUPS` | Four commands write and copy advertisers and orders and move their shares, and snapshots keep a page and marks for each. A campaign may have an order, a name and labels, and its listing has the keys of its groups. |
| `ADDED_CAMPAIGN_FIELDS` | A campaign may set the fields that `putAdded` writes. With them come `SetPrice`, whose price the listing keeps, and `PutModel`, whose tables the first shard's snapshots keep and its terms announce. |
| `DELAY_NOTES` | `NoteDelays` stores how long an exchange's wins take, and snapshots keep it. It only advises the pacer. |
| `LONG_WINDOWS` | A generation with bit 30 set names a long billing window in its next 8 bits, and a listing has the serial for its low 22. Counts of bids name their window. Snapshots keep each day's last long stamp, and the campaigns that wait for long windows after a restore. |
| `DOUBTED_LOSSES` | A source's losses free nothing while wins follow them. Snapshots keep its counts, and those losses. |
