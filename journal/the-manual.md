# A manual that can be learnt from, and why it grew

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

## What is left

To reach 40,000 words, rare cases must leave the manual or the product. The largest candidates are the lab's pages (12,000 words), the old formats' tables, and the rules for restores, wrong clocks, unfenced writes and approvals.
The lab's pages and `formats.md` were not rewritten, and the result has not yet had such a trial.
