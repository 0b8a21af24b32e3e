# Bug 51: commands exited 0 with an empty report, or a table cut short

**Found by** an independent tester, which was a model, with `admin_report_empty_without_locale` and `admin_spend_table_write_failure`.

**Causes.** With no locale the JVM reads arguments as ASCII, so `Müller` matched nobody. And `PrintWriter` swallows errors, which only the downloads asked for.

**Fix.** The launcher sets `C.UTF-8` where the locale is `C`. That does not help if `LANG` names a locale which is not installed, so an argument with a replacement character is refused too. Every command's output is checked once, in `Main`.

**The same kind.** Two more filters gave a wrong report with 200. An advertiser's name is now normalised as it was when stored. An empty option, as from a shell variable that is not set, is refused, where it gave every advertiser's rows.

**Tests.** Three in `MainTest`, and one in `FinanceTest`. They were written with the fix, and the scripts failed before it.

**Cost.** `--advertiser ""` no longer means all.
