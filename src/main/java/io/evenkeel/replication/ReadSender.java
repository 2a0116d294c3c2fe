package io.evenkeel.replication;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ClientMessage.Wanted;
import io.evenkeel.replication.PendingRead.Lookup;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Reads listings by id for every caller on a router. The ids that are waiting travel together, one
 * message to a server. An id that is late, or that its server cannot vouch for, goes to the next
 * member, and the first answer stands.
 */
final class ReadSender {
  private static final long LATE = 50 * Timing.MILLI;
  private static final long SHUNNED = 500 * Timing.MILLI;
  private static final long FORGOTTEN = 10 * Timing.SECOND;
  private static final Duration SWEEP = Duration.ofMillis(10);
  private static final int IDS_PER_MESSAGE = 256;

  private record Destination(int server, long indexId, long excerptNumber) {}

  private record Sent(int server, long nanos, List<Lookup> lookups) {}

  private final Loop loop;
  private final Network network;
  private final MapSource maps;
  private final ListingCache cache;
  private final Queue<PendingRead> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final Map<Destination, List<Lookup>> outbox = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Sent> sent = new LinkedHashMap<>();
  private final List<PendingRead> reads = new ArrayList<>();
  private final Map<Integer, Long> shunnedUntil = new HashMap<>();
  private long nextNumber;
  private boolean sweeping;

  ReadSender(Loop loop, Network network, MapSource maps, ListingCache cache) {
    this.cache = cache;
    this.loop = loop;
    this.network = network;
    this.maps = maps;
    // A random start keeps a reply meant for an earlier run from matching a message of this one.
    nextNumber = loop.random().nextLong() >>> 2;
    network.listen(ReadReply.class, loop, this::receive);
    network.onUnreachable(loop, this::unreachable);
  }

  /** Any thread may call this. */
  void submit(PendingRead read) {
    arrivals.add(read);
    if (flushDue.compareAndSet(false, true)) {
      loop.execute(this::takeArrivals);
    }
  }

  private void takeArrivals() {
    flushDue.set(false);
    ClusterMap map = maps.current();
    long now = loop.nowNanos();
    var cached = new ArrayList<Lookup>();
    for (PendingRead read; (read = arrivals.poll()) != null; ) {
      reads.add(read);
      for (Lookup lookup : read.lookups) {
        lookup.kept = cache.find(read.indexId, lookup.id, read.excerptNumber);
        if (lookup.kept == null) {
          route(map, lookup, now);
        } else {
          cached.add(lookup);
        }
      }
    }
    cached.forEach(lookup -> route(map, lookup, now));
    flush(map, now);
    if (!sweeping) {
      sweeping = true;
      loop.schedule(SWEEP, this::sweep);
    }
  }

  private void route(ClusterMap map, Lookup lookup, long now) {
    Group group = map.group(lookup.group);
    lookup.lastServer = choose(map, group, lookup, now);
    lookup.dueNanos = now + (LATE << Math.min(lookup.tries / group.inSync().size(), 3));
    lookup.tries++;
    var destination =
        new Destination(lookup.lastServer, lookup.read.indexId, lookup.read.excerptNumber);
    outbox.computeIfAbsent(destination, _ -> new ArrayList<>()).add(lookup);
  }

  /**
   * The leader first, which never waits for a write and keeps the listing in its page cache; then
   * each member in turn. A cached listing needs no disk, so it rides with any member's message.
   */
  private int choose(ClusterMap map, Group group, Lookup lookup, long now) {
    if (lookup.tries == 0 && lookup.kept != null) {
      for (Replica replica : group.inSync()) {
        if (outbox.containsKey(
                new Destination(replica.server(), lookup.read.indexId, lookup.read.excerptNumber))
            && promising(map, group, replica.server(), now)) {
          return replica.server();
        }
      }
    }
    if (lookup.tries == 0 && promising(map, group, group.leader(), now)) {
      return group.leader();
    }
    List<Integer> servers = group.inSyncServers();
    int next = servers.indexOf(lookup.tries == 0 ? group.leader() : lookup.lastServer) + 1;
    for (int i = 0; i < servers.size() && lookup.tries < servers.size() - 1; i++) {
      int server = servers.get((next + i) % servers.size());
      if (server != lookup.lastServer && promising(map, group, server, now)) {
        return server;
      }
    }
    return servers.get(next % servers.size());
  }

  private boolean promising(ClusterMap map, Group group, int server, long now) {
    Long until = shunnedUntil.isEmpty() ? null : shunnedUntil.get(server);
    return (until == null || now - until > 0) && map.serves(server, group);
  }

  private void flush(ClusterMap map, long now) {
    outbox.forEach(
        (to, all) -> {
          for (int from = 0; from < all.size(); from += IDS_PER_MESSAGE) {
            List<Lookup> some = all.subList(from, Math.min(all.size(), from + IDS_PER_MESSAGE));
            var ids = new ArrayList<Wanted>(some.size());
            some.forEach(lookup -> ids.add(lookup.wanted()));
            sent.put(nextNumber, new Sent(to.server, now, some));
            network.send(
                map.server(to.server).address(),
                new ReadIds(nextNumber++, to.indexId, some.getFirst().read.excerpt, ids));
          }
        });
    outbox.clear();
  }

  private void receive(Address from, ReadReply reply) {
    maps.heard(from, reply.mapVersion());
    Sent message = sent.remove(reply.number());
    if (message == null) {
      return;
    }
    long now = loop.nowNanos();
    if (now - message.nanos < LATE) {
      shunnedUntil.remove(message.server);
    }
    ClusterMap map = maps.current();
    for (int i = 0; i < message.lookups.size(); i++) {
      Lookup lookup = message.lookups.get(i);
      if (lookup.open()) {
        ReadResult result =
            cache.resolve(
                lookup.id, lookup.read.excerptNumber, lookup.kept, reply.findings().get(i));
        answer(map, lookup, message.server, result, now);
      }
    }
    flush(map, now);
  }

  private void answer(ClusterMap map, Lookup lookup, int server, ReadResult result, long now) {

    if (!(result instanceof ReadResult.Unconfirmed)) {
      lookup.read.accept(lookup.slot, result);
      lookup.read.refuseIfCrowded(reads);
    } else if (server == lookup.lastServer) {
      if (lookup.tries < map.group(lookup.group).inSync().size()) {
        route(map, lookup, now);
      } else {
        lookup.dueNanos = now + Math.min(lookup.tries * Timing.MILLI, LATE);
      }
    }
  }

  private void unreachable(Address address) {
    ClusterMap map = maps.current();
    long now = loop.nowNanos();
    for (Sent message : List.copyOf(sent.values())) {
      if (map.server(message.server).address().equals(address)) {
        shunnedUntil.put(message.server, now + SHUNNED);
        message.lookups.stream()
            .filter(Lookup::open)
            .forEach(each -> answer(map, each, message.server, ReadResult.UNCONFIRMED, now));
      }
    }
    sent.values().removeIf(message -> map.server(message.server).address().equals(address));
    flush(map, now);
  }

  private void sweep() {
    ClusterMap map = maps.current();
    long now = loop.nowNanos();
    for (PendingRead read : List.copyOf(reads)) {
      if (now - read.deadlineNanos >= 0 || Reads.isReplaced(map, read.indexId)) {
        read.finish();
      } else if (!read.done.isDone()) {
        retryLate(map, read, now);
      }
    }
    reads.removeIf(read -> read.done.isDone());
    while (!sent.isEmpty() && now - sent.firstEntry().getValue().nanos > FORGOTTEN) {
      sent.pollFirstEntry();
    }
    flush(map, now);
    sweeping = !reads.isEmpty();
    if (sweeping) {
      loop.schedule(SWEEP, this::sweep);
    }
  }

  private void retryLate(ClusterMap map, PendingRead read, long now) {
    for (Lookup lookup : read.lookups) {
      if (lookup.open() && now - lookup.dueNanos >= 0) {
        shunnedUntil.put(lookup.lastServer, now + SHUNNED);
        route(map, lookup, now);
      }
    }
  }
}
