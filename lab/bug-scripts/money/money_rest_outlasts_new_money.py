"""A campaign that has run out bids again as soon as it is raised, and at midnight (M46, M30, M40).

Six campaigns buy screens that count as 30 impressions, at $0.06 each, until $0.04 of their $1 is left. Requests go on.
Then three are raised, and the day of the others ends. `--control` has $0.96, which leaves nothing. Needs libfaketime.
"""

import time

from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, environment, faketime, shift_to_midnight_in

LEAD_S, AFFORDED = 75, 16
MOST_S = {"raised": 2, "midnight": 7}  # The 5 s that are left of bug 82 are allowed.
NAMES = [f"{kind}-{number}" for kind in MOST_S for number in range(3)]


def check() -> str:
    midnight, shift = int(time.time()) + LEAD_S, shift_to_midnight_in(LEAD_S)
    with environment(faketime(f"+{shift}")), local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        budget = "0.96" if CONTROL else "1"
        cluster.create([campaign(name, budget, time_zone="Etc/GMT-6" if "raised" in name else "UTC") for name in NAMES])

        def wait_of(name: str) -> float:
            body, won = {"qty": {"multiplier": 30}}, 0
            while time.time() < midnight - 0.3:
                for bid in ask(cluster, bidder, request(name, body)):
                    deliver(cluster, bidder, bid, "2", "30")
                    won += 1
                time.sleep(0.05)
            require(won == AFFORDED, f"setup: {name} won {won} times")
            time.sleep(max(0.0, midnight - time.time()))
            if "raised" in name:
                cluster.api("PATCH", f"/v1/campaigns/{name}", {"daily_budget": "1000"})
            while not ask(cluster, bidder, request(name, body)) and time.time() < midnight + 40:
                time.sleep(0.05)
            return time.time() - midnight

        waits = dict(zip(NAMES, in_parallel(wait_of, NAMES)))
        figure = "first bids after " + ", ".join(f"{wait:.1f} s ({name})" for name, wait in waits.items())
        require(all(wait < MOST_S[name.partition("-")[0]] for name, wait in waits.items()), figure)
        return figure


run(check)
