# The last changes before 0.4.0, read by a second reader

The reader was a model that had written none of them. It read all that changed in the product, and every test that was changed and not only added, from e23659a7 to 07d004a4. **It ran no test,** so each verdict is from the code alone.

## Changed tests

| Test | Verdict |
|---|---|
| `LagChecks`, for the simulator's 5 s bound on the ledger's time | **Weaker in one case, with reason.** After a lost time and a needed clock that was up to 10 s slow, the run goes on for up to 2.8 hours. Any lag within 5 s of that slowness is then excused if it heals, whatever caused it, and later shards get the first one's extra time. Other runs are checked as before, and [seed 47015733](seeds-of-0.4.0.md) still fails |
| `ledger_starved_leader_changes` | **Weaker.** Its limits are the same, but it is now expected to fail. Every miss ends with the words of its pattern, so no number of terms or of requests without a permit fails the run. The pattern has since been narrowed to five terms, the most that was seen |
| The recorder's rule on an event's time | **Weaker.** An event may be dated 3 s early, and not 2, with or without an outage. The manual allows three only around one. The rule was new, and is advisory |
| The recorder's rule on logged errors | Slightly weaker. `Cannot write` is excused on every node of a run that filled any disk, and `no longer a member` in one that changed the members |
| The recorder's M9, doubted refusals and sums with fees | They follow the manual. A doubted loss gains a rule of its own, and both halves of M9 a forgery |
| The soak's priced campaigns | The audit is unchanged, and the workload narrower: no lowered price in euros is soaked |
| The soak's `cut` | The audit is unchanged. Any failure of the command is tried twice more, and is not counted |
| `ledger_power_loss` | As strict. A missing win log or campaign list failed before too, under a wrong name. `win_ids` gives `None` for the first, and `Call.text` is a property. The edited script has not run |
| `ConfigCommandTest` | It follows the wait of 30 days. The test that went was of `signer_wait`, which went too. It now checks exit codes |
| `ConsoleFormsTest` | Stricter: it wants each question about a fee, word for word |
| `LookUpsTest` | As strict. Its probe now names the store's own catalog, as a real one does |
| `LinesTest`, `FeederTest`, `FeederFaultsTest`, `SecondFeedTest`, `AdminEntriesTest`, `DateWaitTest` | As strict. Only set-ups changed |
| `OvertakenWritesTest` | Stricter. It only gained cases |
| `ReleasedDataTest` | As strict for the old samples. It leaves out `pixel_url`, which only the new one has, so it would not notice a pixel's path changing in an upgrade |
| `keys_new_region_passes_wrong_key` | It follows the new exit code of `config keygen`. It allows a failure, which `ConfigCommandTest` demands |
| `users_erasure_under_other_key` | Stronger. The odd node has another key again, where it had come to have none |
| `ops_swapped_ledger_ports` | As strict: exactly two connections to each node |
| `ops_restore_hides_write_offs` | The same check, with time to finish |
| `money_raised_retention_shortens_invoice` | The same check. Its set-up confirms the time |

## One narrow fault

An erasure is dated by the books' time, and at most 3 s ahead of it. Just after an outage that time is behind, and additions [now wait](bug-additions-dated-before-an-outage.md) for it, while erasures don't.

Say that the ledger is down for a minute, a pixel is answered in the last 2.5 s of that, and its user is erased before a majority's clocks are heard again. The erasure is dated at the outage's start, and overtakes the addition. `Additions.add` finds the pixel's time later than the erasure's, so the user joins the audience, though the pixel came first.
On e23659a7 that happened only if the addition reached the leader after the erasure. The window is about a second, and repeating the erasure mends it.

Holding the erasure too would not do, as its date is fixed before it is sent. `ErasureRoute` should wait, for up to 4 s, while the books are 3 s or more behind its node's clock, and read the time only then. That [has since been built](bug-erasure-dated-before-an-outage.md).

## Suspects that were cleared

| Change | Question | Answer |
|---|---|---|
| `RecentEdits` | Do replicas of two builds compare their books? | No. A snapshot's checksum covers only that file |
| | Does a repeat get another answer? | No. 76440c80, e23659a7 and this build all read only the kept outcome's kind, and the group was optional in each |
| | Can an old snapshot fail to open? | Each kept result is now decoded at once, by the code that a repeat already used. We found none that it refuses. Only the released samples test that |
| `DateWait` | Can it hold for ever? | Only if ledger time loses another second in every four while the books stay over 2 s from the leader's count, or the leader has no count |
| `NoticeBacklog`, `AdminEntries` | Do wins wait, or does the leader spin? | No. Wins have other queues, and what is held is never due. An admin's command can overtake only one that has had no answer |
| `Feeder.dropAdditions` | Can a store be believed while it lacks members? | No. The seal and the progress go first, and the feed starts again from nothing |
| `UserHasher.outside` | Is it the inverse? | Yes. Each constant times its multiplier is 1, modulo 2^64 |
| `BidderRoom` | Can it refuse a pause or a cut? | Never a single one. A file is refused whole if other rows, or longer ads or lists, don't fit |
| `Change.afterStale`, `GroupEdit` | Can a cut be kept out? | Only one whose amount is in force already, and that names the rest too, can now get 409 |
| `StoreConnection` | Can a stale catalog lift a block? | No. A request that did not seek all its ids passes no block, and the next seal corrects the flag |
