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

**Fix.** Both sides now go through `PropertyNames`, and `AppStores` holds what is known of each store's addresses. A key drops `id` before a number, as it drops `www.`.
A block of another store's page keeps its site as well as the app, since a page at Amazon may be a kettle. On the other side such a page names only the app, or one block would stop every app of that store.

**The same kind.** `app.storeurl` was never read, so a block of the very page that the request stated did nothing. An app in `badv` was not held against `app_bundle`, nor a site in `bapp` against `domain`, though the docs give both lists one meaning; they are now one set.
Apple's `/id3-editor/id123` was read as app 3, `itunes.apple.com/id123` as no app, and a developer's page as an app. `market://` and `com.foo&hl=en` named nothing.
A page that hides its bundle is refused in a campaign, stops blocking campaigns as a bundle, and stops creatives with an `app_bundle` in `bapp`.

**A wrong guess.** I thought that a creative's `domain` could be a store's page too. A write already refuses that.

**Not done.** A page of a store that we don't know still stands for its site. Nothing can link an app's two ids unless the request states both. But for those in the samples, the stores' addresses were written from a model's memory.

**Test.** `SpellingsTest`, whose 28 pairs of spellings all failed first. Each is tried on both sides, in `blocked_properties`, `bapp` and `badv`.

**Cost.** A request's `storeurl` is parsed, which makes garbage, once a campaign with `blocked_properties` asks about it. That was not timed.
The 40 sample requests were sent to twelve broad campaigns in turn, of four formats and with no block, blocked properties or blocked segments. They got 58 bids before and after, and the same reason for each no-bid.

**By the way.** The rehearsal now draws store pages, and that moved `RehearsalTest`'s draws onto an old fault of the template: one request in 400 had a number such as `024`, which is no JSON. The template is mended.

## What that fix broke

**Found by** a second tester, which was a model. Its scripts are `auction_small_regressions.py` and `auction_store_pages_cost.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A block of `amazon.com` missed a bundle that is an Amazon page | The page named only its app | A bundle names its host too, as in b6e10370, and so does a creative's `app_bundle` at a shop |
| A `storeurl` on a blocked site's subdomain got a bid | No parents were added | One that shows no app is read as a page is |
| `、` or a space in a page's title hid its app | One URL was split as a list | It is also read whole, in the block lists too |
| `storeurl: []` stopped campaigns with `blocked_properties` | What is no text raised a doubt | A list's texts are read, and the rest is skipped |
| An Amazon page in `bapp` blocked Amazon's own ads | Both lists were read as `badv` | In `bapp` a store's page names only its app |
| A page at APKPure blocked every app there | The store was unknown, so both sides named its site | Five stores that show the package name are now known |
| 200 Bengali segments got no bid | Unicode's "may compose" was taken for "does", and charged as an international address | The letter before decides, and composing costs 2 units a byte, not 12 |
| 800 Amazon pages in `bapp` took 6 to 7 ms each time | Only entries of one key were remembered | Up to 8 keys are, in one of four places. What can't be remembered costs 2 more units a byte |
| Every `storeurl` cost 3 to 8 µs and about 1 KB | It was parsed each time | It is remembered too |

**Tests.** 22 cases of `SpellingsTest` and 5 of `GarbageTest` failed first. A seeded test holds the keys of 50,000 runs of letters and marks against the JDK's normaliser.

**Timing.** On a real bidder, a request with a `storeurl` now takes 17 µs, 300 Roku pages 0.26 ms and 800 Amazon pages 0.46 ms, all with no garbage. That is one run.
Remembering does nothing for pages that never repeat. With a plain search before each pattern, lists of those at the limit took 1.6 to 2.9 ms in one process, and with a store found by its label 0.8 to 1.4. On b6e10370 they take 0.3 to 0.5.
The worst that was found, one entry of 4,000 addresses, takes 2.0 ms, against 1.3.

**Rejected.** Charging for each miss would make a request's answer depend on what came before it.

**Cost.** A blocked Amazon page blocks the site, and so again every app whose *bundle* is an Amazon page. One assertion said otherwise, and now uses `storeurl`.
A page of a store that is still unknown can't be told from `news.example/sports`, so it blocks every app whose `storeurl` is there. A thread remembers three sets of 8,192 addresses where it had one, of up to 4 MB each.

A later tester, also a model, found that a creative named by an APKPure page with `/amp` passed a `bapp` that had the page itself. The package may now be followed by parts that have no dot. The case is in `SpellingsTest`, and failed first.
