package io.evenkeel.http;

import io.evenkeel.net.Sockets;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.MemoryBudget;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP or HTTPS and hands requests to their routes. */
public final class HttpServer implements AutoCloseable {
  /** A connection stops writing at the second figure, and goes on at the first. */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(16 * 1024, 48 * 1024);

  /** Time for a connection that was accepted at the last moment to send its request. */
  private static final Duration FIRST_BYTES = Duration.ofMillis(100);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(20);

  private final EventLoopGroup ioThreads;
  private final Channel listener;
  private final Clients clients;
  private final @Nullable Supplier<Credentials> users;
  private volatile Consumer<String> onRemoval = _ -> {};

  /** The open connections, and when they must go. */
  private record Clients(Map<Channel, ClientConnection> open, Departure departure) {}

  private HttpServer(
      EventLoopGroup ioThreads,
      Channel listener,
      Clients clients,
      @Nullable Supplier<Credentials> users) {
    this.users = users;
    this.clients = clients;
    this.ioThreads = ioThreads;
    this.listener = listener;
  }

  /** Starts listening, within limits that suit the heap. {@code workers} are virtual threads. */
  public static HttpServer start(
      HttpSettings settings,
      List<Route> routes,
      Executor workers,
      MemoryBudget memory,
      Departure departure)
      throws IOException {
    return start(settings, routes, workers, HttpLimits.of(memory), departure);
  }

  static HttpServer start(
      HttpSettings settings,
      List<Route> routes,
      Executor workers,
      HttpLimits limits,
      Departure departure)
      throws IOException {
    InetAddress host = InetAddress.getByName(settings.host());
    HttpSecurity security = settings.security();
    if (security == null && !host.isLoopbackAddress()) {
      throw new IOException(
          "A router listens beyond loopback ("
              + settings.host()
              + ") only with a certificate and credentials; create them with `evenkeel init`.");
    }

    var address = new InetSocketAddress(host, settings.port());
    return start(address, security, /* needsLogin= */ true, routes, workers, limits, departure);
  }

  /** For a {@link HttpWarmUp}: on a free port of loopback, and without credentials. */
  static HttpServer startPrivate(@Nullable HttpSecurity security, Route... routes)
      throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpLimits limits = HttpLimits.of(MemoryBudget.ofHeap());
    return start(
        address,
        security,
        /* needsLogin= */ false,
        List.of(routes),
        Thread::startVirtualThread,
        limits,
        new Departure(Clock.SYSTEM));
  }

  private static HttpServer start(
      InetSocketAddress address,
      @Nullable HttpSecurity security,
      boolean needsLogin,
      List<Route> routes,
      Executor workers,
      HttpLimits limits,
      Departure departure)
      throws IOException {
    var table = new RouteTable(routes);
    Https https = security == null ? null : Https.read(security);
    Supplier<Credentials> credentials = https != null && needsLogin ? https.users() : null;
    var ioThreads = new IoThreads(limits.ioThreads());
    List<HttpExchange.Threads> teams =
        IntStream.range(0, limits.ioThreads())
            .mapToObj(place -> new HttpExchange.Threads(ioThreads.at(place), workers))
            .toList();
    var clients = new Clients(new ConcurrentHashMap<>(), departure);
    Channel listener =
        bind(
            address,
            ioThreads,
            pipeline(
                https == null ? null : https.tls(),
                new Semaphore(limits.connections()),
                clients.open(),
                channel -> {
                  int seat = ioThreads.nextSeat();
                  return new ClientConnection(
                      DatedReads.of(channel, https != null),
                      table,
                      limits,
                      new Gate(credentials, String.valueOf(channel.remoteAddress())),
                      departure,
                      teams.get(ioThreads.placeOf((IoThread) channel.eventLoop())),
                      () -> teams.get(ioThreads.placeFor(seat)));
                }));
    var server = new HttpServer(ioThreads, listener, clients, credentials);
    if (https != null) {
      https.watch(user -> server.onRemoval.accept(user));
      listener.closeFuture().addListener(_ -> https.close());
    }
    return server;
  }

  /**
   * For a server whose routes never ask when a request came. Dating requests closely wakes each
   * thread 250 times a second.
   */
  public void stopPolling() {
    ((PollingThread) listener.eventLoop()).letSleep();
    ioThreads.forEach(thread -> ((PollingThread) thread).letSleep());
  }

  /** What health is to say of the users who are shut out. */
  public List<String> userProblems() {
    return users == null ? List.of() : users.get().problems();
  }

  /** Gives the listener the name of each user that leaves the credentials. It must not block. */
  public void onUserRemoved(Consumer<String> listener) {
    onRemoval = listener;
  }

  private static ChannelInitializer<Channel> pipeline(
      @Nullable Supplier<SslContext> tls,
      Semaphore places,
      Map<Channel, ClientConnection> open,
      Function<Channel, ClientConnection> connections) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (!places.tryAcquire()) {
          channel.close();
          return;
        }
        channel.closeFuture().addListener(_ -> places.release());
        if (tls != null) {
          SslHandler secure = tls.get().newHandler(channel.alloc());
          secure.setWrapDataSize(0); // A piece is a record, and joining pieces would copy them.
          channel.pipeline().addLast(secure);
        }
        ClientConnection connection = connections.apply(channel);
        open.put(channel, connection);
        channel.closeFuture().addListener(_ -> open.remove(channel));
        channel.pipeline().addLast(new RequestDecoder(connection::wantsInput), connection);
      }
    };
  }

  private static Channel bind(
      InetSocketAddress address, IoThreads ioThreads, ChannelInitializer<Channel> pipeline)
      throws IOException {
    var acceptor = new Acceptor();
    ioThreads
        .terminationFuture()
        .addListener(_ -> acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, ioThreads)
            .channel(Sockets.serverChannel())
            .handler(acceptor.dating())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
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
    long period = Staffing.PERIOD.toNanos();
    if (ioThreads.executorCount() > 1) {
      var _ =
          acceptor.scheduleWithFixedDelay(ioThreads::review, period, period, TimeUnit.NANOSECONDS);
    }
    return bound.channel();
  }

  /** The port that it listens on. */
  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /**
   * Answers what it has accepted and closes its connections, as its {@link Departure} allows. It
   * listens until that work and any other is done, so that probes are answered meanwhile.
   */
  public void finish(BooleanSupplier otherWorkIsDone) {
    Departure departure = clients.departure();
    Map<Channel, ClientConnection> open = clients.open();
    departure.begin();
    await(
        () ->
            departure.hasGivenNotice()
                && open.values().stream().noneMatch(ClientConnection::isWorking)
                && otherWorkIsDone.getAsBoolean());
    listener.close().awaitUninterruptibly();
    LockSupport.parkNanos(FIRST_BYTES.toNanos());
    await(
        () -> {
          open.keySet()
              .forEach(
                  channel ->
                      channel
                          .pipeline()
                          .fireUserEventTriggered(ClientConnection.Signal.CLOSE_IF_IDLE));
          return open.isEmpty();
        });
  }

  private void await(BooleanSupplier done) {
    while (!done.getAsBoolean() && !clients.departure().isOverdue()) {
      LockSupport.parkNanos(LOOK_AGAIN.toNanos());
    }
  }

  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    ioThreads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
