package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The parts that wait on one server for room in their leaders' {@link ActiveParts}s. The one that
 * came first goes first, however often its router has renewed it since. If routers only tried
 * again, newcomers would take the room, and a few parts would starve in a cluster that keeps up.
 */
final class WaitingParts {
  /** A few seconds' work. Bulks are bounded by {@link KeptWrites} instead. */
  private static final int MOST_SMALL = 512;

  private static final Comparator<Waiter> SENIORITY =
      Comparator.comparingLong(Waiter::sinceNanos).thenComparingLong(Waiter::number);

  private record Line(ActiveParts workload, boolean bulk) {}

  private record Waiter(
      Line line,
      Part part,
      long sinceNanos,
      long number,
      long untilNanos,
      Runnable begin,
      Consumer<Obstacle> decline) {}

  private final Clock clock;
  private final long originNanos;
  private final Map<Line, TreeSet<Waiter>> lines = new HashMap<>();
  private final TreeSet<Waiter> small = new TreeSet<>(SENIORITY);
  private final TreeSet<Waiter> byExpiry = new TreeSet<>(Comparator.comparingLong(Waiter::number));
  private long added;

  WaitingParts(Clock clock) {
    this.clock = clock;
    originNanos = clock.nowNanos();
  }

  /** Runs one of the two tasks, once. {@code begin} must begin the part's job. */
  void add(
      ActiveParts workload,
      Part part,
      long sinceNanos,
      Runnable begin,
      Consumer<Obstacle> decline) {
    var line = new Line(workload, part.bulk());
    long until = clock.nowNanos() + Timing.LONGEST_PARKING;
    var waiter = new Waiter(line, part, sinceNanos - originNanos, added++, until, begin, decline);
    lines.computeIfAbsent(line, _ -> new TreeSet<>(SENIORITY)).add(waiter);
    byExpiry.add(waiter);
    if (!part.bulk() && small.add(waiter) && small.size() > MOST_SMALL) {
      remove(small.last()).decline.accept(Obstacle.BUSY);
    }
  }

  /** Begins those for which the end of that part's job has made room. */
  void ended(ActiveParts workload, Part part) {
    TreeSet<Waiter> line = lines.get(new Line(workload, part.bulk()));
    while (line != null
        && !line.isEmpty()
        && workload.obstacle(line.first().part, clock.nowNanos()) == null) {
      remove(line.first()).begin.run();
    }
  }

  /** Hands back the attempts that their routers must renew, if the clients still wait. */
  void expire() {
    while (!byExpiry.isEmpty() && clock.nowNanos() - byExpiry.getFirst().untilNanos >= 0) {
      remove(byExpiry.getFirst()).decline.accept(Obstacle.IN_LINE);
    }
  }

  private Waiter remove(Waiter waiter) {
    lines.computeIfPresent(
        waiter.line, (_, line) -> line.remove(waiter) && line.isEmpty() ? null : line);
    small.remove(waiter);
    byExpiry.remove(waiter);
    return waiter;
  }
}
