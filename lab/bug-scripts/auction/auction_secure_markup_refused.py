"""X16, X39: a creative that loads nothing over HTTP must bid on secure: 1.

Each banner only mentions an HTTP address: in the query of an HTTPS URL, as a click target, or as a name.
"""

from lib.auction_cases import Case, check
from lib.fixtures import banner, campaign, request

LANDING = "http%3A%2F%2Facme.example%2F"
MARKUPS = {
    "an https pixel with %20 in its query": f'<img src="https://t.example/p?name=Spring%20Sale&amp;url={LANDING}">',
    "an https script with JSON in its query": (
        f'<script src="https://t.example/p?c=%7B%22u%22%3A%22{LANDING}%22%7D"></script>'
    ),
    "an https tag with a cache buster": (
        f'<script>i=new Image;i.src="https://t.example/p?r="+Math.random()+"&url={LANDING}"</script>'
    ),
    "a click target after a macro": '<script>var clickTag="${CLICK_URL}' + LANDING + '"</script>',
    "a name space in an inline SVG": (
        '<img src="data:image/svg+xml,%3Csvg%20xmlns%3Adc%3D%22http%3A%2F%2Fpurl.org%2Fdc%2F%22%2F%3E">'
    ),
    "a document type in a script": (
        r'<script>d.write("<!DOCTYPE html SYSTEM \"http://www.w3.org/TR/xhtml1/DTD/xhtml1-strict.dtd\">")</script>'
    ),
    "an object's key": "<script>var ports={http:cfg.port,https:cfg.tls}</script>",
}
PLAIN = f'<img src="https://t.example/p?name=Spring&amp;url={LANDING}">'
SECURE = {"secure": 1}

check(
    [campaign("plain", creatives=[banner(markup=PLAIN)])]
    + [campaign(f"ad{n}", creatives=[banner(markup=markup)]) for n, markup in enumerate(MARKUPS.values())],
    [
        Case(name, request(f"ad{n}"), request("plain", SECURE), request(f"ad{n}", SECURE), bids=True)
        for n, name in enumerate(MARKUPS)
    ],
)
