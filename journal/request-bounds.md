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
| JSON fields | 1,300 | 45 values at 20, and 15 missed branches |
| Matching | 2,700 | 2.5 dependent misses, 20 overlapped ones, and 150 postings at 1.5 |
| Reserving | 300 | For each bid, a miss and three atomic operations |
| Signing | 300 | For each token, three blocks and 150 to encode |
| Writing the answer | 200 | For each bid, eight overlapped misses, a copy and 100 more |
| Notices, in Java | 100 | For each notice, three blocks and 400 more |
| Other threads | 500 | A miss for each bid and notice, and 20 exchanges with the broker a second |
| TLS | 1,500 | 1,900 bytes of AES-GCM, two records' set-up, and the keys' misses |
| Gunzip | 7,400 | 1,620 symbols at 3 with streams interleaved, and 2,500 for the tables |

The kernel's bounds are computed from measurements, and the others are estimates.

## How it is measured

One request thread took 19 to 37 µs a request within one hour on that machine, so runs that follow each other can't show a gain of a tenth.
`lab/measure/duel` therefore pins all request threads to one processor and loads them in turn for 25 ms. Two processes of one build came out at 1.000 (0.991–1.006) of each other.
