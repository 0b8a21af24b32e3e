# Sound ads were refused as garbled

**Found by** an independent tester, which was a model, with `admin_sound_text_called_garbled`.

**Cause.** Text counts as garbled if, in some old encoding, its bytes are valid UTF-8. In Mac Roman a no-break space or a dash before `£` is, and gives one rare letter.

**Fix.** The other reading must be likely text: a Latin letter, a common sign, a Chinese character, or at least two characters together. `é®™` has an exception of its own.

**Test.** `FlawsTest.soundTextThatIsUtf8ByChanceInAnotherEncodingIsTaken`. Only two of its cases failed first, since a name loses its no-break spaces before the check. The script tries those in markup.

**Cost.** A text whose only foreign letter is one lone Greek or Cyrillic one, garbled on a Mac, is no longer noticed.

**What the fix broke.** A second tester, also a model, found that the exception for `é®™` let garbled Tamil and some Chinese in (`admin_garbled_tamil_accepted`), since common letters there end in the same two bytes. It now holds only after a Latin letter. Two rows of `FlawsTest` failed first.
