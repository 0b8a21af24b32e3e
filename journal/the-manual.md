# A manual that can be learnt from: why it grew, and how it was halved

## The problem

The manual was a reference with no way in. A trial from a new user's side found no path from `cluster up` to a win, no glossary, and nothing on what the product lacks. Known issues filled two thirds of the released README.
Earlier passes had shortened it by cutting reasons, which left sentences such as "A repeat of the changing write, even with other budgets, changes no status, unless it rejects an approved ad."

The aim was a manual that teaches, in 40,000 words, with no reason, limit, format or upgrade step lost.

## The options

| Option | Result | Kept |
|---|---|---|
| Shorten the sentences again | Not tried. That is what made it unreadable | No |
| Drop the rare cases | Not tried. They are the contract that the bug scripts and the promise check test against | No |
| Move them to pages of their own | Done only for the architecture, whose mechanisms are now `protocol.md`. It saves no words, and the journal and changelog link to the old anchors | In part |
| Open each page and section with its purpose, the usual case and an example, and put the rare cases after | Each rewritten guide grew by 3% to 10% | Yes |

So the count was missed, and went the wrong way: the README and `docs/` had 84,600 words by `wc -w`, and have about 92,000. A newcomer needs about 3,300 of them, in the README, the first ten minutes and the concepts.
Only the protocol's internal timers and sizes were dropped, since they stand beside their constants.

## How the rewrite was checked

- Tables were copied by a script, and not typed again. It then listed every number, name and link that a page had lost, and every old sentence with few of its phrases left, and each was looked for in the new page.
- `QuickstartTest` runs the tutorial's commands and compares their output with the page. It failed when one amount on the page was changed. The page waits for its first bid and retries its calls, so a slow machine only takes longer.
  It uses `grep` and not `jq`, so that a newcomer needs nothing more installed.
- The class names in the architecture were checked against the tree. Reading `BidEndpoint` showed that the first draft had two steps in the wrong order: a request is read before it is admitted.
- The steps for approvals, the monthly report, a backup to a folder and the Prebid profile were run on a local cluster.

## What was left after the first pass

To reach 40,000 words, rare cases must leave the manual or the product. The largest candidates are the lab's pages (12,000 words), the old formats' tables, and the rules for restores, wrong clocks, unfenced writes and approvals.
The lab's pages and `formats.md` were not rewritten, and the result has not yet had such a trial.

## The second pass

The first pass kept every fact on its page, so it could only add words. This one asked of each fact who would act on it, and where else they would find it.

| A fact that | Went |
|---|---|
| A user sets, sees or relies on | Stayed, once, with its reason |
| `--help`, `openapi.yaml`, `/metrics` or an error already gives | Was dropped |
| Is a timer or a size that nobody sets | To [mechanisms](mechanisms.md) |
| Describes a tool that only a checkout has | To a `README.md` beside that tool |
| Is of an earlier release | To [earlier-releases](earlier-releases.md), [formats-7-and-8](formats-7-and-8.md) and [figures-at-0.4.0-beta.1](figures-at-0.4.0-beta.1.md) |

The README, the changelog and the pages that `docs/` had at e0de861b went from 107,205 words by `wc -w` to 53,575. **That still misses 40,000,** and much of the saving is text that moved and was not cut: 12,500 words of changelog, 5,400 of figures, and about 7,000 of the lab's references.
The promises and their assumptions were left word for word, but for the lists of tests and one correction. A script listed the names and numbers that each rewritten page had lost, and a few were put back. Examples of refused input, and rare cases of a rule, are now stated only as the rule, and `git show e0de861b:docs/PAGE.md` has them.

What stands in the way is that the rest is mostly settings, limits, steps and promises. Formats, finance, users, the runbook and the changelog were only trimmed, and would give perhaps 3,000 words more. No newcomer has tried the result, and nobody has checked it against the running product.

| Page | Before | After |
|---|---|---|
| CHANGELOG | 14,971 | 2,431 |
| benchmarks | 6,781 | 1,415 |
| ledger | 6,168 | 3,050 |
| load-testing | 5,352 | 850 |
| bidder | 5,140 | 2,094 |
| formats | 4,863 | 3,413 |
| admin-api | 4,510 | 2,442 |
| campaigns | 4,139 | 2,279 |
| exchanges | 3,968 | 2,514 |
| protocol | 3,764 | 1,110 |
| finance | 3,481 | 2,959 |
| guarantees | 3,309 | 2,843 |
| simulator | 2,926 | `lab/simulator/README.md` |
| runbook | 2,875 | 2,476 |
| users | 2,797 | 2,149 |
| configuration | 2,528 | 1,531 |
| architecture | 2,255 | 1,848 |
| pacing | 2,053 | 1,097 |
| operations | 1,983 | 1,075 |
| privacy | 1,765 | 1,236 |
| audit | 1,583 | 849 |
| lists | 1,525 | 844 |
| promise-check | 1,434 | `lab/promise-check/README.md` |
| load-balancing | 1,354 | 869 |
| sizing | 1,305 | 826 |
| billing-windows | 1,260 | 676 |
| orders | 1,188 | 628 |
| known-issues | 1,090 | 1,011 |
| fleet-runs | 845 | `lab/fleet/README.md` |
| currencies | 621 | 326 |
| models | 550 | Part of prices |
| testing | 471 | 729 |
| protobuf | 369 | Part of exchanges |

## The second reading

A model that had written none of it read each rewritten page beside its text at e0de861b. The script had looked only for names and numbers, so it could not see a lost rule. **89 passages were put back,** on 23 pages, in about 1,200 words. The kinds are model-labelled.

| Kind | Put back | For example |
|---|---|---|
| A promise that was gone or vaguer | 37 | A campaign that joins an order and overdraws it stops within 2 s. An import delays other work by under a quarter of a second |
| A limit, or the exception to a promise | 30 | An import of over 64 KiB goes to one node. An erasure's answer can show that a user was known, if a fence refuses it |
| A format | 13 | Protobuf's five content types, three of which had become "or the like" |
| A step | 7 | After a restore, audiences wait for every profiles node. Rebuild ledger disks one at a time |
| A reason | 2 | Why old price keys need not wait for open bids |

The worst kind was a dropped exception, which leaves a stronger promise than the product keeps. The changelog had lost no step from 0.3.0-beta.3. Two of the limits were missed in this reading too, and found by a third: the first promise's assumption that no packet of the request is lost, and the figure for crowds.
About twenty of the passages were checked against the code, and none against a running fleet. Timers that nobody sets, which are in [mechanisms](mechanisms.md), were left out again, and so were the lab tools' options and most of the spellings that an import refuses. The figures in `benchmarks.md` were not compared.

The manual now has about 59,300 words, with fees, cookie sync, live audiences, Kubernetes and this release's changelog. **So 40,000 is still missed.** A further pass over formats, finance, the runbook and users removed only what another page says, and gave about 400 words, where we had guessed 3,000. The guarantees and conversions were left as they were. We found no way to the count that keeps every fact that holds.
