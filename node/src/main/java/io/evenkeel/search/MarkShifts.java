package io.evenkeel.search;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Clock;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.CursorWeights.Scoring;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;

/**
 * What a mark adds to the version of its statistics. Every other change to a search's scores adds a
 * {@link Statistics#VERSION_STRIDE}, so a mark from before it names a version that is too old to be
 * kept. Thread-safe.
 *
 * <p>Routers below {@link #LEVEL} shift by a hash. The cursors that they gave are taken for a while
 * after the level has risen.
 */
final class MarkShifts {
  static final int LEVEL = 17;

  /** By then every router has heard of the rise. */
  private static final Duration STILL_GIVEN = Duration.ofSeconds(30);

  private static final Duration STILL_TAKEN = Duration.ofMinutes(30);

  private final Clock clock;
  private volatile int level;

  /** When this router first knew of the level. It may have risen just before the router started. */
  private volatile long knownNanos;

  private volatile boolean sawItRise;

  MarkShifts(Clock clock, MapSource maps) {
    this.clock = clock;
    follow(maps.current());
    maps.subscribe(Runnable::run, this::follow);
  }

  private synchronized void follow(ClusterMap map) {
    if (level < LEVEL && map.featureLevel() >= LEVEL) {
      knownNanos = clock.nowNanos();
      sawItRise = level == LEVEL - 1;
    }
    level = map.featureLevel();
  }

  private boolean isKnownForUnder(Duration time) {
    return clock.nowNanos() - knownNanos < time.toNanos();
  }

  /** That of a new cursor. */
  long given(Scoring scoring) {
    return level < LEVEL || (sawItRise && isKnownForUnder(STILL_GIVEN))
        ? hashed(scoring)
        : counted(scoring);
  }

  /** Those that a client's cursor may have. */
  List<Long> taken(Scoring scoring) {
    if (level < LEVEL) {
      return List.of(hashed(scoring));
    }
    return isKnownForUnder(STILL_TAKEN)
        ? List.of(counted(scoring), hashed(scoring))
        : List.of(counted(scoring));
  }

  /** Within an edition, each of the three can only grow. */
  static long counted(Scoring scoring) {
    long changes =
        Schema.parse(scoring.index().definition()).searchAnalyzerChanges()
            + scoring.basis().period()
            + scoring.basis().newestField();
    return Statistics.VERSION_STRIDE * changes;
  }

  private static long hashed(Scoring scoring) {
    int reading = CursorWeights.reading(Schema.parse(scoring.index().definition()));
    long hash = Hashes.of(reading + " " + scoring.basis().newestField());
    return Math.floorMod(hash, CursorWeights.MARKS)
        + Statistics.VERSION_STRIDE * scoring.basis().period();
  }
}
