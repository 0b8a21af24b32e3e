"""A page that Chromium prerenders and then shows must count its pixel and its conversion, or be told that they were not
taken.

With --control the same page is opened without a speculation rule. It needs `chromium`.
"""

import json
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from lib.browser import FLAGS
from lib.check import child, eventually, require, run
from lib.fixtures import banner, campaign, request
from lib.client import JSON
from lib.users import CONTROL, shop

RULE = '<script type="speculationrules">{"prerender": [{"urls": ["/offer"]}]}</script>'
FIRST = ("" if CONTROL else RULE) + "<script>setTimeout(() => location.href = '/offer', 4000)</script>"
# It tries again as the manual advises, until it gets 204.
SECOND = """<img src="PIXEL?gdpr=0" alt="" hidden><script>
const shown = new Promise(done => document.prerendering ? document.onprerenderingchange = done : done());
(async () => {
  while ((await fetch("CONVERSION?ref=visit&value=5", {method: "POST"})).status != 204) {
    await new Promise(done => setTimeout(done, 500));
  }
  await shown;
  fetch("/shown?prerendered=" + (performance.getEntriesByType("navigation")[0].activationStart > 0));
})();
</script>"""


def check() -> str:
    with shop() as s:
        s.found()
        fleet, seen = s.fleet, {}
        address = fleet.bidders[0].bid_address
        pixel = fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "1d"}).json()[
            "pixel_url"
        ]
        fleet.create(
            campaign(
                "shoes", creatives=[banner(markup='<a href="https://acme.example/?c=${TAMBERLANE_CLICK_ID}">Buy</a>')]
            )
        )
        fleet.bids("shoes", 1)
        body = json.dumps(request("shoes")).encode()
        answer = eventually(
            lambda: fleet.client.call("POST", f"{address}/bid/default?key={fleet.key}", body, JSON).text, 10
        )
        conversion = f"{address}/conversion/" + re.search(r"\?c=([\w-]+)", answer)[1]
        pages = {"/": FIRST, "/offer": SECOND.replace("PIXEL", pixel).replace("CONVERSION", conversion)}

        class Site(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                target = urlsplit(self.path)
                seen.update(parse_qsl(target.query))
                self.send_response(200)
                self.send_header("Content-Type", "text/html")
                self.end_headers()
                self.wfile.write(("<!doctype html>" + pages.get(target.path, "")).encode())

            def log_message(self, *_) -> None:
                pass

        site = ThreadingHTTPServer(("127.0.0.1", fleet.free_port()), Site)
        threading.Thread(target=site.serve_forever, daemon=True).start()
        flags = [
            *FLAGS,
            f"--user-data-dir={fleet.dir / 'browser'}",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ]
        # A headless browser ends at once unless it has such a port.
        flags += [f"--remote-debugging-port={fleet.free_port()}"]
        with child(
            "chromium",
            *flags,
            f"http://127.0.0.1:{site.server_port}/",
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ):
            require(eventually(lambda: "prerendered" in seen, 60), "set-up: the second page was not shown")
        require(
            seen["prerendered"] == ("false" if CONTROL else "true"), f"set-up: prerendered is {seen['prerendered']}"
        )

        def counts() -> tuple[int, int]:
            return s.audience("visitors")["additions"], fleet.spend("shoes")["conversions"]

        eventually(lambda: all(counts()), 6)
        additions, conversions = counts()
        figure = (
            f"the page was shown and its conversion got 204; the ledger has {conversions} conversions and"
            f" {additions} additions"
        )
        require(conversions == 1 and additions, figure)
        return figure


run(check)
