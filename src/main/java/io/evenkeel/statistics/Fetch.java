package io.evenkeel.statistics;

import io.evenkeel.runtime.Request;
import org.jspecify.annotations.Nullable;

/** What a router asks the root for. */
sealed interface Fetch extends Request<Fetch.Found> {
  @Override
  default boolean bulky() {
    return true;
  }

  /** The newest version, unless it is the one held; after a recount if {@code recount} is set. */
  record Newest(int held, boolean recount) implements Fetch {}

  /** An earlier version, for a paging cursor. */
  record Earlier(int version) implements Fetch {}

  record Found(@Nullable Published published) {}
}
