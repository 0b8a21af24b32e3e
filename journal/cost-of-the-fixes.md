# What the fixes since 996f03a2 cost the default benchmark

`bin/tamberlane bench` ran alternately on two commits, on 32 processors that ran nothing else.

| | Answers per CPU-second | p99, in ms |
|---|---|---|
| 996f03a2 | 20,940; 19,513; 20,636 | 8.58; 6.66; 8.10 |
| 453e84d6 | 21,786; 18,707; 22,739 | 7.78; 7.26; 7.52 |

No bid was late. The ranges overlap, so this shows no cost for each answer. A whole run took 159 to 166 s, against 153 to 160, for a reason that we did not trace.

Two later rounds, each against 996f03a2 in the same way:

| | Answers per CPU-second | p99, in ms |
|---|---|---|
| 996f03a2 | 20,487; 21,531; 22,198 | 7.94; 7.78; 7.58 |
| 9b95bd94 | 20,788; 22,565; 21,409 | 6.43; 7.87; 7.87 |
| 996f03a2 | 20,207; 21,030; 20,445 | 8.03; 7.94; 7.87 |
| 6cc53ef6 | 21,997; 22,349; 21,156 | 8.19; 8.38; 8.00 |

The last was 3 to 9% ahead in answers, and 0.1 to 0.4 ms behind in p99. Three runs on a shared host settle neither. The benchmark has no outage, so it does not time the spool's copies, which sync each append twice.

No fix was timed alone. Two likely costs are outside this benchmark: a look-up of a user reads two to five keys and not one, and a shed request is parsed at exchanges with `bid_feedback`.
