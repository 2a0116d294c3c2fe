package io.evenkeel.index;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Some shares as of one map version and one moment, which later writes do not change. Several
 * threads may search it at once. Close it once, after the last search.
 */
public final class View implements AutoCloseable {
  /** What all views of the same shares of one snapshot have in common. */
  record Scope(List<Part> parts, List<Integer> refused) {}

  private final Snapshot snapshot;
  private final Scope scope;
  private final Runnable onSuspectedDamage;

  View(Snapshot snapshot, Scope scope, Runnable onSuspectedDamage) {
    this.snapshot = snapshot;
    this.scope = scope;
    this.onSuspectedDamage = onSuspectedDamage;
  }

  /** The wanted groups that cannot be answered at that version. Searches see none of them. */
  public List<Integer> refused() {
    return scope.refused();
  }

  /**
   * Answers the plan.
   *
   * @throws UncheckedIOException if the index cannot be read. It is then checked, and rebuilt if it
   *     is damaged
   */
  public Partial search(Plan plan) {
    try {
      List<Partial> parts = new ArrayList<>(scope.parts().size());
      for (Part part : scope.parts()) {
        parts.add(part.search(plan));
      }
      return Partial.merge(plan, parts);
    } catch (IOException | IndexOutOfBoundsException e) {
      onSuspectedDamage.run();
      throw new UncheckedIOException(new IOException("the index cannot be read", e));
    }
  }

  List<Part> parts() {
    return scope.parts();
  }

  @Override
  public void close() {
    snapshot.release();
  }
}
