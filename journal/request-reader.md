# Reading bid requests

The learned phrases have been replaced: see [reading-in-bulk.md](reading-in-bulk.md). The decisions about doubt still hold.

## The problem

A bidder has about 15 µs of CPU for a request, and the kernel takes about half. That leaves some 7 µs to read 1.5–4 KB
of JSON, match it and write a bid. Most of a request is of no use to us: user agents, identifiers, supply chains.

Real requests are also untidy (quoted numbers, booleans for flags, a lone value for a list), which rules out binding to
classes. So the readers were written against a cursor of eight methods, with all tolerance in one layer above it
(`JsonValues`), and the cursor was built twice.

## Options

Both are in commit `32f874c`, and last in `f67f13e`, chosen by `-Dtamberlane.jackson=true`. The bodies are 65,536
different ones from the default workload, each copied into one buffer first. The machine was shared and busy.

| Cursor | JMH, µs a request | Thread CPU time, best of 10 passes | With the auction, the same way | Allocated |
|---|---|---|---|---|
| Jackson's streaming parser | 14.3 ± 11.0 | 9.5 µs | 16.6 µs | 3,168 B |
| Straight on the bytes | 4.6 ± 1.3 | 4.1 µs | 10.8 µs | 0 |

The byte cursor stays. Jackson alone would overrun the whole allowance. The commit messages say "a third" of Jackson's
time, from the noisy JMH figure; 2.3 times faster is the better estimate.

**End to end** the gain is smaller, and was measured only once. With `7b967a0` reverted on `1374dae`,
`bench --one-bidder --rate 25000` on 16 quiet EPYC vCPUs put the bidders at 33% of the floor with Jackson and 36% with the byte
cursor. That is the 9% that 5 µs in 60 predicts, but it is within the spread of such runs, and the raw figures were level
(15,260 and 15,121 answers per CPU-second; the second run had a busier neighbour, and its floor was 10% lower). Three
side-by-side runs on an overloaded Xeon had the request threads at 66 against 53, 62 against 56, and 64 against 105 µs; in the last,
hardly any requests got through. So the case for the cursor rests on the table above and on its making no garbage.

fastjson2 and dsl-json were not tried. Earlier timings had them at about half of Jackson's time, but with about 1 KB of
garbage a request. The Jackson cursor also made a string for each value, which a tuned one might avoid.

## Making it faster again

In a real bidder the byte cursor took 5–8 µs, against 3.1 in a loop, and 17% of the process. Its profile was flat. Two
redesigns were built. Loop figures are the best pass over 20,000 workload bodies of 2.3 KB on average, on a shared Xeon.

| Design | Syntax alone | Whole read | In a bidder at 10,000 a second, beside the cursor |
|---|---|---|---|
| The byte cursor | 1.75 µs | 3.06 µs | |
| Bit planes (`94c0988`) | 1.58 | 3.32 | 98% of its time |
| Learned phrases (`35f9418`) | 1.5 | 2.3 | 81%, before numbers and hosts were read by the word |

**Bit planes** followed simdjson without vector instructions: transpose 64 bytes, classify them with ANDs, and check the
grammar with additions that carry from one token to the next. It has almost no branches, so we expected it to suffer less
in a cold process. It did, but finding and naming each field afterwards then cost as much as the old cursor's whole walk.
The Vector API was not tried. It could replace only the transposition, 0.55 µs, and an incubator module prints a warning at each start.

**Learned phrases** remove that work. Between two values stands a run of punctuation and names, and an exchange uses the same
few hundred for ever. A plain, slow parser reads each once. The phrase keeps the result, and which phrase came next. A
workload request is 95 phrases, of which 82 are the first guess; 134 were ever parsed. Run alternately at 25,000 requests a second, a bidder
spent 5.1 and 6.9 µs reading with the cursor, and 4.1 and 4.7 with phrases. **That is about a quarter less; the aim was half.**

The workload has one field order, which flatters a design that learns. So the same bodies were rewritten:

| Bodies, µs in a loop | Cursor | Phrases |
|---|---|---|
| Indented | 4.1 | 2.5 |
| 5 exchanges, each with its own shuffled field order | 3.1 | 3.1, or 2.3 when told the sender |
| 20 such exchanges | 3.7 | 4.3, or 2.7 when told the sender |
| Three never-repeated field names in each | 3.4 | 3.5 |
| Fields shuffled anew in every request | 4.4 | **10.9** |

The second and third rows are why each exchange has phrases of its own. The last is the price: we know of no exchange that does it.

**A known cost.** Each new phrase allocates about 200 bytes, and a thread forgets every exchange's phrases at 8,192. So field
names that never repeat, such as ids used as keys, are dear. A 1.3 KB request with 10 of them took 5.3 µs and 2.2 KB, where the cursor took
2.5 µs and nothing. With 50 UUIDs it took 16 µs and 18 KB against 3.2 µs, which at full rate means many more collections. Answers stay right.
The [next section](#phrases-first-and-a-parser-for-the-rest) ends most of that cost.

Tried on top, and dropped:

- A bitmap of quotes, from a loop that the compiler can vectorise, to end strings without a branch. Syntax took 1.2 µs in one
  run and 2.2 in the next, and there was no gain with system calls between requests.
- A short cut for plain integers: no gain.

## Phrases first, and a parser for the rest

Shuffled fields took 3.5 times as long as the usual order, and ten UUIDs as field names 1.7 to 2.4 times. The aim was 1.5 times for
both, and a faster usual request. The figures here are µs for a request, on a shared AMD EPYC whose speed moved by 60% within minutes. So every
table comes from one process that loaded each build and ran them in turn, on the bodies of `ReadingBenchmark`. Compare only within a table.

**A bitmap ends the strings.** One bit marks each quote, backslash and control character. Two plain loops make it, and the compiler
vectorises them: 0.13 µs for 2.6 KB with AVX-512, 0.17 with AVX2, and 0.68 with vectorising off. Joined into one loop they take 0.48, since the
compiler then gives up. That may be why the earlier bitmap was quick in one run and slow in the next.

| Syntax alone, against the released phrases in the same run | Usual | 8 KB | Shuffled |
|---|---|---|---|
| The released phrases | 1.69 | 4.03 | 6.29 |
| One loop with no learning, scanning by the word | 2.23 | 6.00 | 2.65 |
| The same with short names and integers apart | 1.94 | 5.34 | 2.52 |
| That, with `Unsafe` in place of bounds checks | 1.98 | 5.29 | 2.50 |
| Only simdjson's first stage, on the Vector API: no grammar and no names | 0.74 | 2.33 | 0.82 |
| *Another run:* the released phrases | 1.66 | 3.95 | 6.58 |
| The phrases on the bitmap | 1.57 | 3.29 | 6.42 |
| No learning, on the bitmap, with a second loop for skipped parts | 1.54 | 3.28 | 1.98 |
| The same, reading the buffers from fields and not from locals | 1.95 | 4.21 | 2.47 |

The Vector API's first stage alone took nearly half of the phrases' whole time. By a count of instructions, the grammar and the names would
have taken the rest, so it was not built further. It also needs an incubator module, and local clusters on small machines run without the compiler that makes it quick.
A simdjson port has the same needs, and was not tried.

**The parser without learning won in a loop, and lost in a bidder.** It is commit `bb4a393`. It was the simplest, made no garbage,
and read shuffled fields in under 1.5 times its usual time. But in two bidders side by side under the same load, profiled twice in each of two runs, its syntax took
2.7 to 3.7 µs where the phrases took 2.1 to 2.6. As a share of the thread, that was 10.6% against 8.2%, and the whole difference lay in looking up names. A loop with
system calls and cache misses between requests did not show it, so we don't know the cause. We guess that the branch predictor is colder in a bidder.

**So both stay** (`1f6f761`). The phrases read for as long as they foresee the request. At a phrase that is unknown, or after a few that were not the
first guess, the parser goes on from that place in the same state, so nothing is read twice. The parser also teaches the phrases, which ended the separate slow grammar.
Learning is rationed to 2,048 phrases at once and then one for every 16 requests, which bounds the garbage.

| Whole read, median of 7 passes with a socket call between requests | Usual | `field` | 8 KB | Shuffled | Ids as keys | Indented |
|---|---|---|---|---|---|---|
| `f5b803d` | 2.53 | 3.64 | 4.86 | 9.70 | 6.23 | 2.76 |
| `346d2d1` | 2.66 | 3.84 | 5.00 | 9.73 | 6.40 | 2.91 |
| Now | 2.62 | 3.80 | 4.16 | **4.71** | 3.03 | 3.04 |

**Shuffled fields still take 1.8 times the usual time, and the usual request is no faster to speak of.** A second loop for skipped parts gained only 3% here, and was
dropped. So were branches in place of arithmetic for unknown fields, and a list of the quotes' places, which cost 0.33 µs to make. About 1.2 µs of the usual
request is in the readers above the cursor, whose profile is flat.

## What was a wrong guess

- We expected under 2 µs, from scanning strings eight bytes at a time. The best seen is 3.5 µs. The profile is flat, and
  string scanning is only a fifth or so of it: requests are mostly short tokens.
- Skipping unknown objects by counting brackets would be quicker, but a malformed body must get 400 wherever the fault
  is. So skipped parts are checked in full.

## Decisions about doubt

A value that makes no sense raises a doubt, and each part of the request decides what that costs. In the site or device it
means "unknown". In `regs` it means no segments. In one format or deal it removes that format or deal. In an imp's floor or a
block list it means no bid. Only broken JSON, missing ids and limits are a 400.

The opposite case is a creative that leaves something unsaid. Of 40 public example requests, several give bit rates, banner
types or banner content types, all optional in our creatives. Refusing those would shut ordinary campaigns out. So a creative
is checked on what it states, a banner's type is read from its markup, and only the allow lists `acat` and `wlang` demand a statement.

## How it is checked

- `CursorComparison` holds the cursor to Jackson: the same documents accepted, and the same values seen.
  One of its cursors keeps what it has learned from every earlier document, broken ones included. One learns nothing, and two hand over to the parser at varying places.
- `Untidier` respells three requests 300 ways each, and the response must not change by a byte.
- The 40 public requests went through a running cluster, each with a campaign made to fit it. 29 got a bid on every imp.
  Five have no dollars, four have no usable format, one has an `exp` of an hour, and one is not JSON.

| Jazzer target | Time | Inputs | Found |
|---|---|---|---|
| `RequestFuzzer` | 20 min | 4.6 M | Jackson refuses half a surrogate pair in a field name, and the cursor skips the field. The grammar allows it, so the comparison was changed and not the cursor |
| `RequestFuzzer` again, with value profiles | 20 min | 4.4 M | Nothing |
| `RequestFuzzer` on the phrases | 5 min | 1.5 M | Nothing |
| `RequestFuzzer` on the phrases with the parser | 7 min | 2.5 M | Nothing |
| `PriceFuzzer` | 20 min | 21.3 M | Nothing |

To run one, put the module's test class path and the Jazzer jar on the class path of `com.code_intelligence.jazzer.Jazzer`,
with `--target_class` and a copy of `src/test/resources/requests` as the corpus.

Inputs were at most 8 KB, so the fuzzer could not find what reading the code did: a 1 MiB body of segments with 128 imps
costs millions of index look-ups. Hence the limit of 5,000 segments, added after those runs began.
