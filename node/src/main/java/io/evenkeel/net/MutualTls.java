package io.evenkeel.net;

import io.evenkeel.config.TlsFiles;
import io.evenkeel.runtime.Reloaded;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.util.List;

/**
 * Both ends of TLS 1.3 between nodes, by files that may change while it runs. Trust rests on the
 * cluster's own authority and not on host names, so that a node can move to another address.
 */
final class MutualTls implements AutoCloseable {
  /**
   * A router's first bulk opens two connections for each server, and they all finish together. With
   * 2,000 servers that is 8 s of a quick core, so Netty's usual 10 s could fail them all.
   */
  private static final int HANDSHAKE_MILLIS = 30_000;

  private record Ends(SslContext accepting, SslContext dialling, NodeTrust trust) {}

  private final TlsFiles files;
  private final Reloaded<Ends> ends;
  private final ChannelGroup open = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  MutualTls(TlsFiles files) throws IOException {
    this.files = files;
    ends = new Reloaded<>(List.of(files.authority(), files.certificate(), files.key()), this::load);
  }

  /**
   * After each change of the files, has the connections replaced, so that peers see the new
   * certificate. Then closes those whose peers are no longer trusted.
   */
  void watch(Runnable replaceConnections) {
    ends.watch(
        contents -> {
          Ends next = load(contents);
          Handshake.attempt(next.accepting, next.dialling);
          return next;
        },
        next -> {
          replaceConnections.run();
          open.forEach(channel -> closeUnlessTrusted(channel, next.trust));
        });
  }

  void secure(Channel channel, boolean dialled) {
    open.add(channel);
    Ends now = ends.get();
    SslHandler tls = (dialled ? now.dialling : now.accepting).newHandler(channel.alloc());
    tls.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
    channel.pipeline().addLast(tls);
  }

  /** One that is still shaking hands is judged when it has finished. */
  private static void closeUnlessTrusted(Channel channel, NodeTrust trust) {
    channel
        .eventLoop()
        .execute(
            () -> {
              SslHandler tls = channel.pipeline().get(SslHandler.class);
              if (tls != null) {
                tls.handshakeFuture()
                    .addListener(
                        _ -> {
                          if (!trust.accepts(tls.engine().getSession())) {
                            channel.close();
                          }
                        });
              }
            });
  }

  private Ends load(Reloaded.Contents contents) throws IOException {
    var nodes = NodeTrust.load(contents, files.authority());
    return new Ends(
        SslContextBuilder.forServer(contents.open(files.certificate()), contents.open(files.key()))
            .trustManager(nodes)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build(),
        SslContextBuilder.forClient()
            .keyManager(contents.open(files.certificate()), contents.open(files.key()))
            .trustManager(nodes)
            .endpointIdentificationAlgorithm(null)
            .protocols("TLSv1.3")
            .build(),
        nodes);
  }

  @Override
  public void close() {
    ends.close();
  }
}
