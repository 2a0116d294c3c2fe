package io.evenkeel.replication.log;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.Horizon;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.member.Arrivals;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.ReadAhead;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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
    boolean few = attempt.parts().stream().mapToInt(part -> part.ops().size()).sum() <= FEW_WRITES;
    host.offLoop(() -> readAhead(attempt, few), read -> consider(from, read), few);
  }

  private WriteAttempt readAhead(WriteAttempt attempt, boolean few) {
    if (host.now() - attempt.expiresNanos() < 0) {
      for (Part part : attempt.parts()) {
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
    Member member = leader.member;
    Receipt receipt = member.log().receipt(part.request());
    if (host.now() - attempt.expiresNanos() >= 0) {
      return Obstacle.EXPIRED;
    }
    Horizon horizon = horizon(member, attempt, part);
    if (horizon != null && !horizon.doubtful().isEmpty() && mayBeDatedBetter(attempt, part)) {
      return Obstacle.VAGUE;
    }
    if (receipt == null && part.stage() == Stage.WITHDRAWN) {
      if (!leader.admits()) {
        return Obstacle.TOO_FEW_REPLICAS;
      }
      receipt = new Receipt(part.request(), List.of(Receipt.Item.DEFERRED));
      leader.append(leader.marks(), List.of(), receipt, List.of(), null);
    } else if (receipt == null) {
      int[] candidates = leader.moves().candidates();
      Obstacle obstacle =
          candidates.length == 0
              ? Obstacle.TOO_FEW_REPLICAS
              : obstacle(member, leader, attempt, part);
      if (obstacle != null) {
        return obstacle;
      }
      long vagueNanos = part.stage() == Stage.FRESH ? host.now() - attempt.sentAfterNanos() : 0;
      var sequencer =
          new Sequencer(
              member, leader, candidates, arrival -> timeOf(arrival, attempt), vagueNanos);
      receipt = sequencer.log(part);
      if (receipt == null) {
        return sequencer.obstacle();
      }
      leader.overtaking.logged(part, receipt.items().size(), host.now());
    } else if (!leader.writable()) {
      return Obstacle.TOO_FEW_REPLICAS;
    }
    RequestId number = attempt.attempt();
    leader.acknowledgeLater(receipt, horizon, verdict -> reply(from, number, List.of(verdict)));
    return null;
  }

  private @Nullable Horizon horizon(Member member, WriteAttempt attempt, Part part) {
    if (!part.settlesAll() || part.settler() == null) {
      return null;
    }
    member.noteArrivals();
    return member.arrivals.horizon(part.indexId(), timeOf(part.settler().earliest(), attempt));
  }

  /** A vague date casts doubt on earlier writes. */
  private boolean mayBeDatedBetter(WriteAttempt attempt, Part part) {
    return host.now() - attempt.sentAfterNanos() > Timing.SIMULTANEOUS
        && part.stage() == Stage.FRESH;
  }

  /** A request that does not yield may be hours old, so drift would put it before earlier ones. */
  private Arrivals.Time timeOf(WriteOp.Arrival arrival, WriteAttempt attempt) {
    long age = attempt.sentNanos() - arrival.nanos();
    return new Arrivals.Time(
        attempt.attempt().router(),
        arrival.nanos(),
        attempt.sentAfterNanos() - age - (arrival.yields() ? Timing.drift(age) : 0),
        host.now() - age + Timing.drift(age));
  }

  private @Nullable Obstacle obstacle(
      Member member, Leader leader, WriteAttempt attempt, Part part) {
    if (!hasMapping(part)) {
      return host.map.version() >= attempt.mapVersion() ? Obstacle.NO_INDEX : Obstacle.NOT_LEADER;
    }
    if (hasLaterMapping(part)) {
      return Obstacle.OLD_MAPPING;
    }
    if (!leader.admits()) {
      return Obstacle.TOO_FEW_REPLICAS;
    }
    if (member.log().unappliedBytes() > GROUP_BACKLOG_BYTES || leader.congested()) {
      return Obstacle.OVERLOADED;
    }
    return leader.overtaking.lets(part, attempt.sentAfterNanos(), host.now())
        ? null
        : Obstacle.OVERTAKEN;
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
