package org.tamberlane.node.config;

import java.nio.file.Path;

/** PEM files: the fleet's certificate authority, and the certificate and PKCS #8 key that a node shows its peers. */
public record TlsFiles(Path caFile, Path certFile, Path keyFile) {}
