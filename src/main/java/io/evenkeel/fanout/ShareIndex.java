package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import java.util.List;

/** What a server can search. Thread-safe. */
public interface ShareIndex {
  /** An unchanging view of some shares. */
  interface Snapshot extends AutoCloseable {
    /** The groups that were asked for and are left out. */
    List<Integer> refused();

    Partial search(Plan plan);

    @Override
    void close();
  }

  /** Opens one owner's shares of the groups, as they are at that version of the map. */
  Snapshot open(ClusterMap asOf, int owner, List<Integer> groups);
}
