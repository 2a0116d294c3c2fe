package io.evenkeel.http;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.UncheckedBooleanSupplier;
import java.time.Duration;

/**
 * Knows when the bytes that a connection is reading reached this machine. After a stall that is
 * long ago. The kernel must be asked before the first read: that makes room for the rest of a large
 * request, which then looks new. Only an allocator is called so early.
 */
@SuppressWarnings("deprecation") // Netty's own interface returns the deprecated Handle.
final class DatedReads implements RecvByteBufAllocator {
  /** Bytes that come later than this after the last round were not waiting for it. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Channel channel;
  private final RecvByteBufAllocator allocator;
  private long cameNanos = Clock.SYSTEM.nowNanos();

  /** How long this round's bytes had waited, and those of earlier rounds since the last request. */
  private long waitedNanos;

  private long heldNanos;

  private DatedReads(Channel channel) {
    this.channel = channel;
    allocator = channel.config().getRecvByteBufAllocator();
  }

  /** Call it before the channel's first read. */
  static DatedReads of(Channel channel) {
    var reads = new DatedReads(channel);
    channel.config().setRecvByteBufAllocator(reads);
    return reads;
  }

  /** That of a request whose head is read now. */
  Arrived arrived() {
    return new Arrived(cameNanos, heldNanos);
  }

  /** Notes that the waits so far have held up no later request. */
  void requestEnded() {
    heldNanos = 0;
    waitedNanos = 0;
  }

  @Override
  public Handle newHandle() {
    return new Dating((ExtendedHandle) allocator.newHandle());
  }

  private Duration quietFor() {
    try {
      return channel instanceof EpollSocketChannel socket
          ? Duration.ofMillis(socket.tcpInfo().lastDataRecv())
          : Duration.ZERO;
    } catch (ChannelException closedMeanwhile) {
      return Duration.ZERO;
    }
  }

  private final class Dating extends DelegatingHandle implements ExtendedHandle {
    Dating(ExtendedHandle handle) {
      super(handle);
    }

    @Override
    public void reset(ChannelConfig config) {
      long now = Clock.SYSTEM.nowNanos();
      long waited = quietFor().toNanos();
      boolean prompt = now - waited - (cameNanos + waitedNanos) < PROMPT_NANOS;
      heldNanos = prompt ? heldNanos + waitedNanos : 0;
      waitedNanos = waited;
      cameNanos = now - waited;
      super.reset(config);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMore);
    }
  }
}
