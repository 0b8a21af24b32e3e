package org.tamberlane.node.link;

/** Hears from links, always on the {@link Links#thread() links' thread}, which it must not block. */
public interface LinkListener {
    /** The peer has shown a certificate of this fleet. Each connection is a new {@link Link}. */
    default void opened(Link link) {}

    /** An exception closes the link. */
    void received(Link link, byte[] frame);

    /** Called once for each link that was opened. */
    default void closed(Link link) {}
}
