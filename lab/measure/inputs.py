"""The campaigns and requests that are measured: a generated workload, or sample requests from a folder."""

import json
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from builds import HOME, features_of

AMPLE_MONEY = {"daily_budget": "100000000", "pacing": "asap"}
SIZES = ["300x250", "728x90", "320x50", "320x480", "160x600", "300x600", "970x250", "640x480", "1920x1080"]
VIDEO = {"type": "video", "markup": "<VAST/>", "mimes": ["video/mp4"], "duration": 15}
CREATIVES: list[dict[str, Any]] = [
    {"type": "banner", "markup": "<b>Sale</b>", "sizes": SIZES},
    {**VIDEO, "protocol": 2},
    {**VIDEO, "protocol": 3},
    {**VIDEO, "protocol": 7, "duration": 30},
    {"type": "audio", "markup": "<VAST/>", "mimes": ["audio/mp4", "audio/mpeg"], "duration": 15, "protocol": 9},
    {
        "type": "native",
        "assets": [
            {"type": "title", "text": "Sale"},
            {"type": "image", "image_type": 1, "url": "https://a.example/i.png", "width": 300, "height": 300},
            {"type": "image", "image_type": 3, "url": "https://a.example/m.png", "width": 1200, "height": 627},
            *({"type": "data", "data_type": kind, "text": "Today"} for kind in (1, 2, 3, 12)),
        ],
    },
]


class Request(NamedTuple):
    exchange: str
    body: bytes


def generate(
    folder: Path, workload: str, seed: int, count: int, size: int = 0, builds: Iterable[str] = ()
) -> Iterator[Request]:
    """Also writes the workload's campaigns.jsonl into the folder, and the features if any of the builds has some."""
    options = f"--seed {seed} --requests {count} --request-bytes {size}".split()
    options += ["--features"] if any(map(features_of, builds)) else []
    subprocess.run([HOME / "bin/tamberlane", "workload", folder, "--workload", workload, *options], check=True)
    return read_requests(folder / "requests.tsv")


def read_requests(file: Path) -> Iterator[Request]:
    with file.open("rb") as lines:
        for line in lines:
            exchange, body = line.rstrip().split(b"\t", 1)
            yield Request(exchange.decode(), body)


def read_samples(folder: Path) -> dict[str, bytes]:
    samples = {file.name: file.read_bytes() for file in sorted(folder.glob("*.json"))}
    if not samples:
        raise SystemExit(f"{folder} holds no .json files")
    return samples


def campaign(name: str, cpm: float, targeting: dict[str, Any], creatives: list[dict[str, Any]]) -> dict[str, Any]:
    usual = {"domain": "samples.example", "categories": ["IAB22-4"]}
    return {
        "id": name,
        "advertiser": "samples",
        **AMPLE_MONEY,
        "bid_cpm": f"{cpm:.6f}",
        "targeting": targeting,
        "creatives": [{"id": f"c{index}", **usual, **creative} for index, creative in enumerate(creatives)],
    }


def add_campaign_for_samples(folder: Path) -> None:
    with (folder / "campaigns.jsonl").open("a") as campaigns:
        print(json.dumps(campaign("samples", 5, {}, CREATIVES)), file=campaigns)
