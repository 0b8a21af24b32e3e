# Reading what spreadsheets save

A misread amount spends real money, so the rule is: read what is clear, and refuse the rest by name.

- **`1,234` and `1.234`.** Refusing every such amount would reject a CPM of 2.125 in our own export. Guessing from the
  separator alone is wrong a thousandfold when it is wrong. So they follow the file's other amounts, and are refused if
  those don't settle it. The one default is that a point is the decimal mark in a file not separated by semicolons.
- **Empty cells.** Treating every empty cell as JSON null was the obvious mapping, but null means "the default", so a blank
  `status` would resume a paused campaign. Only fields that can be absent are cleared.
- **Unknown columns** are refused, though a notes column is harmless: `daily_budgt` skipped in silence is a cut not made.
- **A version on a new id** is ignored, so that a copied row or another fleet's export imports. That opened a hole: a
  spreadsheet turns the id `007` into `7`, which would be created as a second, spending campaign. Such ids are exported with an
  apostrophe.
- **Long lists** are exported as JSON once they near Excel's 32,767 characters. A block list between bars that is cut short
  is still a valid list; JSON that is cut short is an error.

We ran 73 machine-made variants of a CSV file and 52 of a JSON Lines file against a cluster. None crashed it. They found
one silent fault, that a no-break space stayed in a list entry, which could then never match; and one needless refusal, a
space in place of `T` in a JSON time. Both are mended. Date serial numbers, totals rows and dates such as `03/08/2027`
remain refused.
