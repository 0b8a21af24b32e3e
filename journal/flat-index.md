# A flat index in layers, and the stall in bulk edits

Campaigns are no longer objects, and postings lead straight to their rows: see [campaign-rows.md](campaign-rows.md). The directory and the layers remain.

## The problem

A profile of a real bidder gave the index and rules 22% of the process, about 10 µs a request, against 2–4 µs in a timing loop. The
aim was 3 µs. An edit of 40,000 campaigns also stalled answers for two seconds, for reasons unknown, and one load made 480 MB of garbage.

## How it was measured

Two or three bidders ran side by side on five processors of a shared Xeon, against one cluster, each with its own generator at 8,000 to
20,000 requests a second. async-profiler sampled them every 300 µs. "Index and rules" is all of `Auctioneer.bid` except reserving,
signing and writing the response. The machine was busy, and the same build cost between 3.0 and 5.4 µs from one run to the next. **Only
figures in one row can be compared**, and differences under 15% are noise.

Counters in a throwaway build said what an imp costs: 13 keys, 2.3 lists, 270 postings in those lists, and 0.46 campaigns checked
in full. For the first 20 s, and in waves later, 0.3 to 1.6 more are checked, only to be refused while their slices count misses.

## What was built

- **No hash table and no stored keys.** The rules check everything again, so the index may name a wrong campaign now and then. A key
  picks a directory word, which holds a Bloom filter and the start of a bucket, and a posting has an 8-bit tag of its key. A look-up is one
  miss or two, and building is a counting sort.
- **Layers.** An edit hides the old revisions behind a bitmap and files the new ones in a small layer, merged with the next when that is
  under four times its size. A second after the last edit, the layers are merged down to one or two. The first design had rejected this for
  its extra look-ups. But it copied nearly all its tables for each page of a bulk edit: 8 GB of garbage to load 400,000 campaigns.
- **Rules as clauses in one `long[]`**, and all of a campaign's ad text in one `byte[]`. A campaign is six objects, however many creatives it has.
- **Fewer funnel samples when busy**: about a dozen of equal weight a second, in place of 76 of very unequal weight. By calculation the
  variance is about the same. Each second no longer starts with 32 dear samples in a row.

## What it gained

Index and rules, in µs a request, for the whole program at `6ab5048` and at `be25900`:

| Run | Before | After |
|---|---|---|
| ZGC before, G1 after | 6.8 | 5.4 |
| G1 for both | 5.5 | 3.2 |
| The same, with their places swapped | 7.3 | 5.3 |

**That is a fifth to two fifths less, and the 3 µs were missed**: the best runs took 3.0 to 3.3. The 22% did not show again once the
refusals after a start had passed: the old code then took 11–13% of its process, and the new takes 10–13% of a cheaper one. In a warm loop the two are level, at
1.7 and 1.85 µs for 40,000 campaigns, and 2.55 and 2.25 for 400,000. What is left is four or five misses that each wait for the last
(directory, postings, campaign, rules), and the scan past campaigns without money.

Loading gained more. Decoding and indexing in pages of 2,800, in a fresh JVM on G1:

| | 40,000, before | After | 400,000, before | After |
|---|---|---|---|---|
| The indexer's CPU, s | 1.0 | 0.75 | 11.4 | 6.0 |
| With the compiler and collector, s | 3.2 | 2.4 | 19.4 | 10.2 |
| Garbage, MB | 390 | 198 | 8,280 | 2,370 |
| Live, MB | 77 | 59 | 739 | 541 |
| One edit, µs | 135 | 50 | 1,320 | 46 |

Over half of what is live is markup. Half of the indexer's time is filing the same campaigns again as layers merge.

## What was tried on the way

| Change | Without | With | Kept |
|---|---|---|---|
| Flat layers (`3613f76`), during the refusals after a start. Two runs, both overloaded | 8.5, 18.6 | 10.3, 14.6 | Yes |
| Price and signature in each posting (`65b8136`), not in an array by campaign (`3613f76`). As a share of the process | 11.7% | 10.2% | Yes |
| Read a list only while it may hold the dearest candidate (`1c5d3d3`) | 5.6 | 5.4 | Yes: level here, but it bounds the work on long lists |
| Look up only the sorts of key that campaigns are filed under (`e5f3663`) | 5.4, 3.3 | 5.2, 4.1 | No |
| Read a candidate's rules, text and slice at once (`f19f4e2`, with a few lines in the wallet that it lacks). The whole auction | 5.7, 5.3 | 6.1, 7.1 | No |
| Read up to 512 postings ahead (not committed) | 4.3 | 3.9, in a process 7% cheaper | No |
| Test eight postings for money without a branch (not committed) | 4.6 | 4.5 | No |

The wrong guesses: that a small array of summaries would stay in the cache, when its five reads an imp were the largest cost; that
thirteen probes cost more than nine, when they overlap and the four saved were the popular ones; and that huge pages would
help the index, when G1 with them gave it the same share of the process as ZGC without.

| Considered, not built | Why not |
|---|---|
| Arrays off the heap | Huge pages showed no gain, and freeing an old index would wait on the collector or need a protocol with every bidding thread |
| One array of all campaigns' rules | It saves a miss or two for a campaign that matches, but every merge would copy it |
| A bitmap of funded postings, set and cleared as money comes and goes | The scan is 3% of a bidder. By estimate, keeping the bitmap costs a third of that, and ties the wallet to each layer |

The rewritten rules were also compared with the old, once, on 2,000 random campaigns of all four formats and 20,000 random requests.
All 1,234,894 matches were the same, as was one whole bid for each request that had one.

## The stall in a bulk edit

One bidder on three processors took 12,000 to 14,000 requests a second while all 40,000 campaigns were edited. The first guess, allocation stalls
in ZGC, was wrong: its log had none. There were three causes.

1. **Stale campaigns were matched and refused, on every request.** A wallet hears of a new revision before the indexer has it. The old one stayed marked as
   funded, so no imp had a winner and each was offered to all its matches. In a warm loop, refusing everything costs 5 full matches an imp and 1.5 µs more
   with 40,000 campaigns, and 79 matches and 90 µs with 400,000. Now the first refusal unmarks the campaign until it is indexed again. The gain in a real
   bidder was not measured cleanly: the one run with distant regions starved its ledger.
2. **Deoptimisation.** The first refusal for an old revision, and the first replaced campaign, threw away the compiled bidding path. The rehearsal
   now edits its campaigns.
3. **The collector.** ZGC ran back to back against its soft limit, and with the compiler kept bidding threads waiting for a processor for up to 350 ms
   a second. G1 pauses instead, to copy the new campaigns. With twelve objects a campaign its pauses came to 454 ms, the longest 51. With six (`be25900`) they
   came to 211 and 277 ms in two runs, the longest 14 and 45.

The seconds of the edit had p99 of 64, 39, 27 and 52 ms before, and 28, 13 and 14 ms in the better of those two runs. The generator, on one processor, had
stalls of 30 to 60 ms in seconds without any edit, so this rig cannot say whether p99.9 stays under 15 ms.

A quiet machine has since said that it does not. At 64,900 requests a second, the edit's worst second had a p99 of 47, 80 and 72 ms, and two of those three runs missed p99.9.
At 50,900, on `173e28c`, it had been 17 and 30. We have not separated the higher rate from the changes in between.

## Still slow

- While one of several shards has no permit, its funded campaigns are matched and refused in the same way as stale ones were.
- An edit replaces a campaign's text even when only its price changed. Keeping the old array would spare the collector over half its copying.
- Threads that bid on one hot campaign share its slice and counters. In a full-size profile those took under 1% of a bidder, so they were left alone.
