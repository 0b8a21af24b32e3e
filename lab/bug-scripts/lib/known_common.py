"""What the scripts for the known faults share: a key rotation, an ad with a click id, a ledger's clock, and read
errors.
"""

import json
import re
import time
from datetime import datetime

from lib.check import Json, command, eventually, require
from lib.client import path_and_query
from lib.clocks import shifted_clock
from lib.fixtures import banner, campaign
from lib.fleet import Fleet, Node

MARKUP = '<a href="${TAMBERLANE_CLICK_URL}" id="${TAMBERLANE_CLICK_ID}">Buy</a>'

READ_ERRORS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int fd) {
    char link[40], path[512] = "", listed[512] = "", *rest;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/notices-")) return 0;
    int list = syscall(SYS_openat, AT_FDCWD, getenv("FAILING_NAMES"), O_RDONLY);
    if (list < 0) return 0;
    syscall(SYS_read, list, listed, sizeof listed - 1);
    close(list);
    for (char *part = strtok_r(listed, " ", &rest); part; part = strtok_r(NULL, " ", &rest))
        if (strstr(strrchr(path, '/'), part)) return errno = EIO, 1;
    return 0;
}

ssize_t read(int fd, void *to, size_t n) { return fails(fd) ? -1 : syscall(SYS_read, fd, to, n); }
ssize_t pread(int fd, void *to, size_t n, off_t at) { return fails(fd) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
ssize_t pread64(int fd, void *to, size_t n, off_t at) { return pread(fd, to, n, at); }
"""


def break_reads(fleet: Fleet, bidder: Node, *parts: str) -> None:
    """Reads of spool files with one of these in their name give EIO. Call it first before the bidder starts."""
    source, library, names = fleet.dir / "errors.c", fleet.dir / "errors.so", fleet.dir / f"{bidder.name}.failing"
    if not library.exists():
        source.write_text(READ_ERRORS)
        command("gcc", "-shared", "-fPIC", "-o", library, source)
    names.write_text(" ".join(parts))
    bidder.env = {"LD_PRELOAD": str(library), "FAILING_NAMES": str(names)}


def tagged(name: str) -> Json:
    return campaign(name, creatives=[banner(markup=MARKUP, click_url="https://acme.example/sale")])


def addresses(bid) -> tuple[str, str]:
    """The paths of a bid's click and of its conversions."""
    click, click_id = re.search('href="(.*?)" id="(.*?)"', bid.fields["adm"]).groups()
    return path_and_query(click), f"/conversion/{click_id}"


def rows(fleet: Fleet, path: str) -> list[Json]:
    return [json.loads(line) for line in fleet.api("GET", path).body.splitlines() if line.strip()]


def step(fleet: Fleet, **signing: object) -> str | None:
    """Changes `signing`, and hands the file out if `config keygen` and `config check` take it. Gives keygen's words."""
    settings, draft = fleet.settings | {"signing": fleet.settings["signing"] | signing}, fleet.dir / "next.yaml"
    draft.write_text(json.dumps(settings))
    keygen = fleet.cli("config", "keygen", draft, must_succeed=False)
    if keygen.returncode or fleet.cli("config", "check", draft, must_succeed=False).returncode:
        return None
    fleet.settings = settings
    fleet.save()
    return keygen.stdout + keygen.stderr


def keys(*ids: int) -> list[Json]:
    return [{"id": number, "file": f"secrets/signing-{number}"} for number in ids]


def shows(fleet: Fleet, bidder: Node, gauge: str) -> bool:
    return f"tamberlane_bidder_signing_key{gauge}" in fleet.client.call("GET", bidder.url + "/metrics").text


def rotate(fleet: Fleet, bidder: Node) -> float:
    """Steps 1 and 2 of the runbook, from key 1 to key 2. Gives the time after which keygen allows key 1's removal."""
    require(step(fleet, keys=keys(1, 2)) is not None, "set-up: the new key was refused")
    require(eventually(lambda: shows(fleet, bidder, '{id="2"}'), 30), "set-up: the new key was not pinned")
    said = step(fleet, sign_with=2)
    until = re.search(r"\d{4}-\d\d-\d\dT[\d:]+Z", said or "")
    require(until, f"set-up: keygen printed no time: {said}")
    require(eventually(lambda: shows(fleet, bidder, '{id="2"} 1'), 30), "set-up: the new key does not sign")
    return datetime.fromisoformat(until[0]).timestamp()


def removes_old_key(fleet: Fleet, after: float) -> bool:
    """Step 3 of the runbook. False if the wait is over two minutes, or the removal is refused."""
    if after - time.time() > 120:
        return False
    time.sleep(max(0, after - time.time()) + 1)
    if step(fleet, keys=keys(2)) is None:
        return False
    eventually(lambda: not shows(fleet, fleet.bidders[0], '{id="1"}'), 10)
    time.sleep(3)
    return True


def restart_ledger(fleet: Fleet, seconds_ahead: int) -> None:
    """Restarts the ledger nodes under wall clocks that are so far ahead."""
    fleet.stop(*fleet.ledgers)
    for node in fleet.ledgers:
        node.env = shifted_clock(seconds_ahead) if seconds_ahead else {}
    fleet.start(*fleet.ledgers)


def next_day(fleet: Fleet, days: int = 1) -> None:
    """Lets days pass: the ledger's clocks move so far ahead of this machine's, and the operator confirms them."""
    restart_ledger(fleet, days * 86_400)
    fleet.api("POST", "/v1/ledger/confirm-time")


def await_final(fleet: Fleet, name: str, day: str, seconds: float = 120) -> None:
    path = f"/v1/campaigns/{name}/spend?day={day}"
    require(eventually(lambda: rows(fleet, path)[0]["final"], seconds, 1), f"set-up: {day} is not final")
