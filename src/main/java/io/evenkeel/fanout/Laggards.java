package io.evenkeel.fanout;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The servers that are alive but cannot keep up with cheap frames, such as one that has just
 * started. More frames would only lengthen its queue, so a laggard is set aside until it has
 * answered all that it owes. It then gets frames again, and so warms up at its own pace.
 *
 * <p>Times are {@linkplain Peers watched}.
 */
final class Laggards {
  /** A laggard owes this many frames. One slow frame is no queue. */
  private static final int QUEUE_FRAMES = 3;

  /** Its oldest is this many times older than the median server's. */
  private static final int LAG_FACTOR = 5;

  /** Covers cost more than they replace, so only one server in this many is set aside. */
  private static final int SERVERS_PER_LAGGARD = 4;

  private record Debt(int server, int frames, long ageMillis) {}

  private final Map<Integer, Deque<Long>> owedSinceMillis = new HashMap<>();
  private final Set<Integer> setAside = new HashSet<>();
  private final Map<Integer, Long> laggedAtMillis = new HashMap<>();
  private long demotions;

  void asked(int server, long nowMillis) {
    owedSinceMillis.computeIfAbsent(server, _ -> new ArrayDeque<>()).addLast(nowMillis);
  }

  /**
   * For a call that has ended, in any way. Frames are taken in turn, so older ones are no longer
   * queued either. One that was lost would otherwise count until it timed out.
   */
  void ended(int server, long askedAtMillis) {
    Deque<Long> owed = owedSinceMillis.get(server);
    if (owed == null || !owed.remove(askedAtMillis)) {
      return;
    }
    owed.removeIf(since -> since < askedAtMillis);
    if (owed.isEmpty()) {
      owedSinceMillis.remove(server);
      setAside.remove(server);
    }
  }

  /**
   * Sets aside the worst of those that are that far behind, if a frame goes to that many servers.
   */
  void review(int servers, int lagMillis, long nowMillis) {
    List<Debt> debts =
        owedSinceMillis.entrySet().stream()
            .map(
                owed ->
                    new Debt(
                        owed.getKey(),
                        owed.getValue().size(),
                        nowMillis - owed.getValue().getFirst()))
            .sorted(Comparator.comparingLong(Debt::ageMillis).reversed())
            .toList();
    long medianMillis = servers / 2 < debts.size() ? debts.get(servers / 2).ageMillis : 0;
    for (Debt debt : debts) {
      if (debt.frames >= QUEUE_FRAMES
          && debt.ageMillis >= Math.max(lagMillis, LAG_FACTOR * medianMillis)
          && setAside.size() < Math.max(1, servers / SERVERS_PER_LAGGARD)) {
        setAside.add(debt.server);
        demote(debt.server, nowMillis);
      }
    }
  }

  /** Puts the server last in {@link #soundestFirst}. */
  void demote(int server, long nowMillis) {
    laggedAtMillis.put(server, nowMillis);
    demotions++;
  }

  /** While this count stays the same, so does the order of {@link #soundestFirst}. */
  long demotions() {
    return demotions;
  }

  boolean contains(int server) {
    return setAside.contains(server);
  }

  /** Puts first those that have never lagged, and then those that lagged longest ago. */
  Comparator<Integer> soundestFirst() {
    return Comparator.comparingLong(server -> laggedAtMillis.getOrDefault(server, -1L));
  }
}
