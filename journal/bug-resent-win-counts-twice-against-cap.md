# After a restore, a win counts twice against a cap

**Found by** independent testers, which were models, with `users_restore_counts_win_twice` and `ops_restore_counts_capped_wins_twice`.

**How it showed.** A notice that a restore had lost was sent again, as the manual asks. The books had the win once, and its user was capped as if for two.

**Cause.** The store keeps the entries of the lost books, and knows a repeat by its whole tail. That holds the notice's time, which is new.

**Fix.** A win whose bid is of an earlier epoch replaces any entry with the same cap, the same 22 bits of its bid's hash, and a time no earlier than its bid.
Emptying the store at a restore would have lifted the caps of wins that are never sent again.

**Test.** `ChangesTest.aWinThatIsSentAgainAfterARestoreCountsOnce`.

**Cost.** A byte for each win in a batch. Two such wins of one user are taken for one if those bits agree, as for bids of neighbouring threads whose numbers are 1,021 apart. A better hash would change the entries that stores already hold.
