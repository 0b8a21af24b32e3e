# Valid edits with large cookies closed each other

**Found by** an independent tester, which was a model, as a lead in the fix of bug 57.

**How it showed.** Of 400 edits at once with 24 KB of cookies, up to 77 were closed unanswered. It repeated in 2 of 6 bursts, and in none at b6e10370.

**Cause.** Heads over 20 KiB had a sixteenth of the port's places, and a newcomer took one by closing its holder. A burst is read in step, 4 KiB from each, so all crossed the line before any token was checked. And an editor kept its place among the large after showing its token.

**Fix.** `LargeHeads` makes a newcomer wait unread. A connection leaves as soon as it shows a token that can edit. While any waits, the oldest holder is closed after 3 s, which shrinks with the queue so that a crowd can't hold a caller for long.
A connection whose pipelined heads are already in memory does not wait, since that would save nothing.

**Test.** `WebServerTest.everyEditOfABurstWithLargeHeadsIsAnswered`, which failed before.

**Cost.** Behind a crowd of large heads with no token, a caller with a large head waits some seconds. Those with usual heads do not.

## A second lead was no regression

500 creations of 50 KB at once seemed to get 503 more often. On the same four busy processors, four bursts got 524 at b6e10370 and 490 after the fixes.
The ledger refuses a creation while over 100 committed entries wait to be applied, with the misleading words "the ledger is starting", or when a hold is not noted in time. Both are safe to repeat, and were left as they are.
