"""A6, A29: no other write keeps a change of status out, also when it is the console's Resume. It needs chromedriver.

A tool patches one campaign's price a few times a second. With --control it patches another campaign.
"""

import itertools
import json
import socket
import subprocess
import threading
import time
import urllib.request
from typing import Any

from lib.admin_tools import CONTROL, call, leader_of, stored
from lib.check import Json, child, eventually, require, run
from lib.client import JSON
from lib.cluster import local_cluster
from lib.fixtures import campaign

TRIES = 3
OPTIONS = {"goog:chromeOptions": {"args": ["--headless=new", "--no-sandbox", "--disable-background-networking"]}}


def drive(url: str, body: Json, method: str = "POST") -> Any:
    with urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), JSON, method=method)) as answer:
        return json.load(answer)["value"]


def check() -> str:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    with child("chromedriver", f"--port={port}", stdout=subprocess.DEVNULL), local_cluster(regions=3) as cluster:
        cluster.create([campaign(name, status="paused") for name in ("sale", "other")])
        leader = leader_of(cluster)
        far = next(node for node in cluster.ledgers if node != leader)
        session = f"http://127.0.0.1:{port}/session"
        session += "/" + drive(session, {"capabilities": {"alwaysMatch": OPTIONS}})["sessionId"]
        done = threading.Event()

        def on_page(selector: str, expression: str) -> Any:
            script = f"return document.querySelector('{selector}')?.{expression}"
            return drive(f"{session}/execute/sync", {"script": script, "args": []})

        def reprice() -> None:
            for cents in itertools.takewhile(lambda _: not done.wait(0.02), itertools.cycle(range(10, 99))):
                name = "other" if CONTROL else "sale"
                call(cluster, leader, "PATCH", f"/v1/campaigns/{name}", {"bid_cpm": f"2.{cents}"})

        threading.Thread(target=reprice, daemon=True).start()
        refusals = []
        try:
            drive(f"{session}/url", {"url": f"{far.admin_url}/#token={cluster.settings['admin_token']}"})
            time.sleep(2)
            drive(f"{session}/url", {"url": f"{far.admin_url}/#/campaigns/sale"})
            for _ in range(TRIES):
                cluster.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
                # A page that was read before that pause must not undo it.
                drive(f"{session}/refresh", {})
                require(eventually(lambda: on_page("#pause", "textContent") == "Resume", 15), "setup: no Resume")
                require(eventually(lambda: not on_page("#pause", "disabled"), 15), "setup: Resume is disabled")
                on_page("#pause", "click()")
                time.sleep(4)
                if stored(cluster, "sale")["status"] != "active":
                    refusals.append(on_page("#outcome", "textContent"))
        finally:
            done.set()
            drive(session, {}, "DELETE")
        require(not refusals, f"Resume failed in {len(refusals)} of {TRIES} tries: {refusals[:1]}")
        return f"Resume worked in {TRIES} of {TRIES} tries"


run(check)
