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
 *
 * <p>A search needs no date. So where one is likely, the first read is too small to make room, and
 * nothing has stalled, the kernel is asked only once the bytes turn out to be anything else.
 */
@SuppressWarnings("deprecation") // Netty's own interface returns the deprecated Handle.
final class DatedReads implements RecvByteBufAllocator {
  /** Bytes that come later than this after the last round were not waiting for it. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A round that takes no longer puts a date out by less than the kernel's tick does. */
  private static final long STALL_NANOS = Duration.ofMillis(2).toNanos();

  /** Linux opens a closed window only for several times as much. */
  private static final int SMALL_READ_BYTES = 2048;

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

  private boolean dated = true;

  /** Whether the last request changed nothing, and the connection has been read ever since. */
  private boolean expectsSearch;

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
    date();
    long doubtNanos = 0;
    if (pipelined || Clock.SYSTEM.nowNanos() - roundNanos > STALL_NANOS) {
      long quiet = quietFor().toNanos();
      doubtNanos = Math.max(0, Clock.SYSTEM.nowNanos() - quiet - cameNanos);
    }
    return new Arrived(cameNanos, heldNanos, doubtNanos);
  }

  /** Notes that the waits so far have held up no later request. */
  void requestEnded(boolean readOnly) {
    expectsSearch = readOnly;
    heldNanos = 0;
    waitedNanos = 0;
    pipelined = true;
  }

  /** Notes that bytes are left waiting, which will be older than they then look. */
  void paused() {
    date();
    expectsSearch = false;
  }

  private void date() {
    if (dated) {
      return;
    }
    Quiet quiet = Quiet.measure(Clock.SYSTEM, this::quietFor);
    roundNanos = quiet.atNanos();
    long waited = quiet.forNanos();
    boolean prompt = roundNanos - waited - (cameNanos + waitedNanos) < PROMPT_NANOS;
    heldNanos = prompt ? heldNanos + waitedNanos : 0;
    waitedNanos = pipelined ? 0 : waited;
    cameNanos = roundNanos - waited;
    dated = true;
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
      pipelined = false;
      dated = false;
      if (!expectsSearch
          || guess() > SMALL_READ_BYTES
          || !((IoThread) channel.eventLoop()).keepsUp()) {
        date();
      }
      expectsSearch = false;
      super.reset(config);
    }

    @Override
    public boolean continueReading() {
      return datedIf(super.continueReading());
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
      return datedIf(((ExtendedHandle) delegate()).continueReading(mayHaveMore));
    }

    /** The first read must be dated before any other, unless it ended a search and was the last. */
    private boolean datedIf(boolean readsOn) {
      if (readsOn || !expectsSearch) {
        date();
      }
      return readsOn;
    }
  }
}
