# Bug 65: under a locale with its own digits, a restarted ledger never came back

**Found by** an independent tester, which was a model, with `outside_locale_hides_win_log`.

**How it showed.** Under `ar_EG`, three restarted replicas stayed "catching up" for good, with every win on disk.

**Cause.** `"%019d".formatted` writes the default locale's digits, and the start looked for ASCII ones. The spool's names had the same fault.

**Fix.** Both use `Locale.ROOT`, and `Main` makes that the default, which covers every other format and change of case. A start renames the win log's and the history's files that an earlier release named in other digits.
If a folder has both names, the longer file stays. Spools need no renaming: any `*.spool` is read, and a new name can no longer be an old one.

**Tests.** Two in `BlockLogTest`, which failed first.

**Cost.** Nothing. Going back to an earlier release under such a locale meets the bug again.
