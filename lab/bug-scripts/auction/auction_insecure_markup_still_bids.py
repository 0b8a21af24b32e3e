"""X39: a creative that loads anything over HTTP must not bid on secure: 1, "however it is escaped"."""

from lib.auction_cases import Case, check
from lib.fixtures import banner, campaign, request

MARKUPS = {
    "a CSS escape of the colon": r'<div style="background:url(http\://cdn.example/a.png)"></div>',
    "a CSS escape in hex": r'<div style="background:url(http\3a //cdn.example/a.png)"></div>',
    "a script's escape of the colon": r'<script>new Image().src="http\://cdn.example/a.png"</script>',
    "a script's octal escape": r'<script>new Image().src="\150ttp://cdn.example/a.png"</script>',
    "an entity that a script writes": "<script>document.write(\"<img src='http&#58;//cdn.example/a.png'>\")</script>",
    "an entity in srcdoc": '<iframe srcdoc="&lt;img src=&quot;http&amp;#58;//cdn.example/a.png&quot;&gt;"></iframe>',
    "a line break after the colon": '<img src="http:\n//cdn.example/a.png">',
}
SECURE = {"secure": 1}

check(
    [campaign("plain", creatives=[banner(markup='<img src="http://cdn.example/a.png">')])]
    + [campaign(f"ad{n}", creatives=[banner(markup=markup)]) for n, markup in enumerate(MARKUPS.values())],
    [
        Case(name, request(f"ad{n}"), request("plain", SECURE), request(f"ad{n}", SECURE))
        for n, name in enumerate(MARKUPS)
    ],
)
