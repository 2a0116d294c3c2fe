package io.evenkeel.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;

/** Asks the kernel about a connection, which knows what has come before the I/O thread reads it. */
final class Hangups {
  private static final int TCP_ESTABLISHED = 1;

  private Hangups() {}

  /** Any thread may ask. Without epoll, only a close that has been read counts. */
  static boolean hasEnded(Channel channel) {
    try {
      // The channel is asked last, since its descriptor may be another's once it has closed.
      return (channel instanceof EpollSocketChannel socket
              && socket.tcpInfo().state() != TCP_ESTABLISHED)
          || !channel.isActive();
    } catch (ChannelException closedMeanwhile) {
      return true;
    }
  }
}
