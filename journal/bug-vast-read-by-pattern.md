# A VAST's comment or extension is taken for its duration or for a wrapper

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** X16, X36 and X37: a video that meets the slot's rules bids, and only its real duration and protocol count.

**Trigger.** A 15 s inline VAST with `<DurationMs>15000</DurationMs>` in an extension, or with `<Duration>` or `<Wrapper>` inside an XML comment.

**Effect.** It never bids for a slot with `maxduration: 15` and `protocols: [3]`. No money is lost.

**Cause.** The patterns at campaign/meaning/Durations.java:9 and Protocols.java:21 search the raw text. The first also takes any element whose name starts with `Duration`.

**Control.** With other words there, it bids. **b6e10370** does it too.

**Script.** `auction_vast_read_by_pattern.py`.

**Fix.** None has been tried yet.
