package io.evenkeel.sim.cluster;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Wanted;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.cluster.RaceHistory.Look;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Gets a listing from a chosen member. A router asks a follower only when the leader is late. */
final class MemberGets {
  static final String ANSWERED = "gets from a chosen member";

  private record Get(String server, long fromNanos, BiConsumer<@Nullable Listing, Look> then) {}

  private final SimCluster cluster;
  private final long indexId;
  private final SimNode node;

  /** By the number of its request. */
  private final List<Get> sent = new ArrayList<>();

  MemberGets(SimCluster cluster, long indexId) {
    this.cluster = cluster;
    this.indexId = indexId;
    node = cluster.world.boot(new Address("getter", 1));
    node.network().listen(ReadReply.class, Runnable::run, (_, reply) -> take(reply));
  }

  /** Hands over the listing, or null if it is absent. If the member cannot say, it does neither. */
  void get(String id, ServerInfo server, BiConsumer<@Nullable Listing, Look> then) {
    var ids = List.of(Wanted.newest(id));
    var request = new ReadIds(sent.size(), indexId, Excerpt.WHOLE, ids, 1 << 20, false);
    sent.add(new Get(server.name(), cluster.world.nowNanos(), then));
    node.network().send(server.address(), request);
  }

  private void take(ReadReply reply) {
    Get get = sent.get((int) Math.max(reply.number(), ReadReply.sequel(reply.number())));
    var look = new Look("a get from " + get.server, false, get.fromNanos, cluster.world.nowNanos());
    switch (reply.findings().getFirst()) {
      case ReadResult.Found(Listing listing) -> get.then.accept(listing, look);
      case ReadResult.Absent _ -> get.then.accept(null, look);
      case ReadResult.Unconfirmed _ -> {}
      case null -> {}
    }
  }
}
