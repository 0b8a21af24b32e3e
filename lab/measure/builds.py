"""Runs a small cluster of each build: one ledger node, one broker and a bidder with one request thread."""

import json
import os
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

HOME = Path(__file__).resolve().parents[2]
BUILD_HELP = "a checkout or an unpacked release, which features and JVM options may follow: '. +all -XX:UseAVX=2'"
FEATURES = ("+pricing", "+caps", "+log")
# These are no part of +all. Each gives the workload's link a new target, and its image a query.
AD_FEATURES = {
    "+clicks": ("${TAMBERLANE_CLICK_URL}", ""),
    "+tags": (
        "${TAMBERLANE_CLICK_PREFIX}https://acme.example/",
        "?id=${TAMBERLANE_CLICK_ID}&cb=${TAMBERLANE_CACHEBUSTER}&site=${TAMBERLANE_PROPERTY}"
        "&gdpr=${GDPR}&consent=${GDPR_CONSENT_1}&us=${US_PRIVACY}",
    ),
}
INDEXING_SECONDS = 120

# A local cluster would do without the optimising compiler on four processors, and cut the warm-up short.
AS_IF_ALONE = "-XX:ActiveProcessorCount=5 -Dtamberlane.brief-warm-up=false"


def features_of(name: str) -> set[str]:
    words = {word for word in name.split()[1:] if word.startswith("+")}
    if unknown := words - {"+all", "+fees", *FEATURES, *AD_FEATURES}:
        raise SystemExit(f"{name}: {min(unknown)} is none of +all, +fees, {', '.join([*FEATURES, *AD_FEATURES])}")
    return words - {"+all"} | set(FEATURES if "+all" in words else ())


def with_macros(line: str, link: str, query: str) -> str:
    campaign = json.loads(line)
    for creative in campaign["creatives"]:
        page = creative["markup"].split('"')[1]
        creative["markup"] = creative["markup"].replace(page, link).replace(".png", ".png" + query)
        creative["click_url"] = page + "&click_id=${TAMBERLANE_CLICK_ID}"
    return json.dumps(campaign)


class Build:
    """A copy of a build, so that its checkout can be edited and built again meanwhile."""

    def __init__(self, name: str, folder: Path, java_options: str) -> None:
        self.name = name
        self.folder = folder
        self.cluster = folder / "cluster"
        self.pids: dict[str, int] = {}
        self.paths: dict[str, str] = {}
        self.port = self.campaigns = 0
        source, *words = name.split()
        self.features = features_of(name)
        self.java_options = " ".join([java_options, *(word for word in words if not word.startswith("+"))])
        home = Path(source).resolve()
        subprocess.run([home / "bin/tamberlane", "--version"], stdout=subprocess.DEVNULL, check=True)
        shutil.copytree(home / "bin", folder / "bin")
        shutil.copytree(home / ("cli/target/lib" if (home / "pom.xml").exists() else "lib"), folder / "lib")

    def start(self, campaigns: Path, https: bool) -> None:
        shape = "--regions 1 --ledgers 1 --bidder-threads 1 --win-window 10s --states-gdpr"
        wanted = {"--https": https, "--profiles": "+caps" in self.features, "--auction-log": "+log" in self.features}
        self.run("cluster", "up", *shape.split(), *(option for option in wanted if wanted[option]))
        if "+pricing" in self.features:
            for model in campaigns.parent.glob("*.csv"):
                self.run("models", "import", model.stem, str(model), "--default", "0.8")
        self.run("campaigns", "import", str(self.with_features(campaigns)))
        self.campaigns = campaigns.read_bytes().count(b"\n")
        self.await_bidder()

    def with_features(self, campaigns: Path) -> Path:
        """A copy with the fields that `tamberlane workload --features` wrote beside the file."""
        lines = campaigns.read_text().splitlines()
        for feature in self.features & AD_FEATURES.keys():
            lines = [with_macros(line, *AD_FEATURES[feature]) for line in lines]
        if "+fees" in self.features:
            lines = [json.dumps(json.loads(line) | {"fee_percent": "17.35", "fee_cpm": "0.4321"}) for line in lines]
        for feature in self.features & {"+pricing", "+caps"}:
            for index, fields in enumerate(campaigns.with_name(f"{feature[1:]}.jsonl").read_text().splitlines()):
                lines[index] = json.dumps(json.loads(lines[index]) | json.loads(fields))
        (self.folder / campaigns.name).write_text("\n".join(lines))
        return self.folder / campaigns.name

    def describe(self) -> Any:
        return json.loads((self.cluster / "cluster.json").read_text())

    def nodes(self) -> dict[str, Any]:
        return {node["role"]: node for node in self.describe()["nodes"]}

    def restart_bidder(self) -> None:
        for verb in ("stop", "start"):
            self.run("cluster", verb, self.nodes()["bidder"]["name"])
        self.await_bidder()

    def await_bidder(self) -> None:
        nodes = self.nodes()
        self.pids = {role: node["pid"] for role, node in nodes.items()}
        for exchange, text in nodes["bidder"]["bid_urls"].items():
            url = urlsplit(text)
            self.paths[exchange], self.port = f"{url.path}?{url.query}", url.port or 0
        end = time.monotonic() + INDEXING_SECONDS
        while not self.is_ready() or self.metric("tamberlane_bidder_campaigns") < self.campaigns:
            if time.monotonic() > end:
                raise SystemExit(f"{self.name}: the bidder did not get all campaigns")
            time.sleep(0.3)

    def is_ready(self) -> bool:
        try:
            get_lines(self.nodes()["bidder"]["url"] + "/readyz", {})
        except OSError:
            return False
        return True

    def metric(self, name: str, label: str = "") -> float:
        """The sum of the bidder's series."""
        lines = get_lines(self.nodes()["bidder"]["url"] + "/metrics", {})
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name) and label in line)

    def wins_on_record(self) -> int:
        headers = {"Authorization": f"Bearer {self.describe()['admin_token']}", "Accept": "application/x-ndjson"}
        return sum('"bid_id"' in line for line in get_lines(self.nodes()["ledger"]["admin_url"] + "/v1/wins", headers))

    def stop(self) -> None:
        if self.cluster.exists():
            self.run("cluster", "down")

    def run(self, *arguments: str) -> None:
        done = subprocess.run(
            [str(self.folder / "bin/tamberlane"), *arguments, "--dir", str(self.cluster)],
            env={**os.environ, "TAMBERLANE_JAVA_OPTS": self.java_options},
            capture_output=True,
            text=True,
            check=False,
        )
        if done.returncode:
            raise SystemExit(f"{self.name}: {' '.join(arguments)} failed: {done.stderr}")


def get_lines(url: str, headers: dict[str, str]) -> list[str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, headers=headers)) as page:
        return [line.decode() for line in page]


@contextmanager
def running(names: list[str], folder: Path, https: bool = False, java_options: str = "") -> Iterator[list[Build]]:
    """Each gets the campaigns in the folder's campaigns.jsonl."""
    builds = [Build(name, folder / f"build-{index}", java_options) for index, name in enumerate(names)]
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(partial(Build.start, campaigns=folder / "campaigns.jsonl", https=https), builds))
        yield builds
    finally:
        with ThreadPoolExecutor() as pool:
            list(pool.map(Build.stop, builds))
