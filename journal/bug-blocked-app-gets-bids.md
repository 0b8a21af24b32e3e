# A blocked app gets bids when it is named by its store page, or with Apple's `id` prefix

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** X30 and docs/lists.md: an app's page in `blocked_properties` or `bapp` blocks that app. A20: an entry does what it clearly means, or is refused. R24: what can't be judged gets no bid.

**Trigger and effect.** No fault is needed. Each of these gets a bid, every time, and no write is refused.

| Blocked | The other side has |
|---|---|
| `https://play.google.com/store/apps/details?id=com.foo.bar` | `app.bundle` with **the very same text** |
| `https://apps.apple.com/us/app/foo/id123456789` | `app.bundle` with the very same text |
| `com.foo.bar` | Its Play page as `app.bundle` |
| The App Store page, or `123456789` | `app.bundle` of `id123456789` |
| `id123456789`, as copied from the page's address | `app.bundle` of `123456789` |
| `bapp: ["123456789"]` | A creative with `app_bundle: "id123456789"`, and the reverse |
| `https://channelstore.roku.com/details/151908/foo`, or an Amazon `/dp/` page | That app's id as `app.bundle` |

The first three are the plainest breach, though OpenRTB wants a bundle there and not a URL. The `id` prefix and other stores are not promised by name, only by A20.
`properties: ["com.foo.bar"]` likewise misses a request whose bundle is the Play page.

**Cause.** A list's entry goes through `Address.app()` (campaign/meaning/PropertyNames.java, `readPart`), but a request's bundle goes through `Kind.PROPERTY.key`, which keeps only the host
(auction/request/Page.java:98, Context.java:118). So the bundle becomes `play.google.com`, and raises no doubt. Nothing takes `id` off digits outside an Apple URL
(Address.java:117), and any other store's page becomes a block of the store's web site.

**Control.** With the plain bundle on both sides, all seven are blocked. **b6e10370** fails all seven too.

**Script.** `auction_blocked_app_gets_bids.py`.

**Fix.** None has been tried yet.
