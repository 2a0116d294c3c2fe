package io.evenkeel.http;

import io.evenkeel.runtime.Clock;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that knows when it last found a socket empty. It polls every few milliseconds even
 * when it is idle, since a long sleep cannot be told from a stall. Times are by {@link
 * Clock#SYSTEM}, and only the loop may ask for them.
 */
class PollingThread extends SingleThreadIoEventLoop {
  static final Duration PERIOD = Duration.ofMillis(4);

  /** A pass that takes longer has probably waited. */
  private static final long BRIEF_NANOS = Duration.ofMillis(1).toNanos();

  /** One poll reports at least so many of the sockets that are ready. */
  private static final int SURELY_REPORTED = 1024;

  private long passNanos = Clock.SYSTEM.nowNanos();
  private long polledNanos = passNanos;
  private boolean wakes;
  private volatile boolean maySleep;

  PollingThread(@Nullable IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlers) {
    super(parent, executor, handlers);
  }

  /** Ends the polls of an idle thread. Its times stay true, but can be far in the past. */
  final void letSleep() {
    maySleep = true;
  }

  /** When the current pass over the sockets began, or else the last. */
  final long passNanos() {
    return passNanos;
  }

  /** A socket that is watched, and has not been read since then, was empty at some later time. */
  final long polledNanos() {
    return polledNanos;
  }

  /**
   * Keeps the next pass from waiting, since what that finds empty may have been so only at first.
   */
  final void pollAtOnce() {
    if (!isShuttingDown()) {
      execute(() -> {});
    }
  }

  @Override
  protected int runIo() {
    if (!wakes && !maySleep && getNumOfRegisteredChannels() > 0 && !isShuttingDown()) {
      wakes = true;
      var _ = schedule(() -> wakes = false, PERIOD.toNanos(), TimeUnit.NANOSECONDS);
    }
    long now = Clock.SYSTEM.nowNanos();
    if (now - passNanos > BRIEF_NANOS) {
      pollAtOnce();
    }
    passNanos = now;
    int handled = super.runIo();
    polledNanos = handled < SURELY_REPORTED ? passNanos : polledNanos;
    return handled;
  }
}
