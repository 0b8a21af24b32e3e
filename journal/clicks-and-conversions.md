# Clicks and conversions

**Problem.** In a week's trial as a user, an ad server's tag got no macros, its click got 403, and nothing counted a conversion. So the product could not tell an advertiser what an ad achieved. [The manual](../docs/conversions.md) has what was built.

## What it does under each fault

This was settled before the code, because earlier features each worked alone and broke where they met another.

| Meets | Does | Test |
|---|---|---|
| Several shards | An event goes to its bid's shard. Reports sum the shards, and the cursor holds a row of each. | `ConversionsTest`, admin's `EventsTest`, the simulator's `CLICKS` |
| An order | An order's and an advertiser's lines sum their campaigns' events. No budget, share or round sees them. | admin's `EventsTest` |
| A limited token | It sees only its own advertisers' events and lines. | admin's `EventsTest` |
| A leader's death | The bidder and broker repeat the batch. A conversion has 204 within 2.5 s or gets 503, and its repeat counts once. | `ConversionsTest`, `CLICKS` |
| A cut-off region | Redirects go on. Its clicks are dropped and counted in a metric, and its conversions get 503. | The same |
| A killed bidder | Nothing that it acknowledged is lost, since 204 follows the commit. Clicks of its last moment may be. | The same |
| Overload | Events wait behind wins at every step, and each kind has 2,000 places at a bidder. Full books refuse only what is new. | `NoticeCommitterTest`, books' `EventsTest` |
| Midnight | An event counts on its campaign's present day, which is never final. | books' `EventsTest`, `CLICKS` |
| A wrong clock | The books' time dates and judges it. They forget only by time that has surely passed, and refuse what they have forgotten, even if the time is taken back. A bid's own time is its bidder's, so a bidder that is over a day behind loses its clicks, unless a store of users corrects it. | books' `EventsTest`, `CLICKS` |
| A restore | The backup's events and hashes come back together, so all may be sent again. An id of a campaign that the backup lacked gets 410, and never counts for the campaign that takes its number. | books' `EventsTest` |
| A deleted campaign | Events do not keep it from being deleted, and still count afterwards. | books' `EventsTest` |
| A rotated key | Every listed key verifies. Without its key an id gets 403. | `ClickIdsTest` |
| The upgrade | Until format 9, a bidder sends no event and answers conversions with 503, and the books refuse a campaign with a newer macro. Players that call an older bidder's `/played/` get 404. | `NoticeCommitterTest`, `FlawsTest`, books' `EventsTest` |

## Decisions

**The lane of losses, and no spool.** An event is a notice of a new kind, so brokers, the leader and the log needed no change: all that is no win shares the losses' lane, which already yields to wins, reports and claims. The study proposed to spool conversions. But the spool exists to hold money: its sums, claims and overflow rules assume wins, and anyone with a click id could fill it and crowd wins out of the disk. A spooled conversion would still get 503, as a spooled win does. The price is that a pixel which fires while its region is cut off is lost, and the manual says so.

**A lane of their own** would need another window and queue at each of three steps. A bound on places at the bidder gives losses the same protection: events take at most 4,000 of the 20,000 at which losses are shed.

**Rows of the win log, and no second log.** That brings the cursor, retention, repair, backups and restores for nothing. Each reader of the log was checked: only `/v1/wins` had to learn to skip them.

**A digest of the creative.** A click id has 75 bytes, of which the bid's identity, time and signature take 46, and a creative's id may have 64. Three ways to get the name back:

| Where | Costs |
|---|---|
| The books keep each campaign's creatives that have won | A look-up for every win, also of ads that count nothing |
| The books decode the offer for each event | Up to 64 KB a creative under the books' lock, and a replaced creative is lost |
| The reader looks in the campaign, then in its history (chosen) | Nothing in the books. The history lasts 92 days, against 30 for a conversion and 35 for its row |

With a `win_retention` of over 62 days, an old event of a long-replaced creative can therefore lose its name, and shows null.

**Hashes in pages of ten minutes.** Bitmaps of bid numbers suit wins, which are dense. Clicks are a few in a thousand, for 30 days of leases. A 64-bit hash in a page of 40,000 collides with a chance of 4 in 10^11 a page. A conversion has a second key for its place among its bid's ten. The bound is by arithmetic: 12 million keys at 11 to 22 bytes.

**Ids in `click_url` are filled at the click.** The click's token has all that a click id needs, so the usual set-up costs a bid no second signature.

**Domains travel as digests.** Twenty names would not fit in a token beside a page of 1,000 characters. A fast hash would let anyone find a name of their own with the same digest, and so make an open redirect, so it is 80 bits of SHA-256.

**The wrapper's trackers are added by the bidder.** The stored wrapper is part of the `crid`, so changing it would have sent every such ad back into review. They use another purpose than conversions, since every publisher can read a wrapper.

**The old key is not forced to stay for 30 days.** That would have made the documented rotation fail for fleets that count no conversions. `config keygen` says it.

## Wrong guesses

- Raising the newest format of a campaign's fields made format 8 decode every offer to look for them, which it had never done. An offer that could not be decoded would then have failed an entry that the last release applied. An existing test with a padded offer found it.
- The page of a bid with an absurd time overflowed, and the snapshot could not be read back. `AbsurdEntryTest` found it as soon as the new kinds existed.
- A day that had only a conversion counted as one that had bid, so a trickle of them would have put off a deletion for 30 days.
- Two of the simulator's scripts drew from all kinds of notice, so the new kinds changed old seeds. They now draw from a list of their own.
- Only the books refused a newer macro before `ledger upgrade`, and a bulk import did not expect a refusal there. The edit is now checked when it is planned.

## Processor time

The target is under 2% more. **Ads with a click address meet it, and ads with every macro miss it.**

These are five runs of `lab/measure/duel --rate 20000 --warm-up 40 --seconds 80 . '. +clicks' '. +tags'`, on fresh seeds and four processors each, with 40,000 campaigns and 39% of requests bid on. The first four are of 204431d4 and ran side by side. The last is of 5710ae1a, on another machine.

| Against plain ads | Request thread | Whole bidder, but for its compilers |
|---|---|---|
| `+clicks`: every ad has a click address | 1.022, 1.008, 1.013, 1.012, 1.003 | 1.015, 1.013, 1.008, 1.010, 1.007 |
| `+tags`: every ad has a click prefix, a click id and five more macros | 1.033, 1.056, 1.033, 1.038, 1.022 | **1.035, 1.049, 1.031, 1.037, 1.020** |

**The first figures, 2.6% and 5.9%, were of code that no real bidder runs.** They came from one run on three processors, where a local cluster turns the optimising compiler off. SHA-256 then runs without the processor's instructions, and signing took 25,000 cycles a request with macros against 10,500 without. `duel` and `profile` now use that compiler on any machine.
In that run, plain ads took 56.0 µs against 56.4 in the commit before the feature.

With the compiler, a profile put the macros at 1,230 ns a request, of which 430 were two more signatures. [A trial made those cheaper](signing.md), and the runs above had it, but it was not kept. The tokens' bytes and the property are cheaper. What is left is spread out:

| Part | ns a request, at 39% bids |
|---|---|
| The click's address: its token, signature and base64 | 520 |
| The click id | 200 |
| The other five macros, and filling the gaps | 290 |
| Reading the longer template, and seeing that the answer can leave in time | 210 |

The whole bidder takes about 41 µs, so 2% is 820 ns. **Wrong guess:** we had meant to sign and encode the page once for each creative. But the token holds the bid too, so it would need a second format, and the page is only about one block of its hash.
Meeting the target would take one signature for both the click's address and its id, and so new layouts for both, which landing pages keep for 30 days.

## What was run

- The simulator's `CLICKS`: 40 seeds, none failed. `SimulationTest` runs 8.
- `lab/promise-check/run 42 2 conversions`, once: every promise held under 7 faults. 88 events got 503 and 396 no answer. It runs by name only.
- `demo`, once: 38 of 38 clicks and 38 of 38 conversions were counted.
- `ConversionsTest`, in Chromium.
- A model tried it as a user would, on a cluster of two regions and two shards. Its findings follow.

## What the trial found

| Fault | Cause | Fix |
|---|---|---|
| A conversion with an escaped `?` got 204 and lost its `ref` and `value`, so three orders of $20 became one of $0. `ID;value=5`, `?ref=a;value=5`, `&#038;` and `Value=5` lost the value too. | The id was found in the unescaped target, and the terms in the raw one. | 400 with the cause. Guessing what was meant could store a wrong value, and the first value stands. |
| A native title with a macro had 59 characters where `len` was 35. | The limit was held against the unfilled text. | `TextLength` counts each macro. The code that fills a request's values also measures them, and ids count at their longest. A text without macros adds only a test for zero; this was not timed. |
| A `domain` of `co.uk` let a click lead to any site under it. | Only `click_domains` was checked for suffixes. | A suffix gets no digest. Refusing the `domain` would have stopped stored campaigns. |
| `${TAMBERLANE_PROPERTY}` changes letter case and drops `www.`. | It is the auction log's name. | The manual says so. |
| A click shown as `unsaved` and a conversion that got 503 were both counted once a partition healed. | Not traced. They were probably on their way already. | The manual now says that they may not be counted. A resend counted nothing more. |

The cases in `BrowserInputTest` and `MacroTest` failed before the fixes. The trial was not repeated after them.

## What stands in the way

`/v1/events` without a cursor, and spend by creative or hour, read the whole win log, as `time_zone` does. At 0.9 TB a day that is of no use. They need the scan to start at a time, and then totals kept outside the books.
