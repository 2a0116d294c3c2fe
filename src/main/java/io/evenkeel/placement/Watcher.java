package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.counts.Reporter.Hurry;
import io.evenkeel.placement.counts.Reporter.Update;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a leader's {@link Loads} in step with the map and with the reports that it is sent. */
final class Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);

  /** Each request makes a server report at once. */
  private static final long ASK_GAP_NANOS = Duration.ofMillis(40).toNanos();

  private final Clock clock;
  private final Network network;
  private final Loads loads;
  private final Map<Integer, Update> latest = new HashMap<>();
  private final AtomicLong askedAtNanos;
  private volatile List<Address> watched = List.of();
  private @Nullable Watch watch;

  private boolean promised;

  Watcher(Clock clock, Network network, Loads loads) {
    this.clock = clock;
    this.network = network;
    this.loads = loads;
    askedAtNanos = new AtomicLong(clock.nowNanos() - ASK_GAP_NANOS);
  }

  void mapChanged(ClusterMap map, Watch next) {
    if (next.equals(watch)) {
      return;
    }
    watch = next;
    watched = next.watched().stream().map(id -> map.server(id).address()).toList();
    updateWatch();
    takeAll();
  }

  /** Returns whether it is the server's first report since it began to count its words again. */
  boolean receive(Update update) {
    Update before = latest.put(update.server(), update);
    boolean recounted = before != null && before.report() == null;
    if (update.report() == null || recounted) {
      updateWatch();
    }
    take(update);
    return recounted;
  }

  /** Takes the reports that came before the list or the map that they go with. */
  void takeAll() {
    latest.values().forEach(this::take);
  }

  /** Asks the watched servers to report at once and often. Any thread may call it. */
  void hurry() {
    long now = clock.nowNanos();
    long last = askedAtNanos.get();
    if (now - last >= ASK_GAP_NANOS && askedAtNanos.compareAndSet(last, now)) {
      watched.forEach(server -> network.send(server, new Hurry()));
    }
  }

  private void take(Update update) {
    Report report = update.report();
    if (report != null) {
      loads.take(report);
    } else {
      loads.forgetReport(update.server());
    }
  }

  private void updateWatch() {
    if (watch != null) {
      boolean allHelp =
          watch.watched().stream()
              .map(latest::get)
              .allMatch(update -> update == null || update.report() != null);
      if (promised != (watch.healthy() && allHelp)) {
        promised = !promised;
        LOG.info(
            promised
                ? "Writes are held to the promise of balance"
                : "No write waits for balance now, because a server is "
                    + (allHelp ? "away or filling" : "counting its words"));
      }

      loads.watch(watch.watched(), watch.upServers(), promised);
    }
  }
}
