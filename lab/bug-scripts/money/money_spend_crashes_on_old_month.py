"""`spend --group-by advertiser,month` shows any month of the last 25 (F4, F6).

An advertiser with a daily budget spends on two days of January. The command asks for January 130 days later. With
--control it asks 60 days later, while the days are still kept. It needs libfaketime.
"""

from lib.check import require, run
from lib.money_common import CONTROL, long_after_two_days


def check() -> str:
    with long_after_two_days(60 if CONTROL else 130) as cluster:
        options = ["--from", "2031-01-01", "--to", "2031-01-31", "--group-by", "advertiser,month"]
        done = cluster.cli("spend", *options, must_succeed=False)
        said = (done.stderr or done.stdout).strip().splitlines()
        figure = (
            f"the command for January's invoices exited {done.returncode} and said: {said[0 if done.stderr else -1]}"
        )
        require(done.returncode == 0 and "0.028" in done.stdout, figure)
        return figure


run(check)
