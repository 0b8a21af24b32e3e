# The keyed repeat of an import was told that nothing had changed

**Found by** an independent tester, which was a model, on real processes: `admin_keyed_import_repeat_refused`.

**How it showed.** A file raised a budget, someone cut it, and the file was repeated under its key. The repeat got 412 and was told to redo the edit, which would have undone the cut.

**Cause.** The rows were checked before the books saw the key.

**Fix.** `KeyedFile` looks each shard's key up before the check, and again after a refusal, since another node may have made the file meanwhile. Rows that were made are counted from their recorded outcomes, and only the others are checked and sent.

Reading the code showed a relative. A row that another write overtook was sent again under a fresh key, so a repeat applied it a second time. Those rows now have a key of their own.

**Tests.** Five cases of `KeyedRepeatsTest` failed first: a version, a fence, a steep raise, a file that one shard took, and the overtaken row. The script passes.

**Cost.** A small keyed file is parsed twice more.
