package io.evenkeel.http;

import io.evenkeel.net.Sockets;
import io.evenkeel.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;

/**
 * The thread that accepts connections, and notes on each a time before which it had not come. It
 * takes about one in each pass, and a busy {@link IoThread} makes few passes.
 */
final class Acceptor extends PollingThread {
  private static final AttributeKey<Long> NOT_BEFORE = AttributeKey.valueOf("notBefore");

  private long emptyNanos = Clock.SYSTEM.nowNanos();
  private boolean accepted;

  Acceptor() {
    super(
        null,
        new ThreadPerTaskExecutor(new DefaultThreadFactory("http-accept", true)),
        Sockets.handlers());
  }

  static long notBeforeNanos(Channel accepted) {
    return accepted.attr(NOT_BEFORE).get();
  }

  /** The handler for the listener. */
  ChannelHandler dating() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object connection) {
        accepted = true;
        ((Channel) connection).attr(NOT_BEFORE).set(emptyNanos);
        context.fireChannelRead(connection);
      }
    };
  }

  @Override
  protected int runIo() {
    if (accepted) {
      pollAtOnce();
    }
    accepted = false;
    int handled = super.runIo();
    emptyNanos = accepted ? emptyNanos : passNanos();
    return handled;
  }
}
