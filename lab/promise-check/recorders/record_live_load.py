"""The part of record_all_load.py with browsers, cookie sync, pixels, live audiences and their erasures."""

import asyncio
import re
from collections.abc import Coroutine
from typing import Any

from record_load import now

SYNC_URL = "https://match.example/set?uid=${TAMBERLANE_USER_ID}&gdpr=${GDPR}"
# Campaign viN targets the Nth audience, and vbN blocks it. The last has no pixel, and its `member_ttl` changes.
TTLS = {"brief": 20, "lasting": 3600, "moving": 40}
FORBIDDING = [("gdpr=1", {}), ("us_privacy=1YYN", {}), ("gdpr=0", {"Sec-GPC": "1"}), ("gdpr=0", {"DNT": "1"})]


class LiveAudiences:
    def __init__(self, run: Any) -> None:
        self.run, self.rng = run, run.rng
        self.pixels: dict[str, str] = {}
        self.users: list[str] = []
        self.touched: list[tuple[str, str]] = []

    async def prepare(self) -> None:
        for name, ttl in TTLS.items():
            await self.set_ttl(name, ttl)
        while not self.users:
            await self.visit()

    def jobs(self) -> list[Coroutine[Any, Any, None]]:
        """Each call is made beside the others, so that a frozen node holds none back."""

        async def often(gap: float, job: Any) -> None:
            while await self.run.rest(0, 2 * gap):
                self.run.spawn(job())

        gaps = [(0.3, self.visit), (0.8, self.add), (1.2, self.erase), (0.03, self.ask), (1, self.look)]
        move = lambda: self.set_ttl("moving", self.rng.choice([10, 20, 40]))
        return [often(*each) for each in gaps] + [self.run.every(8, 25, move)]

    def someone(self) -> str:
        return self.rng.choice(self.users[-30:] if self.rng.random() < 0.6 else self.users)

    async def set_ttl(self, name: str, ttl: int) -> None:
        run, began = self.run, now()
        body, key = {"advertiser": "acme", "member_ttl": f"{ttl}s"}, {"Idempotency-Key": f"k{next(run.serial)}"}
        while (answer := await run.admin(run.ledger(), "PUT", f"/v1/audiences/{name}", body, key, 3)).status != 200:
            await asyncio.sleep(0.3)
        self.pixels.setdefault(name, "/" + answer.json()["pixel_url"].split("/", 3)[3] if not answer.error else "")
        run.note("ttl", c=name, ttl=ttl, t0=began, t1=answer.t1)

    async def visit(self) -> None:
        """A new or a known browser calls a pixel or a sync, with signals that allow an id or forbid it."""
        run, rng = self.run, self.rng
        cookie = self.someone() if self.users and rng.random() < 0.6 else None
        audience, node = rng.choice([None, "brief", "lasting"]), rng.choice(run.fleet.named("bidder"))
        how = rng.choice(["allowed"] * 6 + ["forbidden"] * 2 + ["changed"] * bool(audience))
        signals, headers = rng.choice(FORBIDDING) if how == "forbidden" else ("gdpr=0", {})
        path = f"{self.pixels[audience] if audience else '/sync/euro'}?{signals}" + "&gdrp=1" * (how == "changed")
        headers = headers | ({"Cookie": f"other=1; tamberlane_id={cookie}"} if cookie else {})
        port = run.fleet.nodes[node]["bid_port"]
        answer = await run.http.call(port, "GET", path, b"", headers, 10, "events")
        given = answer.headers.get("set-cookie")
        user = cookie or next(iter(re.findall(r"tamberlane_id=(\w+)", given or "")), None)
        if audience and user and not cookie and answer.headers.get("location") == f"?{signals}&again=1":
            headers = headers | {"Cookie": f"tamberlane_id={user}"}
            answer = await run.http.call(port, "GET", f"{path}&again=1", b"", headers, 10, "events")
        facts = {"cookie": cookie, "given": given, "user": user, "to": answer.headers.get("location")}
        run.note("visit", c=audience, how=how, node=node, **facts, **answer.times())
        self.users += [user] * bool(user and not cookie)
        self.touched += [(audience, user)] * bool(audience and user)

    async def add(self) -> None:
        """With a key it is sent until it is answered, and at times once more, after one of its users is erased."""
        run, rng = self.run, self.rng
        op, name, users = next(run.serial), rng.choice(list(TTLS)), sorted({self.someone() for _ in range(3)})
        key = {"Idempotency-Key": f"k{op}"} if rng.random() < 0.7 else {}

        async def attempt() -> bool:
            node, body, headers = run.ledger(), "\n".join(users).encode(), {"Content-Type": "text/plain"} | key
            answer = await run.admin(node, "POST", f"/v1/audiences/{name}/members", body, headers, rng.choice([1, 12]))
            run.note("add", op=op, c=name, users=users, keyed=bool(key), node=node, **answer.times())
            return answer.status == 200

        self.touched += [(name, user) for user in users]
        while not await attempt() and key and run.editing:
            await asyncio.sleep(0.5)
        if key and rng.random() < 0.25:
            await run.erase(users[0])
            await attempt()

    async def erase(self) -> None:
        await self.run.erase(self.someone())

    async def ask(self) -> None:
        run, rng = self.run, self.rng
        name, user = rng.choice(list(TTLS)), self.someone()
        if self.touched and rng.random() < 0.8:
            name, user = rng.choice(self.touched[-rng.choice([40, 150, 1000]) :])
        campaign = f"v{rng.choice('ib')}{list(TTLS).index(name)}"
        probe = {"x": "euro", "user": user, "is_browser": True, "opted_out": rng.random() < 0.03}
        await run.auction(rng.choice(run.fleet.named("bidder")), campaign, probe)

    async def look(self) -> None:
        name = self.rng.choice(list(TTLS))
        await self.run.read("live", name, f"/v1/audiences/{name}")
