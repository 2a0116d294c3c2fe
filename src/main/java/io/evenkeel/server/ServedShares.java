package io.evenkeel.server;

import io.evenkeel.fanout.Ownership;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.index.ServerIndex;
import io.evenkeel.index.Share;
import io.evenkeel.index.Shares;
import io.evenkeel.index.View;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import java.util.List;

/** A server's indexes as the fan-out sees them. */
final class ServedShares implements ShareIndex {
  private final int self;
  private final ServerIndex index;
  private final Ownership ownership = new Ownership();

  private record Opened(View view) implements Snapshot {
    @Override
    public List<Integer> refused() {
      return view.refused();
    }

    @Override
    public Partial search(Plan plan) {
      return view.search(plan);
    }

    @Override
    public void close() {
      view.close();
    }
  }

  ServedShares(int self, ServerIndex index) {
    this.self = self;
    this.index = index;
  }

  @Override
  public Snapshot open(ClusterMap asOf, int owner, List<Integer> groups) {
    return new Opened(index.open(asOf, shares(asOf, owner, groups)));
  }

  private Shares shares(ClusterMap asOf, int owner, List<Integer> groups) {
    if (owner != self) {
      return new Shares.Cover(groups.stream().map(group -> new Share(group, owner)).toList());
    }
    List<Integer> own = ownership.in(asOf).getOrDefault(self, List.of());
    return new Shares.Own(own.stream().filter(group -> !groups.contains(group)).toList());
  }
}
