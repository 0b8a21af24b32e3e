"""The server archive, unpacked outside the checkout, has no lab and no dead link, and runs a fleet.

An agency then works there with a token for one advertiser, and deletes a campaign. `mvn package` must have run.
"""

import json
import re
import tarfile
from pathlib import Path

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import Fleet, fleet_folder

TOKENS = [
    {"name": "on-call", "role": "operate", "file": "secrets/token"},
    {"name": "agency", "role": "operate", "file": "secrets/agency", "advertisers": ["ours"]},
]


def unpack(into: Path) -> Path:
    archives = list(Path("cli/target").glob("tamberlane-server-*.tar.gz"))
    require(len(archives) == 1, f"set-up: the archives are {archives}")
    with tarfile.open(archives[0]) as archive:
        archive.extractall(into)
    return into / archives[0].name.removesuffix(".tar.gz")


def dead_links(home: Path) -> list[str]:
    prose = lambda page: re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.S)
    return [
        f"{page.name}: {target}"
        for page in home.rglob("*.md")
        for target in re.findall(r"\]\((?!https?:)([^)#]+)", prose(page))
        if not (page.parent / target).exists()
    ]


def work_as_agency(fleet: Fleet) -> None:
    token = fleet.dir / "secrets/agency"
    header = {"Authorization": f"Bearer {token.read_text().strip()}"}
    urls = ",".join(node.url for node in fleet.ledgers)

    def command(*words, **options):
        return fleet.cli(*words, "--url", urls, "--token-file", token, **options)

    def delete(name: str) -> int:
        return fleet.admin("DELETE", f"/v1/campaigns/{name}", headers=header).status

    file = fleet.dir / "ours.jsonl"
    file.write_text("".join(json.dumps(campaign(name) | {"advertiser": "ours"}) + "\n" for name in ("won", "idle")))
    command("campaigns", "import", file)
    for name in "won", "theirs":
        require(fleet.bill(fleet.bids(name, 1)) == {204: 1}, f"a win of {name} was not saved")
    for words in ["spend"], ["campaigns", "export"]:
        shown = command(*words).stdout
        require("won" in shown and "theirs" not in shown, f"{words} showed {shown}")
    for words in ["bidding", "stop"], ["ledger", "members"], ["ledger", "backup", fleet.dir / "backup.zip"]:
        require("limited" in command(*words, must_succeed=False).stderr, f"{words} was not refused")

    for name in "won", "idle":
        fleet.api("PATCH", f"/v1/campaigns/{name}", {"status": "archived"}, header)
    require(eventually(lambda: delete("idle") == 204, 60, 0.5), "a campaign that never bid can't be deleted")
    require((delete("won"), delete("theirs")) == (409, 403), "a campaign that must stay was not refused")
    fleet.stop(*fleet.bidders)
    fleet.start(*fleet.bidders)
    fleet.bids("theirs", 1)


def check() -> str:
    with fleet_folder() as fleet:
        home = unpack(fleet.dir)
        require(not dead_links(home), f"dead links: {dead_links(home)}")
        lab = {module.name for module in Path("lab").iterdir()}
        jars = [jar.name for jar in (home / "lib").glob("tamberlane-*") if jar.name.split("-")[1] in lab]
        require(not jars, f"it has the lab's {jars}")
        fleet.found(ledgers=3, release=home, admin_tokens=TOKENS)
        fleet.create(campaign("theirs"))
        work_as_agency(fleet)
        return "it ran a fleet"


run(check)
