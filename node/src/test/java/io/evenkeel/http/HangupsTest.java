package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.net.Sockets;
import io.evenkeel.runtime.Wait;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HangupsTest {
  @Test
  void aCloseIsKnownWhileTheThreadThatWouldReadItIsHeldUp() throws IOException {
    EventLoopGroup threads = Sockets.threads("test", 1);
    var held = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(threads)
              .channel(Sockets.clientChannel())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(listener.getLocalSocketAddress())
              .syncUninterruptibly()
              .channel();
      try (Socket _ = listener.accept()) {
        threads.execute(
            () -> {
              held.complete(null);
              released.join();
            });
        held.join();
        assertThat(Hangups.hasEnded(channel)).isFalse();
      }

      assertThat(Wait.until(Duration.ofSeconds(10), () -> Hangups.hasEnded(channel))).isTrue();
      assertThat(channel.isActive()).as("the close is still unread").isTrue();
    } finally {
      released.complete(null);
      threads.shutdownGracefully();
    }
  }
}
