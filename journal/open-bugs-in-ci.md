# CI runs the script of every open bug

Five scripts of open bugs had once been taken off CI's lists, and nobody noticed for a release. So the runner now finds them by their `# Expected to fail:` line, and no list can leave one out.

We weighed the risk that a script fails in its set-up, and so fails the run for nothing. In one run of 106 such scripts, eleven at a time on a machine with three times as many runnable threads as processors, none did. So they stay strict: the last line must match the bug's own symptom, and nothing is retried. Most wait more than they compute, so each gets two processors, and not four.

The first whole run showed one pattern to be too narrow. That of `ledger_starved_leader_changes` allowed up to five new terms, and the run had seven. It now takes any number. We did not find out whether the fixes made that bug worse, or the crowded machine did. A second reader called the new pattern too loose, since it also takes no new term at all, and any worsening. It now has [a bound, from runs of both builds](bug-81-starved-ledger-changes-leader.md#why-the-scripts-result-varies).
