# The bounds of a request's stages

`lab/measure/profile` prints each stage's cycles beside the bound below. The bounds are for the default workload, whose request has 2,327 bytes
and 14 keys, and makes 0.41 bids of 840 bytes, 0.51 tokens and 0.12 notices. They were worked out for an AMD EPYC (Zen 5) virtual machine at 2.85 GHz.

| The machine, in cycles | |
|---|---|
| A load from L1, L2, L3 and memory; one of 16 overlapped misses | 4, 15, 55 and about 600; 50 |
| A missed branch; an atomic addition; the clock | 25; 20; 85 |
| A system call; a sleep and wake-up | 600; 81,000 |
| A block of SHA-256 | 124 |
| Bytes a cycle: copying; an AVX2 scan; the JDK's AES-GCM | 20; 15; 6 |

| Stage | Bound | From |
|---|---|---|
| Kernel receive | 1,900 | 1.12 messages at 1,700, as measured with both ends of 32 connections in one thread |
| Kernel send | 15,600 | 1.12 at 13,900 in that loop. On loopback it includes the client's receive path |
| Deadline guard | 40 | A look at the clock for each bid |
| Polling, naps | 3,200 | 1.12 at 380, and a wake-up for every 29 requests |
| HTTP framing | 200 | A copy, a scan of the head and two missed branches |
| Loop, routing, metrics | 400 | An overlapped miss, two clocks, two native calls and 300 instructions |
| JSON syntax | 1,800 | A scan, 95 values at 12, and 20 missed branches |
| JSON fields | 1,900 | 70 names at 8, 45 values at 20, and 15 missed branches. The first estimate, 1,300, forgot the names |
| Matching | 2,700 | 2.5 dependent misses, 20 overlapped ones, and 150 postings at 1.5 |
| Reserving | 300 | For each bid, a miss and three atomic operations |
| Signing | 300 | For each token, three blocks and 150 to encode |
| Writing the answer | 200 | For each bid, eight overlapped misses, a copy and 100 more |
| Notices, in Java | 100 | For each notice, three blocks and 400 more |
| Other threads | 500 | A miss for each bid and notice, and 20 exchanges with the broker a second |
| TLS | 1,500 | 1,900 bytes of AES-GCM, two records' set-up, and the keys' misses |
| Gunzip | 19,000 | 1,620 symbols in a chain of 7 cycles, 300 missed branches and 2,500 for the tables. The first estimate, 7,400, needs several streams decoded together |

The kernel's bounds are computed from measurements, and the others are estimates.

## How it is measured

One request thread took 19 to 37 µs a request within one hour on that machine, so runs that follow each other can't show a gain of a tenth.
`lab/measure/duel` therefore pins all request threads to one processor and loads them in turn for 25 ms. Two processes of one build came out at 1.000 (0.991–1.006) of each other.

## The stages against their bounds

These are cycles a request from one run of `lab/measure/profile` on the default workload, on a machine that was overloaded fourfold.

| Stage | Bound | `8187283` | `1bef8b0c` | Of its bound |
|---|---|---|---|---|
| Kernel receive | 1,900 | 8,309 | 7,159 | 3.8 |
| Kernel send | 15,600 | 34,597 | 27,934 | 1.8 |
| Deadline guard | 40 | 3,339 | 932 | 23.3 |
| Polling, naps | 3,200 | 7,090 | 5,530 | 1.7 |
| HTTP framing | 200 | 1,469 | 1,351 | 6.8 |
| Loop, routing, metrics | 400 | 10,906 | 7,655 | 19.1 |
| JSON syntax | 1,800 | 6,907 | 4,725 | 2.6 |
| JSON fields | 1,900 | 7,327 | 8,134 | 4.3 |
| Matching | 2,700 | 9,556 | 7,347 | 2.7 |
| Reserving | 300 | 3,246 | 2,532 | 8.4 |
| Signing | 300 | 1,610 | 1,163 | 3.9 |
| Writing the answer | 200 | 969 | 646 | 3.2 |
| Notices, in Java | 100 | 2,183 | 1,262 | 12.6 |
| Other threads | 500 | 10,886 | 6,867 | 13.7 |
| All | 29,140 | 108,393 | 83,235 | 2.9 |

The builds take turns of 3 s, in which that machine's speed moved by a tenth or more. So some of this difference is luck: the kernel's send does nearly the same work in both, and in another run it was a tenth dearer in the newer build.
The kernel's bounds come from a loop that holds both ends of its connections in one thread. The C floor took 42,000 to 50,000 cycles beside these bidders, which is over twice their sum of 20,700, so no server of another process's requests comes near them.

## The same decisions

`lab/measure/decisions` sent a million requests to `8187283` and to `af264a1d`, with 40 public requests as the samples, and 8,908 differed. None was among the 250,000 undamaged generated ones, and none changed to or from a refusal.
Of each kind, 160 were shrunk to the fields that matter, and every one came down to the [rules on categories](category-tables.md).

| Differences | Change | Cause |
|---|---|---|
| 8,734 | No bid became a bid | `bcat` has a number, an exchange's own code or a damaged one. That used to stop every campaign |
| 174 | Another campaign bids | A page's `cat` or `pagecat` has such an entry, or one that is no text. A campaign with `blocked_categories` is now judged by the page's public categories, and stays out if there are none or the list can't be read |

A second million, with another seed and against `1bef8b0c`, had 8,721 of the first kind and 14 of the second. Ten of those 14 had a segment in `site.content.data` with a `segtax`, which now counts as a category.
Between the build that first had the new rules and `1bef8b0c`, none of 300,000 requests differed, so the work on speed changed no decision.
