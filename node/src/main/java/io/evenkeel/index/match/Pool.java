package io.evenkeel.index.match;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Objects that are taken in turn, and given back from the last taken down. */
public final class Pool<T> {
  private static final int MOST_KEPT = 48;

  private final Supplier<T> maker;
  private final long bytesEach;
  private final SearchMemory memory;
  private final List<T> made = new ArrayList<>();
  private int taken;

  /** The search pays for those that it makes beyond what it keeps between searches. */
  Pool(Supplier<T> maker, long bytesEach, SearchMemory memory) {
    this.maker = maker;
    this.bytesEach = bytesEach;
    this.memory = memory;
  }

  /** One that holds whatever its last user left. */
  public T take() {
    if (taken == made.size()) {
      if (taken >= MOST_KEPT) {
        memory.take(bytesEach);
      }
      made.add(maker.get());
    }
    return made.get(taken++);
  }

  public int mark() {
    return taken;
  }

  /** Gives back all that were taken since the mark. */
  public void release(int mark) {
    taken = mark;
  }

  void clear() {
    taken = 0;
    if (made.size() > MOST_KEPT) {
      made.subList(MOST_KEPT, made.size()).clear();
    }
  }
}
