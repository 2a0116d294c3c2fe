package io.evenkeel.http;

import io.evenkeel.runtime.BootClock;
import io.evenkeel.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Between which times the kernel last received bytes for a connection.
 *
 * @param bytesReceived all that it had received by then
 */
record LastSegment(long earliestNanos, long latestNanos, long bytesReceived) {
  // Places in Linux's struct tcp_info. Netty's own reading of it ends before the count of bytes.
  private static final int LAST_DATA_RECV = 52;
  private static final int BYTES_RECEIVED = 128;

  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption(
          "TCP_INFO", /* level= */ 6, /* optname= */ 11, BYTES_RECEIVED + Long.BYTES);

  /** Null if the kernel does not say. */
  static @Nullable LastSegment of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel)) {
      return null;
    }
    try {
      long before = Clock.SYSTEM.nowNanos();
      ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
      long after = Clock.SYSTEM.nowNanos();
      long quiet = Duration.ofMillis(Integer.toUnsignedLong(info.getInt(LAST_DATA_RECV))).toNanos();
      long received = info.getLong(BYTES_RECEIVED);
      return received == 0
          ? null
          : new LastSegment(
              before - quiet - BootClock.TICK_NANOS,
              after - quiet + BootClock.TICK_NANOS,
              received);
    } catch (ChannelException closedMeanwhile) {
      return null;
    }
  }
}
