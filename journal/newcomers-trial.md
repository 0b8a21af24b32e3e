# A newcomer's trial of the manual

## The problem

[The manual](the-manual.md) was rewritten so that it could be learnt from. To see whether it can, a newcomer started from the README shortly before 0.4.0, with three tasks: make a first win,
explain two paths, and place a new targeting list. The newcomer was a model that had not seen the repository. It wrote its answers down before it opened any source.

A model reads a page in seconds, so the times say little about a person's. The tasks overlapped, on four processors of a crowded machine.

| Task | Pages | Minutes |
|---|---|---|
| A first win | README, quickstart | 2.1: 0.5 to read, 1.0 to build and start, 0.3 to the report, and 0.3 to cut the budget and stop |
| The paths of a request and a win | Concepts, architecture, finance | 0.2 for these answers and the next, and 1.5 to check both |
| A new list | Architecture, lists; formats only while checking | With the paths |
| All | | 2.2 |

The quickstart's commands ran unchanged, and printed what the page shows. The console was not opened, and the list was not built.

## The answers, as first given

Only their punctuation and grammar have been tidied.

**A request.** `http.Worker` reads the socket and notes the arrival, for the deadline. `Router` finds the exchange by the path, checks the key and calls `BidEndpoint`. That decodes into a reused `BidRequest`, and `Admission` fixes the permits for each shard.
`Auctioneer` walks `Candidates` from the highest price, `CampaignRules` judges, and then come `Pricer` and `Ranking`. `Reservations` takes the price and fees from the slice and signs the token, and `JsonEncoder` writes.
`DeadlineGuard` empties a late send, and the money goes back. A request that needs a profile is parked by `LookUps`. It is all one thread.

**A win.** The exchange calls the `burl` at any bidder. `NoticeEndpoint` verifies it, `RecentPages` writes it on another thread, `NoticeCommitter` batches it to the broker, `NoticeRelay` merges, and `Leader` makes a Raft entry.
`NoticeHandler` and `Charges` drop repeats, move held to charged and add the win log's row. Then comes the receipt and 204, or else the spool and 503.
For the invoice, the day becomes final, and one runs `spend --group-by advertiser,month`. I guess that `SpendRoutes` sums the win log's rows; the manual names no class for this.

**A list of device makers.** `Targeting`, `TargetingJson`, `Column`, `Flaws`, `CampaignCodec` with an `AddedField`, `ContextReader`, `Context`, `Kind`, `Audience`, perhaps `Anchors` and `RequestKeys`, `openapi.yaml` and `fields.js`.
The tests are `ReferenceMatcher`, `IndexPropertyTest` and `every-field.json`. Brokers and the books don't change. I guess that there is no new format, and that it is described in `campaigns.md`.

## What was wrong in them

Every class that these answers name exists. `BidEndpoint`, `NoticeEndpoint` and `SpendRoutes` were read whole, and the relay and the books' handlers were checked only against their comments and their package's map. The list was checked by following `operating_systems`.

| The answer | The source | Mended in the architecture |
|---|---|---|
| An invoice line sums the win log | It sums the days' totals in the books. Only reports by time zone, creative or hour read the log | The win's path stopped at the 204. It now has a step for the invoice |
| `NoticeHandler` or `Charges` adds the row | `WinTotals` does, and counts it in the day | It is named |
| Every request is decoded, and `JsonEncoder` answers | A request may be shed unread, and protobuf has its own encoder | Both are named |
| `ContextReader` can simply read `device.make` | A name that `auction.json.Field` lacks is skipped unseen. The suggested `git grep` misses this, as that constant is `OS`. Protobuf's `field-numbers.txt` has `make` already | A row for `Field` |
| A new `Kind` can go anywhere | Only those before `SEGMENT` ignore case, so one added last would compile, and never match `apple` with `Apple` | The same row |
| `Context` needs a field | It also needs a line in `clear`, or one request's maker would carry over to the next | It says so |
| No new format | An `AddedField` names the format that it waits for. `formats.md` says so, but the link to it looked optional | The row says so |
| Three test files | `TargetingTest` and `FlawsTest` have the examples. `BlockListTest` and `MovedHoursTest` also call `Targeting`'s constructor, as the compiler would say | The first two are named |
| The books don't look at targeting | They need no change, but they read its hours and user rules | It says so |

## What slowed the newcomer

| Place | Cost | Mended |
|---|---|---|
| The gaps above, in the invoice's path and the list's recipe | Most of the 1.5 minutes of checking | Yes |
| The first import printed "The import is not confirmed yet, so bidding may be going on as before", which reads like a fault. It comes 2.5 s after the command's JVM starts | A search of the source | The quickstart says what the import prints |
| The quickstart left `spring.jsonl` and `answer.json` untracked in the checkout | Seconds | Its last step names them |
| The first build shows only `building...` | Under a minute | No. The page says that it builds |

The README, the concepts and the two packages' maps that were read needed no change. The maps were right where the architecture was not: `admin.finance` says which reports read the win log, and `books.state` names `WinTotals`.
The architecture grew from 1,941 words to 2,000 by `wc -w`, and the quickstart shrank from 735 to 728. No second newcomer has tried the mended pages.
