# Fees take a format, and not a revision

## The problem

Format 9 is stored by users of commit e0de861b, and fees add fields and rules to it. A node that does not know fees must never bid for a campaign that has them, or charge one, since it would reserve the media price alone and overspend.
The plan was `Format.REVISION` 2, which [the last entry on this](later-revisions.md) had prepared.

## Options

Both were judged by reading the code. Only the second was built.

| Option | Verdict |
|---|---|
| Revision 2 of format 9 | Brokers and bidders of e0de861b never learn a revision, so nothing would stop one that was down during the roll. Their reports don't name one either. It would need a second census beside that of `ledger upgrade`, a leader that holds its own revision back, and a new way to make old nodes exit, which can't be added to a build that is out |
| **Format 10** | Chosen. `ledger upgrade` already asks every node for its newest format, and refuses while one is older. Afterwards an older node of any role exits, answers a newer token with 503, and leaves a newer spool on disk. The change is one constant |

A fleet of format 8 goes to 10 in one `ledger upgrade`, since `raiseFormat` compares each conversion with both ends.
The price is that a fleet of e0de861b must run that command too.
