package io.evenkeel.replication.log;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.ReadAhead;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A server's door for writes: it admits each attempt at most once, and only before its expiry. */
public final class Admissions {

  private static final long GROUP_BACKLOG_BYTES = 16 << 20;

  /** The thread that reads for so few writes can do the rest too, and keep no search waiting. */
  private static final int FEW_WRITES = 8;

  private final Host host;
  private final IntFunction<@Nullable Leader> leaders;
  private final Parked parked;
  private final LinkedHashMap<RequestId, Long> expiries = new LinkedHashMap<>();

  public Admissions(Host host, IntFunction<@Nullable Leader> leaders) {
    this.host = host;
    this.leaders = leaders;
    parked = new Parked(host.loop);
    host.parts.placer().onRoom(parked::wake);
  }

  /** Any thread may call. */
  public void receive(Address from, WriteAttempt attempt) {
    boolean few =
        attempt.parts().stream().mapToInt(part -> part.ops().size() + part.settled().size()).sum()
            <= FEW_WRITES;
    host.offLoop(() -> readAhead(attempt, few), read -> consider(from, read), few);
  }

  private WriteAttempt readAhead(WriteAttempt attempt, boolean few) {
    if (host.now() - attempt.expiresNanos() < 0) {
      for (Part part : attempt.parts()) {
        if (!part.isBarrier()) {
          ReadAhead.of(host.store, part.group(), part.indexId(), part.settled());
        }
        List<String> ids = part.ops().stream().map(WriteOp::id).toList();
        List<Listing> replaced =
            ReadAhead.of(
                host.store, part.group(), part.indexId(), ids, Sequencer.MOST_REPLACED_BYTES);
        if (few && leaders.apply(part.group()) != null) {
          replaced.forEach(listing -> host.parts.placer().foresee(part.group(), listing));
        }
      }
    }
    return attempt;
  }

  private void consider(Address from, WriteAttempt attempt) {
    host.parts.maps().heard(from, attempt.mapVersion());
    boolean remembered =
        attempt.boot() == host.self.bootId()
            && host.now() - attempt.expiresNanos() < Timing.ATTEMPT_MEMORY;
    if (attempt.parts().isEmpty() || !remembered) {
      reply(from, attempt.attempt(), List.of());
    } else if (expiries.putIfAbsent(attempt.attempt(), attempt.expiresNanos()) == null) {
      var declined = new ArrayList<Verdict>();
      parked.listen();
      for (Part part : attempt.parts()) {
        Obstacle obstacle = admit(from, attempt, part);
        if (obstacle == Obstacle.UNEVEN) {
          parked.add(new Waiting(from, attempt, part));
        } else if (obstacle != null) {
          declined.add(new Verdict.Declined(part.request(), obstacle));
        }
      }
      if (!declined.isEmpty()) {
        reply(from, attempt.attempt(), declined);
      }
    }
  }

  private @Nullable Obstacle admit(Address from, WriteAttempt attempt, Part part) {
    Leader leader = leaders.apply(part.group());
    if (leader == null) {
      return Obstacle.NOT_LEADER;
    }
    if (host.now() - attempt.expiresNanos() >= 0) {
      return Obstacle.EXPIRED;
    }
    RequestId number = attempt.attempt();
    Consumer<Verdict> router = verdict -> reply(from, number, List.of(verdict));
    Receipt receipt = leader.member.log().receipt(part.request());
    if (receipt == null && part.stage() != Stage.WITHDRAWN) {
      return admitNew(leader, attempt, part, router);
    }
    if (receipt == null ? !leader.admits() : !leader.writable()) {
      return Obstacle.TOO_FEW_REPLICAS;
    }
    if (receipt == null) {
      receipt = new Receipt(part.request(), List.of(Receipt.Item.DEFERRED));
      leader.append(leader.marks(), List.of(), receipt);
    }
    leader.acknowledgeLater(receipt, router);
    return null;
  }

  private @Nullable Obstacle admitNew(
      Leader leader, WriteAttempt attempt, Part part, Consumer<Verdict> router) {
    int[] candidates = leader.moves().candidates();
    Obstacle obstacle =
        candidates.length == 0 ? Obstacle.TOO_FEW_REPLICAS : obstacle(leader, attempt, part);
    if (obstacle != null) {
      return obstacle;
    }
    Dates dates = leader.datesOf(attempt);
    if (leader.retries.holdsBack(part)) {
      obstacle = Obstacle.OVERTAKEN;
    } else if (part.isBarrier()) {
      obstacle = raiseBarrier(leader, part, dates, router);
    } else {
      obstacle = log(leader, new Sequencer(leader, candidates, part, dates), router);
    }
    if (obstacle == Obstacle.OVERTAKEN || (obstacle == Obstacle.VAGUE && !part.isBarrier())) {
      leader.retries.keep(part, host.now());
    } else {
      leader.retries.remove(part);
    }
    return obstacle;
  }

  private static @Nullable Obstacle log(
      Leader leader, Sequencer sequencer, Consumer<Verdict> router) {
    Receipt receipt = sequencer.log();
    if (receipt == null) {
      return sequencer.obstacle();
    }
    leader.acknowledgeLater(receipt, router);
    return null;
  }

  private static @Nullable Obstacle raiseBarrier(
      Leader leader, Part part, Dates dates, Consumer<Verdict> router) {
    long lastLoggedAt = leader.member.log().lastMarks().clockNanos();
    Stamps start =
        part.settler() == null
            ? null
            : dates.earliest(part.settler().earliestNanos(), lastLoggedAt);
    // A vague date would make earlier writes look like later ones.
    if (start != null
        && part.stage() == Stage.FRESH
        && dates.now() - dates.sentAt() > Timing.SIMULTANEOUS
        && lastLoggedAt - start.askedAt() > Timing.SIMULTANEOUS) {
      return Obstacle.VAGUE;
    }
    if (part.settlesAll()) {
      leader.barriers.raiseAll(dates.now());
    }
    part.settled()
        .forEach(id -> leader.barriers.raise(new ListingId(part.indexId(), id), dates.now()));
    leader.confirmLater(part.request(), start, router);
    return null;
  }

  private @Nullable Obstacle obstacle(Leader leader, WriteAttempt attempt, Part part) {
    if (!hasMapping(part)) {
      return host.map.version() >= attempt.mapVersion() ? Obstacle.NO_INDEX : Obstacle.NOT_LEADER;
    }
    if (hasLaterMapping(part)) {
      return Obstacle.OLD_MAPPING;
    }
    if (!leader.admits()) {
      return Obstacle.TOO_FEW_REPLICAS;
    }
    boolean backlog = leader.member.log().unappliedBytes() > GROUP_BACKLOG_BYTES;
    return backlog || leader.congested() ? Obstacle.OVERLOADED : null;
  }

  private boolean hasMapping(Part part) {
    IndexInfo index = host.map.index(part.indexId());
    return index != null
        && part.ops().stream().allMatch(op -> op.mappingVersion() <= index.mappingVersion());
  }

  private boolean hasLaterMapping(Part part) {
    IndexInfo index = host.map.index(part.indexId());
    return index != null
        && part.ops().stream()
            .filter(op -> op.mappingVersion() < index.mappingVersion())
            .anyMatch(
                op ->
                    op.needsNewestMapping()
                        || (op.source() != null
                            && op.mappingVersion() < host.index.oldestWritableMapping(index)));
  }

  private void reply(Address to, RequestId attempt, List<Verdict> verdicts) {
    host.parts
        .network()
        .send(to, new WriteReply(attempt, host.self, host.now(), host.map.version(), verdicts));
  }

  /** A part that waits for its placer. Each try checks everything again, its expiry included. */
  private final class Waiting implements Parked.Waiter {
    private final Address from;
    private final WriteAttempt attempt;
    private final Part part;

    Waiting(Address from, WriteAttempt attempt, Part part) {
      this.from = from;
      this.attempt = attempt;
      this.part = part;
    }

    @Override
    public boolean bulk() {
      return part.bulk();
    }

    @Override
    public boolean tryAgain() {
      Obstacle obstacle = admit(from, attempt, part);
      if (obstacle != null && obstacle != Obstacle.UNEVEN) {
        decline(obstacle);
      }
      return obstacle != Obstacle.UNEVEN;
    }

    @Override
    public void giveUp() {
      decline(Obstacle.UNEVEN);
    }

    private void decline(Obstacle obstacle) {
      reply(from, attempt.attempt(), List.of(new Verdict.Declined(part.request(), obstacle)));
    }
  }

  public void tick() {
    parked.retry();
    while (!expiries.isEmpty()
        && host.now() - expiries.firstEntry().getValue() > Timing.ATTEMPT_MEMORY) {
      expiries.pollFirstEntry();
    }
  }
}
