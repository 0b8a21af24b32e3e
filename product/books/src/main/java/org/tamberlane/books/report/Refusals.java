package org.tamberlane.books.report;

import java.time.LocalDate;

/** How many win notices of one exchange came past the horizon on one UTC date. A repeat counts again. */
public record Refusals(LocalDate day, String exchange, long notices) {}
