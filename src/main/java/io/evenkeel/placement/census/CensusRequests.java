package io.evenkeel.placement.census;

import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.census.Questions.HurryCensus;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Asks the root for a census when writes begin to wait, unless one is on its way. The census itself
 * tells the root whether they still do, so the root hears from few servers however many are short.
 */
public final class CensusRequests {
  /** A census that was promised or asked for is taken to be lost after this long. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Requests are spread over this long for each server, so that the first spares most others. */
  private static final long SPREAD_NANOS = 200_000;

  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final Network network;
  private final AtomicBoolean wanted = new AtomicBoolean();
  private long quietUntilNanos;
  private Loop.@Nullable Timer timer;

  public CensusRequests(Loop loop, Tree tree, MapSource maps, Network network) {
    this.loop = loop;
    this.tree = tree;
    this.maps = maps;
    this.network = network;
    quietUntilNanos = loop.nowNanos();
  }

  /** Any thread may call it. */
  public void ask() {
    if (!wanted.getAndSet(true)) {
      loop.execute(this::schedule);
    }
  }

  /** Notes that a census has heard of all waits so far. */
  void counted() {
    wanted.set(false);
    expect(true);
  }

  /** Notes whether the root will be in touch soon by itself. */
  void expect(boolean soon) {
    quietUntilNanos = loop.nowNanos() + (soon ? PATIENCE_NANOS : 0);
    schedule();
  }

  private void schedule() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (wanted.get()) {
      long spread = loop.random().nextLong(1 + SPREAD_NANOS * maps.current().servers().size());
      long delay = Math.max(0, quietUntilNanos - loop.nowNanos()) + spread;
      timer = loop.schedule(Duration.ofNanos(delay), this::send);
    }
  }

  private void send() {
    ServerInfo root = tree.root();
    if (root != null) {
      network.send(root.address(), new HurryCensus());
    }
    expect(true);
  }
}
