package org.tamberlane.escrow.message;

/** A holder's running totals for one account. Only {@code wantedNanos}, the total it wants granted, may fall. */
public record Report(int campaign, int generation, long usedNanos, long returnedNanos, long wantedNanos) {}
