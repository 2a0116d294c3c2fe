package io.evenkeel.pinned;

import io.evenkeel.query.plan.PinnedView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How long each of a server's views has left. Thread-safe. */
final class Lifetimes {
  private static final long GRACE_MILLIS = ViewTiming.GRACE.toMillis();
  private static final long TICK_MILLIS = ViewTiming.TICK.toMillis();

  /**
   * What a use of a view has left it, its grace included. Word of uses comes by several ways and in
   * any order, so the latest {@linkplain PinnedView#turn turn} decides.
   */
  record Life(long turn, long leftMillis) {
    private static final Comparator<Life> ORDER =
        Comparator.comparingLong(Life::turn).thenComparingLong(Life::leftMillis);

    /** Whether it has had only its grace for long enough that its peers have been told. */
    boolean isFading() {
      return leftMillis <= GRACE_MILLIS - 2 * TICK_MILLIS;
    }

    private Life aged() {
      return new Life(turn, leftMillis - TICK_MILLIS);
    }

    private Life or(Life other) {
      return ORDER.compare(this, other) >= 0 ? this : other;
    }
  }

  private final Map<Long, Life> lives = new ConcurrentHashMap<>();

  /** Notes a use, and says whether it is of the latest turn. One of any turn renews the grace. */
  boolean use(long view, long turn, long keepMillis) {
    Life now =
        lives.merge(
            view,
            new Life(turn, keepMillis + GRACE_MILLIS),
            (known, used) -> known.or(used).or(new Life(known.turn, GRACE_MILLIS)));
    return now.turn == turn;
  }

  /** A peer's word loses a tick on the way, or two servers would keep a view alive between them. */
  void hear(long view, Life told) {
    lives.merge(view, told.aged(), Life::or);
  }

  /** One that came with a restart or a copy has its whole time again. */
  Life of(long view, long keepMillis) {
    return lives.computeIfAbsent(view, _ -> new Life(0, keepMillis + GRACE_MILLIS));
  }

  /** Lets a tick pass, and returns the views that have expired. */
  List<Long> tick() {
    lives.replaceAll((_, life) -> life.aged());
    return withAtMost(0);
  }

  /** The views that have only their grace left, those with the least first. */
  List<Long> spent() {
    return withAtMost(GRACE_MILLIS);
  }

  private List<Long> withAtMost(long millis) {
    return lives.entrySet().stream()
        .filter(each -> each.getValue().leftMillis <= millis)
        .sorted(Comparator.comparingLong(each -> each.getValue().leftMillis))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether it has more than its grace left. */
  boolean isOpen(long view) {
    Life life = lives.get(view);
    return life != null && life.leftMillis > GRACE_MILLIS;
  }

  boolean has(long view) {
    return lives.containsKey(view);
  }

  int count() {
    return lives.size();
  }

  List<Long> all() {
    return List.copyOf(lives.keySet());
  }

  void remove(long view) {
    lives.remove(view);
  }
}
