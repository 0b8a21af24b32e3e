package org.tamberlane.command;

/**
 * A picocli command directly under {@code tamberlane}. Each module lists its own in {@code
 * META-INF/services/org.tamberlane.command.Subcommand}.
 */
public interface Subcommand {}
