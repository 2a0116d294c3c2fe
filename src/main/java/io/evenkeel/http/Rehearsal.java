package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.net.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends made-up requests through a server of its own, so that the JVM has loaded and compiled the
 * code for TLS, HTTP and the route before the first client needs it. That server listens on
 * loopback, has only the one route, and is gone when this ends. Confined to its client's thread.
 */
public final class Rehearsal {
  private static final int CONNECTIONS = 64;

  /**
   * What to send: {@code count} numbered bodies to a path of the route. The route is served without
   * credentials, so if it shows real data, its path must be one that nobody can guess.
   *
   * @param needless ends it early
   */
  public record Script(
      Route route, String path, int count, IntFunction<String> bodies, BooleanSupplier needless) {}

  private final Script script;
  private final long deadlineNanos;
  private int sent;
  private volatile int answered;

  private Rehearsal(Script script, Duration limit) {
    this.script = script;
    deadlineNanos = System.nanoTime() + limit.toNanos();
  }

  /** Posts the bodies until all are answered or the time is up. Returns how many got a 200. */
  public static int run(@Nullable HttpSecurity security, Script script, Duration limit)
      throws IOException {
    SslContext tls =
        security == null
            ? null
            : SslContextBuilder.forClient()
                .trustManager(security.certificate().toFile())
                .endpointIdentificationAlgorithm(null)
                .build();
    var rehearsal = new Rehearsal(script, limit);
    EventLoopGroup thread = Sockets.threads("rehearsal", 1);
    try (HttpServer server = HttpServer.startPrivate(security, script.route())) {
      Bootstrap client = rehearsal.client(thread, tls);
      var channels = new ArrayList<Channel>();
      for (int i = 0; i < CONNECTIONS; i++) {
        channels.add(client.connect(InetAddress.getLoopbackAddress(), server.port()).channel());
      }
      for (Channel channel : channels) {
        channel.closeFuture().awaitUninterruptibly(rehearsal.nanosLeft(), TimeUnit.NANOSECONDS);
      }
    } finally {
      thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
    return rehearsal.answered;
  }

  private long nanosLeft() {
    return Math.max(0, deadlineNanos - System.nanoTime());
  }

  private Bootstrap client(EventLoopGroup thread, @Nullable SslContext tls) {
    return new Bootstrap()
        .group(thread)
        .channel(Sockets.clientChannel())
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new HttpResponseDecoder(), new Sender());
              }
            });
  }

  private ByteBuf nextRequest() {
    byte[] body = script.bodies().apply(sent++).getBytes(UTF_8);
    String head =
        "POST "
            + script.path()
            + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
            + "Content-Length: "
            + body.length
            + "\r\n\r\n";
    return Unpooled.buffer().writeBytes(head.getBytes(UTF_8)).writeBytes(body);
  }

  /** Sends a request whenever the last is answered. */
  private final class Sender extends SimpleChannelInboundHandler<HttpObject> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (sent < script.count() && !script.needless().getAsBoolean()) {
        context.writeAndFlush(nextRequest(), context.voidPromise());
      } else {
        context.close();
      }
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse head && head.status().code() == 200) {
        answered++;
      } else if (message instanceof LastHttpContent) {
        channelActive(context);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close(); // The time ran out, or the count of answers will show that it failed.
    }
  }
}
