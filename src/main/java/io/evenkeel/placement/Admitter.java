package io.evenkeel.placement;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.claims.Desk;
import io.evenkeel.placement.limits.Claim;
import io.evenkeel.placement.moves.KnownListings;
import io.evenkeel.placement.moves.MoveDriver;
import io.evenkeel.placement.rule.Choice;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report.Progress;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Owner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Places each write that this server sequences, and lets it be logged once its server has granted
 * the room. The first write of a request waits while the room is claimed for it and for those that
 * follow. Those that are refused are passed over, and hold up no other.
 *
 * <p>It runs on the replication loop, which also sends heartbeats, so it does not analyse a
 * listing: if the words of the one that a write replaces are not known, the write waits while
 * another thread finds them.
 */
final class Admitter implements Placer {
  private static final long[] NO_WORDS = {};

  private final MapSource maps;
  private final Loads loads;
  private final Choice choice;
  private final MoveDriver moves;
  private final Desk desk;
  private final Intents intents;
  private final Set<Long> learning = ConcurrentHashMap.newKeySet();

  Admitter(MapSource maps, Loads loads, MoveDriver moves, Desk desk, Intents intents) {
    this.maps = maps;
    this.loads = loads;
    this.moves = moves;
    this.desk = desk;
    this.intents = intents;
    choice = new Choice(loads);
  }

  @Override
  public void onRoom(Runnable task) {
    intents.onRoom(task);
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
      return WAIT;
    }
    if (loads.isPromised() && intents.isAsking(write.step())) {
      return WAIT;
    }
    if (intents.takeRefusal(write.step())) {
      return PASS_OVER;
    }
    KnownListings known = moves.known(write.group());
    Intent intent = intents.takeGranted(write.step(), write.candidates());
    if (intent == null) {

      intent = intend(write, write.step(), known);
      if (intent == null) {
        learn(write, index);
        return WAIT;
      }
      if (!intent.claims().isEmpty()) {
        intents.ask(write.group(), withFollowing(intent, write, known));
        return WAIT;
      }
    }
    Owner owner = write.step().ownerOn(intent.server());
    loads.logged(intent.charge(), new Progress(write.position(), owner.generation()));
    var id = new ListingId(op.indexId(), op.id());
    if (op.source() == null) {
      known.remove(id);
    } else {
      known.add(new KnownListings.Known(id, write.seqNo(), owner, op.words(), op.source().length));
    }
    return owner.server();
  }

  private List<Intent> withFollowing(Intent first, Write write, KnownListings known) {
    var all = new ArrayList<>(List.of(first));
    for (Step step : write.preview().apply(intents.window(write.group()) - 1)) {
      Intent next = intents.has(step) ? null : intend(write, step, known);
      if (next == null) {
        break;
      }
      all.add(next);
    }
    return all;
  }

  /** Returns null if the words of the listing that it replaces are not known. */
  private @Nullable Intent intend(Write write, Step step, KnownListings known) {
    WordChange change = changeOf(step, known);
    if (change == null) {
      return null;
    }
    Owner kept = step.kept();
    Owner owner = kept == null ? step.ownerOn(choice.best(write.candidates(), change)) : kept;
    Map<Integer, Claim> claims =
        change.claims(owner, desk.hasPassed(write.group(), owner.generation()));
    claims.keySet().removeIf(server -> !loads.binds(server));
    // A write that keeps being refused looks like a burst, which hastens the moves for its words.
    loads.note(change);
    return new Intent(
        step, owner.server(), claims, loads.charge(write.group(), owner.server(), change));
  }

  private static @Nullable WordChange changeOf(Step step, KnownListings known) {
    WriteOp op = step.op();
    Listing before = step.before();
    if (before == null || before.deleted()) {
      return WordChange.adding(op.words());
    }
    if (before.mappingVersion() == op.mappingVersion()
        && Arrays.equals(before.source(), op.source())) {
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
    Listing before = write.step().before();
    if (before != null && learning.add(before.hash())) {
      List<String> following = write.following().stream().map(WriteOp::id).toList();
      var _ =
          moves
              .learn(write.group(), index, before, following)
              .whenComplete(
                  (_, _) -> {
                    learning.remove(before.hash());
                    intents.roomMayHaveCome();
                  });
    }
  }
}
