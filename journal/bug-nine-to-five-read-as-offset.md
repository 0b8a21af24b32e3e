# `09:00-05:00` in a spreadsheet was read as nine in New York

**Found by** a model that read the journal, which [admitted it](bug-input-that-reads-two-ways.md).

**How it showed.** In a test: `2027-03-01 09:00-05:00` as an `end_time` ended the campaign at nine in New York, where five in the afternoon may have been meant.

**Cause.** `Times` knew a range only if its second hour was the greater.

**Fix.** A time before 13:00 with a western offset, and no `T`, seconds or space to mark that, is refused. It is still taken as a `start_time` whose campaign's zone has that offset, since both readings then agree.

**Tests.** Four cases of `CsvTest` failed first.

**Cost.** Such a cell needs a `T`. Exports have one.
