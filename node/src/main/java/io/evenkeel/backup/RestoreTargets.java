package io.evenkeel.backup;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.Permit;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** The indexes that restores fill, as this router knows them. Each has a {@link RestoreNote}. */
public interface RestoreTargets {
  /** That job's, in order of id. */
  List<IndexInfo> of(String job);

  /** Throws a 404 if it is gone. It may have opened by now. */
  IndexInfo withId(long id);

  /** Those very indexes now. Throws a 404 if one is gone, even if another has taken its name. */
  List<IndexInfo> current(List<IndexInfo> earlier);

  /**
   * Opens those indexes and gives them their aliases, in one step, or throws a 404 if one is gone.
   * Of two that cannot share an alias, the first gets it.
   */
  void open(
      List<IndexInfo> filled,
      BiFunction<RestoreNote, RestoreNote.Alias, Set<String>> sharers,
      Permit permit);

  /** Notes why that job's will never be whole. */
  void fail(String job, String reason, Permit permit);
}
