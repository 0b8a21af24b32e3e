# Faster imports and exports

## The problem

At `6ab5048`, importing 40,000 campaigns (44 MB) into a new cluster took 5.5 s against a target of 5. `campaigns export` took 3–4 s
against 2, and wins left at 339,000 rows a second against 500,000.

The figures below come from three vCPUs of a shared Xeon, which held the whole cluster and the client. They are slow and noisy,
so read them against each other.

## Keep campaigns packed

A profile showed no hot method, but one campaign made the same trip many times. The node that took the call decoded the stored
campaign under the books' lock, encoded the new one to learn its size, and encoded it again to send it. The leader decoded and encoded it.
Every replica then decoded it and encoded its offer, only to store those bytes. Meanwhile the plan held two object graphs a row, and a
quarter of the node's CPU was the collector copying.

Nothing after validation needs the targeting or the creatives. `PackedCampaign` keeps them as bytes from there to the books, and a
patch that names neither leaves them unread. The log's bytes did not change. Replicas still walk them, so damage is still refused.

We had thought that `ByteSink` and `ByteSource` doubled escrow's `WireWriter` and `WireReader`. They don't: these write fixed-width
numbers, and those write varints. Merging them would change every stored campaign, so both stay.

Not built, because an older replica could not apply it during an upgrade: a command that carries only budgets and status. A file of
budgets still sends each whole campaign through the log, which is now most of its cost.

## How many batches in flight

Four batches of 512 KiB at a time make 22 round trips for 44 MB. Eight had [once queued renewals](campaign-edits.md#how-hard-an-import-may-push)
for over a second on a busy machine. So the number now follows the delay: from 4, it rises to 12 while batches commit within 150 ms of the
fastest, and falls when they don't.

Six edits of 40,000 budgets each way, alternating in pairs, on one warm cluster of five ledger nodes 70–150 ms apart:

| In flight | Seconds | Commits of 0.3–0.5 s | Longer |
|---|---|---|---|
| 4 | 3.1 (2.7–5.1) | 23 | 0 |
| 4 to 12 | 2.5 (2.1–3.0) | 36 | 0 |

A cold import on three vCPUs showed no gain, because it is bound by CPU.

## Exports

Campaigns were decoded under the books' lock and printed on one thread. Wins were printed on several, but one thread both read the log
and wrote to the socket, which the JDK's server does 4 KB at a time. Both now share `Download`, in which reading, printing and sending
overlap and buffers are reused. Times and amounts skip `Instant` and `BigDecimal`, and property tests compare them with those.

250,000 wins as JSON Lines from a win log on disk to `curl`, in a new JVM. Thousands of rows a second, median (range) of four:

| | First download | Third | Garbage a row |
|---|---|---|---|
| Before | 275 (176–280) | 711 (462–783) | 2.4 KB |
| `Download`, with Jackson's generators | 332 (319–362) | 1,114 (966–1,418) | 1.3 KB |
| The same, with bytes written by hand (`8f3797a`) | 316 (291–343) | 991 (908–1,190) | 1.7 KB |

An export is usually the first of its kind in that process, and half of such a download's CPU is the JIT's. We guessed that a small
hand-written printer would be compiled sooner. It gained about 20% on a first CSV download, lost on later ones, and gained nothing in JSON Lines, so it went.

## The command line

`campaigns export` took 1.5 s to fetch nothing. Of that, 0.3 s was the JVM waiting at its exit for the HTTP client's selector thread, so
commands now close the client. Most of the rest is loading picocli, Jackson and the client's TLS. Two ways to cut it were measured and left out:

| Option | Saves | Against |
|---|---|---|
| An ahead-of-time cache for the short commands | 0.5 s | A 34 MB file to train, store and keep in step with the jars and the JDK |
| `HttpURLConnection` | 0.4 s | It can't send `PATCH`, so there would be two clients |

## Results

Seconds, median (range) of three alternating runs, each on a new cluster with its brokers and bidders stopped. "After" also has the
ledger's other speed-ups of the same day.

| 40,000 campaigns | Before | After |
|---|---|---|
| **Five ledger nodes, 70–150 ms apart** | | |
| First import, by the API | 10.2 (10.1–11.0) | 7.4 (6.5–8.5) |
| Its CPU, all nodes | 24 (22–28) | 18 (15–21) |
| `campaigns import`, changing every creative | 11.9 (11.1–13.4) | 7.4 (6.3–11.0) |
| The same from CSV, by the API | 8.7 (7.9–8.9) | 6.5 (5.6–7.2) |
| A CSV of budgets | 5.6 (5.4–5.6) | 3.3 (3.3–3.6) |
| Its CPU, all nodes | 13 (12–13) | 8 (7–9) |
| Export by the API, JSON Lines | 1.5 (1.4–2.2) | 0.9 (0.7–1.0) |
| Export by the API, CSV | 1.8 (1.7–2.5) | 1.2 (1.1–1.4) |
| `campaigns export` | 2.6 (2.6–3.2) | 2.1 (2.0–2.6) |
| **One ledger node** | | |
| First `campaigns import`, CSV | 6.8 (6.7–7.4) | 3.8 (3.7–4.2) |
| `campaigns export` | 2.8 (2.3–3.5) | 1.8 (1.3–1.8) |
| `campaigns export --format csv` | 3.2 (3.0–3.7) | 1.7 (1.6–2.0) |

With processors to spare, one run of `bench --scenario admin` on an EPYC at `ae46bb6` gave 3.0 s, 0.5 s and 631,000 wins a second.

## 400,000 campaigns

Their 447 MB must be split, as a file may hold 128 MiB. On the three vCPUs, five files took 55 s in all, an export 5.6 s (9.6 s as CSV), and
pausing or resuming them all 39–50 s. The node that took the calls peaked at 6.3 GB.

Five starved JVMs of that size paused for up to 0.5 s to collect. In one of two such clusters the leader changed three times during the
edits, with four batches in flight as well as with twelve, and some commits took 1–2 s. Every edit finished. After one change of leader, 1,508
rows were reported as unchanged although that edit had changed them: a batch that commits unconfirmed is sent again, and the tally
counts the second try.
