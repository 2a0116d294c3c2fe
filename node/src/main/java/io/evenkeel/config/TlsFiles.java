package io.evenkeel.config;

import java.nio.file.Path;

/**
 * PEM files for TLS. Between nodes, any certificate that the authority signed for both client and
 * server use is accepted, whatever host it names.
 *
 * @param authority the cluster's own certificate authority
 * @param certificate this node's certificate
 * @param key its unencrypted PKCS#8 key
 */
public record TlsFiles(Path authority, Path certificate, Path key) {}
