"""The part of record_all_load.py that reads the macros in each ad, clicks it, and reports its conversions."""

import asyncio
from collections.abc import Coroutine
from typing import Any
from urllib.parse import quote

import record_load
from record_load import now
from record_rules import Json

MACROS = {
    "bid": "TAMBERLANE_BID_ID",
    "id": "TAMBERLANE_CLICK_ID",
    "buster": "TAMBERLANE_CACHEBUSTER",
    "again": "TAMBERLANE_CACHEBUSTER",
    "site": "TAMBERLANE_PROPERTY",
    "gdpr": "GDPR",
    "usp": "US_PRIVACY",
    "click": "TAMBERLANE_CLICK_URL",
    "prefix": "TAMBERLANE_CLICK_PREFIX",
}
DESTINATIONS = {"inside": "https://shop.acme.example/a?b=c", "outside": "https://acme.example.other.example/"}
DETAILS = ("creative", "hour", "creative,exchange", "hour,advertiser")


def ad(name: str, edition: int = 0) -> Json:
    markup = f"page={name}-{edition} " + " ".join(f"{key}=${{{macro}}}" for key, macro in MACROS.items())
    page = f"https://acme.example/{name}-{edition}?click=${{TAMBERLANE_CLICK_ID}}&bid=${{TAMBERLANE_BID_ID}}"
    return record_load.creative() | {"markup": markup, "click_url": page}


def changed(text: str, at: int) -> str:
    return text[:at] + ("A" if text[at] != "A" else "B") + text[at + 1 :]


class Events:
    def __init__(self, run: Any) -> None:
        self.run, self.rng = run, run.rng

    def jobs(self) -> list[Coroutine[Any, Any, None]]:
        return [self.move_page(), self.run.every(3, 10, self.read_details)]

    async def move_page(self) -> None:
        run = self.run
        while await run.rest(4, 12):
            answer = await run.admin(run.ledger(), "GET", "/v1/campaigns/m0", timeout=3)
            if answer.status == 200 and not answer.error:
                creative = answer.json()["creatives"][0] | ad("m0", run.tag())
                await run.edit("campaigns/m0", "PATCH", {"creatives": [creative]}, patient=True)

    async def read_details(self) -> None:
        by = self.rng.choice(DETAILS)
        await self.run.read("details", by, f"/v1/spend?group_by={by}&{self.run.days}", lines=True)

    def served(self, bid: Json, markup: str) -> None:
        """Puts what the ad shows into the bid's record, and has some viewers act on it."""
        shown, rng = dict(word.split("=", 1) for word in markup.split(" ")), self.rng
        bid["ad"] = {key: value for key, value in shown.items() if key not in ("click", "prefix")}
        if rng.random() < (0.6 if bid["cid"] == "m0" else 0.08):
            first = self.later()
            for _ in range(rng.choice([1, 1, 2, 3])):
                self.run.spawn(self.click(bid, shown, first + rng.choice([0, self.later()])))
        if rng.random() < 0.05:
            refs = [f"r{n}" for n in range(13)] if rng.random() < 0.06 else rng.sample([None, "a", "b"], 2)
            first = self.later()
            for ref in refs + rng.sample(refs, rng.choice([0, 1, 2])):
                self.run.spawn(self.convert(bid, shown["id"], ref, first + rng.choice([0, self.later()])))

    def later(self) -> float:
        """Some come after the bid's horizon, when the ledger no longer needs its win."""
        return self.rng.expovariate(0.5) if self.rng.random() < 0.7 else self.rng.uniform(0, 90)

    async def call(self, method: str, path: str, body: bytes = b"", headers: Json | None = None) -> tuple[str, Any]:
        run = self.run
        node = self.rng.choice(run.fleet.named("bidder"))
        wait = 0.02 if self.rng.random() < 0.05 else 10
        return node, await run.http.call(run.fleet.nodes[node]["bid_port"], method, path, body, headers, wait, "events")

    async def click(self, bid: Json, shown: Json, delay: float) -> None:
        await asyncio.sleep(delay)
        if now() > self.run.last_notice:
            return
        how = self.rng.choice(["plain"] * 4 + ["inside", "outside", "head", "prefetch", "changed"])
        url = shown["click"]
        if how in DESTINATIONS:
            url = shown["prefix"] + self.rng.choice([DESTINATIONS[how], quote(DESTINATIONS[how], safe="")])
        path = "/" + url.split("/", 3)[3]
        path = changed(path, 30) if how == "changed" else path
        headers = {"Sec-Purpose": "prefetch"} if how == "prefetch" else None
        node, answer = await self.call("HEAD" if how == "head" else "GET", path, headers=headers)
        self.run.note("click", bid=bid["id"], how=how, node=node, to=answer.headers.get("location"), **answer.times())

    async def convert(self, bid: Json, click_id: str, ref: str | None, delay: float) -> None:
        """Each call has a value of its own, so that a line shows which call made it."""
        run, rng = self.run, self.rng
        await asyncio.sleep(delay)
        how = rng.choice(["get"] * 8 + ["post"] * 4 + ["form"] * 4 + ["head", "negative", "changed"])
        path = "/conversion/" + (changed(click_id, 20) if how == "changed" else click_id)
        for _ in range(rng.choice([1, 6, 6])):
            if now() > run.last_notice:
                return
            value = f"{'-' * (how == 'negative')}{rng.randint(0, 99)}.{next(run.serial):09d}"
            terms = f"value={value}" + (f"&ref={ref}" if ref else "")
            if how == "form":
                form = {"Content-Type": "application/x-www-form-urlencoded"}
                node, answer = await self.call("POST", path, terms.encode(), form)
            else:
                node, answer = await self.call({"post": "POST", "head": "HEAD"}.get(how, "GET"), f"{path}?{terms}")
            run.note("conversion", bid=bid["id"], how=how, ref=ref, value=value, node=node, **answer.times())
            if answer.status == 204:
                run.recent = [bid["cid"]]
            if answer.status not in (0, 503):
                return
            await asyncio.sleep(rng.uniform(0.1, 3))

    async def tail(self) -> None:
        """Follows the events by their cursor, from node to node."""
        run, after = self.run, ""
        while True:
            last, node = not run.reading, run.ledger()
            answer = await run.admin(node, "GET", "/v1/events" + after, timeout=6)
            rows, whole = answer.lines() if answer.status == 200 else [], answer.status == 200 and not answer.error
            after = f"?after={rows[-1]['cursor']}" if rows else after
            lines = [[row[k] for k in ("campaign", "event", "bid_id", "value")] for row in rows]
            run.note("event-tail", node=node, whole=whole, rows=lines, **answer.times())
            if last and whole:
                return
            await asyncio.sleep(self.rng.uniform(0.2, 2))

    async def last_reads(self, node: str) -> None:
        await self.run.read("end-events", None, "/v1/events", node, lines=True)
        for by in DETAILS:
            await self.run.read("end-details", by, f"/v1/spend?group_by={by}&{self.run.days}", node, lines=True)
