package io.evenkeel.statistics;

import io.evenkeel.index.Edition;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A server's tally for each edition that is being recounted. Thread-safe. */
final class Tallies {
  /** A root that has asked for nothing in this time has ended its recount. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private record Kept(long recount, Tally tally, long askedNanos) {}

  private final Loop loop;
  private final Executor counting;
  private final Map<Edition, Kept> kept = new HashMap<>();

  Tallies(Loop loop, Executor counting) {
    this.loop = loop;
    this.counting = counting;
  }

  /** Keeps what the function puts in a new tally, in place of an earlier recount's. */
  synchronized <T> T fill(Edition edition, long recount, Function<Tally, T> filling) {
    drop(edition);
    var tally = new Tally();
    kept.put(edition, new Kept(recount, tally, loop.nowNanos()));
    dropWhenUnused(edition, recount);
    try {
      return filling.apply(tally);
    } catch (RuntimeException e) {
      drop(edition);
      throw e;
    }
  }

  /** Throws if this server took no part in that recount, or has restarted since. */
  synchronized KeyedCounts range(Census.AskRange ask) {
    Kept own = kept.get(ask.edition());
    if (own == null || own.recount != ask.recount()) {
      throw ApiException.blocked("this server has no tally for that recount");
    }
    kept.put(ask.edition(), new Kept(own.recount, own.tally, loop.nowNanos()));
    return own.tally.range(ask.from(), ask.to(), ask.mostTerms());
  }

  /** The loop must not wait for this object, which is held while a server counts. */
  private void dropWhenUnused(Edition edition, long recount) {
    var _ = loop.after(LONGEST_WAIT).thenRunAsync(() -> dropIfUnused(edition, recount), counting);
  }

  private synchronized void dropIfUnused(Edition edition, long recount) {
    Kept own = kept.get(edition);
    if (own == null || own.recount != recount) {
      return;
    }
    if (loop.nowNanos() - own.askedNanos >= LONGEST_WAIT.toNanos()) {
      drop(edition);
    } else {
      dropWhenUnused(edition, recount);
    }
  }

  private void drop(Edition edition) {
    Kept own = kept.remove(edition);
    if (own != null) {
      own.tally.close();
    }
  }
}
