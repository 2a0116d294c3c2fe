package io.evenkeel.placement;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.PlacedWrite.Unplaced;
import io.evenkeel.placement.gate.Passes;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.moves.KnownListings;
import io.evenkeel.placement.moves.MoveDriver;
import io.evenkeel.placement.rule.Report.Progress;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Places each write that this server sequences, and lets it be logged once its server has granted
 * the room. The first write of a request waits while the room is claimed for it and for those that
 * follow. Those that no server has room for are passed over, and hold up no other.
 *
 * <p>It runs on the replication loop, which also sends heartbeats, so it does not analyse a
 * listing: if the words of the one that a write replaces are not known, the write waits while
 * another thread finds them.
 */
final class Admitter implements Placer {
  private static final long[] NO_WORDS = {};

  /** A move is usually logged within this time of its plan. */
  private static final Duration HOLD = Duration.ofMillis(25);

  private static final Duration UNUSED_PLAN_KEPT = Duration.ofMillis(500);

  private final Loop loop;
  private final MapSource maps;

  private final MoveDriver moves;
  private final Placing placing;
  private final Tickets tickets;
  private final Passes passes;

  /** By part. */
  private final Map<Object, PartPlacement> plans = new ConcurrentHashMap<>();

  /** By the hash of the listing's id. */
  private final Map<Long, CompletableFuture<?>> learning = new ConcurrentHashMap<>();

  Admitter(
      Loop loop,
      MapSource maps,
      MoveDriver moves,
      Placing placing,
      Tickets tickets,
      Passes passes) {
    this.passes = passes;
    this.loop = loop;
    this.maps = maps;

    this.moves = moves;
    this.placing = placing;
    this.tickets = tickets;
  }

  @Override
  public int admit(Write write) {
    WriteOp op = write.step().op();
    IndexInfo index = maps.current().index(op.indexId());
    if (index == null) {
      return BY_HASH.admit(write);
    }
    Listing before = write.step().before();
    if (before != null && moves.holds(write.group(), before)) {
      loop.schedule(
          HOLD,
          () -> {
            var _ = write.waiter().wake();
          });
      return WAIT;
    }
    KnownListings known = moves.known(write.group());
    Waiter waiter = write.waiter();
    PartPlacement plan = plans.get(waiter.part());
    if (plan != null && !plan.isReadyFor(waiter)) {
      return WAIT;
    }
    if (plan == null || !plan.covers(write.step())) {
      Unplaced unplaced = unplaced(write, write.step(), known);
      if (unplaced == null) {
        learn(write, index);
        return WAIT;
      }
      if (plan == null) {
        if (!placing.hasTurn(unplaced, waiter)) {
          return NO_TURN;
        }
        plan = planFrom(unplaced, write, known);
        plans.put(waiter.part(), plan);
        CompletableFuture<Void> claimed = plan.claim();
        if (!plan.isReadyFor(waiter)) {
          abandonLater(claimed, waiter.part(), plan);
          return WAIT;
        }
      } else if (!plan.addIfFree(unplaced)) {
        return WAIT;
      }
    }
    PlacedWrite intent = plan.take(write);
    if (intent == null) {
      return PASS_OVER;
    }
    Owner owner = write.step().ownerOn(intent.server());
    placing.logged(intent, new Progress(write.position(), owner.generation()));
    var id = new ListingId(op.indexId(), op.id());
    // Without the router's analysis, servers may count other words than it found.
    if (op.source() == null || op.analysis().length == 0) {
      known.remove(id);
    } else {
      known.add(new KnownListings.Known(id, write.seqNo(), owner, op.words(), op.source().length));
    }
    return owner.server();
  }

  @Override
  public void tried(Waiter waiter) {
    PartPlacement plan = plans.get(waiter.part());
    if (plan != null && plan.isUsed()) {
      plans.remove(waiter.part());
      for (Unplaced write : plan.end()) {
        Listing before = write.step().before();
        if (before != null && !before.deleted() && write.step().op().source() != null) {
          moves.editWaits(write.group(), before, write.change(), waiter);
        }
      }
    }
  }

  /**
   * The attempt may have run out while the claims were answered, and its router may not renew it.
   */
  private void abandonLater(CompletableFuture<Void> claimed, Object part, PartPlacement plan) {
    var _ =
        claimed
            .thenCompose(_ -> loop.after(UNUSED_PLAN_KEPT))
            .thenRun(
                () ->
                    plans.computeIfPresent(
                        part, (_, found) -> found.equals(plan) && plan.abandon() ? null : found));
  }

  private PartPlacement planFrom(Unplaced first, Write write, KnownListings known) {
    var plan = new PartPlacement(loop, tickets, passes, placing);
    plan.add(first);
    for (Step step : write.preview().get()) {
      Unplaced next = unplaced(write, step, known);
      if (next == null || !plan.add(next)) {
        break;
      }
    }
    return plan;
  }

  /** Returns null if the words of the listing that it replaces are not known. */
  private static @Nullable Unplaced unplaced(Write write, Step step, KnownListings known) {
    WordChange change = changeOf(step, known);
    return change == null
        ? null
        : new Unplaced(
            write.group(), write.candidates(), step, change, write.waiter().rank().bulk());
  }

  private static @Nullable WordChange changeOf(Step step, KnownListings known) {
    WriteOp op = step.op();
    Listing before = step.before();
    if (before == null || before.deleted()) {
      return WordChange.adding(op.words());
    }
    if (before.mappingVersion() == op.mappingVersion() && before.hasSource(op.source())) {
      return WordChange.editing(NO_WORDS, NO_WORDS);
    }
    long[] replaced = known.wordsOf(before);
    if (replaced == null) {
      return null;
    }
    return op.source() == null
        ? WordChange.removing(replaced)
        : WordChange.between(replaced, op.words());
  }

  private void learn(Write write, IndexInfo index) {
    Listing before = Objects.requireNonNull(write.step().before());
    CompletableFuture<?> learnt =
        learning.computeIfAbsent(
            before.hash(),
            _ ->
                moves.learn(
                    write.group(),
                    index,
                    before,
                    write.following().stream().map(WriteOp::id).toList()));
    var _ =
        learnt
            .whenComplete((_, _) -> learning.remove(before.hash(), learnt))
            .thenCompose(_ -> write.waiter().wake());
  }
}
