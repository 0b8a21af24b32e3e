"""Four small answers that differ from the manual. With --control each part takes a near case that is right."""

import gzip
import json
import time

from lib.check import require, run, run_parts
from lib.fixtures import campaign
from lib.users import CONTROL, shop


def check() -> str:
    with shop() as s:
        fleet = s.fleet
        s.found(auction_log={"dir": str(fleet.dir / "log")})

        def funnel() -> None:
            """T17: a budget that is under one bid is not spent."""
            fleet.create(campaign("tiny", **{"daily_budget" if CONTROL else "total_budget": "0.001"}))
            time.sleep(2)
            summary = fleet.api("GET", "/v1/campaigns/tiny/funnel").json()["summary"]
            require("is spent" not in summary, f"nothing is charged, and the funnel says {summary!r}")

        def changes() -> None:
            """docs/finance.md: there is a line for each field that an edit changed."""
            fleet.create(campaign("new", cpm="3"))
            if CONTROL:
                fleet.api("PATCH", "/v1/campaigns/new", {"bid_cpm": "4"})
            lines = fleet.api("GET", "/v1/changes?campaign=new&field=bid_cpm").text
            require(lines, "no line has a new campaign's bid_cpm")

        def repeat() -> None:
            """A12: a write that changes nothing succeeds under any version."""
            path = "/v1/campaigns/same" if CONTROL else "/v1/audiences/same"
            old = campaign("same") if CONTROL else {"advertiser": "acme", "member_ttl": "1d"}
            new = old | ({"bid_cpm": "1"} if CONTROL else {"member_ttl": "2d"})
            version = {"If-Match": fleet.api("PUT", path, old).headers["etag"]}
            answers = [fleet.admin("PUT", path, new, version).status for _ in range(2)]
            require(answers == [200, 200], f"a PUT and its repeat got {answers}")

        def auction_log() -> None:
            """N5: every line has `exchange`."""
            (bidder,) = fleet.bidders
            fleet.create(campaign("logged"))
            bids = fleet.bids("logged", 1, exchange="final-losses")
            fleet.stop(bidder)
            if not CONTROL:
                fleet.settings["exchanges"].pop()
                fleet.save()
            fleet.start(bidder)
            require(fleet.bill(bids) == {204: 1}, "set-up: the win was not taken")
            fleet.stop(bidder)
            lines = [json.loads(line) for file in fleet.dir.glob("log/*/*.jsonl.gz") for line in gzip.open(file)]
            (win,) = (line for line in lines if line["event"] == "win")
            require("exchange" in win, "the win of an exchange that has left has no exchange")

        return run_parts({part.__name__: part for part in (funnel, changes, repeat, auction_log)})


run(check)
