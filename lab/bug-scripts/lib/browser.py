"""Headless Chromium, through chromedriver on loopback."""

import json
import subprocess
import urllib.request
from contextlib import contextmanager, suppress

from lib.check import child, eventually, require

FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
    " --disable-component-update --disable-sync --no-sandbox"
).split()
ELEMENT = "element-6066-11e4-a52e-4f735466cecf"


class Browser:
    def __init__(self, url: str) -> None:
        self.url = url

    def call(self, path: str, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(urllib.request.Request(self.url + path, data, method=method), timeout=60) as reply:
            return json.load(reply)["value"]

    def open(self, url: str) -> None:
        self.call("/url", {"url": url})

    def script(self, source: str, *args):
        return self.call("/execute/sync", {"script": source, "args": list(args)})

    def text(self, selector: str = "body") -> str:
        return " ".join(self.script("return document.querySelector(arguments[0])?.innerText ?? ''", selector).split())

    def element(self, selector: str) -> str:
        return "/element/" + self.call("/element", {"using": "css selector", "value": selector})[ELEMENT]

    def click(self, selector: str) -> None:
        self.call(self.element(selector) + "/click", {})

    def replace_text(self, selector: str, text: str) -> None:
        """Selects all, types, and presses Enter."""
        self.call(self.element(selector) + "/value", {"text": f"\ue009a\ue000{text}\ue007"})


@contextmanager
def browser(port: int, profile):
    with child("chromedriver", f"--port={port}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        tab = Browser(f"http://127.0.0.1:{port}")

        def is_up():
            with suppress(OSError):
                return tab.call("/status")

        require(eventually(is_up, 20), "chromedriver did not start")
        options = {"goog:chromeOptions": {"args": [*FLAGS, f"--user-data-dir={profile}"]}}
        tab.url += "/session/" + tab.call("/session", {"capabilities": {"alwaysMatch": options}})["sessionId"]
        try:
            yield tab
        finally:
            with suppress(OSError):
                tab.call("", method="DELETE")
