# Holding a slot's rules against the markup

## The problem

Only a VAST's duration and protocol were compared with its creative. On `3ed93135`, eight creatives whose markup plainly broke a slot's rule all bid, with no warning: a skippable ad under `battr: [16]`, a WebM file declared as MP4, a VPAID file, a pod of two,
an overlay, an MP4 beside an HLS stream for a streaming MP4 player, an AVIF image and an MRAID banner. An exchange filters such a bid at best. At worst it bills for an ad that never plays.

## Choices

- **Both the declaration and the markup must fit.** To let the markup replace the declaration would be simpler to explain, but a stored creative would start to bid where its owner had never allowed it. To refuse the write would leave the stored ones as they are.
- **The unit is the file.** Type, delivery, bitrate and VPAID were separate lists, so one file could meet one rule and another the next. A row now has a list of files for each ad of a pod, or one list for all the ads among which a player chooses.
  A wrapper or a stub has a file for each declared type, so the same code serves it.
- **Markup with no ad has a warning, and bids.** Test workloads use stub VASTs, and a stored campaign must not stop on an upgrade.
- **A file's own width and height are not compared.** Players scale. For the same reason, a declared size now fits any smaller player of its shape. Within 1%, since 854x480 is not exactly 16:9.
- **A banner's images are not compared with `mimes`.** A tracking GIF can't be told from the ad.
- **Other names of a type are folded when a key is made,** on both sides, for one more table look-up a type.

On `3ed93135`, 29 of `MarkupTest`'s 52 cases fail, as do 5 of `PodTest`'s 7 and 10 of `NewerGppTest`'s 30. The others are controls.

## Pods

We had [left](bug-small-wrong-answers.md) `poddedupe` as the seller's business. But the seller then keeps one of our three equal bids, and we hold money for all three while other campaigns go without. So an advertiser's domain takes one slot of a pod.
Slots are filled in order, which may not give the dearest set of bids. Deduplication by media URL is not done, since two domains seldom share a file.

## What a script loads can't be known

The known issues listed an ad that bids on `secure: 1` although its script builds an `http:` address. No bidder can know that it will. Whether a program ever requests a given address is undecidable, by Rice's theorem, and here the program is not even in hand:
most tags fetch their script from another server, which may answer differently for each impression. A scanner that renders the ad sees one run, and proves nothing about the next.

The only sound rule is to call every ad with a script or a wrapper insecure. Nearly all inventory says `secure: 1`, and nearly all tags have a script, so that would end bidding. Each of three rounds of a stricter search [refused real tags](bug-47-insecure-markup.md).
A second reader, which was a model, pointed out that a bidder could put a policy of `upgrade-insecure-requests` before a banner's markup. We did not try it: it alters the user's markup, works only in the head of a document of its own, and does nothing for VAST.
OpenRTB leaves this to the buyer's declaration, and so do we: a creative with `secure: false` never bids there. It is a limit, and `CreativeTest` checks the remedy.

## Consent

GPP's sections 24 to 27 and the third national version begin with a header of their own. An old section begins with its version, which is 1 or 2, and a new one with its id, so the first six bits tell them apart. The IAB's Java library 3.2.4, which checks our other sections, has none of these.
They are checked only against strings built from the specification.

Canada's restrictions used to count against any string that had one. They are now read in each of the three codings. The IAB's encoder writes their vendors as fixed ranges with no highest id, unlike its other lists, and `IabLibrariesTest` checks that.
