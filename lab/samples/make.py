#!/usr/bin/env -S python3 -B
"""Makes a release's samples for ReleasedLogTest and ReleasedDataTest, with that release's own build.

Run it from the root of this checkout, with a built checkout of the release. It takes about seven minutes, and needs
libfaketime. Then name the commit in both tests. When a release can store something new, add that to `story` first.
"""

import json
import os
import re
import sys
import tempfile
import time
import zipfile
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "bug-scripts"))

from lib.check import command, eventually, in_parallel, require, run  # noqa: E402
from lib.client import path_and_query  # noqa: E402
from lib.fixtures import banner, campaign  # noqa: E402
from lib.clocks import shifted_clock  # noqa: E402
from lib.users import TEXT, Shop, capped, new_id, shop, targeting  # noqa: E402

LOGS = "product/books/src/test/resources/books/logs-of-{}.zip"
DATA = "product/ledger/src/test/resources/org/tamberlane/ledger/written-by-{}.zip"
SAMPLE_LOGS = "lab/simulator/src/test/java/org/tamberlane/simulator/scenario/SampleLogs.java"

# So far ahead that the sample's days never age out of the history. The story passes this midnight, which ends a month.
MIDNIGHT = datetime(2098, 1, 1, tzinfo=UTC).timestamp()
LEAD_S = 120
DAYS = "&from=2097-12-27&to=2098-01-03"
KEY = {"key_files": ["secrets/exchange"]}
SYNC_URL = "https://match.example/set?uid=${TAMBERLANE_USER_ID}"
EXCHANGES = [
    {"name": "default", "eid_sources": ["ids.example"], "sync_url": SYNC_URL} | KEY,
    {"name": "euro", "currency": "EUR"} | KEY,
    {"name": "slow", "billing_window": "4h"} | KEY,
]
AUDIENCES = [f"audiences/{name}" for name in ("buyers", "later", "visitors", "leads")]
OBJECTS = ["advertisers/acme", "orders/spring", *AUDIENCES, "models/shade", "rates", "bidding"]
MEASURED = banner(
    markup='<a href="${TAMBERLANE_CLICK_URL}" id="${TAMBERLANE_CLICK_ID}">Buy</a>',
    click_url="https://acme.example/sale",
    click_domains=["server.example"],
)
SCREEN = {"imp": {"qty": {"multiplier": 40}}}


def make_logs(release: Path, target: str) -> None:
    java = Path(command("bin/find-jdk").stdout.strip(), "bin")
    jars = f"{release}/cli/target/lib/*"
    with tempfile.TemporaryDirectory() as classes:
        command(java / "javac", "-proc:none", "-cp", jars, "-d", classes, SAMPLE_LOGS)
        main = "org.tamberlane.simulator.scenario.SampleLogs"
        print(command(java / "java", "-cp", f"{classes}:{jars}", main, target, seconds=1800).stdout)


def make_data(release: Path, target: str) -> None:
    with shop() as users:
        fleet = users.fleet
        ahead_s = int(MIDNIGHT - LEAD_S - time.time())
        os.environ.update(shifted_clock(ahead_s))  # for the commands too, which make certificates
        users.lay_out(ledgers=3, release=release, shards=2, exchanges=EXCHANGES, win_window="10s", horizon="40s")
        for node, entry in zip(fleet.ledgers, fleet.settings["ledgers"]):
            node.name = entry["name"] = f"us-{node.name}"
        fleet.save()
        # With this machine's own, the sample's time would run on wherever it is opened before the next boot.
        (fleet.dir / "boot_id").write_text(new_id())
        os.environ["JAVA_TOOL_OPTIONS"] = f"-Dtamberlane.boot-id-file={fleet.dir}/boot_id"
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        story(users, MIDNIGHT - ahead_s)

        with zipfile.ZipFile(target, "w", zipfile.ZIP_DEFLATED) as archive:
            for report in "campaigns", "spend", "wins", "events", "budget-changes":
                path = f"/v1/{report}?format=jsonl" + ("" if report == "campaigns" else DAYS)
                archive.writestr(f"{report}.jsonl", fleet.api("GET", path).body)
            shown = {f"/v1/{name}": fleet.api("GET", f"/v1/{name}").json() for name in OBJECTS}
            shown["/v1/ledger/members"] = {"leader_region": fleet.members()["leader_region"]}
            archive.writestr("objects.json", json.dumps(shown))
            archive.write(fleet.backup(), "ledger.backup")
            fleet.kill(*fleet.nodes)
            for node in fleet.ledgers:
                for file in sorted(fleet.data(node).rglob("*")):
                    if file.is_file() and not file.name.endswith("lock"):
                        archive.write(file, file.relative_to(fleet.dir))


def story(users: Shop, midnight: float) -> None:
    """Each ledger node restarts on the way, and the end is only in the log."""
    fleet = users.fleet
    region = fleet.settings["regions"][0]["name"]

    def win(name: str, count: int = 4, price: str | None = None, **request) -> list:
        bids = fleet.bids(name, count, **request)
        require(fleet.bill(bids, price=price) == {204: count}, f"the wins of {name} were not all acknowledged")
        return bids

    def click_and_convert() -> None:
        for bid in win("measured", 2):
            address, click_id = re.findall('"(.*?)"', bid.fields["adm"])
            require(fleet.notify(path_and_query(address)) == 302, "a click was not redirected")
            for terms in "", "?ref=order-1&value=19.99":
                require(eventually(lambda: fleet.notify(f"/conversion/{click_id}{terms}") == 204, 20), "no conversion")

    def add_members() -> None:
        """Three by a call, and a browser that is synced, calls the pixel and is then shown an ad."""
        fleet.api("POST", "/v1/audiences/leads/members", "\n".join([lead, new_id(), new_id()]).encode(), TEXT)
        bidder = fleet.bidders[0].bid_address
        sync = fleet.client.call("GET", f"{bidder}/sync/default?gdpr=0")
        require(sync.status == 302, str(sync))
        cookie = {"Cookie": sync.headers["set-cookie"].partition(";")[0]}
        pixel = path_and_query(users.audience("visitors")["pixel_url"])
        require(fleet.client.call("GET", f"{bidder}{pixel}?gdpr=0", headers=cookie).status == 204, "no pixel was taken")
        users.win("retargeted", {"user": {"buyeruid": sync.headers["location"].partition("uid=")[2]}})

    def win_everywhere() -> None:
        click_and_convert()
        add_members()
        for name in "a", "b", "joiner", "late-joiner", "shaded", "tokyo", "moved":
            win(name)
        win("a", exchange="euro")
        for _ in range(3):
            users.win("capped", new_id())
        users.win("capped", {"user": {"eids": [{"source": "ids.example", "uids": [{"id": new_id()}, {"id": "AB"}]}]}})
        fleet.bill(win("b", 2, price="0")[:1])
        fleet.bill(win("b", 2, price="${AUCTION_PRICE}")[:1], price="1.50")
        win("tokyo", 1, price="3.00")
        for bid in win("tokyo", 2, **SCREEN)[:1] + fleet.bids("tokyo", 1, exchange="euro", **SCREEN):
            require(fleet.notify(bid.notice().replace("${AUCTION_MULTIPLIER}", "25")) == 204, "no multiplier was taken")

    def restart(node) -> None:
        fleet.stop(node)
        fleet.start(node)

    def patch(path: str, **fields) -> None:
        fleet.api("PATCH", f"/v1/{path}", fields, {"Idempotency-Key": new_id()})

    def put_model(name: str) -> None:
        fleet.api(
            "PUT", f"/v1/models/{name}?default=0.8", b"property,factor\nb.example,0.5\n", {"Content-Type": "text/csv"}
        )

    buyers, lead = [new_id() for _ in range(3)], new_id()
    approved = banner(exchanges={"default": {"status": "approved"}})
    fleet.api("PUT", "/v1/advertisers/acme", {"total_budget": "80000"})
    fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "name": "Frühling", "daily_budget": "500"})
    fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08", "GBP": "1.27"}})
    put_model("shade")
    put_model("unused")
    users.upload("buyers", buyers)
    users.upload("dropped", buyers)
    for name in "visitors", "leads", "dropped-live":
        fleet.api("PUT", f"/v1/audiences/{name}", {"advertiser": "acme", "member_ttl": "7d"})
    fleet.api("POST", "/v1/audiences/dropped-live/members", lead.encode(), TEXT)
    fleet.create(
        campaign("a", time_zone="UTC", order="spring", labels=["q1"], fee_percent="15") | {"name": "First"},
        campaign("b", time_zone="UTC", order="spring", total_budget="700", fee_percent="7.25", fee_cpm="0.75"),
        targeting("retargeted", "visitors") | {"time_zone": "UTC"},
        capped("capped", 50, time_zone="UTC"),
        campaign("shaded", time_zone="UTC", bid_model="shade"),
        campaign("tokyo", time_zone="Asia/Tokyo", advertiser="other", fee_cpm="0.1234"),
        campaign("approved", time_zone="UTC", creatives=[approved]) | {"name": "e\u0301" * 200},
        campaign("measured", time_zone="UTC", creatives=[MEASURED]),
        *(campaign(name, time_zone="UTC") for name in ("joiner", "late-joiner", "moved", "deleted")),
    )
    win_everywhere()
    late, too_late = fleet.bids("b", 2)
    patch("campaigns/joiner", order="spring")
    time.sleep(32)
    fleet.bill([late])
    restart(fleet.ledgers[0])
    require(time.time() < midnight, "the machine was too slow to bid before midnight")

    time.sleep(midnight + 2 - time.time())
    win_everywhere()
    require(fleet.bill([too_late]) == {410: 1}, "a win past the horizon was not refused")
    patch("campaigns/moved", time_zone="America/New_York")
    patch("campaigns/approved", creatives=[approved | {"secure": False}])
    patch("campaigns/deleted", status="archived")
    fleet.operate("bidding", "stop")
    fleet.operate("bidding", "start")
    users.erase(buyers[0])
    fleet.api("DELETE", "/v1/models/unused")
    fleet.api("DELETE", "/v1/audiences/dropped")
    fleet.api("DELETE", "/v1/audiences/dropped-live")
    fleet.operate("ledger", "lead", region)
    restart(fleet.ledgers[1])

    def is_final() -> bool:
        return fleet.api("GET", "/v1/campaigns/b/spend?day=2097-12-31").json()["final"]

    require(eventually(is_final, 180, 1), "the first day did not become final")
    deleted = eventually(lambda: fleet.admin("DELETE", "/v1/campaigns/deleted").status == 204, 60, 1)
    require(deleted, "an archived campaign was not deleted")
    win("b", exchange="slow")
    fleet.bids("b", 2, exchange="slow")
    restart(fleet.ledgers[2])

    patch("campaigns/late-joiner", order="spring")
    patch("campaigns/a", daily_budget="900", fee_percent="20")
    fleet.api("PUT", "/v1/audiences/leads", {"advertiser": "acme", "member_ttl": "14d"})
    patch("orders/spring", daily_budget="400")
    fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.09", "JPY": "0.0067"}})
    users.upload("later", [new_id()])
    users.erase(buyers[1])
    fleet.operate("bidding", "stop", "--exchange", "slow")
    win_everywhere()
    fleet.operate("bidding", "drain", "--region", region)
    users.erase(lead)


def make() -> str:
    require(len(sys.argv) == 2, f"usage: {sys.argv[0]} BUILT_CHECKOUT")
    release = Path(sys.argv[1]).resolve()
    commit = command("git", "rev-parse", "--short=8", "HEAD", cwd=release).stdout.strip()
    samples = {make_logs: LOGS.format(commit), make_data: DATA.format(commit)}
    for maker, target in samples.items():
        if not Path(target).exists():
            with tempfile.TemporaryDirectory() as scratch:
                maker(release, f"{scratch}/sample.zip")
                Path(target).write_bytes(Path(scratch, "sample.zip").read_bytes())
    return f"the samples of {commit} are " + " and ".join(samples.values())


run(make)
