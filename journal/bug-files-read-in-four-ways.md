# A model took rounded ids, and `spend reconcile` passed wrong bills and refused right ones

**Found by** independent testers, which were models.

**How it showed.** A model's deal `4.61169E+18` was stored, matched nothing, and a bid of $0.20 became $2.00. `spend reconcile` passed over a row `Total + 20%`, and took `$0.0031` for euros. It refused a footer, `0.0021000000000000003`, `€0.0031`, and an `é` of Windows-1252 in a column that it ignores. A model in UTF-16 was refused, though bills and audiences were read in it.

**Cause.** Campaigns, models, audiences and bills had four decoders, four readings of a number and two checks for damage, of which models and bills used neither. `TotalLabel` looked only at letters.

**Fix.**

- `FileText` is the only decoder. Commons IO reads the byte order mark, and nothing is guessed. A byte that is no text becomes U+FFFF, and is refused only in a cell that is used. U+FFFD would not do, since a stored campaign may hold it and must still be paused from an export.
- `Numbers` reads every amount, factor, percentage and whole number. It rounds to 15 digits only what has more than nine decimals, so an exact amount of 16 digits stays exact. It hands back a currency's mark, which `reconcile` holds against the currency of that very win.
- `Damage.ofId` judges the ids of all four kinds. `="ID"` is the way out, and a JSON list in a campaign.
- A total's label may hold only known words, dates and a count of bids. `Remarks` judges titles and footers by one rule, and `reconcile` says how many footers it passed over.

An audience is still split into lines and not by `CsvRows`: it has one column, and up to 20 million rows.

**What we gave up.** The auction log has properties such as `null` and `1.0`, so a property in the log's own spelling is not judged. An app's number with `.0` is refused all the same. A model may still name an exchange that the fleet lacks, as a campaign may, since a table from the log has those that have left. A title such as `Service fee: 12.50` used to be passed over, and is now refused.

**Tests.** `ModelFileTest`, `BillTest`, `CsvTest` and `IdFileTest`, and the six scripts that first showed it. Small samples of all four kinds were also rewritten in 236 ways, as spreadsheets and editors save them. That found three more faults, which are fixed: a model stored a `Total` row as a property, a factor in full-width digits was refused, and so was an id before empty cells. A column that a campaign, a model or an audience does not know is still refused, on purpose.

**Wrong guesses.** The first form checked the encoding of a model's titles too. It also ran the patterns for labels on every bid, and a bill of a million rows took 8 to 11 s where it had taken 5 to 6.5. A row that has a bid's id now skips them.

**Cost.** One more library, of 0.6 MB. On a busy machine, in two runs each, a bill of a million rows now takes 2.3 to 2.8 s and took 5.0 to 6.0. A model of as many takes 4.5 to 4.6 s and took 3.2 to 4.2. Two million ids take 1.4 to 1.6 s, as before, and 50,000 campaigns 5.2 to 6.0 s, from 5.1 to 5.4.
