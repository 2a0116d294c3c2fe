package io.evenkeel.http;

import io.evenkeel.net.Sockets;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps connections on as few threads as keep up. A request costs much less on a thread that finds
 * many waiting, so a fixed number would either waste CPU or cap the router. When the number in use
 * changes, connections move between two requests. Thread-safe. See journal/router-cpu.md.
 */
final class IoThreads extends MultiThreadIoEventLoopGroup {
  private final List<IoThread> threads = new ArrayList<>();
  private final Staffing staffing;
  private final AtomicInteger connections = new AtomicInteger();
  private long reviewedNanos = System.nanoTime();

  IoThreads(int most) {
    super(most, new DefaultThreadFactory("http", true), Sockets.handlers());
    forEach(thread -> threads.add((IoThread) thread));
    staffing = new Staffing(most);
    threads.forEach(IoThread::watchForStalls); // Last, since it starts them.
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
    return new IoThread(this, executor, handlers);
  }

  /** Where a new connection starts. */
  @Override
  public IoThread next() {
    return at(placeFor(connections.get()));
  }

  int inUse() {
    return staffing.inUse();
  }

  /** A number by which a new connection finds its thread from now on. */
  int nextSeat() {
    return connections.getAndIncrement();
  }

  /** The place among the threads of the one that should serve that seat now. */
  int placeFor(int seat) {
    return Math.floorMod(seat, staffing.inUse());
  }

  int placeOf(IoThread thread) {
    return threads.indexOf(thread);
  }

  IoThread at(int place) {
    return threads.get(place);
  }

  /** One thread must call this every {@link Staffing#PERIOD}. */
  void review() {
    long now = System.nanoTime();
    long busyNanos = threads.stream().mapToLong(IoThread::takeBusyNanos).sum();
    staffing.review((double) busyNanos / (now - reviewedNanos));
    reviewedNanos = now;
  }
}
