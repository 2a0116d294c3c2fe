package io.evenkeel.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;

/** Tries TLS settings out in memory. */
public final class Handshake {
  private Handshake() {}

  /** Throws a {@code DecoderException} if either end refuses the other. */
  public static void attempt(SslContext accepting, SslContext dialling) {
    var server = new EmbeddedChannel(accepting.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(dialling.newHandler(ByteBufAllocator.DEFAULT));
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
