package io.evenkeel.replication.reads;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Wanted;
import io.evenkeel.replication.cache.ServerCache;
import io.evenkeel.replication.member.DueWaits;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Standing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one message's reads by id. A version that is asked for by name needs no lease. Any other
 * read, or one of a version that is gone, gets the newest that a search would: from the store, and
 * for ids with a write of unknown fate, after a poll of the other members. An edit that is not yet
 * due follows in a second reply, so that it holds up no other id. It passes from thread to thread,
 * and is on one at a time.
 */
final class IdReads {
  private static final Logger LOG = LoggerFactory.getLogger(IdReads.class);

  /**
   * What was read, and the position that must be cleared before it is shown.
   *
   * @param older what to give instead unless that is soon due, if there is anything
   */
  private record Held(ReadResult finding, Standing standing, long position, @Nullable Held older) {
    boolean isDue() {
      return position == 0 || standing.timetable().isDue(position);
    }

    CompletableFuture<ReadResult> await() {
      if (older == null) {
        return standing.awaitShown(position).thenApply(ok -> ok ? finding : ReadResult.UNCONFIRMED);
      }
      return standing
          .dueWaits()
          .await(position, DueWaits.Reader.READ_WITH_OLDER)
          .thenCompose(due -> (due ? new Held(finding, standing, position, null) : older).await());
    }
  }

  private final Reads reads;
  private final Host host;
  private final Address from;
  private final ReadIds request;
  private final long cameNanos;
  private final @Nullable ReadResult[] findings;
  private final Map<Integer, Held> held = new TreeMap<>();
  private ServerCache.@Nullable Section cache;
  private long bytes;

  IdReads(Reads reads, Host host, Address from, ReadIds request) {
    this.reads = reads;
    this.host = host;
    this.from = from;
    this.request = request;
    cameNanos = host.now();
    findings = new ReadResult[request.ids().size()];
  }

  void start() {
    ClusterMap map = host.map;
    if (map.laidOut() && !map.hasDeleted(request.indexId())) {
      reads.queue(request.bulky(), () -> readRest(Map.of()));
    } else {
      Arrays.fill(findings, ReadResult.UNCONFIRMED);
      reply();
    }
  }

  /** Reads the ids that have no finding yet. The polls say, by group, whether each settled. */
  private void readRest(Map<Integer, CompletableFuture<Boolean>> polls) {
    var doubted = new TreeSet<Integer>();
    cache = reads.cache.of(request.excerpt());
    try {
      for (int i = 0; i < findings.length && (bytes == 0 || bytes < request.mostBytes()); i++) {
        if (findings[i] == null && !held.containsKey(i)) {
          findings[i] = read(i, polls, doubted);
        }
      }
    } catch (StoreException e) {
      // The store reports its own failure, and the router asks another member.
      LOG.debug("A read failed", e);
      return;
    }
    if (doubted.isEmpty()) {
      reply();
    } else {
      host.loop.execute(() -> poll(doubted));
    }
  }

  private void poll(Set<Integer> groups) {
    var polls = new TreeMap<Integer, CompletableFuture<Boolean>>();
    groups.forEach(group -> polls.put(group, reads.poll(group)));
    var _ =
        Futures.all(List.copyOf(polls.values()))
            .thenRun(() -> reads.queue(request.bulky(), () -> readRest(polls)));
  }

  /** Returns null if the id is held, or if its group is added to those that need a poll first. */
  private @Nullable ReadResult read(
      int place, Map<Integer, CompletableFuture<Boolean>> polls, Set<Integer> doubted) {
    Wanted wanted = request.ids().get(place);
    String id = wanted.id();
    long hash = Hashes.of(id);
    int group = host.map.groupOf(hash).id();
    Standing before = reads.standing(group);
    CompletableFuture<Boolean> poll = polls.get(group);
    if (before == null || !reads.has(before, hash)) {
      return ReadResult.UNCONFIRMED;
    }
    ReadResult version = wanted.namesAVersion() ? version(before.log(), wanted, hash) : null;
    if (version != null) {
      return version;
    }
    GroupLog log = before.log();
    long committed = log.committed();
    boolean settled = poll != null && poll.join();
    boolean promised = before.timetable().isPromised(cameNanos);
    long cut = before.timetable().mustShow(cameNanos);
    Listing listing = log.listingAt(committed, request.indexId(), hash, id);
    // The store can have got ahead of the commit that was read.
    long asOf = log.committed();
    GroupLog.Earlier earlier = log.beforeEditsAfter(cut, request.indexId(), hash, id);
    if (!settled && before.doubts(id, committed)) {
      return poll == null ? doubt(group, doubted) : ReadResult.UNCONFIRMED;
    } else if (earlier != null && !promised && poll == null) {
      return doubt(group, doubted);
    }
    if (!before.witnesses().mayShow(hash) || !reads.confirmed(group, before)) {
      return ReadResult.UNCONFIRMED;
    }
    Held older =
        earlier != null && (promised || settled)
            ? hold(before, id, earlier.listing(), earlier.position(), null)
            : null;
    // While the leader is heard, its step will come, and the newest is what a writer can build on.
    Held found = older == null || promised ? hold(before, id, listing, asOf, older) : older;
    if (found.isDue()) {
      return found.finding;
    }
    held.put(place, found);
    return null;
  }

  private Held hold(
      Standing standing, String id, @Nullable Listing listing, long asOf, @Nullable Held older) {
    long awaited = standing.log().overwrites().awaited(request.indexId(), Hashes.of(id), id, asOf);
    return new Held(resultOf(listing), standing, awaited, older);
  }

  private static @Nullable ReadResult doubt(int group, Set<Integer> doubted) {
    doubted.add(group);
    return null;
  }

  /** Null if the version is gone. */
  private @Nullable ReadResult version(GroupLog log, Wanted wanted, long hash) {
    Listing listing = cache == null ? null : cache.find(request.indexId(), wanted, hash);
    if (listing != null) {
      return found(listing);
    }
    listing = log.version(request.indexId(), hash, wanted.id(), wanted.term(), wanted.seqNo());
    if (listing == null) {
      return null;
    }
    ReadResult result = resultOf(listing.withStamps(Stamps.NONE)); // They would only fill caches.
    if (cache != null && result instanceof ReadResult.Found(Listing cut)) {
      cache.put(cut);
    }
    return result;
  }

  private ReadResult resultOf(@Nullable Listing listing) {
    if (listing == null || listing.deleted()) {
      return listing == null ? ReadResult.ABSENT : new ReadResult.Absent(listing.version());
    }
    return found(listing.cutTo(request.excerpt()));
  }

  private ReadResult found(Listing cut) {
    bytes += cut.bytes();
    return new ReadResult.Found(cut);
  }

  private void reply() {
    send(request.number(), Arrays.asList(findings), List.copyOf(held.keySet()));
    if (!held.isEmpty()) {
      host.loop.execute(this::replyWhenCleared);
    }
  }

  private void replyWhenCleared() {
    List<@Nullable ReadResult> rest = Arrays.asList(new ReadResult[findings.length]);
    var waits = new ArrayList<CompletableFuture<Void>>();
    held.forEach((place, each) -> waits.add(each.await().thenAccept(it -> rest.set(place, it))));
    var _ =
        Futures.all(waits).thenRun(() -> send(ReadReply.sequel(request.number()), rest, List.of()));
  }

  private void send(long number, List<@Nullable ReadResult> all, List<Integer> toFollow) {
    host.parts
        .network()
        .send(from, new ReadReply(number, host.map.version(), all, toFollow, request.bulky()));
  }
}
