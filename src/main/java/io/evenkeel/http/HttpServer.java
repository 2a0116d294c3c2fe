package io.evenkeel.http;

import io.evenkeel.net.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP or HTTPS and hands requests to their routes. */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_LINE_BYTES = 16 * 1024;
  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int CHUNK_BYTES = 64 * 1024;

  private final EventLoopGroup ioThreads;
  private final Channel listener;

  private HttpServer(EventLoopGroup ioThreads, Channel listener) {
    this.ioThreads = ioThreads;
    this.listener = listener;
  }

  /** Starts listening. Request bodies may fill a quarter of the heap. */
  public static HttpServer start(HttpSettings settings, List<Route> routes, Executor workers)
      throws IOException {
    return start(settings, routes, workers, new BodyBudget(Runtime.getRuntime().maxMemory() / 4));
  }

  static HttpServer start(
      HttpSettings settings, List<Route> routes, Executor workers, BodyBudget budget)
      throws IOException {
    InetAddress host = InetAddress.getByName(settings.host());
    HttpSecurity security = settings.security();
    if (security == null && !host.isLoopbackAddress()) {
      throw new IOException(
          "A router listens beyond loopback ("
              + settings.host()
              + ") only with a certificate and credentials; create them with `evenkeel init`.");
    }
    Credentials credentials = security == null ? null : Credentials.read(security.credentials());
    var table = new RouteTable(routes);
    return bind(
        new InetSocketAddress(host, settings.port()),
        pipeline(
            security == null ? null : tls(security),
            () -> new Connection(table, budget, new Gate(credentials), workers)));
  }

  private static SslContext tls(HttpSecurity security) throws IOException {
    try {
      return SslContextBuilder.forServer(security.certificate().toFile(), security.key().toFile())
          .protocols("TLSv1.3", "TLSv1.2")
          .build();
    } catch (IllegalArgumentException e) {
      throw new IOException("Cannot use the HTTPS certificate or key: " + e.getMessage(), e);
    }
  }

  private static ChannelInitializer<Channel> pipeline(
      @Nullable SslContext tls, Supplier<Connection> connections) {
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(CHUNK_BYTES);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel
            .pipeline()
            .addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), connections.get());
      }
    };
  }

  private static HttpServer bind(InetSocketAddress address, ChannelInitializer<Channel> pipeline)
      throws IOException {
    EventLoopGroup ioThreads = Sockets.threads("http", ioThreadCount());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(ioThreads)
            .channel(Sockets.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(pipeline)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      ioThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new IOException(
          "Cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + bound.cause().getMessage(),
          bound.cause());
    }
    return new HttpServer(ioThreads, bound.channel());
  }

  /**
   * Few, because a busy thread finds more work waiting, while an idle one must be woken for each.
   */
  private static int ioThreadCount() {
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.max(Math.min(2, cores), cores / 4);
  }

  /** The port that it listens on. */
  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    ioThreads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
