# What a bidder's start costs

## The problem

600 bidders, 20 to a machine of 8 vCPUs, were all ready after 157 s, against a target of 60. The machines were computing throughout, so only fewer CPU-seconds help. The median machine needs a start of 24 of its own CPU-seconds where it takes 33, and the slowest one about 12.
**The target is still missed.** This entry gains a tenth to a sixth, and says where the rest is.

## Where the time goes

One bidder with 40,000 campaigns had one EPYC processor, and took the machine for one of eight.

| Thread | CPU-seconds | For what |
|---|---|---|
| The optimising compiler | 9.6 | 2,200 compilations. About 3.3 s are for loading campaigns, 2 for requests, 1.3 for loading classes and checking keys, 1 for the JDK's collections and strings, 0.8 for the Vector API's stand-ins, and 0.7 for the wallet |
| The quick compiler | 2.7 | 8,000 compilations |
| The rehearsal's two threads | 4.1 | Mostly in code that is still being profiled |
| Writing rows, and the indexer | 2.8 | No step has over 0.4 |
| The main thread | 1.7 | Half is loading classes, of which the process has 8,000 |
| The collector | 1.5 | 120 young collections, while the heap grows |
| Links | 1.3 | 40,000 listings and definitions |
| In all | 24.4 | **11.9 with no optimising compiler at all** |

Compiling a method again is 18% of that compiler's time, and compiling a running loop 8%. Only one method took over 0.25 s.

## How we measured

Our processors differed by 15% from one another and from minute to minute, which hid every gain at first. So six bidders ran at once on three processors, and each moved to the next processor every 0.3 s. Two copies of one build then agreed to 1%.
When all were ready, each got 30,000 requests in 12 s. That shows a start that only puts its work off.

## Options

Each row has its own control. The first four were measured before the bidders rotated, and are rough.

| Option | A start's CPU | Afterwards | |
|---|---|---|---|
| The JDK's ahead-of-time cache, without profiles | Within the noise | | The incubator module keeps linked classes and the module graph out of it. It would also have to be made on each machine |
| Ten or twenty times the optimising compiler's thresholds, but for requests | −2% | | The compiler saves 3 s, and the profiling code takes them |
| No unrolling or other work on loops | 0 to −5% | | |
| A heap of 320 MB from the start | About −0.5 s | | It would raise a small bidder's peak |
| One thread for the optimising compiler | −10% | Three times the compiling | The work is only put off |
| `-XX:Tier4LoadFeedback=1`, or `-XX:MaxInlineLevel=4` | −1 to −2% beyond the next row | | |
| **No optimising of code that only a start runs** | −3% | The same | Built |
| **That, with the Vector API's stand-ins, and no inlining of what only loading calls** | **−10%:** 24.5 and 24.7 s, against 27.4 and 27.3 | `duel`: 0.994 and 1.002 of the old | Built |
| `-XX:FreqInlineSize=50`, in place of 100 | −14% more | The compilers take a third less, but `duel` gave 1.018 and 1.024, and the first 30,000 requests cost 4 to 10% more | Not built, since requests must not get slower. It suits a fleet of many small bidders, which can set it |

The JVM has no plain option that keeps a method from the optimising compiler alone. A file of directives can, but it prints a line at each start. So the launcher gives those methods a limit of one node, at which that compiler gives up, and the method is compiled once more without profiling.

We did not do that to the code that writes rows, though it saves a little more at 40,000 campaigns. With 400,000 that code runs long enough to repay its compilation. Instead its commonest callees are not inlined, so that each is compiled once.

With a whole processor each, in turns, the old build took 23.6 to 24.2 s in six starts and the new one 19.8 to 20.4. The first 5,000 requests then took 0.19 to 0.29 s and 0.27 to 0.29, and all 30,000 took 0.88 to 1.09 and 0.97 to 1.11. The old build's own two rounds are the ends of its ranges.

Compiling the links' code sooner, which came at the same time, adds more to a start than this saves. Side by side, a start took 27.9 s with neither, 32.9 with that alone, and 29.2 with both. All the figures above are without it.

The remaining figures have both changes. `lab/measure/first-requests` gave 7.4, 1.1 and 1.5 ms for a first banner, video and native request, against 8.8, 1.0 and 1.7 for `cfa92099`, in one run.
In `lab/measure/start-up` on four processors, a ledger node, a broker and a bidder at once took 48, 45 and 52 CPU-seconds, against 49, 53 and 53 without this entry's options. We did not time 400,000 campaigns again.

## Wrong guesses

- **That one large thing was compiled in vain.** The largest was 0.36 s, for the JDK's writer of stack maps. The rest is a tail of 2,000 methods at 4 ms each.
- **That loading would be cheap in the quick compiler's code.** It is, but the JVM either profiles a method, which takes half as long again, or never optimises it.

## What stands in the way

- Each process compiles the same code, and JDK 25 can't keep compiled code. Even with no optimising compiler a start would only just meet the target on the slowest machine.
- Twenty processes on a machine each load the same 40,000 campaigns, which is about 10 of the 24 s with its compiling and collecting. Fewer bidders with more threads would pay both once.
- A starved bidder stops its rehearsal at 5,000 bids, and the rehearsal has no look-ups of users and no auction log. With HTTPS and every feature on, 600 bidders took 0.4 cores each in their first 10 s, and 40% of their answers took over 15 ms. Rehearsing more would cost the start more.
