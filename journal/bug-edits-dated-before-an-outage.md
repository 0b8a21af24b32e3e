# An edit just after an outage was on record as made at its start

**Found by** an independent tester, a model.

**How it showed.** All three ledger nodes froze for 14 s. `/v1/changes` dated a budget edit that was first sent afterwards 15 s before it was sent.

**Cause.** For up to a second after an outage the books' time still lacks it. The leader knows that by its own count, and holds [additions and events](bug-additions-dated-before-an-outage.md) meanwhile. It does not hold edits, since one may be a cut.

**Fix.** From format 10 the leader puts `DateEdits` before admins' commands while the books lag. The records of campaigns, groups, the stop switch and stated budgets take that time, and so does a table of rates. It lasts for that entry alone, so it adds nothing to a snapshot, and no day turns by one machine's word.
It is the leader's count less 2 s. The books may trail that count by 2 s once the leader stops dating, so the count itself could have put an edit after its successor.
Dating records again later, as the tester also suggested, would have meant rewriting the history's log.

**Tests.** `DateWaitTest.aCutGoesAheadAfterAnOutageAndIsNotDatedBeforeIt`, which failed first, and `core_outage_backdates_changes.py`.

**Cost.** About ten bytes in each entry of edits in that second. Nothing waits.

**Left.** A leader whose machine has booted has no count, so an edit that is made while the time is awaited still has the time at which the ledger stood. An edited campaign's plan still starts at the books' time.
