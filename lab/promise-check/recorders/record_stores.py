"""The part of record_all_load.py that gives each region a Redis, and freezes it, empties it or sets it back."""

import asyncio
import random
import shutil
import signal
import subprocess
from typing import Any

from record_load import now
from record_ports import free_ports


class Store:
    def __init__(self, run: Any, number: int) -> None:
        self.run, self.name = run, f"profiles-store-{number}"
        self.rng, self.folder = random.Random(f"{self.name} {run.o.seed}"), run.out / self.name
        (self.port,) = free_ports(1)
        self.start()

    def start(self) -> None:
        self.folder.mkdir(exist_ok=True)
        command = ["redis-server", "--bind", "127.0.0.1", "--port", str(self.port), "--save", "", "--dir", self.folder]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    async def tell(self, command: str) -> None:
        process = await asyncio.create_subprocess_exec(
            "redis-cli", "-p", str(self.port), command, stdout=subprocess.DEVNULL
        )
        await process.wait()

    async def upset(self) -> None:
        while True:
            await asyncio.sleep(self.rng.uniform(3, 20))
            await self.tell("SAVE")
            await asyncio.sleep(self.rng.uniform(0, 25))
            if now() > self.run.fault_end - 5:
                return
            how, began = self.rng.choice(["frozen", "flushed", "emptied", "set back", "set back"]), now()
            if how == "frozen":
                self.process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(self.rng.uniform(0.5, 5))
                self.process.send_signal(signal.SIGCONT)
            elif how == "flushed":
                await self.tell("FLUSHALL")
            else:
                self.kill()
                if how == "emptied":
                    shutil.rmtree(self.folder)
                self.start()
            self.run.note("sick", t0=began, t1=now(), nodes=[self.name], how=f"store {how}")
