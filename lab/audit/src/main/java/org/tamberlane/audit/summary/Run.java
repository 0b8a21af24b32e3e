package org.tamberlane.audit.summary;

/** One play of the exchange. The id of each of its requests starts with {@code id}. */
public record Run(String id, long start, long windowNanos, long leaseNanos) {}
