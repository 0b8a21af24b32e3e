# Starting with many campaigns

## The problem, and a wrong guess

With 400,000 campaigns a bidder and a broker each took about a minute to be ready. We had blamed the fetching of one page at a time, and planned to keep definitions on disk. For the bidder that was wrong. Its one indexing thread was busy for 31 of its 35 s, and definitions on disk would have saved nothing.

| That thread's time | Share |
|---|---|
| Parsing each banner with jsoup, to learn its images' types | 35% |
| Two regular expressions that search all markup | 21% |
| The rest of writing rows | 27% |
| Filing postings | 9% |
| Decoding and digests | 8% |

For a broker the guess was right. The feed is about 400 pages of 1 MiB, and each took a turn and a round trip.

## The bidder

These are single runs on three processors, which the ledger node and the broker shared.

| Change | Ready | CPU |
|---|---|---|
| Before | 34.5, 36.0 s | 55, 61 s |
| Rows are written on all processors, and the two patterns are tried only at the characters that can begin them | 31.6 s | 66 s |
| `PlainImages` reads ads of plain tags, and leaves the rest to jsoup | 19.0 s | 37 s |

The first step gained almost nothing here, since the rehearsal and the compilers already filled the other processors. The patterns fell from 21% of the indexing to about 6%. More processors should show its gain, and we did not measure that. The second step helps only image ads, and a test compares it with jsoup on 20,000 spoiled ones. We passed over a shortcut for ads with a tracker that has no extension, which would have suited the generator's campaigns alone.

A loading bidder also tidied its index after 10 s, which took a tenth of the indexing. It now does so only at the end. That was not timed by itself.

## The broker

| Option | |
|---|---|
| Larger pages, or several for one question | The leader builds them with the books in hand, and it needs a new field |
| Guess where the next pages start | Uneven campaigns leave gaps and repeats |
| Definitions on disk | It does nothing for a new machine, and a broker would have state to check |
| **Cut the missing sequences into stripes** | It needs nothing of the sender. Each stripe wastes at most a page |

A stripe is cut only after a full page has come within 0.5 s, so a slow link never has more than one. The simulators' feeds never fill a page, so their runs are as before.

Bidders keep one stripe, since a broker packs each page once for all of them, by where it starts.

## Figures

`lab/measure/start-up`, with all processes on three processors of a busy machine. The builds took turns.

| Until ready, in seconds | Before | After | Target |
|---|---|---|---|
| 400,000: a bidder | 41.7, 46.0, 33.9 | 19.9, 28.3, 28.7 | 15 |
| Its CPU | 68, 72, 54 | 39, 45, 46 | |
| A broker beside the leader | 17.3, 16.3, 19.6 | 9.7, 11.1, 9.9 | 15 |
| A broker 150 ms away | 86.5 | 20.1, 21.5, 22.3 | 15 |
| One of each role at once | 59.5, 53.8, 65.3 | 42.3, 46.1, 40.0 | 45 |
| 40,000: a bidder | 10.3, 10.8, 10.6 | 10.4, 10.6, 10.3 | 5 |

## What we did not check

We timed the start, and never looked at how warm the bidder was after it. Past 8.5 s the rehearsal stops as soon as the campaigns are loaded, so on a starved machine it had lasted only because loading was slow. Loading is now quicker and has more threads, and the rehearsal's own rows wait for those same threads. In a later full-size run, starved bidders warmed up on a median of 75 made-up bids, against 4,807 before, and met their load cold. That link is from reading the code.

## What stands in the way

- **At 40,000, the warm-up.** The campaigns are loaded after about 7 s, and the bidder then rehearses until it is 8.5 s old. With the brief warm-up it was ready in 5.5, 5.7 and 5.3 s. That [answers a heavy first load late](shorter-queues.md#cold-starts), so it stays off. The JVM takes 2 to 3 s before it opens a port.
- **At 400,000, the bidder's CPU.** Of 37 s, rows take 11 and the compilers 9. Three processors need 13 s for that at best.
- **Then its feed.** In the quickest run the indexer waited for pages, which came 30 ms apart: a tick of the broker, and deflating. That is 12 s for 400. Answering a question as it arrives would end the wait for the tick, and changes the simulators' order of events.
- **The far broker** was not profiled. Its listings also come a page a round trip, 20 pages here, and the link's window opens over several seconds.
- **Leaders that are lost while a broker returns** were not traced, as these runs had one ledger node. A broker now asks its leader for up to 12 pages at once, so measure that first.
