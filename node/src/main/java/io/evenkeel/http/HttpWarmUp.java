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
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends made-up requests through a server of its own, so that the JVM has loaded and compiled the
 * code for TLS, HTTP and the route before the first client needs it. That server listens on
 * loopback, has only that route and one that does nothing, and is gone when this ends. Confined to
 * its client's thread.
 *
 * <p>Java throws a compiled method away when it first takes a new branch. So the requests differ as
 * clients' do, and connections come and go.
 */
public final class HttpWarmUp {
  private static final int CONNECTIONS = 64;
  private static final int REQUESTS_PER_CONNECTION = 40;

  /** Takes the steps of a write through the HTTP server. Its status keeps it out of the count. */
  private static final Route IDLE =
      Route.blocking("rehearsal", Role.WRITE, _ -> RestResponse.object(202, _ -> {}))
          .on("GET PUT", "/idle")
          .body(1 << 20);

  private static final String LISTING = " ".repeat(10_000);

  // The two lists' lengths share no factor, so counting up meets every combination.
  private static final List<String> PARAMETERS = List.of("", "?error_trace=false");
  private static final List<String> HEADERS =
      List.of(
          "Host: localhost\r\nContent-Type: application/json\r\nContent-Length: ",
          "host: localhost\r\ncontent-type: application/json\r\ncontent-length: ",
          "Host: localhost\r\nAccept: */*\r\nConnection: keep-alive\r\nUser-Agent: rehearsal\r\n"
              + "Content-Type: application/json; charset=UTF-8\r\nContent-Length: ");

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
  private final CountDownLatch running = new CountDownLatch(CONNECTIONS);
  private final Bootstrap client = new Bootstrap();
  private int sent;
  private volatile int answered;

  private HttpWarmUp(Script script, Duration limit) {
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
    var rehearsal = new HttpWarmUp(script, limit);
    EventLoopGroup thread = Sockets.threads("rehearsal", 1);
    try (HttpServer server = HttpServer.startPrivate(security, script.route(), IDLE)) {
      rehearsal.start(thread, tls, server.port());
      var _ = rehearsal.running.await(rehearsal.nanosLeft(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
    return rehearsal.answered;
  }

  private long nanosLeft() {
    return Math.max(0, deadlineNanos - System.nanoTime());
  }

  private void start(EventLoopGroup thread, @Nullable SslContext tls, int port) {
    client
        .remoteAddress(InetAddress.getLoopbackAddress(), port)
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
    for (int i = 0; i < CONNECTIONS; i++) {
      connect();
    }
  }

  private void connect() {
    client
        .connect()
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                running.countDown();
              }
            });
  }

  /** Takes how many requests its connection has yet to send. */
  private ByteBuf nextRequest(int left) {
    return switch (left) {
      case 0 -> request("PUT /idle", LISTING);
      case 1 -> Unpooled.copiedBuffer("GET /idle HTTP/1.1\r\nHost: localhost\r\n\r\n", UTF_8);
      default ->
          request(
              "POST " + script.path() + PARAMETERS.get(sent % PARAMETERS.size()),
              script.bodies().apply(sent++));
    };
  }

  private ByteBuf request(String start, String text) {
    byte[] body = text.getBytes(UTF_8);
    String head =
        start + " HTTP/1.1\r\n" + HEADERS.get(sent % HEADERS.size()) + body.length + "\r\n\r\n";
    return Unpooled.buffer().writeBytes(head.getBytes(UTF_8)).writeBytes(body);
  }

  /** Sends a request whenever the last is answered. */
  private final class Sender extends SimpleChannelInboundHandler<HttpObject> {
    private int left = REQUESTS_PER_CONNECTION;

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (left == 0 && nanosLeft() > 0) {
        connect();
      } else {
        running.countDown();
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (left > 0 && sent < script.count() && !script.needless().getAsBoolean()) {
        context.writeAndFlush(nextRequest(--left), context.voidPromise());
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
