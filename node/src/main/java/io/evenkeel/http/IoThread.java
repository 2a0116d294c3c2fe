package io.evenkeel.http;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * An event loop that lets work gather while it is busy. A thread that is woken for each request
 * pays for the waking and then runs on cold caches, which costs several times what the request
 * does. So passes over the sockets are spaced out, in step with the requests in flight: a few
 * clients never wait, and many wait a little for much less CPU. See journal/router-cpu.md.
 */
final class IoThread extends PollingThread {
  private static final long NANOS_PER_REQUEST = 25_000;
  private static final long MAX_GAP_NANOS = 2_000_000;

  /** Up to this many in flight, there is too little to gather. */
  private static final int LEAST_REQUESTS = 16;

  private final IoThreads group;
  private final IoStallWatch stalls = new IoStallWatch(Clock.SYSTEM);
  private int inFlight;
  private long lastPassNanos;

  IoThread(IoThreads parent, Executor executor, IoHandlerFactory handlers) {
    super(parent, executor, handlers);
    group = parent;
  }

  /** How long it has worked since the last call, waits for a core included. Any thread may ask. */
  long takeBusyNanos() {
    return getAndResetAccumulatedActiveTimeNanos();
  }

  void watchForStalls() {
    long period = IoStallWatch.TICK.toNanos();
    var _ = scheduleWithFixedDelay(stalls::tick, 0, period, TimeUnit.NANOSECONDS);
  }

  /**
   * The permit of a request that this thread has just read from the channel.
   *
   * @param unread whether the channel is not being read. A close then waits at the client, behind
   *     the rest of its pipeline
   */
  Permit permitFor(Channel channel, BooleanSupplier unread) {
    long readNanos = stalls.nowNanos();
    return () -> {
      boolean current = stalls.isCurrentFor(readNanos);
      if (Hangups.hasEnded(channel) || (unread.getAsBoolean() && !stalls.isFresh(readNanos))) {
        return Permit.State.ENDED;
      }
      return current ? Permit.State.HOLDS : Permit.State.SUSPENDED;
    };
  }

  void requestStarted() {
    inFlight++;
  }

  void requestFinished() {
    inFlight--;
  }

  @Override
  protected int runIo() {
    // The whole router's, or each thread that was added would make all of them less efficient.
    long requests = (long) inFlight * group.inUse();
    if (requests > LEAST_REQUESTS) {
      long gap = Math.min(MAX_GAP_NANOS, (requests - LEAST_REQUESTS) * NANOS_PER_REQUEST);
      LockSupport.parkNanos(lastPassNanos + gap - System.nanoTime());
    }

    int handled = super.runIo();

    lastPassNanos = System.nanoTime();
    return handled;
  }
}
