package io.evenkeel.replication.log;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.Placer;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A server's door for writes: it admits each attempt at most once, and only before its expiry. */
public final class Admissions {

  private static final long GROUP_BACKLOG_BYTES = 16 << 20;

  /** Of the attempts that wait for a reading thread, or then for the loop. */
  private static final long MOST_UNREAD_BYTES = 16 << 20;

  /** The thread that reads for so few writes can do the rest too, and keep no search waiting. */
  private static final int FEW_WRITES = 8;

  private final Host host;
  private final IntFunction<@Nullable Leader> leaders;
  private final Parked parked;
  private final KeptWrites kept = new KeptWrites();
  private final AtomicLong unreadBytes = new AtomicLong();
  private final LinkedHashMap<RequestId, Long> expiries = new LinkedHashMap<>();

  public Admissions(Host host, IntFunction<@Nullable Leader> leaders) {
    this.host = host;
    this.leaders = leaders;
    parked = new Parked(host.loop);
  }

  /** Any thread may call. */
  public void receive(Address from, WriteAttempt attempt) {
    long bytes =
        attempt.parts().stream()
            .flatMap(part -> part.ops().stream())
            .mapToLong(WriteOp::bytes)
            .sum();
    if (bytes > 0 && unreadBytes.get() > MOST_UNREAD_BYTES) {
      WriteAttempt bare = attempt.withoutWrites();
      host.loop.execute(() -> consider(from, bare, false));
      return;
    }
    unreadBytes.addAndGet(bytes);
    boolean few =
        attempt.parts().stream()
                .mapToInt(part -> part.numbers().length + part.settled().size())
                .sum()
            <= FEW_WRITES;
    host.offLoop(
        () -> readAhead(attempt, few),
        read -> {
          unreadBytes.addAndGet(-bytes);
          consider(from, read, true);
        },
        few);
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

  private void consider(Address from, WriteAttempt attempt, boolean hasRoom) {
    host.parts.maps().heard(from, attempt.mapVersion());
    boolean remembered =
        attempt.boot() == host.self.bootId()
            && host.now() - attempt.expiresNanos() < Timing.ATTEMPT_MEMORY;
    if (attempt.parts().isEmpty() || !remembered) {
      reply(from, attempt.attempt(), List.of());
    } else if (expiries.putIfAbsent(attempt.attempt(), attempt.expiresNanos()) == null) {
      for (Part sent : attempt.parts()) {
        Part part = kept.restore(sent);
        if (!hasRoom || !kept.hasRoomFor(sent)) {
          decline(from, attempt.attempt(), sent, Obstacle.OVERLOADED);
        } else if (part == null) {
          decline(from, attempt.attempt(), sent, Obstacle.INCOMPLETE);
        } else {
          parked.offer(new Offer(from, attempt.withoutParts(), part), rank(attempt, part));
        }
      }
    }
  }

  private Placer.Rank rank(WriteAttempt attempt, Part part) {
    WriteOp.Arrival arrival = part.ops().isEmpty() ? null : part.ops().getFirst().arrival();
    return new Placer.Rank(
        part.bulk(), host.now() - (arrival == null ? 0 : attempt.sentNanos() - arrival.nanos()));
  }

  private void decline(Address from, RequestId attempt, Part part, Obstacle obstacle) {
    reply(from, attempt, List.of(new Verdict.Declined(part.request(), obstacle)));
  }

  private @Nullable Obstacle admit(
      Address from, WriteAttempt attempt, Part part, Placer.Waiter waiter) {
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
      return admitNew(leader, attempt, part, waiter, router);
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
      Leader leader,
      WriteAttempt attempt,
      Part part,
      Placer.Waiter waiter,
      Consumer<Verdict> router) {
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
      obstacle = log(leader, part, new Sequencer(leader, candidates, part, dates, waiter), router);
    }
    if (obstacle == Obstacle.OVERTAKEN || (obstacle == Obstacle.VAGUE && !part.isBarrier())) {
      leader.retries.keep(part, host.now());
    } else {
      leader.retries.remove(part);
    }
    return obstacle;
  }

  private @Nullable Obstacle log(
      Leader leader, Part part, Sequencer sequencer, Consumer<Verdict> router) {
    Receipt receipt = sequencer.log();
    kept.keepUndecided(part, receipt == null ? List.of() : receipt.items(), host.now());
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

  /** Each try at a part checks everything again, its expiry included. */
  private final class Offer implements Parked.Attempt {
    private final Address from;
    private final WriteAttempt attempt;
    private final Part part;

    Offer(Address from, WriteAttempt attempt, Part part) {
      this.from = from;
      this.attempt = attempt;
      this.part = part;
    }

    @Override
    public @Nullable Obstacle admit(Placer.Waiter waiter) {
      return Admissions.this.admit(from, attempt, part, waiter);
    }

    @Override
    public void decline(Obstacle obstacle) {
      Admissions.this.decline(from, attempt.attempt(), part, obstacle);
    }
  }

  public void tick() {
    parked.expire();
    kept.forgetOld(host.now());
    while (!expiries.isEmpty()
        && host.now() - expiries.firstEntry().getValue() > Timing.ATTEMPT_MEMORY) {
      expiries.pollFirstEntry();
    }
  }
}
