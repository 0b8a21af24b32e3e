# Rounded ids with a minus, or with no plus, replace a good list

**Found by** an independent tester, a model.

**State.** Fixed. The script passes.

**The promise.** A list with what a spreadsheet makes of an id is refused, and nothing changes (`docs/users.md`).

**How it showed.** `users_signed_rounded_ids_accepted.py` repeats it. Lists of `-1.23457E+18`, `-12345.0` and `1.2345678901234568E18` each got 200. The last is how Java prints a long id that was read as a float, so a whole export can look so.

**Cause.** `Damage.FLOAT` allows no sign in front, and needs a plus in the exponent.

**Relatives.** [The first form of this bug](bug-damaged-ids-replace-list.md).

**Suggested fix.** Allow a leading minus, and make the plus optional after a fraction.
