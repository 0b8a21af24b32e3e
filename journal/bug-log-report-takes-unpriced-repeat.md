# The manual's report from the auction log priced a win at its bid

An independent tester, which was a model, found this with `daily_log_report_takes_unpriced_repeat`. An exchange sent a win with its price, and the ad's own tracker then repeated it with the macro unfilled. The log shows the bid as the price of such a line, and the manual's view took the latest line. So the report said $0.10 where the ledger charged $0.02.

The view now takes the least price and multiplier that are not zero, which also reads old logs rightly. Marking the lines, as the tester suggested, would have mended only new ones. The script needs `duckdb` on the path, so CI does not run it. It costs nothing. A win that gets 410 is still logged as a win, by reading.
