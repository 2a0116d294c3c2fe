package io.evenkeel.statistics;

import io.evenkeel.index.Edition;
import io.evenkeel.runtime.NodeRequest;
import org.jspecify.annotations.Nullable;

/** What statistics are asked for and handed on with. */
sealed interface Fetch extends NodeRequest<Fetch.Found> {
  Edition edition();

  @Override
  default boolean bulky() {
    return true;
  }

  /** The newest version, unless it is the one held; after a recount if {@code recount} is set. */
  record Newest(Edition edition, int held, boolean recount) implements Fetch {}

  /** The same without a recount, asked of a server that passes it on: see {@link Mirror}. */
  record Poll(Edition edition, int held) implements Fetch {}

  /** An earlier version, for a paging cursor. */
  record Earlier(Edition edition, int version) implements Fetch {}

  /** The root's newest version, for another {@linkplain Keepers keeper}. */
  record Keep(Edition edition, Published published) implements Fetch {}

  /**
   * The answer. Its version is abridged: see {@link Downloads}.
   *
   * @param none whether nothing came because there is no such version, and not because it is held
   */
  record Found(@Nullable Published published, boolean none) {
    static final Found NONE = new Found(null, true);

    static Found of(@Nullable Published published) {
      return published == null ? NONE : new Found(published.abridged(), false);
    }

    /** The newest version, or nothing if the asker holds it. */
    static Found unless(int held, @Nullable Published newest) {
      return newest != null && newest.version() == held ? new Found(null, false) : of(newest);
    }
  }
}
