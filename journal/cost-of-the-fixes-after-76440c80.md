# What the fixes after 76440c80 cost `bench`

`bench` ran on 76440c80 and 1f31852a in turn, three times each, on an otherwise idle machine of 32 virtual processors. Every audit passed.

| Round | 76440c80 | 1f31852a | Its processors waited for the host |
|---|---|---|---|
| 1 | 22,690, with a p99 of 7.65 ms | 23,094, with a p99 of 8.19 ms | 10 s; 16 s |
| 2 | 22,595, with a p99 of 8.06 ms | 20,719 | 1 s; 2 s |
| 3 | 19,967 | 18,184 | 1 s; 77 s |

The figures are answers per CPU-second, and the other runs' p99 was not kept. The medians' ratio is 0.92, which lies inside the older build's own range.
Both builds and the load generator slowed from round to round, and the newer one always ran second. So this shows no loss, and does not rule out one of about 8%.
No fix was timed alone. The likeliest costs are the copy of each page of unanswered wins, which is one more write and sync, and the look at TCP's windows before about every tenth answer.

## After the speed work

A model that had written none of the code timed 793de65c against 76440c80 on an otherwise idle machine, and [the manual](figures-at-0.4.0-beta.1.md#this-release) has its figures. The plain `bench` gave 1.07 and 1.09 times, so any cost of the fixes has been won back.
It found 2.4 times on one core with all features, where [the author's runs](one-auction.md) on a busy machine had 3.1 to 3.5. The old build suffers more from a busy host, we suppose, and we publish the lower figure.
