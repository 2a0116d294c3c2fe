package io.evenkeel.replication.catchup;

import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Differs;
import io.evenkeel.replication.PeerMessage.ReadSlice;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.GroupSlice;
import io.evenkeel.store.GroupSlice.Digest;
import io.evenkeel.store.GroupState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every group a slice at a time, for ever, and compares its members.
 *
 * <p>A leader names a slice and the last position of its log. Each member digests that slice when
 * it has applied exactly that much, so writes neither wait nor make sound copies differ. A read
 * that fails a checksum fails its whole store. A member whose digest differs is told to take a new
 * copy of the group.
 */
public final class Scrub {
  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);

  /** A server's groups take turns, one a period, so each server reads about a slice a period. */
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private static final int LISTINGS_IN_A_SLICE = 128;

  /** About what that takes. A group passes its turn while a member has less headroom to offer. */
  private static final float PART_OF_A_CORE = 1 / 250f;

  /** So many old tombstones have about as many bytes as one listing. */
  private static final int TOMBSTONES_PER_LISTING = 24;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Host host;
  private final Map<Integer, Member> members;
  private final ArrayDeque<Integer> turns = new ArrayDeque<>();

  /**
   * How far through each group the scrub is, from 0 to 1. Every member keeps it, so that a new
   * leader goes on from there.
   */
  private final Map<Integer, Double> reached = new HashMap<>();

  public Scrub(Host host, Map<Integer, Member> members) {
    this.host = host;
    this.members = members;
  }

  public void start() {
    host.parts.calls().serve(ReadSlice.class, host.loop, this::read);
    host.loop.every(PERIOD, this::takeTurn);
  }

  private void takeTurn() {
    if (turns.isEmpty()) {
      turns.addAll(members.keySet());
      reached.keySet().retainAll(members.keySet());
    }
    Member member = turns.isEmpty() ? null : members.get(turns.remove());

    if (member != null
        && member.shouldLead()
        && member.hasAppliedThisEpoch()
        && host.neighbours.leastHeadroom(member.group().inSync()) >= PART_OF_A_CORE) {
      compare(member);
    }
  }

  private void compare(Member member) {
    Group group = member.group();
    GroupSlice.Part part = nextPart(member);
    long position = member.log().last().position();
    List<CompletableFuture<Digest>> digests =
        group.inSync().stream()
            .map(each -> ask(each, new ReadSlice(group.id(), each.bootId(), position, part)))
            .toList();
    // If a member does not answer, the same slice is tried at the group's next turn.
    var _ =
        Futures.all(digests)
            .thenAcceptAsync(
                all -> {
                  if (judge(group, all)) {
                    reached.put(group.id(), (part.number() + 1.0) % part.of() / part.of());
                  }
                },
                host.loop);
  }

  /** With no place known it starts at a random one, so frequent restarts leave no part unread. */
  private GroupSlice.Part nextPart(Member member) {
    GroupState state = member.log().state();
    long listings = state.size() - state.ownerless() + state.ownerless() / TOMBSTONES_PER_LISTING;
    // With a power of two, the cuts stay where they are as the group grows.
    int parts = (int) Long.highestOneBit(Math.max(1, 2 * listings / LISTINGS_IN_A_SLICE));
    double from = reached.computeIfAbsent(member.id, _ -> host.loop.random().nextDouble());
    Ranges ranges = member.ranges();
    return new GroupSlice.Part(
        (int) (from * parts), parts, ranges.firstHash(member.id), ranges.lastHash(member.id));
  }

  private CompletableFuture<Digest> ask(Replica replica, ReadSlice request) {
    return replica.equals(host.self)
        ? read(request)
        : host.parts.calls().call(host.map.server(replica.server()).address(), request, TIMEOUT);
  }

  private CompletableFuture<Digest> read(ReadSlice request) {
    Member member = request.toBoot() == host.self.bootId() ? members.get(request.group()) : null;
    if (member == null || member.ranges().lastHash(member.id) != request.part().lastHash()) {
      throw WriteErrors.unreadable(request.group());
    }
    reached.put(member.id, (double) request.part().number() / request.part().of());
    GroupLog log = member.log();
    var opened = new CompletableFuture<GroupSlice>();
    log.whenAt(
        request.position(),
        () -> opened.complete(new GroupSlice(host.store, member.id, log.state(), request.part())));
    return opened.thenApplyAsync(GroupSlice::digest, host.parts.readers());
  }

  /**
   * Has the worst copy replaced, unless all agree or nothing tells which is right. Returns false if
   * the slice should be read again afterwards.
   */
  private boolean judge(Group group, List<Digest> digests) {
    Comparator<Digest> trust =
        Comparator.<Digest>comparingInt(each -> Collections.frequency(digests, each))
            .thenComparingLong(Digest::weight);
    Digest best = Collections.max(digests, trust);
    Digest worst = Collections.min(digests, trust);
    int votes = Collections.frequency(digests, best);
    if (votes == digests.size()) {
      return true;
    }
    // Weight alone decides only when there is no other member to wait for.
    boolean heardAll = group.inSyncServers().containsAll(group.members());
    if (trust.compare(best, worst) == 0 || (votes == 1 && !heardAll)) {
      LOG.error(
          "The copies of group {} on {} differ, and nothing tells which is right",
          group.id(),
          group.inSyncServers().stream().map(host::name).toList());
      return true;
    }
    Replica odd = group.inSync().get(digests.indexOf(worst));
    host.send(odd.server(), new Differs(group.id(), group.epoch(), host.self, odd.bootId()));
    return false;
  }
}
