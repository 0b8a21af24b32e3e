# An empty or damaged upload lifts a block list

**Found by** a model that compared the product with other systems' public bug reports, and by one that tried the console.

**How it showed.** A file of no bytes was imported over a blocked audience. The command exited 0, and the blocked user got 38 of 40 bids. A model's file with only a header emptied the model. A list of `Err:504` cells replaced a good list, and one inside a Markdown fence got three false members.

**Cause.** An upload replaces the whole, and nothing asked whether it had any content. `Damage` knew `Err:502`, but `isRewrittenId` showed it only ids that start with `#`, and it knew two of LibreOffice's languages.

**Fix.** An upload with no usable id, or no row, gets 409 over a list or model that has some, unless it has `force=true`. It is committed on the version that was seen to be empty, so a list that arrives in between is not lost either.
A list also refuses error values in any letter case, formulas, and markup. A heading is the first line that has text, and has more spellings, since a heading that is taken for an id makes an empty file look like a list of one.

| Weighed on paper | Why not |
|---|---|
| Refuse every empty upload, a first one too | It empties nothing, and a campaign that blocks a missing audience bids for no known user. So an empty first list is how a block starts. |
| Refuse a list that shrinks by more than some share | Lists do shrink, and no share is right for all. |
| Take any word before `:5NN` for an error | A list of `user:1` to `user:1000` would be refused. So the words are listed, from memory, and were not checked against LibreOffice's translations. A list refuses all text outside ASCII anyway. |
| Strip a fence and take the ids | Pasted text is often cut short as well. A refusal costs one edit. |

**Tests.** `UsersTest.onlyAForcedUploadEmptiesAList`, `ModelsTest.onlyAForcedUploadEmptiesAModel`, `IdFileTest` and `FlawsTest`.

## Tried by another

A model that had not written the fix sent a real ledger 49 variants of a list and 62 of a model, as editors and spreadsheets save them. None of them was misread: each gave the same content, or a refusal. Both commands refused an empty file, and took it with `--yes`.

**Found.** It also sent 45 files that a failed export might leave. A query that finds no rows leaves its column's name, and people choose those freely. `hashed_id`, `idfv`, `uuid`, `android_id`, `email`, `_c0` and eight others each replaced a list with one false member, and so would have lifted its block.

| Weighed on paper | Verdict |
|---|---|
| Pass over more headings | A first id such as `test-id` would be dropped in silence. |
| Ask for `force` whenever one id replaces a list | It refuses uploads that work as documented. |
| **Ask for `force` if every id may be a column's name** | No id is dropped, so the pattern can be wide. A wrong guess costs one 409, and `="ID"` avoids it. |

The test is `UsersTest.aHeadingThatIsNotPassedOverReplacesNoListEither`, which failed first.

**Limits.** A lone word that names no kind of id, such as `visitor`, is still a list of one. Under `id_type`, so is an error's body of one word, such as `Unauthorized`. An unknown heading above real ids is a false member, which matches nobody.

**One word.** A heading that we did not know, such as `visitor` or `Besucher`, still replaced a list with one id. No list of headings can be whole, and refusing every single word would refuse those who try the product with `ann`. So one id without a digit now needs `force=true` where it would replace 100 members or more. `UsersTest.oneWordReplacesNoLongList` failed first. A shorter list can still be replaced so.

Another model tried that rule on a real ledger of 9058e183. One word got 409 over 100 and 5,000 members, and left the list whole: plain, quoted, repeated, under a heading, behind a byte order mark, in UTF-16, and with `ttl` or `id_type`. It was taken over 99 members, with `force=true` or `--yes`, and as `="kunde"`. Two words, one UUID and 20,000 UUIDs were taken as before. So were `404` and `error403`, which have digits, and each left a list of one.
