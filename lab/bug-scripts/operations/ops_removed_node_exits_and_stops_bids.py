"""`ledger remove` must leave the fleet bidding, if it is accepted and the operator leaves the node running.

Of four members one is down, and a live follower is removed. Two of the three that remain are up. In the control all
four are up.
"""

import threading
import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=4)
        fleet.create(campaign("shoes"))
        fleet.bids("shoes", 200)
        name = fleet.members()["shards"][0]["leader"]
        leader = next(node for node in fleet.ledgers if node.name == name)
        leaving, down, _ = (node for node in fleet.ledgers if node is not leader)
        if not CONTROL:
            fleet.stop(down)
        time.sleep(5)

        bid_times, exit_times, done = [], [], threading.Event()

        def traffic() -> None:
            while not done.wait(0.02):
                if fleet.ask("shoes"):
                    bid_times.append(time.monotonic())
                if not exit_times and not leaving.is_running():
                    exit_times.append(time.monotonic())

        threading.Thread(target=traffic, daemon=True).start()
        time.sleep(4)
        began = time.monotonic()
        removal = fleet.operate("ledger", "remove", leaving.name, at=leader, must_succeed=False)
        removed = time.monotonic()
        time.sleep(12)
        done.set()
        times = [began, *(each for each in bid_times if each > began), time.monotonic()]
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        fate = (
            f"exited {leaving.process.poll()} by itself at {exit_times[0] - removed:+.1f} s" if exit_times else "ran on"
        )
        seen = (
            f"`ledger remove` exited {removal.returncode}, the node {fate}, and "
            f"the longest pause in bids was {gap:.2f} s"
        )
        print([line for line in fleet.log(leaving).splitlines() if "ERROR" in line][-1:])
        print(
            [
                line
                for line in fleet.client.call("GET", fleet.bidders[0].url + "/metrics").text.splitlines()
                if line.startswith("tamberlane_bidder_no_bids_total") and float(line.rpartition(" ")[2])
            ]
        )
        require(gap < 1, seen)
        return seen


run(check)
