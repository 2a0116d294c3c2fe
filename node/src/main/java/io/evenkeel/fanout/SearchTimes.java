package io.evenkeel.fanout;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * Logs where the time of a router's typical search went, and that of its slowest 1%, while those
 * are slow. Thread-safe.
 */
final class SearchTimes {
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final long SLOW_MICROS = 25_000;
  private static final int NAMED = 5;

  /** A period with fewer searches has no slowest 1%. */
  private static final int FEWEST = 100;

  /** Of more than this many, every second is kept, then every fourth, and so on. */
  private static final int MOST_KEPT = 8192;

  /** In microseconds. The path is that of its last round. */
  record Search(long total, CriticalPath path, long fetching, int lastServer) {}

  private final Loop loop;
  private final IntFunction<String> serverNames;
  private final Consumer<String> log;

  // Guarded by this.
  private List<Search> kept = new ArrayList<>();
  private int searches;
  private int step = 1;

  SearchTimes(Loop loop, IntFunction<String> serverNames, Consumer<String> log) {
    this.loop = loop;
    this.serverNames = serverNames;
    this.log = log;
  }

  synchronized void ended(Search search) {
    if (searches == 0) {
      loop.schedule(PERIOD, this::report);
    }
    if (searches++ % step == 0) {
      kept.add(search);
    }
    if (kept.size() == MOST_KEPT) {
      List<Search> half = new ArrayList<>(MOST_KEPT);
      for (int i = 0; i < MOST_KEPT; i += 2) {
        half.add(kept.get(i));
      }
      kept = half;
      step *= 2;
    }
  }

  private void report() {
    List<Search> sorted;
    int all;
    synchronized (this) {
      sorted = kept;
      all = searches;
      kept = new ArrayList<>();
      searches = 0;
      step = 1;
    }
    int count = sorted.size();
    sorted.sort(comparingLong(Search::total));
    List<Search> slowest = sorted.subList(count - count / FEWEST, count);
    if (!slowest.isEmpty() && slowest.getFirst().total >= SLOW_MICROS) {
      log.accept(
          "Searches: %d. Typical ms: %s. Slowest 1%% ms: %s. Last in those: %s"
              .formatted(
                  all,
                  means(sorted.subList(count * 2 / 5, count * 3 / 5)),
                  means(slowest),
                  lastServers(slowest)));
    }
  }

  private static String means(List<Search> some) {
    List<String> parts = new ArrayList<>();
    parts.add(mean("total", some, Search::total));
    for (int i = 0; i < CriticalPath.PARTS.size(); i++) {
      int part = i;
      parts.add(mean(CriticalPath.PARTS.get(i), some, each -> each.path.parts()[part]));
    }
    parts.add(mean("fetching", some, Search::fetching));
    parts.add(mean("rest", some, each -> each.total - each.path.total() - each.fetching));
    return String.join(", ", parts);
  }

  private static String mean(String name, List<Search> some, ToLongFunction<Search> micros) {
    return String.format(
        Locale.ROOT, "%s %.1f", name, some.stream().mapToLong(micros).sum() / 1e3 / some.size());
  }

  private String lastServers(List<Search> some) {
    return some.stream()
        .collect(groupingBy(Search::lastServer, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
        .limit(NAMED)
        .map(each -> serverNames.apply(each.getKey()) + " " + 100 * each.getValue() / some.size())
        .collect(joining("%, ", "", "%"));
  }
}
