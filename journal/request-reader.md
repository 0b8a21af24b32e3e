# Reading bid requests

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
- `Untidier` respells three requests 300 ways each, and the response must not change by a byte.
- The 40 public requests went through a running cluster, each with a campaign made to fit it. 29 got a bid on every imp.
  Five have no dollars, four have no usable format, one has an `exp` of an hour, and one is not JSON.

| Jazzer target | Time | Inputs | Found |
|---|---|---|---|
| `RequestFuzzer` | 20 min | 4.6 M | Jackson refuses half a surrogate pair in a field name, and the cursor skips the field. The grammar allows it, so the comparison was changed and not the cursor |
| `RequestFuzzer` again, with value profiles | 20 min | 4.4 M | Nothing |
| `PriceFuzzer` | 20 min | 21.3 M | Nothing |

To run one, put the module's test class path and the Jazzer jar on the class path of `com.code_intelligence.jazzer.Jazzer`,
with `--target_class` and a copy of `src/test/resources/requests` as the corpus.

Inputs were at most 8 KB, so the fuzzer could not find what reading the code did: a 1 MiB body of segments with 128 imps
costs millions of index look-ups. Hence the limit of 5,000 segments, added after those runs began.
