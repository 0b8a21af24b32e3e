# A VAST's comment or extension is taken for its duration or for a wrapper

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** X16, X36 and X37: a video that meets the slot's rules bids, and only its real duration and protocol count.

**Trigger.** A 15 s inline VAST with `<DurationMs>15000</DurationMs>` in an extension, or with `<Duration>` or `<Wrapper>` inside an XML comment.

**Effect.** It never bids for a slot with `maxduration: 15` and `protocols: [3]`. No money is lost.

**Cause.** The patterns at campaign/meaning/Durations.java:9 and Protocols.java:21 search the raw text. The first also takes any element whose name starts with `Duration`.

**Control.** With other words there, it bids. **b6e10370** does it too.

**Script.** `auction_vast_read_by_pattern.py`.

**Fix.** `Vast` reads the markup with jsoup's XML parser, which already looked for HTTP loads. A strict parser would refuse the many stored VASTs that have a bare `&`. This one takes any text, reads no document type and fetches nothing.
Extensions and `AdParameters` are skipped. The books never read markup, so the log replays as it did.

The patterns also erred the other way. They missed a duration behind a comment or with character references, a version behind `a=">"`, and `<Wrapper/>`.

**What failed.** With no limit on depth, 9,000 open tags and as many stray end tags took 73 ms to index, against 12 before. With a depth of 32 they take 11.

**Test.** `VastTest`, in which 11 of 17 cases failed first.

**Cost.** In one rough timing, a VAST of 2.6 KB was indexed in 0.2 ms, where it took 0.3. The worst that was found, one element with 10,000 attributes, takes 30 ms, where it took 9.

## What that fix broke

**Found by** a second tester, which was a model, with `auction_small_regressions.py`. A VAST of 30 s that was declared as 15 bid for a 15 s slot, if it lay in a VMAP's CDATA or behind an unclosed element, attribute or CDATA.

**Cause.** A forgiving parser guesses where a broken part ends, and took the rest for text or for a vendor's own.

**Fix.** The patterns are back, and the parser may overrule them only if the markup is well formed, apart from ampersands, and states a duration or a wrapper of its own. Text outside an `InLine` is searched too, as are extensions outside a VAST.

**Test.** Ten more cases of `VastTest`, which all failed first.

**Cost.** In a VAST that is not well formed, or has a document type, a comment's duration counts again, so it may bid less. The strict parser runs only where the two readings differ.
