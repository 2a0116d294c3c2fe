package io.evenkeel.vitals;

import io.evenkeel.schema.json.StrictJson;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A router's slow searches. When one search slows a cluster, thousands become slow, so only the
 * slowest few of each period are kept. Costly ones are ranked apart, or their victims would crowd
 * them out. Thread-safe.
 */
public final class SlowLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLog.class);
  private static final Counter SLOW =
      Counter.builder()
          .name("evenkeel_router_slow_searches_total")
          .help("Searches that took longer than the slow log's threshold")
          .withoutExemplars()
          .register();

  private static final int KEPT_PER_KIND = 3;
  private static final Comparator<SlowSearch> QUICKEST_FIRST =
      Comparator.comparingLong(SlowSearch::tookMillis);

  private final long thresholdMillis;
  private final PriorityQueue<SlowSearch> cheap = new PriorityQueue<>(QUICKEST_FIRST);
  private final PriorityQueue<SlowSearch> costly = new PriorityQueue<>(QUICKEST_FIRST);
  private int count;

  public SlowLog(Duration threshold) {
    thresholdMillis = threshold.toMillis();
  }

  public boolean isSlow(long tookMillis) {
    return tookMillis >= thresholdMillis;
  }

  /** Notes a slow search. It is described only if it is among the slowest so far. */
  public synchronized void add(long tookMillis, boolean isCostly, Supplier<SlowSearch> entry) {
    SLOW.inc();
    count++;
    PriorityQueue<SlowSearch> kept = isCostly ? costly : cheap;
    if (kept.size() < KEPT_PER_KIND || tookMillis > kept.element().tookMillis()) {
      kept.add(entry.get());
    }
    if (kept.size() > KEPT_PER_KIND) {
      kept.remove();
    }
  }

  /** Ends a period, and writes its entries to the log: as JSON, so each stays on one line. */
  List<SlowSearch> closePeriod() {
    var entries = new ArrayList<SlowSearch>();
    int all;
    synchronized (this) {
      entries.addAll(costly);
      entries.addAll(cheap);
      all = count;
      costly.clear();
      cheap.clear();
      count = 0;
    }
    entries.sort(QUICKEST_FIRST.reversed());
    for (SlowSearch entry : entries) {
      LOG.warn("Slow search, one of {}: {}", all, StrictJson.MAPPER.valueToTree(entry).toString());
    }
    return entries;
  }
}
