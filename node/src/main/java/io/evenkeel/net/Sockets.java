package io.evenkeel.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** Picks Netty's transport: epoll where it loads, and Java's own elsewhere. */
public final class Sockets {
  static {
    if (!Epoll.isAvailable()) {
      LoggerFactory.getLogger(Sockets.class)
          .warn(
              "Without epoll, a link can stay silent for minutes after a partition heals: {}",
              Epoll.unavailabilityCause().toString());
    }
  }

  private Sockets() {}

  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name, true), handlers());
  }

  public static IoHandlerFactory handlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends ServerSocketChannel> serverChannel() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Whether the kernel has sent new bytes within that time, as it does while the peer reads. It
   * calls a socket writable only once a third of its buffer is free. False without epoll.
   */
  public static boolean hasSentWithin(Channel channel, Duration time) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return false;
    }
    EpollTcpInfo tcp = socket.tcpInfo();
    return tcp.retransmits() == 0 && tcp.lastDataSent() < time.toMillis();
  }

  public static Class<? extends SocketChannel> clientChannel() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
