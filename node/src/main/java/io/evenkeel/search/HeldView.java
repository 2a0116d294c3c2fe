package io.evenkeel.search;

import io.evenkeel.fanout.Hold;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.statistics.Statistics;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The view on which a search that writes have upset takes all its steps again.
 *
 * @param holdId under which each server {@linkplain Hold holds} its part
 * @param omitted the owners that are named, and not asked
 * @param statistics those that every step weighs terms by, if there were any
 */
public record HeldView(
    long holdId, ClusterMap asOf, Set<Integer> omitted, @Nullable Statistics statistics) {
  /**
   * What the preliminary searches found is no longer so. The search can start again on {@link
   * #next}.
   */
  public static final class Needed extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient HeldView next;

    Needed(HeldView next) {
      super(null, null, false, false);
      this.next = next;
    }

    public HeldView next() {
      return next;
    }
  }

  /** The most times that a search starts again. */
  public static final int MOST_TRIES = 20;

  /** The 503 after that. */
  public static ApiException neverSteady() {
    return new ApiException(
        503,
        "search_phase_execution_exception",
        "in each of %d tries, the hits changed or could not be read. Try again, or ask for fewer hits"
            .formatted(MOST_TRIES));
  }
}
