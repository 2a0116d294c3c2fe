package io.evenkeel.replication.moves;

import io.evenkeel.store.Edit;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What moving and tidying need of a group's leader. */
public interface Leading {
  /** Whether this epoch's first entry is committed. */
  boolean established();

  /** Whether its time as leader is over, after which it must not be used. */
  boolean deposed();

  /** The marks for a new entry that changes none of the totals. */
  Marks marks();

  default void append(Marks marks, List<Edit> edits, @Nullable Receipt receipt) {
    append(marks, edits, receipt, List.of());
  }

  /** Takes an analysis for each edit, or none at all. */
  void append(Marks marks, List<Edit> edits, @Nullable Receipt receipt, List<byte[]> analyses);

  /** Has the followers report each step of their indexes. */
  void askWhatIsSearchable();

  /** Whether every follower that commits need has reported that position as searchable. */
  boolean followersCanSearch(long position);
}
