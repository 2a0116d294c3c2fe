package io.evenkeel.replication.reads;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.ClientMessage.Finding;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ClientMessage.Wanted;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Standing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.Hashes;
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
 * Answers one message's reads by id: from memory where the router's listing is current, then from
 * the store, and last, for ids with a write of unknown fate, after a poll of the other members. It
 * passes from thread to thread, and is on one at a time.
 */
final class IdReads {
  private static final Logger LOG = LoggerFactory.getLogger(IdReads.class);

  private final Reads reads;
  private final Host host;
  private final Address from;
  private final ReadIds request;
  private final @Nullable Finding[] findings;
  private long bytes;

  IdReads(Reads reads, Host host, Address from, ReadIds request) {
    this.reads = reads;
    this.host = host;
    this.from = from;
    this.request = request;
    findings = new Finding[request.ids().size()];
  }

  void start() {
    ClusterMap map = host.map;
    boolean readable = map.laidOut() && !map.hasDeleted(request.indexId());
    boolean complete = true;
    for (int i = 0; i < findings.length; i++) {
      findings[i] = readable ? recall(map, request.ids().get(i)) : Finding.UNCONFIRMED;
      complete &= findings[i] != null;
    }
    if (complete) {
      reply();
    } else {
      reads.queue(request.bulky(), () -> readRest(Map.of()));
    }
  }

  /**
   * Confirms the router's listing from memory, or returns null. Every write that anyone has seen is
   * in this log. Positions are compared only within an epoch, since giving up a disk can reuse
   * them.
   */
  private @Nullable Finding recall(ClusterMap map, Wanted wanted) {
    if (wanted.epoch() == 0) {
      return null;
    }
    long hash = Hashes.of(wanted.id());
    int group = map.groupOf(hash).id();
    Standing before = reads.standing(group);
    if (before == null) {
      return Finding.UNCONFIRMED;
    }
    GroupLog log = before.log();
    long committed = log.committed();
    boolean current =
        wanted.epoch() == before.epoch()
            && log.state().marks().has(request.indexId())
            && log.uneditedAfter(wanted.position(), hash)
            && reads.confirmed(group, before);
    return current ? new Finding(null, before.epoch(), committed) : null;
  }

  /** Reads the ids that have no finding yet. The polls say, by group, whether each settled. */
  private void readRest(Map<Integer, CompletableFuture<Boolean>> polls) {
    var doubted = new TreeSet<Integer>();
    try {
      for (int i = 0; i < findings.length && (bytes == 0 || bytes < request.mostBytes()); i++) {
        if (findings[i] == null) {
          findings[i] = read(request.ids().get(i).id(), polls, doubted);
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

  /** Returns null, and adds the id's group to the doubted ones, if a poll must come first. */
  private @Nullable Finding read(
      String id, Map<Integer, CompletableFuture<Boolean>> polls, Set<Integer> doubted) {
    long hash = Hashes.of(id);
    int group = host.map.groupOf(hash).id();
    Standing before = reads.standing(group);
    CompletableFuture<Boolean> poll = polls.get(group);
    if (before == null || (poll != null && !poll.join())) {
      return Finding.UNCONFIRMED;
    }
    long committed = before.log().committed();
    if (poll == null && before.doubts(id, committed)) {
      doubted.add(group);
      return null;
    }
    Listing listing = before.log().listingAt(committed, request.indexId(), hash, id);
    if (!before.witnesses().mayShow(hash) || !reads.confirmed(group, before)) {
      return Finding.UNCONFIRMED;
    }
    if (listing == null || listing.deleted()) {
      return new Finding(ReadResult.ABSENT, before.epoch(), committed);
    }
    Listing wanted = listing.cutTo(request.excerpt());
    bytes += wanted.bytes();
    return new Finding(new ReadResult.Found(wanted), before.epoch(), committed);
  }

  private void reply() {
    List<@Nullable Finding> all = Arrays.asList(findings);
    host.parts
        .network()
        .send(from, new ReadReply(request.number(), host.map.version(), all, request.bulky()));
  }
}
