# What revision 2 and its features cost

## Whole runs, against e0de861b

`bench --rate 100000` on 16 vCPUs, with the builds taking turns on three fresh seeds. Every audit passed.

| | e0de861b | 8d0e6fd6 |
|---|---|---|
| Answers per CPU-second | 25,332; 25,291; 23,417 | 24,633; 25,068; **19,311** |
| p99.9, ms | 10.8; 9.7; 11.8 | 10.6; 8.7; **143** |
| vCPU-seconds that the host withheld | 7; 14; 63 | 7; 2; 88 |

**On a quiet host the new build is 1 to 3% dearer, with the same tail.** Its request threads took 3 to 4% more. That may be the price of [waking for losses again](leaner-wire.md), which we did not isolate.

**On a starved host it may be worse.** Its third run had 3.9% of answers late. In three pairs of 02510059 side by side on a busy host, its p99.9 was 165, 32 and 97 ms against 104, 15 and 80. In two starved pairs against 76440c80 it was the worse too.
We suspect the rule that [works off a swell before shedding](overload-slope.md), since it lets a queue grow. Nothing has tested that, and the hosts differed between runs.

At 25,000 requests a second, side by side, the medians' ratios were 1.00 over HTTPS with gzip, and 1.06 for `full`. Against 76440c80, in the rounds that were quiet, they were 1.02 and 1.05 for plain requests, 1.04 over HTTPS and 1.27 for `full`.

## Single features

`lab/measure/duel --rate 20000 --warm-up 40 --seconds 80` of 02510059, on three seeds and five vCPUs each, with the compilers left out. It resolves about 1.5%.

| More CPU in the bidder, % | Runs |
|---|---|
| Every ad has a click address | 2.5, 1.1, 0.4 |
| Every ad has seven macros | 3.4, 1.9, 2.5 |
| Every campaign has both fees | 1.8, 1.0, −0.4. The ledger took 8% more each time, so all servers took 2.9, 2.4 and 1.2 |
| No feature, against e0de861b | 0.4, 0.3, −0.3 |
| Caps and no audience, against e0de861b | −0.5, −0.7, −0.9 |

## The ledger at a million notices

Six runs of 90 s, with four and eight shards, charged exactly what they acknowledged, which was 90 to 98% of the wins offered, warm-up included. A filter lost the measured windows' rates, cores and cuts, so they don't show [that target](a-million-notices.md) met.
