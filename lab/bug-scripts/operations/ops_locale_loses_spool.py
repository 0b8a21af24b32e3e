"""A restarted bidder forwards every spooled win, whatever the machine's language (R19, M19).

The bidder runs with LANG=ar_EG.UTF-8, which is built here with localedef. While its broker is down it spools more wins
than it keeps in memory, is restarted, and spools some more. With --control the language is en_US.
"""

import json
import socket
import time

from lib.check import command, eventually, in_parallel, require, run
from lib.client import JSON
from lib.exchange import bids_in
from lib.fixtures import campaign, request
from lib.fleet import CONTROL, Fleet, fleet_folder

LOCALE = "en_US" if CONTROL else "ar_EG"
BEFORE, AFTER = 220_000, 40_000
PIPELINE = 50
SLOTS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(20)]


def get_notices(fleet: Fleet, count: int) -> list[str]:
    notices: list[str] = []
    deadline = time.monotonic() + 120
    while len(notices) < count and time.monotonic() < deadline:
        body = json.dumps(request("shoes") | {"imp": SLOTS}).encode()
        url = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}"
        notices += [bid.notice() for bid in bids_in(fleet.client.call("POST", url, body, JSON))]
    require(len(notices) >= count, f"only {len(notices)} bids were made")
    return notices[:count]


def spool(fleet: Fleet, notices: list[str]) -> None:
    def send(first: int) -> int:
        part = notices[first : first + PIPELINE]
        with socket.create_connection(("127.0.0.1", fleet.bidders[0].ports["bid_port"]), timeout=60) as link:
            link.sendall("".join(f"GET {notice} HTTP/1.1\r\nHost: bidder\r\n\r\n" for notice in part).encode())
            answers = b""
            while answers.count(b"try again") < len(part) and (more := link.recv(65536)):
                answers += more
        return answers.count(b"not yet saved")

    saved = sum(in_parallel(send, range(0, len(notices), PIPELINE), threads=800))
    require(saved == len(notices), f"only {saved} of {len(notices)} wins were spooled")


def check() -> str:
    with fleet_folder() as fleet:
        command("localedef", "-i", LOCALE, "-f", "UTF-8", fleet.dir / f"{LOCALE}.UTF-8")
        fleet.lay_out(ledgers=1)
        bidder = fleet.bidders[0]
        bidder.env = {"LOCPATH": str(fleet.dir), "LC_ALL": f"{LOCALE}.UTF-8"}
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        notices = get_notices(fleet, BEFORE + AFTER)

        fleet.kill(*fleet.brokers)
        spool(fleet, notices[:BEFORE])
        fleet.stop(bidder)
        fleet.launch(bidder)
        require(eventually(lambda: fleet.client.call("GET", bidder.url + "/healthz").status == 200, 60), "no start")
        time.sleep(5)
        spool(fleet, notices[BEFORE:])

        fleet.start(*fleet.brokers)
        emptied = eventually(lambda: fleet.metric(bidder, "tamberlane_bidder_spool_bytes") == 0, 120)
        require(emptied, "the spool did not empty")
        found, gone = fleet.spend("shoes")["wins"], fleet.log(bidder).count("has gone before its wins")
        require(
            found == len(notices),
            f"the spool is empty, {found} of {len(notices)} spooled wins are on record, and {gone} files are missing",
        )
        return f"all {found} spooled wins are on record"


run(check)
