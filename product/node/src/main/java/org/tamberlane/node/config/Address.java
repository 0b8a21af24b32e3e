package org.tamberlane.node.config;

import java.net.InetSocketAddress;

/** A host and port. The host is looked up at each use, so a name may move to another machine. */
public record Address(String host, int port) {
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
