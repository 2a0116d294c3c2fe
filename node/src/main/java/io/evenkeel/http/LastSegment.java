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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Between which times the kernel last received bytes for a connection.
 *
 * @param bytesReceived all that it had received by then
 */
record LastSegment(long earliestNanos, long latestNanos, long bytesReceived) {
  // Places in Linux's struct tcp_info. Netty's own reading of it ends before the count of bytes.
  private static final int STATE = 0;
  static final int LAST_DATA_RECV = 52;
  static final int BYTES_RECEIVED = 128;

  private static final int CLOSE_WAIT = 8;

  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption(
          "TCP_INFO", /* level= */ 6, /* optname= */ 11, BYTES_RECEIVED + Long.BYTES);

  /** Null if the kernel does not say. */
  static @Nullable LastSegment of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel)) {
      return null;
    }
    try {
      return measure(Clock.SYSTEM, () -> channel.config().getOption(TCP_INFO));
    } catch (ChannelException closedMeanwhile) {
      return null;
    }
  }

  /** The kernel answers between two readings of the clock, so a stall only widens the bounds. */
  static @Nullable LastSegment measure(Clock clock, Supplier<ByteBuffer> kernel) {
    long before = clock.nowNanos();
    ByteBuffer info = kernel.get().order(ByteOrder.nativeOrder());
    long after = clock.nowNanos();
    long quiet = Duration.ofMillis(Integer.toUnsignedLong(info.getInt(LAST_DATA_RECV))).toNanos();
    // A client's close counts as a byte.
    long received = info.getLong(BYTES_RECEIVED) - (info.get(STATE) == CLOSE_WAIT ? 1 : 0);
    return received <= 0
        ? null
        : new LastSegment(
            before - quiet - BootClock.TICK_NANOS, after - quiet + BootClock.TICK_NANOS, received);
  }
}
