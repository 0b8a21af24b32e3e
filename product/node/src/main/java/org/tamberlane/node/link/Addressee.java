package org.tamberlane.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * The node that a link is meant for, as the server name in its TLS hello. Certificates name only roles, and an address
 * can pass from one node to another. An earlier release neither sends the name nor checks it.
 */
record Addressee(String node) {
    private static final String SUFFIX = ".node.tamberlane.invalid";

    void askFor(SSLEngine client) {
        SSLParameters parameters = client.getSSLParameters();
        parameters.setServerNames(List.of(serverName()));
        client.setSSLParameters(parameters);
    }

    /** Whether the caller has asked for another node. */
    boolean isMistakenIn(SSLEngine server) {
        return ((ExtendedSSLSession) server.getSession())
                .getRequestedServerNames().stream()
                        .anyMatch(name -> name instanceof SNIHostName host
                                && host.getAsciiName().endsWith(SUFFIX)
                                && !host.equals(serverName()));
    }

    /** Not every node's name is valid in a host's. */
    private SNIHostName serverName() {
        return new SNIHostName(UUID.nameUUIDFromBytes(node.getBytes(UTF_8)) + SUFFIX);
    }
}
