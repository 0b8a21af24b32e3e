# The promise check of 0.4.0

A model that wrote none of the product listed the promises of the requirements and the manual, recorded what clients sent and got back under faults, and judged each record. It read the source only to trace a violation. It then wrote both fixes, so the second check of those is not independent.

**Result.** The first check found two bugs: [a patch that lost a field](bug-overtaken-patch-loses-a-field.md), and [additions that were dated before an outage](bug-additions-dated-before-an-outage.md). The second, on the frozen code, found none in seven runs, and an eighth run was void. No run showed a late bid, an overspent budget, or a lost or repeated win or conversion.

## Method

`lab/promise-check/recorders/record_all_load.py` runs about 90 campaigns for 50 to 150 s, at about 200 requests a second. Unless a row says otherwise, it has two regions, three ledger nodes, three shards and a 10 s win window. It kills, freezes and cuts off nodes, added ones too, and gives them old, empty, slow, hung and full disks. It now also uses fees, macros, clicks, conversions, cookie sync, live audiences, `ledger lead`, and Redis servers that fail.

The doctor alters a record in 69 ways, with one for each new rule, and the judge noticed all. One needed a second record, as the first had not exercised its rule.

## Promises

The figures are the cases that were judged. All held, but for the two in bold.

| Promise | Judged by | e23659a7 | b44bd6c4 |
|---|---|---|---|
| No bid is late, and a cut-off bidder stops in 2 s | The kernel's receive time, and the faults' times | 123,312 | 64,153 |
| A campaign keeps its daily budget, fees included | The exchange's own books at each bid | 193,707 | 100,828 |
| So does an order or advertiser, daily and in total | The same | 97,447 | 48,707 |
| An acknowledged win is on record, once | The win log, which must be the same at every replica | 169,673 | 89,117 |
| A win that got 503 is forwarded | The same | 22,366 | 8,300 |
| Held money returns in time | Reads of spend after a pause | 2,504 | 1,252 |
| A pause of a campaign or a group holds in 2 s | The versions that may be in force at each bid | 282,548 | 145,383 |
| Reads are fresh. Each version is one whole request, made once | `/v1/changes` and every answer | 42,062 answers, **1 edit broken** | 20,781 |
| A fenced write loosens nothing that was set since | The same | 1,873 | 923 |
| A cap holds 2 s after its last win | Each user's acknowledged wins | 15,640 | 7,165 |
| A user who was erased is in no uploaded list | Bids of a campaign that targets it | 3,247 | 1,577 |
| A win pays its bid's fees, rounded down once | Exact arithmetic | 120,345 | 66,013 |
| A limited token's write keeps the fees | It races with changes of them | 4,894 | 2,628 |
| Macros have their own bid's values | Each ad | 162,048 | 90,962 |
| A click leads to the page that was served, and counts once | Redirects and `/v1/events` | 21,420 | 10,809 |
| An acknowledged conversion is saved once, with its first value | Each call has a value of its own | 20,978 | 12,078 |
| Spend has every acknowledged event | Reads during the run | 159,135 | 82,324 |
| No cookie is set against a privacy signal, or by a changed pixel | The answers' headers | 1,815 | 836 |
| A live audience's member is blocked for its `member_ttl` | Bids from 5 s after the addition | 4,512, **4 broken** | 2,122 |
| A member expires, and an erasure ends earlier additions | Bids of a campaign that targets it | 1,538 | 678 |
| The leaders' region is kept, and the command moves every leader | Each node's view after the faults | 43 | 23 |

## Runs

The first check shared six processors between two runs and at times a build, and the second had four.

| Code | Seeds | With changes of members | Bids | Wins | Old and empty disks | Changes of members |
|---|---|---|---|---|---|---|
| e23659a7 | 7601, 7602 and 7604 to 7615 | 7 | 195,404 | 130,352 | 17 and 20 | 29 |
| 24f24faa, with both fixes | 7616, 7617 | 1 | 30,964 | 20,160 | 4 and 1 | 6 |
| b44bd6c4 | 7701 to 7707 | 4 | 101,753 | 66,060 | 13 and 14 | 15 |

7610 and 7705 had one shard. 7606, 7615 and 7706 had five ledger nodes. 7612, 7614 and 7703 used Redis. 7605, 7608, 7614 and 7703 crossed the end of a month. Both bugs came from 7610. Before the fix an event was dated up to 9.6 s early, and after it 2.2 s, though on other seeds.

- **7615 is partly void.** While an added node was starting, another program took its port, and answered about 25 calls with 404. The recorder now takes ports that the kernel does not hand out.
- **7708 is void.** The local cluster's relay stopped answering, so `cluster heal` failed and the run never ended. That was not traced, and its record was not judged.
- 7603 ran `record_load.py`, on four regions. Its judge had reported M9 falsely 65 times, and now knows of doubted losses. It held every rule but one about time.

## Where the judge or the manual was wrong

| Seed | What was reported | Verdict |
|---|---|---|
| 7601, 7611 | `refused` was too high | A doubted price counts for its whole bid. The judge was stale, and the manual now says it of refusals too |
| 7602 | `additions` was too high | A bidder repeats a pixel's addition, by reading. An audience without a pixel never counted one twice. The manual now says so |
| 7609, 7615 | A node logged an error | A full disk, and a node that had been replaced |
| 7614 | One win's fees | Two orders of its notices had the same cost, and the judge picked either |
| 7701, 7705 | A member was targeted 1.1 and 1.2 s after it had expired | Bidders go by the seal's time, which may be 2 s old. The judge's 1 s was a guess, and the manual gave no figure. It does now |
| 7703 | `/money` and spend differed by a credit for a final day, and the judge put that credit on the wrong day | Both figures were right, as a day's budget gains nothing by it. The manual now says which shows what |
| 7707 | A changed click id got 503 | Its bidder was starting, and may answer so |

As first judged, 7701, 7703, 7705 and 7707 failed. A second model read the last four corrections of the judge. The one on expiry is 2 s looser, which the age of a seal explains, and the others follow the manual. The table of promises has the corrected verdicts.

## Times that were missed

- **An edit's 503 often took longer than the manual says.** On e23659a7, 413 of 6,251 took over 2 s, and in the twelve runs that were examined 89 took over 5 s, up to 11.6 s. On b44bd6c4, 90 of 2,329 took over 2 s. The known issues allow 1 to 5 s. Pauses held meanwhile. It was not traced, and the processors were crowded.
- 267 of 370,868 answers were late no-bids, and 412 of 172,163 in the second check.
- Three runs had 503s or gaps in bidding with no fault, while another run was starting or a build ran. In 7701 a campaign had no bids at one bidder for 2.4 s, just after a ledger node had woken.

## Not covered

Backups and restores, upgrades, wrong clocks, a loss of power, pacing, the five-minute window, HTTPS, `bidding drain`, bulk edits beside the new features, video and native macros, `eids` and `user.id`, TCF and GPP strings, Redis clusters, the limits on events and pixels, and any real load.
