"""The machine that a step runs on: its folders, and the processes that it has started."""

import http.client
import os
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from plan import Node, Plan


@dataclass(frozen=True)
class Machine:
    plan: Plan
    host: str
    launcher: Path
    data: Path
    out: Path

    @property
    def served(self) -> Path:
        """Other machines download the files in this folder."""
        return self.data / "served"

    def nodes(self, role: str | None = None) -> list[Node]:
        return [node for node in self.plan.nodes(role) if node.host == self.host]

    def start(self, name: str, command: list[str], java_options: str = "") -> "subprocess.Popen[bytes]":
        """Runs the command in the background, with its output in NAME.log."""
        with (self.out / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, "TAMBERLANE_JAVA_OPTS": java_options},
                start_new_session=True,
            )
        (self.data / f"{name}.pid").write_text(str(process.pid))
        return process

    def start_tamberlane(self, name: str, command: str, *options: str) -> "subprocess.Popen[bytes]":
        pinned = ["taskset", "-c", self.plan.processors[command]] if command in self.plan.processors else []
        line = [*pinned, str(self.launcher), command, *options]
        return self.start(name, line, self.plan.java_options.get(command, ""))

    def finish(self, name: str, process: "subprocess.Popen[bytes]") -> None:
        status = process.wait()
        (self.data / f"{name}.pid").unlink()
        if status:
            raise SystemExit(f"{name} failed:\n{(self.out / f'{name}.log').read_text()[-4000:]}")

    def run_tamberlane(self, name: str, command: str, *options: str) -> None:
        self.finish(name, self.start_tamberlane(name, command, *options))

    def pid(self, name: str) -> int:
        return int((self.data / f"{name}.pid").read_text())

    def kill_all(self) -> None:
        for file in self.data.glob("*.pid"):
            pid = int(file.read_text())
            if Path(f"/proc/{pid}").exists():
                os.kill(pid, signal.SIGKILL)
            file.unlink()


def get_when_ready(url: str, patience_seconds: float = 400) -> bytes:
    deadline = time.monotonic() + patience_seconds
    while True:
        try:
            with urllib.request.urlopen(url, timeout=30) as answer:
                return bytes(answer.read())
        except (OSError, http.client.HTTPException) as failure:
            if time.monotonic() > deadline:
                raise SystemExit(f"{url}: {failure}") from failure
            time.sleep(0.5)
