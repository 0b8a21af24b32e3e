"""A month whose days have begun to expire is shown whole or is refused, and never gives a short total (F6, F8).

An advertiser spends $0.014 on each of 10 and 11 January. The reports for 5 to 11 January are asked for 93 days after
the first, when only that one has expired. With --control they are asked for after 60 days. It needs libfaketime.
"""

import json
from decimal import Decimal

from lib.check import require, run
from lib.money_common import CONTROL, long_after_two_days

SPENT = Decimal("0.028")


def check() -> str:
    with long_after_two_days(60 if CONTROL else 93) as cluster:
        short = []
        for grouping in ("advertiser,month", "order,month", "exchange,month", "month"):
            call = cluster.admin("GET", f"/v1/spend?from=2031-01-05&to=2031-01-11&group_by={grouping}")
            if call.status in (400, 410) and not CONTROL:
                continue
            require(call.status == 200, f"set-up: {call}")
            lines = [json.loads(line) for line in call.body.splitlines() if line.strip()]
            charged = sum(Decimal(line["charged"]) for line in lines)
            if charged != SPENT:
                short.append(f"{grouping} ${charged}" + (", final" if all(line["final"] for line in lines) else ""))
        figure = f"{len(short)} of 4 reports got 200 and less than the ${SPENT} that was charged: {'; '.join(short)}"
        require(not short, figure)
        return figure


run(check)
