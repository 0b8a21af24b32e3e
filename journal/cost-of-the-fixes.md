# What the fixes since 996f03a2 cost the default benchmark

`bin/tamberlane bench` ran alternately on two commits, on 32 processors that ran nothing else.

| | Answers per CPU-second | p99, in ms |
|---|---|---|
| 996f03a2 | 20,940; 19,513; 20,636 | 8.58; 6.66; 8.10 |
| 453e84d6 | 21,786; 18,707; 22,739 | 7.78; 7.26; 7.52 |

No bid was late. The ranges overlap, so this shows no cost for each answer. A whole run took 159 to 166 s, against 153 to 160, for a reason that we did not trace.

No fix was timed alone. Two likely costs are outside this benchmark: a look-up of a user reads two to five keys and not one, and a shed request is parsed at exchanges with `bid_feedback`.
