"""A conversion whose separators were escaped on the way must keep its ref and value, or be refused.

With --control the separators are plain.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, convert, region, tagged

FORMS = {
    "an escaped ampersand": "ref={}%26value%3D20",
    "a query that was encoded whole": "ref%3D{}%26value%3D20",
    "JSON's escape for an ampersand": "ref={}\\u0026value=20",
    "an escaped &amp;": "ref={}&amp%3Bvalue=20",
    "a space after the ampersand": "ref={}&%20value=20",
}


def check() -> str:
    with region() as cluster:
        cluster.create([tagged("shop")])
        faults = []
        for name, form in FORMS.items():
            form = "ref={}&value=20" if CONTROL else form
            calls, values = convert(cluster, "shop", *map(form.format, "abc"))
            is_refused = not CONTROL and all(call.status == 400 for call in calls) and not values
            if not is_refused and values != [20] * 3:
                faults.append(f"{name}: {calls[0].status}, and {len(values)} for ${sum(values):.0f}")
        require(not faults, "three orders of $20 were misread with " + "; ".join(faults))
        return f"each of {len(FORMS)} forms was counted in full or refused"


run(check)
