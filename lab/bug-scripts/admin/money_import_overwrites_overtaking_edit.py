"""Under refuse_overtaken=true a row gets 412 if anything that it names was set since the fence (A25).

A file gives 20,000 campaigns a new end and name. Once its progress has begun, a colleague extends one of its last
campaigns and renames another, and gets 200 for both. With --control the colleague comes just before the file is sent.
"""

import http.client
import json
from urllib.parse import urlsplit

from lib.check import require, run
from lib.cluster import NDJSON, json_lines
from lib.fixtures import campaign
from lib.money_common import CONTROL, fleet, headers_for

ROWS = 20_000
END, OF_FILE, LATER = "2037-02-01T00:00:00Z", "2037-03-01T00:00:00Z", "2037-04-01T00:00:00Z"
EDITS = {f"c{ROWS - 1}": ("end_time", LATER), f"c{ROWS - 2}": ("name", "the colleague's")}


def check() -> str:
    with fleet("--ledgers", "1") as cluster:
        cluster.create([campaign(f"c{number}", status="paused", end_time=END) for number in range(ROWS)])
        fence = cluster.api("GET", "/v1/campaigns?limit=1").headers["tamberlane-position"]
        file = json_lines([{"id": f"c{number}", "end_time": OF_FILE, "name": "the file's"} for number in range(ROWS)])

        def colleague() -> None:
            for name, (field, value) in EDITS.items():
                cluster.api("PATCH", f"/v1/campaigns/{name}", {field: value})

        if CONTROL:
            colleague()
        connection = http.client.HTTPConnection(urlsplit(cluster.ledgers[0].admin_url).netloc, timeout=120)
        headers = headers_for(cluster, {"Content-Type": NDJSON, "Tamberlane-Fence": fence})
        connection.request("PATCH", "/v1/campaigns?refuse_overtaken=true&progress=true", file, headers)
        answer = connection.getresponse()
        first = answer.readline()
        if not CONTROL:
            colleague()
        last = json.loads([first, *answer.read().splitlines()][-1])
        lost = [
            field
            for name, (field, value) in EDITS.items()
            if cluster.api("GET", f"/v1/campaigns/{name}").json()[field] != value
        ]
        ending = f"{last['status']}: {last['detail']}" if "detail" in last else f"{last.get('updated')} updated"
        figure = (
            f"the import ended with {ending}, and overwrote {len(lost)} of the colleague's 2 confirmed edits {lost}"
        )
        require(not lost, figure)
        return figure


run(check)
