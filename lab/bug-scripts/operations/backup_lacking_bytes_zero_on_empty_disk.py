"""`tamberlane_ledger_lacking_bytes` is 0 on a disk that has nothing yet, so the documented rebuild loses the ledger.

Three ledger nodes have 200 acknowledged wins and 3 MB of campaigns, which take 15 s to cross their links. Each disk in
turn is emptied and its node started, and the next is taken only when that node shows the metric, at 0, as
docs/ledger.md and the changelog say. With --control the operator also waits for `/readyz`.
"""

import os
import re

from lib.check import eventually, require, run
from lib.fixtures import banner, campaign
from lib.fleet import CONTROL
from lib.ledger import ledger
from lib.ops_common import win_log_bytes


def check() -> str:
    with ledger(3) as made:
        fleet = made.fleet
        ad = lambda: banner(markup=f'<a href="https://acme.example">{os.urandom(2500).hex()}</a>')
        fleet.create(*(campaign(f"other-{number}", creatives=[ad()]) for number in range(600)))
        require(made.bill(fleet.bids("sale", 200)) == 200, "set-up: not every win was acknowledged")
        full = max(win_log_bytes(fleet, node, 0) for node in fleet.ledgers)

        def is_done(node) -> bool:
            metrics = fleet.client.call("GET", node.url + "/metrics").text
            lacking = re.findall(r"^tamberlane_ledger_lacking_bytes\S* (\S+)$", metrics, re.MULTILINE)
            return lacking and all(float(each) == 0 for each in lacking) and (not CONTROL or fleet.is_ready(node))

        had = []
        made.relay.rates.update({(node.name, "raft_port"): 200_000 for node in fleet.ledgers})
        for node in fleet.ledgers:
            fleet.stop(node)
            fleet.wipe(node)
            fleet.launch(node)
            if not eventually(lambda: is_done(node), 90):
                require(
                    False, f"{node.name} was not refilled in 90 s; the earlier ones had {had} of {full} bytes at a 0"
                )
            had.append(win_log_bytes(fleet, node, 0))
            state = fleet.client.call("GET", node.url + "/readyz").text.strip()
            made.say(f"{node.name} lacks 0 bytes, and has {had[-1]} of {full} bytes of wins: {state}")

        made.relay.rates.clear()
        is_up = eventually(lambda: all(map(fleet.is_ready, fleet.ledgers)), 20, 0.5)
        left = max(win_log_bytes(fleet, node, 0) for node in fleet.ledgers)
        seen = f"at a 0 the three nodes had {had} of {full} bytes of wins"
        require(
            is_up, f"{seen}; the ledger is down, and the fullest disk has {left} bytes of the 200 acknowledged wins"
        )
        missing = [made.missing_wins(node) for node in fleet.ledgers]
        require(missing == [0] * 3, f"{seen}; the nodes lack {missing} of 200 acknowledged wins")
        return f"{seen}, and all 200 wins are kept"


run(check)
