# A pod's media URLs and a banner's images are not judged

**Found by** a model that read the journal for faults that it admitted.

**How it showed.** Two advertisers' spots with one media file filled a pod with `poddedupe` 4. A banner of one AVIF image bid where `mimes` listed only HTML and JPEG.

**Cause.** Both were [left out](what-markup-shows.md): the first as rare, and the second because a tracking GIF can't be told from the ad.

**Fix.** A spot's row has the keys of its media files and wrapped addresses, which `Pods` compares. For a banner, we need not know which image is the ad. If it shows nothing but images whose names give their types, one of those must be listed. A banner with text, a script or an unnamed type still goes by its declared `mimes`.

**What that broke.** A tester found that `["image/*", "image/gif"]` now refused a JPEG. A list with a wildcard is judged as before.

**What can't be fixed.** A wrapper's files and a script's images are not in hand. A blocked app's page at an unknown store has the same form as `news.example/sports`, and often no id of the app, so it can only block that site.

**Tests.** `PodTest.aPodMayAskThatNoFileComesTwice` and `MarkupTest.aBannerOfNothingButImagesNeedsOneOfAListedType`. Two cases of each failed first.

**Cost.** Eight bytes for each address, and one parse of an image banner when it is indexed.
