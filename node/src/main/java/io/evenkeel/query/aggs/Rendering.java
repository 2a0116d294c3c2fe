package io.evenkeel.query.aggs;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pass over a search's merged aggregations, as they are written. For one thread. */
public final class Rendering {
  /** Writes the {@code hits} field of a {@code top_hits} aggregation. */
  @FunctionalInterface
  public interface Hits {
    /** Aggregations of hits are numbered in the order in which they were read. */
    void write(int number, AggPartial.TopHits found) throws IOException;
  }

  private final List<AggPartial> results;
  private final boolean typedKeys;
  private final Hits hits;
  private int buckets;
  private boolean inAGap;
  private long lacking;

  /** {@code results} are all the search's, or none if no listing matched. */
  public Rendering(List<AggPartial> results, boolean typedKeys, Hits hits) {
    this.results = results;
    this.typedKeys = typedKeys;
    this.hits = hits;
  }

  boolean typedKeys() {
    return typedKeys;
  }

  Hits hits() {
    return hits;
  }

  /** The result of a plan that {@link AggregationParser#hide} gave that number. */
  @Nullable AggPartial hidden(int number) {
    return inAGap ? null : hidden(results, number);
  }

  /**
   * Says whether the bucket being written only fills a histogram's gap, and so has nothing in it.
   */
  void inAGap(boolean inside) {
    inAGap = inside;
  }

  /** The most that the count of the bucket being written may lack, or -1 if that is unknown. */
  long lacking() {
    return lacking;
  }

  void lacking(long most) {
    lacking = most;
  }

  public static @Nullable AggPartial hidden(List<AggPartial> results, int number) {
    return results.isEmpty() ? null : results.reversed().get(number);
  }

  void countBucket() {
    AggPlan.checkBuckets(++buckets);
  }
}
