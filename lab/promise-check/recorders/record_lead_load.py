"""The part of record_all_load.py that moves the leaders from region to region."""

import asyncio
from typing import Any

from record_load import now


class Leaders:
    def __init__(self, run: Any) -> None:
        self.run = run

    async def move(self) -> None:
        run = self.run
        region, node = run.rng.choice([None, *run.regions, *run.regions]), run.ledger()
        answer = await run.admin(node, "POST", "/v1/ledger/lead?" + (f"region={region}" if region else "any=true"))
        run.note("lead", region=region, node=node, text=answer.body.decode()[:200], **answer.times())

    async def view(self, kind: str) -> None:
        for node in self.run.fleet.named("ledger"):
            await self.run.read(kind, None, "/v1/ledger/members", node)

    async def last_move(self) -> None:
        """After the faults: reads the preference that is left, and has the command move the leaders elsewhere."""
        run, fleet = self.run, self.run.fleet
        await self.view("preference")
        regions = sorted({fleet.nodes[name]["region"] for name in fleet.named("ledger")})
        region = next((r for r in regions if r != fleet.nodes[run.leaders[0][1]]["region"]), regions[0])
        command = ["bin/tamberlane", "ledger", "lead", region, "--url", fleet.nodes[run.ledger()]["url"]]
        began, env, pipe = now(), fleet.env | {"TAMBERLANE_TOKEN": fleet.token}, asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(*command, env=env, stdout=pipe, stderr=pipe)
        text = b"".join(await process.communicate()).decode()
        run.note("last-lead", region=region, exit=process.returncode, text=text[-400:], t0=began, t1=now())
        await asyncio.sleep(2)
        await self.view("moved")
