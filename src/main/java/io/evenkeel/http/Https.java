package io.evenkeel.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;

/** Loads a router's certificate and key. */
final class Https {
  private Https() {}

  static SslContext load(HttpSecurity security) throws IOException {
    SslContext context;
    try {
      context =
          SslContextBuilder.forServer(security.certificate().toFile(), security.key().toFile())
              .protocols("TLSv1.3", "TLSv1.2")
              .build();
    } catch (IllegalArgumentException e) {
      throw new IOException("Cannot use the HTTPS certificate or key: " + e.getMessage(), e);
    }
    try {
      shakeHands(context);
    } catch (DecoderException e) {
      throw new IOException(
          "No client could connect with %s and %s. Do they belong together? (%s)"
              .formatted(security.certificate(), security.key(), e.getMessage()),
          e);
    }
    return context;
  }

  /** In memory. A client that trusts anyone still checks that the key is the certificate's. */
  private static void shakeHands(SslContext context) throws IOException {
    SslContext trusting =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(trusting.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (carry(client, server)) {
        carry(server, client);
      }
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static boolean carry(EmbeddedChannel from, EmbeddedChannel to) {
    boolean any = false;
    for (ByteBuf bytes; (bytes = from.readOutbound()) != null; any = true) {
      to.writeInbound(bytes);
    }
    return any;
  }
}
