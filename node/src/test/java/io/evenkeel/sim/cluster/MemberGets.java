package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.regex.Pattern;

/** Gets a listing from a chosen member. A router asks a follower only when the leader is late. */
final class MemberGets {
  static final String ANSWERED = "gets from a chosen member";

  private static final Pattern NUMBER = Pattern.compile("\"number\": ?(\\d+)");

  private record Get(RaceHistory id, String server, long fromNanos) {}

  private final SimCluster cluster;
  private final Tally tally;
  private final long indexId;
  private final SimNode node;

  /** By the number of its request. */
  private final List<Get> sent = new ArrayList<>();

  MemberGets(SimCluster cluster, Tally tally, long indexId) {
    this.cluster = cluster;
    this.tally = tally;
    this.indexId = indexId;
    node = cluster.world.boot(new Address("getter", 1));
    node.network().listen(ReadReply.class, Runnable::run, (_, reply) -> take(reply));
  }

  void get(RaceHistory id, ServerInfo server) {
    var ids = List.of(Wanted.newest(id.id));
    node.network()
        .send(
            server.address(),
            new ReadIds(sent.size(), indexId, Excerpt.WHOLE, ids, 1 << 20, false));
    sent.add(new Get(id, server.name(), cluster.world.nowNanos()));
  }

  private void take(ReadReply reply) {
    Get get = sent.get((int) Math.max(reply.number(), ReadReply.sequel(reply.number())));
    var look = new Look("a get from " + get.server, false, get.fromNanos, cluster.world.nowNanos());
    switch (reply.findings().getFirst()) {
      case ReadResult.Found(Listing listing) -> {
        var number = NUMBER.matcher(new String(listing.source(), UTF_8)).results().findFirst();
        get.id.counted(Integer.parseInt(number.orElseThrow().group(1)), look);
        tally.count(ANSWERED);
      }
      case ReadResult.Absent _ -> get.id.absent(look);
      case ReadResult.Unconfirmed _ -> {}
      case null -> {}
    }
  }
}
