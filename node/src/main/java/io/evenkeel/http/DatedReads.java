package io.evenkeel.http;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds when each of a connection's requests reached this machine: after the connection was last
 * found empty, and before its last byte was read. It is an allocator because only that is told of
 * every read. Confined to the connection's thread.
 *
 * <p>An empty socket does not prove that the client has sent everything. The rest may be waiting
 * for this router, behind a TLS handshake or a window that was full. So bytes are dated by the
 * start of their <b>burst</b>, which lasts until the socket is empty at the end of a request, or
 * has been silent for longer than the burst took.
 */
@SuppressWarnings("deprecation") // Netty's own interface returns the deprecated Handle.
final class DatedReads implements RecvByteBufAllocator {
  /** The polls of a thread that keeps up give closer bounds than this, and the kernel does not. */
  private static final long CLOSE_NANOS = 3 * PollingThread.PERIOD.toNanos() / 2;

  /** So few fit any socket, and leave a client's machine together. */
  private static final int FEW_BYTES = 16 << 10;

  private static final AtomicLong CONNECTIONS = new AtomicLong();

  private final Channel channel;
  private final RecvByteBufAllocator allocator;
  private final long connection = CONNECTIONS.incrementAndGet();

  /** No byte that is still unread came before. */
  private long emptyNanos;

  /** Since when the thread has been watching the socket, and has not read it. */
  private long watchedNanos;

  private boolean paused;
  private long bytesRead;
  private long burstNanos;
  private int burstRounds;
  private long bytesBeforeBurst;

  /** Whether the last read emptied the socket. */
  private boolean drained = true;

  /** Whether the last bytes that were read ended a request. */
  private boolean betweenRequests = true;

  /** Whether some of a request has been read, and when its burst began. */
  private boolean inRequest;

  private long requestNanos;

  private DatedReads(Channel channel, boolean tls) {
    this.channel = channel;
    allocator = channel.config().getRecvByteBufAllocator();
    emptyNanos = Acceptor.notBeforeNanos(channel);
    watch();
    // Until it is answered, nothing follows a greeting.
    LastSegment greeting =
        tls && watchedNanos - emptyNanos > CLOSE_NANOS ? LastSegment.of(channel) : null;
    if (greeting != null && greeting.bytesReceived() <= FEW_BYTES) {
      emptyNanos = Math.max(emptyNanos, greeting.earliestNanos());
    }
  }

  /** Call it before the channel's first read. */
  static DatedReads of(Channel channel, boolean tls) {
    var reads = new DatedReads(channel, tls);
    channel.config().setRecvByteBufAllocator(reads);
    return reads;
  }

  /** Notes that a thread watches the socket from now on. */
  void watch() {
    watchedNanos = Clock.SYSTEM.nowNanos();
  }

  /** Notes that there are bytes of a request, and whether the socket is left unread meanwhile. */
  void decoding(boolean pauses) {
    if (paused && !pauses) {
      watch();
    }
    paused = pauses;
    betweenRequests = false;
    if (!inRequest) {
      inRequest = true;
      requestNanos = burstNanos;
    }
  }

  /** That of the request whose last byte has just been read. */
  Arrived arrived() {
    return new Arrived(requestNanos, Clock.SYSTEM.nowNanos(), connection);
  }

  void requestEnded() {
    inRequest = false;
    betweenRequests = true;
  }

  /**
   * Narrows the bounds of the last request, once a round of reads is over. The kernel dates only
   * the last bytes that came. That is the request's own date if it is small, and nothing has
   * followed.
   */
  Arrived narrowed(Arrived request) {
    LastSegment last = request.widthNanos() > CLOSE_NANOS ? LastSegment.of(channel) : null;
    if (last == null) {
      return request;
    }
    boolean own =
        betweenRequests
            && last.bytesReceived() == bytesRead
            && burstRounds == 1
            && request.earliestNanos() == burstNanos
            && bytesRead - bytesBeforeBurst <= FEW_BYTES;
    long latest = Math.clamp(last.latestNanos(), request.earliestNanos(), request.latestNanos());
    long earliest =
        own
            ? Math.clamp(last.earliestNanos(), request.earliestNanos(), latest)
            : request.earliestNanos();
    return new Arrived(earliest, latest, connection);
  }

  /**
   * Call it once all that a round of reads has led to is sent, since its client may wait for that.
   */
  void roundEnded() {
    watchedNanos =
        betweenRequests ? Math.max(watchedNanos, thread().passNanos()) : Clock.SYSTEM.nowNanos();
  }

  private PollingThread thread() {
    return (PollingThread) channel.eventLoop();
  }

  private void beginRound() {
    long polledNanos = thread().polledNanos();
    boolean foundEmpty = !paused && polledNanos - watchedNanos > 0;
    emptyNanos = foundEmpty ? polledNanos : emptyNanos;
    boolean fellSilent = foundEmpty && polledNanos - watchedNanos > watchedNanos - burstNanos;
    if ((betweenRequests && (drained || foundEmpty)) || fellSilent) {
      burstNanos = emptyNanos;
      burstRounds = 0;
      bytesBeforeBurst = bytesRead;
    } else if (foundEmpty && !inRequest) {
      burstNanos += polledNanos - watchedNanos; // That part of a handshake was its client's.
    }
    burstRounds++;
  }

  @Override
  public Handle newHandle() {
    return new Dating((ExtendedHandle) allocator.newHandle());
  }

  private final class Dating extends DelegatingHandle implements ExtendedHandle {
    Dating(ExtendedHandle handle) {
      super(handle);
    }

    @Override
    public void reset(ChannelConfig config) {
      beginRound();
      super.reset(config);
    }

    @Override
    public void lastBytesRead(int bytes) {
      drained = bytes < attemptedBytesRead();
      emptyNanos = drained ? thread().passNanos() : emptyNanos;
      if (bytes > 0) {
        bytesRead += bytes;
        betweenRequests = false;
      }
      super.lastBytesRead(bytes);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMore);
    }
  }
}
