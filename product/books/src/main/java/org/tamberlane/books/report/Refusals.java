package org.tamberlane.books.report;

import java.time.LocalDate;

/** How many wins of one exchange were first refused on one UTC date, and are not on record. */
public record Refusals(LocalDate day, String exchange, long notices) {}
