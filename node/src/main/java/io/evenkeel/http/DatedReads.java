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
import java.util.function.Supplier;

/**
 * Knows when the bytes that a connection is reading reached this machine. After a stall that is
 * long ago. The kernel must be asked before the first read: that makes room for the rest of a large
 * request, which then looks new. Only an allocator is called so early.
 */
@SuppressWarnings("deprecation") // Netty's own interface returns the deprecated Handle.
final class DatedReads implements RecvByteBufAllocator {
  /** Bytes that come later than this after the last round were not waiting for it. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A round that takes no longer puts a date out by less than the kernel's tick does. */
  private static final long STALL_NANOS = Duration.ofMillis(2).toNanos();

  /** For how long no byte had come, at some time. */
  record Quiet(long atNanos, long forNanos) {
    private static final int MOST_TRIES = 4;

    /**
     * Asks again after a stall between the clock and the kernel, which would backdate the bytes.
     */
    static Quiet measure(Clock clock, Supplier<Duration> kernel) {
      for (int tries = 1; ; tries++) {
        var quiet = new Quiet(clock.nowNanos(), kernel.get().toNanos());
        if (clock.nowNanos() - quiet.atNanos <= STALL_NANOS || tries == MOST_TRIES) {
          return quiet;
        }
      }
    }
  }

  private final Channel channel;
  private final RecvByteBufAllocator allocator;
  private long cameNanos = Clock.SYSTEM.nowNanos();
  private long roundNanos = cameNanos;

  /** Whether this round has read the end of a request. */
  private boolean pipelined;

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

  /**
   * That of a request whose head, or last byte, is read now. A date that is too early could get its
   * write superseded by one that its client had seen, so it allows for bytes that came during the
   * round.
   */
  Arrived arrived() {
    long doubtNanos = 0;
    if (pipelined || Clock.SYSTEM.nowNanos() - roundNanos > STALL_NANOS) {
      long quiet = quietFor().toNanos();
      doubtNanos = Math.max(0, Clock.SYSTEM.nowNanos() - quiet - cameNanos);
    }
    return new Arrived(cameNanos, heldNanos, doubtNanos);
  }

  /** Notes that the waits so far have held up no later request. */
  void requestEnded() {
    heldNanos = 0;
    waitedNanos = 0;
    pipelined = true;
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
      Quiet quiet = Quiet.measure(Clock.SYSTEM, DatedReads.this::quietFor);
      roundNanos = quiet.atNanos();
      long waited = quiet.forNanos();
      boolean prompt = roundNanos - waited - (cameNanos + waitedNanos) < PROMPT_NANOS;
      heldNanos = prompt ? heldNanos + waitedNanos : 0;
      waitedNanos = waited;
      cameNanos = roundNanos - waited;
      pipelined = false;
      super.reset(config);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMore);
    }
  }
}
