package io.evenkeel.server;

import io.evenkeel.fanout.CoverCost;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.index.Share;
import io.evenkeel.index.View;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.pinned.PinnedSearch;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.store.Cut;
import io.evenkeel.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A server's indexes as the fan-out sees them. */
final class ServedShares implements ShareIndex {
  private final ServerIndexes index;
  private final PinnedSearch pinned;

  private record Opened(
      View view, PinnedSearch pinned, long indexId, ClusterMap asOf, List<Share> shares)
      implements Snapshot {
    @Override
    public List<Integer> refused() {
      return view.refused();
    }

    @Override
    public Cut shown(int group) {
      return copy -> view.shown(group, copy);
    }

    @Override
    public @Nullable CompletableFuture<?> pageIn() {
      return view.pageIn();
    }

    @Override
    public Set<Integer> pagedOutOwners() {
      return view.pagedOutOwners();
    }

    @Override
    public CoverCost coverCost() {
      return CoverCost.serving(view.servedByServer());
    }

    @Override
    public void expect(List<Plan> plans) {
      view.expect(plans);
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      if (plan.postFilter() instanceof Node.Pinned) {
        try {
          pinned.search(view, shares, indexId, asOf, plan, answer);
        } catch (StoreException e) {
          throw new UncheckedIOException(new IOException(e)); // So that its neighbours cover.
        }
      } else {
        view.search(plan, answer);
      }
    }

    @Override
    public void close() {
      view.close();
    }
  }

  ServedShares(ServerIndexes index, PinnedSearch pinned) {
    this.pinned = pinned;
    this.index = index;
  }

  @Override
  public Snapshot open(long indexId, ClusterMap asOf, List<Share> shares, Cut cut) {
    return new Opened(index.open(indexId, asOf, shares, cut), pinned, indexId, asOf, shares);
  }

  @Override
  public void awaitNew(long indexId) {
    index.awaitNew(indexId);
  }
}
