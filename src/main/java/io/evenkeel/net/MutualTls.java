package io.evenkeel.net;

import io.evenkeel.config.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;

/**
 * Both ends of TLS 1.3 between nodes. Trust rests on the cluster's own authority and not on host
 * names, so that a node can move to another address.
 */
record MutualTls(SslContext accepting, SslContext dialling) {
  static MutualTls load(TlsFiles files) throws IOException {
    File certificate = files.certificate().toFile();
    File key = files.key().toFile();
    var nodes = NodeTrust.load(files.authority());
    return new MutualTls(
        SslContextBuilder.forServer(certificate, key)
            .trustManager(nodes)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificate, key)
            .trustManager(nodes)
            .endpointIdentificationAlgorithm(null)
            .protocols("TLSv1.3")
            .build());
  }
}
