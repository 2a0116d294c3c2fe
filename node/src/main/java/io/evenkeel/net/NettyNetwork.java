package io.evenkeel.net;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Receivers;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link io.evenkeel.runtime.Network} of a real node. Connections open on first use. */
public final class NettyNetwork extends Receivers implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5000;
  private static final int PROBE_PERIOD_SECONDS = 2;
  private static final int REDIAL_DELAY_MILLIS = 50;
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(30);
  private static final String IDLE_TIMER = "idle";

  private final ClusterConfig cluster;
  private final Address self;
  private final Duration idlePeriod;
  private final @Nullable MutualTls tls;
  private final EventLoopGroup threads;
  private final List<EventLoop> threadsInOrder;
  private final EventLoopGroup liveness = Sockets.threads("liveness", 1);
  private final Map<PeerLane, Connection> connections = new ConcurrentHashMap<>();
  final Unsent unsent = new Unsent(connections.values());
  final Lingering lingering;
  final Arriving arriving = new Arriving();
  private final Map<Address, Long> failedAtNanos = new ConcurrentHashMap<>();

  private NettyNetwork(ClusterConfig cluster, NodeConfig node, Duration idlePeriod, int threadCount)
      throws IOException {
    threads = Sockets.threads("network", threadCount);
    threadsInOrder = Stream.generate(threads::next).limit(threadCount).toList();
    lingering = new Lingering(threadsInOrder.getFirst());
    this.idlePeriod = idlePeriod;
    this.cluster = cluster;
    self = node.address();
    tls = node.tls() == null ? null : new MutualTls(node.tls());
  }

  /** Starts listening. Beyond loopback that is refused without TLS. */
  public static NettyNetwork open(ClusterConfig cluster, NodeConfig node) throws IOException {
    return open(cluster, node, 1);
  }

  /** The same, with the peers divided among that many threads. */
  public static NettyNetwork open(ClusterConfig cluster, NodeConfig node, int threadCount)
      throws IOException {
    return open(cluster, node, IDLE_PERIOD, threadCount);
  }

  static NettyNetwork open(
      ClusterConfig cluster, NodeConfig node, Duration idlePeriod, int threadCount)
      throws IOException {
    InetAddress host = InetAddress.getByName(node.bindHost());
    if (node.tls() == null && !host.isLoopbackAddress()) {
      throw new IOException(
          node.name()
              + " will not listen on "
              + node.bindHost()
              + " without certificates; make them with init");
    }
    var network = new NettyNetwork(cluster, node, idlePeriod, threadCount);
    network.bind(host);
    if (network.tls != null) {
      network.tls.watch(network::replaceConnections);
    }
    return network;
  }

  /** A few at a time. Each still delivers what is under way, until it has been idle for long. */
  private void replaceConnections() {
    for (Connection each : List.copyOf(connections.values())) {
      each.forget(false);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  private void bind(InetAddress host) throws IOException {
    var bound =
        new ServerBootstrap()
            .group(threads)
            .channel(Sockets.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(false, () -> new Connection(this, null)))
            .bind(host, self.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException("cannot listen on " + self + ": " + bound.cause().getMessage());
    }
  }

  @Override
  public Address self() {
    return self;
  }

  @Override
  public void send(Address to, Message message) {
    sendWithin(Duration.ZERO, to, message);
  }

  @Override
  public void sendWithin(Duration most, Address to, Message message) {
    if (threads.isShuttingDown()) {
      return;
    }
    if (to.equals(self)) {
      threadsInOrder.getFirst().execute(() -> deliver(self, message));
    } else {
      connections
          .computeIfAbsent(new PeerLane(to, PeerLane.Kind.of(message)), this::dial)
          .send(message, most.toNanos());
    }
  }

  private Connection dial(PeerLane lane) {
    var connection = new Connection(this, lane);
    Long failed = failedAtNanos.remove(lane.peer());
    boolean justFailed = failed != null && System.nanoTime() - failed < TimeUnit.SECONDS.toNanos(1);
    threadOf(lane)
        .schedule(
            () -> Thread.startVirtualThread(() -> connect(lane, connection)),
            justFailed ? REDIAL_DELAY_MILLIS : 0,
            TimeUnit.MILLISECONDS);
    return connection;
  }

  /** Runs off the network's thread, where a slow name lookup would hold up every message. */
  private void connect(PeerLane lane, Connection connection) {
    var resolved = new InetSocketAddress(lane.peer().host(), lane.peer().port());
    if (resolved.isUnresolved() || threads.isShuttingDown()) {
      connection.forget(true);
      return;
    }
    new Bootstrap()
        .group(threadOf(lane))
        .channel(Sockets.clientChannel())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(pipeline(true, () -> connection))
        .connect(resolved)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                connection.forget(true);
              }
            });
  }

  private ChannelInitializer<SocketChannel> pipeline(
      boolean dialled, Supplier<Connection> connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        channel.config().setTcpNoDelay(true);
        channel
            .config()
            .setWriteBufferWaterMark(
                new WriteBufferWaterMark(Connection.MAX_BYTES / 2, Connection.MAX_BYTES));
        // Without this, TCP's back-off keeps a link silent for minutes after a partition heals.
        channel
            .config()
            .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        // An end that only awaits a reply would never learn that the other has given up.
        channel.config().setKeepAlive(true);
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_PERIOD_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_PERIOD_SECONDS);
        if (!dialled) {
          channel.pipeline().addLast(new ExitNoticeDecoder(notice -> deliver(self, notice)));
        }
        if (tls != null) {
          tls.secure(channel, dialled);
        }
        channel.pipeline().addLast(IDLE_TIMER, idleTimer()).addLast(connection.get());
      }
    };
  }

  /**
   * One idle period makes a connection quiet, and the second closes it. So whichever end closes
   * first, the other finds it quiet, reports no failure, and fails no call on another lane.
   */
  private IdleStateHandler idleTimer() {
    return new IdleStateHandler(0, 0, 2 * idlePeriod.toNanos(), TimeUnit.NANOSECONDS);
  }

  Duration idlePeriod() {
    return idlePeriod;
  }

  ClusterConfig cluster() {
    return cluster;
  }

  private EventLoop threadOf(PeerLane lane) {
    return lane.kind() == PeerLane.Kind.LIVENESS
        ? liveness.next()
        : threadsInOrder.get(Math.floorMod(lane.peer().hashCode(), threadsInOrder.size()));
  }

  /** Only its hello says which thread a connection is for. Nothing is sent until it is there. */
  void accepted(PeerLane lane, Connection connection, Channel channel) {
    EventLoop thread = threadOf(lane);
    if (thread.inEventLoop()) {
      use(lane, connection);
      return;
    }
    ChannelFutureListener moved =
        move -> {
          if (move.isSuccess() && channel.isActive()) {
            // A timer stays on the thread that set it.
            channel.pipeline().replace(IDLE_TIMER, IDLE_TIMER, idleTimer());
            use(lane, connection);
          }
        };
    channel.deregister().addListener(_ -> thread.register(channel).addListener(moved));
  }

  /**
   * The newest connection wins: a peer that dials again has given up on the one before. When two
   * dials cross, both ends take that of the lower address, and the other falls idle.
   */
  private void use(PeerLane lane, Connection connection) {
    boolean lower = self.toString().compareTo(lane.peer().toString()) < 0;
    connections.merge(
        lane, connection, (held, _) -> lower && held.isFreshlyDialled() ? held : connection);
  }

  /** How many connections are in use. */
  int connections() {
    return connections.size();
  }

  void received(Address from, Message message) {
    deliver(from, message);
  }

  void closed(PeerLane lane, Connection connection, boolean failed) {
    if (connections.remove(lane, connection) && failed && !threads.isShuttingDown()) {
      failedAtNanos.put(lane.peer(), System.nanoTime());
      reportUnreachable(lane.peer());
    }
  }

  @Override
  public void close() {
    if (tls != null) {
      tls.close();
    }
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    liveness.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
