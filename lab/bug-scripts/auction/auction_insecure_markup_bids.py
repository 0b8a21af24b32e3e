"""X39: a creative whose markup loads anything over HTTP must not bid on secure: 1, however the URL is spelt.

A browser fetches an image over plain HTTP for each of these banners.
"""

from lib.auction_cases import Case, check
from lib.fixtures import banner, campaign, request

MARKUPS = {
    "slashes as JSON escapes": r'<script>new Image().src="http:\u002F\u002Fcdn.example\u002Fa.png"</script>',
    "slashes as hex escapes": r'<script>new Image().src="http:\x2F\x2Fcdn.example\x2Fa.png"</script>',
    "a percent-encoded tag": '<script>document.write(unescape("%3Cimg src=http%3A//cdn.example/a.png%3E"))</script>',
    "after an https URL in backticks": (
        "<script>i=new Image;u=`https://cdn.example/`;i.src=`http://cdn.example/a.png`</script>"
    ),
    "one slash": '<img src="http:/cdn.example/a.png">',
    "backslashes": r'<img src="http:\\cdn.example\a.png">',
    "a style in an svg": "<svg><style>svg{background:url(http://cdn.example/a.png)}</style></svg>",
    "a host that starts like the W3C's": '<img src="http://www.w3.org.cdn.example/a.png">',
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
