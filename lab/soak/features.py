"""Turns every feature on, and keeps using those that the load generator does not."""

import json
import random
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit

from rig import Mishap, Rig

BOTH: dict[str, Any] = {"network_allowance": "10ms", "states_gdpr": True}
EXCHANGES: list[dict[str, Any]] = [
    {"name": "default", **BOTH, "sync_url": "https://match.example/set?uid=${TAMBERLANE_USER_ID}"},
    {"name": "final-losses", **BOTH, "final_losses": True, "currency": "EUR"},
]
EURO = "1.08"
USERS = 5_000
WORKLOAD = {
    "campaigns": 2_000,
    "bid_on_everything": True,
    "win_share": 0.4,
    "max_notice_delay_seconds": 5,
    "never_retried_share": 0.3,
    "fee_share": 0.3,
    "group_budget_share": 0.8,
    "overdue_share": 0.005,
    "overdue_seconds": 40,
    "long_window_share": 0.05,
    "long_window_seconds": 55,
    "click_share": 0.1,
    "users": USERS,
}
# The audit looks for gaps in these. There is one in each shard.
SENTINELS = {"sentinel-0": "160x600", "sentinel-1": "300x600"}
PROBES = 40
EDITED = 20
JSON_LINES = "application/x-ndjson"
MACROS = "${TAMBERLANE_CACHEBUSTER} ${TAMBERLANE_BID_ID} ${TAMBERLANE_PROPERTY} ${GDPR} ${US_PRIVACY}"


def campaign(name: str, size: str, cpm: int, **more: Any) -> dict[str, Any]:
    creative = {"id": "c", "type": "banner", "sizes": [size], "markup": f"<p>{MACROS}</p>", "domain": "soak.example"}
    terms = {"advertiser": "soak", "daily_budget": "1000000", "bid_cpm": cpm, "pacing": "asap"}
    return {"id": name, **terms, "creatives": [creative], **more}


def for_audience(audience: str, cpm: int, **more: Any) -> dict[str, Any]:
    """It is paced, or the audit, which knows no audiences, would take the users that it passes over for gaps."""
    return campaign(f"for-{audience}", "300x250", cpm, pacing="even", targeting={"audiences": [audience]}, **more)


class Features:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig = rig
        self.dice = random.Random(seed)
        self.probes_cut = 0
        self.drafts: list[str] = []
        self.cursors: dict[str, str] = {}

    def turn_on(self) -> None:
        """The workload's campaigns must be loaded."""
        loaded = [json.loads(line) for line in (self.rig.out / "loading/campaigns.jsonl").read_text().splitlines()]
        self.ids = [each["id"] for each in loaded]
        self.sites = sorted({site for each in loaded for site in each.get("targeting", {}).get("properties", [])})
        self.set_rates()
        self.import_model()
        self.upload_audience()
        live = self.rig.admin("PUT", "audiences/visitors", {"advertiser": "soak", "member_ttl": "2m"})[0]
        self.pixel = urlsplit(json.loads(live)["pixel_url"]).path
        # Untargeted campaigns stay plain, so that every request should get a bid.
        self.bulk("PATCH", [{"id": each["id"], **self.settings()} for each in loaded if each.get("targeting")])
        self.rig.admin("PUT", "advertisers/retargeter", {"frequency_caps": [{"impressions": 5, "per": "5m"}]})
        self.bulk(
            "POST",
            [campaign(name, size, 30) for name, size in SENTINELS.items()]
            + [campaign(f"probe-{number}", "320x50", 20) for number in range(PROBES)]
            + [campaign(f"edited-{number}", "728x90", 20) for number in range(EDITED)]
            + [for_audience("buyers", 21, advertiser="retargeter"), for_audience("visitors", 22)],
        )

    def settings(self) -> dict[str, Any]:
        prices: list[dict[str, Any]] = [
            {"bid_strategy": "lowest_cost"},
            {"bid_model": "sites"},
            {"bid_modifiers": [{"targeting": {"countries": ["USA", "DEU"]}, "factor": "0.8"}]},
        ]
        priced = self.some(prices)
        caps = [{"impressions": self.dice.randint(1, 3), "per": "2m"}]
        targeting = self.some([{"blocked_audiences": ["buyers"]}])
        if priced:
            # The audit can judge a bid in euros only at bid_cpm.
            targeting["exchanges"] = ["default"]
        return {**priced, **self.some([{"pacing": "even"}, {"frequency_caps": caps}]), "targeting": targeting}

    def some(self, choices: list[dict[str, Any]]) -> dict[str, Any]:
        return {name: value for choice in choices if self.dice.random() < 0.3 for name, value in choice.items()}

    def bulk(self, method: str, rows: list[dict[str, Any]]) -> None:
        self.rig.admin(method, "campaigns", "".join(json.dumps(row) + "\n" for row in rows), JSON_LINES)

    def chores(self) -> dict[Callable[[], None], float]:
        """Each has a thread, which waits this many seconds between turns."""
        return {
            self.browse: 0.2,
            self.erase: 2,
            self.edit: 3,
            self.add_members: 5,
            self.read_reports: 10,
            self.replace_draft: 10,
            self.cut_probe: 15,
            self.import_campaigns: 45,
            self.upload_audience: 50,
            self.import_model: 55,
            self.set_rates: 60,
            self.back_up: 170,
        }

    def browse(self) -> None:
        bidder = self.dice.choice(self.rig.nodes("bidder"))
        cookie = f"tamberlane_id={self.dice.getrandbits(128):032x}"
        for path, expected in ((self.pixel, 204), ("/sync/default", 302)):
            status = self.rig.call(f"{bidder.bid_url}{path}?gdpr=0", Cookie=cookie)[0]
            if status not in (0, 503, expected):
                raise Mishap(f"{path} got {status} from {bidder.name}")

    def members(self, users: int, guests: int) -> str:
        """No request names a guest."""
        ids = [f"user-{number}" for number in self.dice.sample(range(USERS), users)]
        return "\n".join(ids + [f"guest-{number}" for number in self.dice.sample(range(100_000), guests)])

    def upload_audience(self) -> None:
        self.rig.admin("PUT", "audiences/buyers/members?ttl=30m", self.members(500, 20_000), "text/plain")

    def add_members(self) -> None:
        self.rig.admin("POST", "audiences/visitors/members", self.members(20, 200), "text/plain")

    def erase(self) -> None:
        """An erasure ends a user's counts, of which the audit can't be told."""
        self.rig.admin("DELETE", f"users/guest-{self.dice.randrange(100_000)}")

    def import_model(self) -> None:
        """Only the rows that no request has differ from the last."""
        rows = [f"{site},0.9" for site in sorted({site.removeprefix("www.") for site in self.sites})]
        rows += [f"rare-{number}.example,0.5" for number in self.dice.sample(range(10**6), 20_000)]
        self.rig.admin("PUT", "models/sites?default=0.8", "\n".join(["property,factor", *rows]), "text/csv")

    def set_rates(self) -> None:
        self.rig.admin("PUT", "rates", {"rates": {"EUR": EURO}})

    def edit(self) -> None:
        name = f"edited-{self.dice.randrange(EDITED)}"
        budget = self.dice.choice(["0.01", "1000000"])
        first_sent = time.time()
        last_sent = self.rig.admin("PATCH", f"campaigns/{name}", {"daily_budget": budget})[1]
        # An attempt that got no answer may have raised the budget, and promises no cut.
        sent = last_sent if budget == "0.01" else first_sent
        self.rig.note("edit", text=f"{name}={budget}@{sent:.6f}..{time.time():.6f}")

    def cut_probe(self) -> None:
        if self.probes_cut < PROBES - 1:
            self.probes_cut += 1
            self.outlast_a_fault("cut", f"probe-{self.probes_cut}", "--record", str(self.rig.record), "--watch", "130s")

    def import_campaigns(self) -> None:
        self.bulk("PATCH", [{"id": name, "name": f"Import {self.dice.random():.6f}"} for name in self.ids])

    def replace_draft(self) -> None:
        name = f"draft-{time.time_ns()}"
        draft = campaign(name, "300x250", 1, targeting={"properties": ["nowhere.example"]})
        self.rig.admin("PUT", f"campaigns/{name}", draft)
        self.drafts.append(name)
        if len(self.drafts) > 3:
            self.rig.admin("PATCH", f"campaigns/{self.drafts.pop(0)}", {"status": "archived"})

    def read_reports(self) -> None:
        name = self.dice.choice(self.ids)
        reports = ["spend", "spend?group_by=advertiser&format=csv", "campaigns?format=csv", "nodes", "traffic"]
        for path in [*reports, "audiences", f"campaigns/{name}/funnel", f"changes?campaign={name}"]:
            self.rig.admin("GET", path)
        for log in ("wins", "events"):
            lines = self.rig.admin("GET", log + self.cursors.get(log, ""))[0].splitlines()
            if lines:
                self.cursors[log] = f"?after={json.loads(lines[-1])['cursor']}"

    def back_up(self) -> None:
        folder = self.rig.out / "backups"
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        self.outlast_a_fault("ledger", "backup", str(folder))

    def outlast_a_fault(self, *command: str) -> None:
        """A command fails if the node that it asks is struck, so it has three tries."""
        for _ in range(2):
            with suppress(Mishap):
                self.rig.run(*command)
                return
            time.sleep(20)
        self.rig.run(*command)
