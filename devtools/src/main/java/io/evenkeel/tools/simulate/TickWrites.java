package io.evenkeel.tools.simulate;

import java.util.function.IntPredicate;

/**
 * One tick's writes, over the whole cluster.
 *
 * @param kind what a {@code share} of the added and edited listings become, and of the deleted ones
 *     were
 * @param on the servers whose listings the edits and deletes hit
 */
record TickWrites(int adds, int edits, int deletes, int kind, double share, IntPredicate on) {
  /** Quarrydesk's 40,000 writes a second on 2,000 servers. */
  static final int WRITES_PER_SERVER = 20;

  static TickWrites of(int adds, int edits, int deletes) {
    return new TickWrites(adds, edits, deletes, Texts.PLAIN, 0, _ -> true);
  }

  /** A third each of adds, edits and deletes. */
  static TickWrites mixed(int writes) {
    return of(writes / 3, writes - 2 * (writes / 3), writes / 3);
  }

  TickWrites with(int newKind, double newShare) {
    return new TickWrites(adds, edits, deletes, newKind, newShare, on);
  }

  TickWrites on(IntPredicate servers) {
    return new TickWrites(adds, edits, deletes, kind, share, servers);
  }
}
