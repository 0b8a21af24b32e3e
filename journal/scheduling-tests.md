# Running the tests side by side, each on its own processors

## The problem

`.ci/run` took 33 to 35 minutes on 32 cores, and two of four submissions had failed on timed tests. We timed the old `bin/check`, without the proxies' tests, and sampled the machine every 10 s.

- Maven runs a module's tests before it compiles the modules above it. The system tests began after 7.7 minutes, behind `consensus` (2 minutes), `simulator` (3) and `delivery` (1.5). The machine was 15 to 40% busy for the first half of that.
- Eight clusters then shared all processors, so one cluster's start, which is thirteen JVMs compiling, fell on another's timed steps.
- The bug scripts and the promise check each waited for the stage before them to end wholly.

## Options

| Option | Estimated minutes | Why not |
|---|---|---|
| The same stages, with the modules' tests at once | 25 | Each stage still ends with one long test on an idle machine |
| Two fixed halves of the machine | No better | The work is the same, and each half has its own idle end |
| One queue of jobs, each pinned, with the promise check after it | 22.5 | The same idle end, twice |
| **One queue for everything** | 20 to 22 | Chosen. It took 21.5 |

The jobs could be started by JUnit's console launcher, in about a second, or by Maven, in two to three. We kept Maven, so that the JVM's options and the reports have one source. It resolves a sibling module's classes only if that module's compile phase ran in the same build, hence the skipped phase in `lab/run-tests`.

## The result

The first whole run took 21.5 minutes for 95 jobs, of which 1.3 were lint and build. The goal was 20. Part of the gain is not the schedule's, since the proxies' tests and scripts were deleted at the same time.
The machine is only 35 to 65% busy. What bounds the time is reserved processors, and not work: the promise check's five scenarios hold 30 for four to eight minutes. With six each they left 0.2 to 0.4% of bids undecided, of the 1% allowed, so we did not try fewer.

That run had one failure, a real race between two reasons for a replica's stop.

## What we got wrong

We expected pinning to change only who disturbs whom. But a JVM counts the processors that it may use, and the local cluster sizes itself by that count. An independent reader, which was a model, saw what follows.

- Bidders get two request threads only above eight processors, so the promise check had silently gone to one. It now asks for two.
- On four processors, nodes run without the optimising compiler and with smaller heaps. The bug scripts that name no options now run so, with one request thread. The promise check keeps the production settings.

An open bug's script used to get a second try if its set-up failed beside the others. That is gone. `PlainAdminUpgradeTest` mixed in nodes of 8187283, which no longer have to run beside this build, so only its check of the flag remains.

`GarbageTest` failed once in `--quick` on processors that were shared with other load, and not in 72 further runs. [The auction's entry](auction-steps.md) has the likely cause.

## Planning by recorded times

By 76440c80 there were 126 jobs, a run took 34 minutes, and the tree recorded no job's time. The goal was 20 minutes again, with no change to any fault test's limits, timing, workload, seed or processors.

`lab/runner` now records each job's time, starts the longest first, lets a job pass a waiting one only if it can't delay it, and puts the modules that time nothing on one shared set of processors.
The first whole run that recorded times had 24 processors and no times to go by, and took 48 minutes.

| Work in that run | Processor-minutes |
|---|---|
| Timed jobs, as reserved | 808 |
| Untimed jobs, as they used to be reserved | 313, of which the mutants' part is an estimate |
| Untimed jobs, as used | 169, of which the mutants took about 117 |

**The goal is out of reach on 32 processors.** The timed jobs alone need 25 minutes of them, and the build 2 more. Played through the new schedule, these times give 31 minutes for the tests. A whole run on 32 idle processors then took 32 minutes, build included, where 76440c80 took 32 to 34 with fewer tests.
We had guessed that the timed jobs reserved about 740 and the untimed ones far less, and that the mutants were slow because of their searches. But nearly all are caught within 40 seeds. Each loads the product anew, so the time probably goes to compiling it, and storing each mutant's seed would gain little.

What is left to try: the mutants without the optimising compiler; the console's and the ledger's classes that meet no fault on the shared set; and a local cluster's `drain_notice`, which now adds 4 s to each stop.
Making a job of each method that starts a cluster was not built, since the longest job takes 11 minutes and does not bound the run.

A skip in CI must now give a reason from a list, where whole classes used to be excused. `OverloadFaultsTest` fails at its 60 s again, and it and the two jobs of the promise check that an open bug can fail are reported as expected failures, each under its reason.

## The scripts

There were 468 Python files in one folder, and no list named 141 of them. A sort by words called 150 "no fault, and a Java test". For 105 of those the journal names the test's method, and we read each beside its script.
**Only 58 were checked by that test,** and are deleted: approvals, keyed repeats, prices, pods, the fleet file's aliases and most of pacing. The sort was wrong about the rest in two ways. Ten or so do inject a fault, such as a slow disk or a cut link, under a word that it did not know. And an entry that covers several bugs names tests of the others. The 45 whose entries name no method were not read, and stay.

The rest are now in folders by subject, under their old names, so that the journal's entries still find them. The folder decides what `run` runs, and a script's options and expected symptom are in its own header, which ends the list that everyone edited. Shared code is in `lib`, and the recorders are beside the promise check.
**The rigs are not merged.** One drives `cluster up`, and the other starts nodes by hand from a fleet file, as an operator does. Over 300 scripts depend on their details and take about 20 processor-hours to run, so a merge could not be checked cheaply.

With 141 jobs, a whole run took 34 minutes on 28 processors. `bin/check --quick` on four, beside other work, had not ended after seven minutes, against a goal of three: the lint and build took nearly four, and the books' tests three.
