package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.store.Cut;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a server can search. Thread-safe. */
public interface ShareIndex {
  /** An unchanging view of some shares. */
  interface Snapshot extends AutoCloseable {
    /** The groups that were asked for and are left out. */
    List<Integer> refused();

    /**
     * Up to where it may show the edits of a group that was asked for. That is past the cut if the
     * index cannot leave them out.
     */
    default Cut shown(int group) {
      return Cut.NONE;
    }

    /** Starts to read what it must have from the disk. Null if there is nothing to wait for. */
    default @Nullable CompletableFuture<?> pageIn() {
      return null;
    }

    /** The owners of the shares that need that. */
    default Set<Integer> pagedOutOwners() {
      return Set.of();
    }

    /** What covers of this index cost the server, whichever shares the view has. */
    default CoverCost coverCost() {
      return CoverCost.USUAL;
    }

    /** Hears which plans come next, which may make them quicker. */
    default void expect(List<Plan> plans) {}

    /** Writes the answer over all the shares together. What it wrote is dropped if it throws. */
    void search(Plan plan, AnswerWriter answer);

    @Override
    void close();
  }

  /** Opens the shares, which may be of several owners, as they are at that version of the map. */
  Snapshot open(long indexId, ClusterMap asOf, List<Share> shares, Cut cut);

  /** Blocks for the moment that an index which has just been created takes to be ready. */
  default void awaitNew(long indexId) {}
}
