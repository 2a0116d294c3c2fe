package io.evenkeel.tools.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.evenkeel.net.Sockets;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests over kept-alive connections, one at a time on each, and opens more as needed. It
 * exists beside the commands' shared client because that one reads all replies on one thread, and
 * on busy cores falls seconds behind a thousand requests a second. Thread-safe; replies complete on
 * its own threads.
 */
final class PooledClient implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 2_048;
  private static final int MAX_REPLY_BYTES = 16 << 20;
  private static final Request GREETING = Request.get("/").withTimeout(Duration.ofSeconds(10));
  private static final AttributeKey<CompletableFuture<Response>> REPLY =
      AttributeKey.valueOf("reply");
  private static final AttributeKey<Long> STALE_AT_NANOS = AttributeKey.valueOf("staleAtNanos");

  // Half of what a router allows a connection before its first request, and between requests.
  private static final Duration UNUSED_LIFE = Duration.ofSeconds(15);
  private static final Duration IDLE_LIFE = Duration.ofMinutes(5);

  private final Endpoint endpoint;
  private final EventLoopGroup threads;
  private final List<Lane> lanes = new ArrayList<>();
  private final @Nullable String authorization;

  /** One thread's connections to one URL. */
  private record Lane(URI url, EventLoop thread, ChannelPool pool) {}

  PooledClient(Endpoint endpoint, String threadName) {
    this.endpoint = endpoint;
    authorization = endpoint.authorization();
    int threadCount = Math.min(12, Runtime.getRuntime().availableProcessors());
    threads = Sockets.threads(threadName, threadCount);
    int laneCount = Math.ceilDiv(threadCount, endpoint.urls().size()) * endpoint.urls().size();
    for (int i = 0; i < laneCount; i++) {
      URI url = endpoint.urls().get(i % endpoint.urls().size());
      lanes.add(lane(url, threads.next(), Math.ceilDiv(MAX_CONNECTIONS, laneCount)));
    }
  }

  /**
   * Completes with the reply, whatever its status, or fails within the request's timeout. Each user
   * keeps to one URL.
   */
  CompletableFuture<Response> send(int user, Request request) {
    Lane lane = laneOf(user);
    var reply = new CompletableFuture<Response>();
    Runnable exchange = () -> exchange(lane, request, reply);
    if (lane.thread().inEventLoop()) {
      exchange.run();
    } else {
      lane.thread().execute(exchange);
    }
    return reply;
  }

  /**
   * Opens about that many connections now. Opened under load, their handshakes would delay the
   * requests, and each delayed one would open another. Those that fail are left to the requests to
   * report. Each sends a request, or a router would soon close it.
   */
  void connect(int count) {
    List<Runnable> releases = new ArrayList<>();
    int rounds = Math.min(count, MAX_CONNECTIONS) / lanes.size();
    for (int round = 0; round < rounds && releases.size() == round * lanes.size(); round++) {
      List<Future<Channel>> opening = lanes.stream().map(lane -> lane.pool().acquire()).toList();
      List<CompletableFuture<Response>> greetings = new ArrayList<>();
      for (int i = 0; i < lanes.size(); i++) {
        Lane lane = lanes.get(i);
        Channel channel = opening.get(i).awaitUninterruptibly().getNow();
        if (channel != null) {
          greetings.add(ask(lane, channel, GREETING));
          releases.add(() -> lane.pool().release(channel));
        }
      }
      greetings.forEach(reply -> reply.exceptionally(_ -> null).join());
    }
    releases.forEach(Runnable::run);
  }

  /** The thread that sends a user's requests. */
  Executor threadOf(int user) {
    return laneOf(user).thread();
  }

  private Lane laneOf(int user) {
    return lanes.get(Math.floorMod(user, lanes.size()));
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, SECONDS);
  }

  private void exchange(Lane lane, Request request, CompletableFuture<Response> reply) {
    expire(reply, lane.thread(), request.timeout());
    Future<Channel> acquired = lane.pool().acquire();
    acquired.addListener(
        _ -> {
          if (acquired.isSuccess()) {
            write(lane, acquired.getNow(), request, reply);
          } else {
            reply.completeExceptionally(acquired.cause());
          }
        });
  }

  private static void expire(CompletableFuture<Response> reply, EventLoop thread, Duration after) {
    Runnable expire = () -> reply.completeExceptionally(new IOException("no reply in time"));
    Future<?> timeout = thread.schedule(expire, after.toNanos(), NANOSECONDS);
    reply.whenComplete((_, _) -> timeout.cancel(false));
  }

  private void write(
      Lane lane, Channel channel, Request request, CompletableFuture<Response> reply) {
    ChannelPool pool = lane.pool();
    if (reply.isDone()) {
      // Through the loop, or a long queue of expired requests would be released recursively.
      channel.eventLoop().execute(() -> pool.release(channel));
      return;
    }
    CompletableFuture<Response> read = ask(lane, channel, request);
    read.whenComplete((_, _) -> pool.release(channel));
    Futures.relay(read, reply);
  }

  /** The connection is closed by the time that the reply fails. */
  private CompletableFuture<Response> ask(Lane lane, Channel channel, Request request) {
    // The connection has a timeout of its own. If it shared the request's, a long queue would close
    // each connection just after using it, and the handshakes would keep the queue long for good.
    var read = new CompletableFuture<Response>();
    var reply = new CompletableFuture<Response>();
    expire(read, channel.eventLoop(), request.timeout());
    channel.attr(REPLY).set(read);
    keepFor(channel, IDLE_LIFE);
    read.whenComplete(
        (response, failure) -> {
          if (failure == null) {
            reply.complete(response);
          } else {
            channel.close();
            reply.completeExceptionally(failure);
          }
        });
    channel.writeAndFlush(encode(lane.url(), request), channel.voidPromise());
    return reply;
  }

  private static void keepFor(Channel channel, Duration life) {
    channel.attr(STALE_AT_NANOS).set(System.nanoTime() + life.toNanos());
  }

  /** A request that is sent as the router closes its connection is lost, so this closes first. */
  private static Future<Boolean> isUsable(Channel channel) {
    boolean stale = System.nanoTime() - channel.attr(STALE_AT_NANOS).get() > 0;
    if (stale) {
      channel.close();
    }
    return channel.eventLoop().newSucceededFuture(!stale && channel.isActive());
  }

  private FullHttpRequest encode(URI url, Request plain) {
    String path = url.getRawPath();
    var content = Unpooled.wrappedBuffer(plain.body());
    String uri = (path.endsWith("/") ? path.substring(0, path.length() - 1) : path) + plain.path();
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(plain.method()), uri, content);
    request.headers().set(HttpHeaderNames.HOST, url.getRawAuthority());
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, plain.contentType());
    request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
    if (authorization != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
    }
    return request;
  }

  private Lane lane(URI url, EventLoop thread, int maxConnections) {
    SslContext tls = url.getScheme().equals("https") ? tls(endpoint) : null;
    int usualPort = tls == null ? 80 : 443;
    int port = url.getPort() < 0 ? usualPort : url.getPort();
    var bootstrap = new Bootstrap().group(thread).channel(Sockets.clientChannel());
    var setUp =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            keepFor(channel, UNUSED_LIFE);
            if (tls != null) {
              channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), port));
            }
            var whole = new HttpObjectAggregator(MAX_REPLY_BYTES);
            channel.pipeline().addLast(new HttpClientCodec(), whole, new Replies());
          }
        };
    bootstrap.remoteAddress(url.getHost(), port);
    var pool =
        new FixedChannelPool(
            bootstrap,
            setUp,
            PooledClient::isUsable,
            /* action= */ null,
            /* acquireTimeoutMillis= */ -1,
            maxConnections,
            Integer.MAX_VALUE);
    return new Lane(url, thread, pool);
  }

  /** Netty's native TLS, whose first handshakes are as quick as its last. */
  private static SslContext tls(Endpoint endpoint) {
    var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    Path authority = endpoint.authority();
    try {
      return (authority == null ? builder : builder.trustManager(authority.toFile())).build();
    } catch (SSLException e) {
      throw new CommandException("Cannot set up TLS: " + e.getMessage(), e);
    }
  }

  private static final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
      byte[] body = ByteBufUtil.getBytes(reply.content());
      context.channel().attr(REPLY).get().complete(new Response(reply.status().code(), body));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      CompletableFuture<Response> reply = context.channel().attr(REPLY).get();
      if (reply != null) {
        reply.completeExceptionally(cause);
      }
      context.close();
    }
  }
}
