# CI did not say what had failed, and could pass without its fault tests

**Found by** a reader, which was a model.

**How it showed.** A failed run ended with "4956 passed, 1 failed" and no name. The name was hundreds of lines up, and the service keeps only the end.

| Fault | Fix |
|---|---|
| `lab/run-tests` named a failed job only as it finished | It ends with each failed job and its first failure, in at most 15 lines |
| An open bug's expected failure counted as a pass | Those are counted apart, and their jobs show as `open` |
| A failed script showed 300 characters, and its log was in a temporary folder | It shows 30 lines, and the log is in `target/test-logs/scripts` |
| `--repinned` in `expected.txt` was taken for a pattern of failure, so that case never ran | Options are passed on |
| With a package missing, `.ci/run` left out the scripts and the promise check, and passed | It fails |
| A mutant's class loader could close a cached jar that another was reading, which once failed `RemovedRulesTest` | Jars are not cached there |
| A script once found a port in use just after it had killed the relay that held it. Probably the kernel had yet to close it | `ledger_network.py` waits for the port |
| Seven or more system tests count on one day's budget, in UTC. This is from reading | No test cluster starts from 23:54 until just after midnight |

**Cost.** A run that meets midnight waits up to six minutes.
