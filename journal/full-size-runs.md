# Going up to full size

Separate virtual machines in four sites 70–150 ms apart, production commands, 40,000 campaigns, the real window. The final
figures are in [figures-up-to-346d2d1.md](figures-up-to-346d2d1.md). This is what each step broke. No audit that we read found a wrong answer; we read
only the end of the first step's, and cut the second's short. All that broke was liveness, and the simulator had shown none of it, since work there takes no time.

| Step | Result |
|---|---|
| 300,000/s, 4 bidders | Nothing broke. 26–31,000 requests a bidder CPU-second, and about the same for the generator |
| 1.2 M/s, 24 bidders, 70 s | Brokers and ledger were 11% of the bidders' CPU. p99 was 60 ms. We started the next step before its audit ended |
| 1.2 M/s, 120 bidders | p99 946 ms, mostly the generator's. 95% of loss notices were not being sent |
| 123,000 wins/s | One shard carried them. The furthest follower fell behind for good |
| A rehearsal of losing a region | No bids for 18 s after the power loss |
| 600 bidders | Never became ready. Twice |

## The load was lighter than it looked

The bidders counted 6,600 loss notices a second where the workload has 110,000. A bidder answers a loss after its commit,
and the generator had 32 connections a thread for them, so it recorded the rest as not sent. `--notice-pipeline` now
applies to losses too. We left the default alone, so that `bench` still compares with the first version; it understates
the ledger's work. With all losses, the ledger went from 3.9 to 5.7 cores in the first minute, despite the savings below.

Reading that path showed that "losses are shed first" was not true. Only a batch with nothing but losses could be shed, and
bidders and brokers mixed them with wins. They now travel apart, wins enter the log first, and at most 60,000 notices are
uncommitted, so renewals can't queue behind them. At 2.4 M/s the leader then shed 23% of losses and no win.

We first blamed the 60 ms on other tenants of the hosts. They do show (p99 under 11 ms on nearly every machine that lost
under 0.5 cores, 49–93 ms on the three that lost over 2, which we stopped using for bidders). But the generator's two threads
were 85% busy, and its heap was touching new memory. With four threads and a pre-touched heap p99 was 3 ms.

## The control plane's CPU was not the problem

We expected to fight for it, having seen 2.4 cores at 12,000 requests/s. That was the JIT and fixed costs. The real limit is
the leader's one lock, 73% busy at 1.2 M/s: half applying, half pacing, and nearly all of it cache misses. We made these
changes together, so only their sum is measured:

- A renewal with over 200 reports (it was 4,000) waits for its reply, so reports are logged once and not two or three times.
- A campaign with nothing left gets one pacing turn a second, not four.
- A loss carries no exchange, time or quantity: about 32 bytes, from 52.
- Snapshots come every 256 MB of log. At 64 MB that was every 3 s in the worst case, with only 6 s of log kept for a follower.

The worst case went from 8.3 to 6.9 cores for brokers and ledger, with a quarter more losses saved (the first figure is from a short run, so it includes some compiling). We did not try
compressing entries, or stripping repeated reports at the leader. The default stays one shard, which carries 123,000 wins/s.
At 2.4 M/s it is saturated, probably by reports, as it had fewer notices than in the worst case. With two shards, for 90 s at 2.29 M/s, nothing was shed
and no permit ran out. That ledger also had larger machines.

Commits took 145–160 ms with the leader in ap-south, and 100–105 in us-east. A setting for the leader's region would have
left tests undisturbed, but the region with two replicas is the best by construction, so a node there now asks for the
office. That has a cost we underrated: under packet loss the hand-over lost about 0.6 s of bids. Win p99 is still 460–500 ms.

## A follower that is behind got only repeats

In the rehearsal, us-east's replicas were still 20 s behind, half a minute after the partition healed. The leader then lost
power, and its successor could not commit until they caught up.

| Guess | Test | Verdict |
|---|---|---|
| TCP's send buffer | 4 MB at 150 ms allows about the 23 MB/s of the worst case | Likely there: with 32 MB it kept up. Not the cause here |
| 1% loss slows TCP that much | A bare connection carried 30–50 MB/s, with BBR | Wrong |
| Ratis | A follower paused for 10 s, with no loss, then received a steady 28 MB/s while its progress fell from 27 to 7 entries a second | Right |

When a follower refuses an append, Ratis goes back at once, and so repeats the appends that are still in flight. A follower
also refuses entries that it has committed. For one that is behind, every repeat is such a refusal, and causes more.

Ignoring refusals of appends that were sent before the last rewind looked simplest, but Ratis clears its pending requests on
every refusal, so with a full pipeline all would look old for ever; we did not build it. The appender now sends only
heartbeats until the last append has been answered (`1374dae`), with 16 entries an append and a 32 MB window. In the final
run both replicas had the leader's log 10 s after a 120 s partition, and had fetched their wins and applied it after 50 s. The
power loss cost 2 s. That run healed for longer before the power loss, and caught up by snapshot, so it is not a like-for-like
test, and only a unit test guards the rule.

## 600 bidders chased each other round the brokers

A new lease costs a report for every campaign. When 40,000 campaigns arrived, each broker had 4 M reports and a hundred 2 MB
pages to serve on its one thread, and fell over a second behind. Its bidders took that for silence and opened leases
elsewhere, which cost the same again. There was no load at all, and it never ended.

| Version | Leases, for 600 bidders | Ready |
|---|---|---|
| At first | 2,600 and rising | Never |
| At most 2,000 reports a renewal, one page and two expiries a tick (`518c782`) | 5,800 and rising | Never |
| Also 1,000 reports, and a busy broker opens no lease (`c615670`) | 600 | Yes, with no request short of a permit afterwards |

We were sure of the second. It made each turn shorter, but left the feedback, and cheaper opens made the churn faster. Only
refusing work broke the loop. A bidder that nobody admits stays where it is, which is what it should have done. Giving bidders
more patience would have slowed every real fail-over, so we did not try it.

## After the speed work: 45 cores became 27, and most of that was not the code

We ran 1.2 M/s again on 16 machines, each with a bidder and its generator (4 threads, 512 connections, a pre-touched 3 GB heap).
Every run is here, in order. Each passed its audit, and we read each verdict.

| Commit | Run | Servers' cores | Generators' cores | p99, ms |
|---|---|---|---|---|
| `95bc890` | Two bidders, 97,000/s, to try the scripts | 4.0 | 2.6 | 36, on a host that withheld 1.5 vCPUs |
| `ae46bb6` | 59 s measured, with one replica missing | 36.8 | 35.7 | 15 |
| `c29c844` | 73 s, half the bidders on ZGC | 36.5 | 35.4 | 5.2 |
| `173e28c` | 360 s | 27.1 | 28.2 | 13 |
| `173e28c` | 360 s again | 26.8 | 28.0 | 9.9 |
| `6ab5048` | 50 s, four threads a bidder | 35.2 | 27.5 | 4.4 |
| `173e28c` | The same, next, on the same machines | 29.1 | 28.2 | 8.6 |

Between the third and fourth rows no server code changed, and the cost fell by a quarter. So did the generator's, and the kernel's
share stayed at 53%. The processors were the same model; we guess at busier sibling threads or caches, and could not see them. Length
explains little: the long runs' first minute cost 28. We had been about to report 45 against 27. The last two rows were run
to separate hosts from code, and the code's part is **17%**. The 45 was an older commit on other hosts, with 21 bidders, so we can't divide up the rest.
Always record the generator's CPU beside the servers'.

In that pair the bidders' user time went from 18.0 to 12.4 cores, and their kernel time stayed at 13.5. A profile of `ae46bb6` had
sending at 38% of a bidder (21 points of it delivery over loopback), receiving 9%, epoll 5%, parsing 15% and the auction 15%. The timer
that guards against late bids was 1%. With the kernel at 13 cores and the control plane near 3, the goal of 24 leaves 8 for the bidders' Java, which takes 11.
On a real network a bidder would not deliver its answers to the exchange's socket, but it would take in the requests' packets; we have not measured that.

### The tail is mostly the hosts'

Sorted by each machine's `steal` in each second, p99 was 2.2 ms in the quietest 60% of seconds and 84 ms in the worst 11%. That is a
correlation, and the goal is still missed: we report the whole run, and dropped no machine.

| Tried | Result |
|---|---|
| Idle-priority loops on every vCPU for 30 s, on the guess that waking a halted vCPU was the delay | Wrong, and far worse: p99 100 ms and 10–12% of answers late or missing. No bid was late |
| Five seconds of synthetic load beforehand, to find the bad hosts | It flagged one of the two worst and not the other. Steal comes and goes within a minute |
| ZGC on every second machine | The median machine had p99 3.3 ms against G1's 4.2, and p99.9 6.5 against 8.3. ZGC took 3–5% more CPU and 110 MB more. Eight machines each, on uneven hosts, so it is weak evidence |

We meant the threads to be 70% busy, but the hosts' speed is known only once a run has begun. They were 63–66% busy on the slow ones and 48% on the fast.

### A silent leader

On `ae46bb6` a stopped leader cost 1.65 s with no bids, and a second dip of about a second after it. With the quick election it cost 0.45 s,
0.2 s and under 0.1 s, and no such dip. The first of these had only four replicas and was won from another region, so it is not
like for like. Even a new leader within 0.8 s is too late for permits, which begin to run out after about 1.1 s. No election started falsely in 16 minutes at the full rate.

### A replica that never joined

In the first large run one ledger node said "there is no leader" throughout, while its links were up and no node logged anything. Its peers
dialled it, and hung up two round trips later, about every 0.7 s. We suspected a loop of redials. In fact we had reused a
certificate made for a smaller fleet, which did not name that host; `config keygen` makes only what is missing, and `config check` passed it. The first failed probe of a peer is now logged.

## 21 cores, and again it was not the code

`859fad8` ran once, on 12 machines with 100,000 requests a second each, and with the brokers on the ledger's machines. We chose three threads a bidder so that they would be 70%
busy. They were 40–60% busy, because these hosts were the fastest yet, and withheld no time at all.

The servers took 21.0 cores, and p99 was 2.4 ms. That is the goal, and we don't claim it for the code. The generators, which had not changed, took 20.5 cores where they had
taken 28 and 35. The servers have cost 0.96–1.03 times their generators in every full-size run since the speed work, and 1.28 times before it. Fewer and larger bidders should have saved a few percent, and that does not show.

## Left open

- A broker's death, or a leader's, was not tried with 600 bidders. Admission should hold, and will spread the move over some seconds.
- A bidder at 2,000 requests/s costs 0.22 cores. We did not profile that.
- 105,000 requests were late or unsent in the one second when us-east's nearly idle bidders got their traffic back. We don't
  know whether the bidders or the generators were slow. It nearly broke the 1% limit.
- Bidding dipped for 2 s while the leader sent two snapshots at once.
- A replica fetches a missing win log one piece a round trip, and applies nothing meanwhile.
- Delivery against a central counter can't be computed from summaries.
