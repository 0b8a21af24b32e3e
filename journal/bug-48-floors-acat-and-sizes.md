# Bug 48: a bid under an `ext` floor, a category outside `acat`, and a second size passed over

**Found by** an independent tester, which was a model, with `auction_ext_floor_ignored`, `auction_acat_unlisted_parent` and `auction_second_size_passed_over`.

- The floor in `imp.ext` was merged into the imp's, which a floor by duration replaces. It is now also kept apart.
- A parent category beside its child was dropped from the row, which is right for `bcat`. The bid still stated it. It now stays, with a mark that only `bcat` heeds.
- A banner took the first size that the slot allows, before floors. It takes the one with the lowest floor, and stops looking once no lower one is possible.

**Tests.** The last three of `MisshapenValuesTest`, which failed first.

**Cost.** A word for each such parent in a row, and a second pass over a slot's formats.
