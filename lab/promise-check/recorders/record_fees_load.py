"""The part of record_all_load.py that changes fees while campaigns bid, and races an agency's writes with that."""

import asyncio
import random
import secrets
from collections.abc import Coroutine
from typing import Any

from record_rules import Json

CHANGED = ("a0", "d0", "t0", "gd0", "gt0", "go0", "gp0", "ua0", "r0", "f0", "f0")
AGENCY = "- {name: agency, role: write, file: secrets/agency-token, advertisers: [acme]}\n"


def some_fees(rng: random.Random) -> Json:
    percent = f"{rng.choice([0, 15, 120]) + rng.randint(0, 9)}.{rng.randint(1, 99):02d}"
    cpm = f"{rng.randint(0, 2)}.{rng.randint(1, 9999):04d}"
    return rng.choice([{"fee_percent": percent}, {"fee_cpm": cpm}, *[{"fee_percent": percent, "fee_cpm": cpm}] * 2])


class Fees:
    def __init__(self, run: Any) -> None:
        self.run, self.token = run, secrets.token_hex(16)

    async def prepare(self) -> None:
        """Adds a token that is limited to one advertiser."""
        run, path = self.run, self.run.fleet.dir / "fleet.yaml"
        (run.fleet.dir / "secrets/agency-token").write_text(self.token)
        path.with_suffix(".new").write_text(path.read_text().replace("\nadmin_tokens:\n", "\nadmin_tokens:\n" + AGENCY))
        path.with_suffix(".new").replace(path)
        for node in run.fleet.named("ledger"):
            while (await run.admin(node, "GET", "/v1/bidding", headers=self.bearer())).status != 200:
                await asyncio.sleep(0.3)

    def bearer(self) -> Json:
        return {"Authorization": f"Bearer {self.token}"}

    def jobs(self) -> list[Coroutine[Any, Any, None]]:
        return [*map(self.change, CHANGED), self.replace(), self.run.every(2, 6, self.look)]

    async def change(self, name: str) -> None:
        run = self.run
        while await run.rest(*((0, 2) if name == "f0" else (3, 15))):
            fees = {"fee_percent": "0", "fee_cpm": None} if run.rng.random() < 0.15 else some_fees(run.rng)
            await run.edit(f"campaigns/{name}", "PATCH", fees | {"name": f"n{run.tag()}"}, patient=True)

    async def replace(self) -> None:
        """The agency writes back what it read, which has no fees."""
        run = self.run
        while await run.rest(0, 1.5):
            answer = await run.admin(run.ledger(), "GET", "/v1/campaigns/f0", headers=self.bearer(), timeout=3)
            if answer.status == 200 and not answer.error:
                row = {k: v for k, v in answer.json().items() if k not in ("id", "version", "warnings")}
                await run.edit("campaigns/f0", "PUT", row | {"name": f"n{run.tag()}"}, patient=True, token=self.token)

    async def look(self) -> None:
        run = self.run
        paths = ["campaigns/f0", "campaigns/f0/spend", "campaigns/f0/money", "wins?campaign=f0", "changes?campaign=f0"]
        path = run.rng.choice(paths + ["spend", "spend?group_by=exchange", "spend?group_by=hour", "orders/d0/spend"])
        answer = await run.admin(run.ledger(), "GET", f"/v1/{path}", headers=self.bearer())
        run.note("agency", path=path, text=answer.body.decode()[-4000:], **answer.times())
