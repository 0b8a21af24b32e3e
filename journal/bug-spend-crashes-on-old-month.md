# The command for invoices crashed on an old month

An independent tester, which was a model, found this with `money_spend_crashes_on_old_month`. A group's `limit` is null in a month whose days have expired, as the manual says. `tamberlane spend` summed that column, and ended in a `NumberFormatException` with no line for anyone.

A column with an empty cell now has an empty total, since a sum of the others would look whole. CI runs the script. It costs nothing.
