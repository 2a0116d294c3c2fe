package io.evenkeel.placement;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.moves.KnownListings;
import io.evenkeel.placement.moves.MoveDriver;
import io.evenkeel.placement.rule.Gate;
import io.evenkeel.placement.rule.Report.Progress;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Owner;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts each write that this server sequences to the gate. It runs on the replication loop, which
 * also sends heartbeats, so it neither reads nor analyses a listing: if the words of the one that a
 * write replaces are not known, the write waits while another thread finds them.
 */
final class Admitter implements Placer {
  private static final long[] NO_WORDS = {};

  private final MapSource maps;
  private final Gate gate;
  private final MoveDriver moves;
  private final Waits waits;
  private final Runnable hurry;
  private final Set<Long> learning = ConcurrentHashMap.newKeySet();
  private volatile Runnable retry = () -> {};

  /** It runs {@code hurry} whenever a write has to wait for balance. */
  Admitter(MapSource maps, Gate gate, MoveDriver moves, Waits waits, Runnable hurry) {
    this.maps = maps;
    this.gate = gate;
    this.moves = moves;
    this.waits = waits;
    this.hurry = hurry;
  }

  @Override
  public void onRoom(Runnable task) {
    retry = task;
  }

  /** Says that writes which were waiting may now fit. Any thread may call it. */
  void roomMayHaveCome() {
    retry.run();
  }

  @Override
  public int admit(Write write) {
    IndexInfo index = maps.current().index(write.op().indexId());
    if (index == null) {
      return BY_HASH.admit(write);
    }
    KnownListings known = moves.known(write.group());
    Listing before = write.before();
    long[] replaced = before == null || before.deleted() ? NO_WORDS : replacedWords(write, known);
    if (replaced == null) {
      learn(write, index);
      return WAIT;
    }
    int server = before == null ? place(write) : keep(write, before, replaced);
    if (server == WAIT) {
      hurry.run();
      return WAIT;
    }
    waits.admitted(write.idHash());
    WriteOp op = write.op();
    var id = new ListingId(op.indexId(), op.id());
    if (op.source() == null) {
      known.remove(id);
    } else {
      Owner owner = before == null ? Owner.of(server) : before.owner();
      known.add(new KnownListings.Known(id, write.seqNo(), owner, op.words()));
    }
    return server;
  }

  private static long @Nullable [] replacedWords(Write write, KnownListings known) {
    Listing before = write.before();
    WriteOp op = write.op();
    if (before == null
        || (before.mappingVersion() == op.mappingVersion()
            && Arrays.equals(before.source(), op.source()))) {
      return op.words();
    }
    return known.wordsOf(before);
  }

  private void learn(Write write, IndexInfo index) {
    Listing before = write.before();
    if (before != null && learning.add(write.idHash())) {
      var _ =
          moves
              .learn(
                  write.group(),
                  index,
                  before,
                  write.following().stream().map(WriteOp::id).toList())
              .whenComplete(
                  (_, _) -> {
                    learning.remove(write.idHash());
                    roomMayHaveCome();
                  });
    }
  }

  private int place(Write write) {
    var listing = WordChange.adding(write.op().words());
    int[] candidates = write.candidates();
    int server = gate.place(write.group(), new Progress(write.position(), 0), candidates, listing);
    return server == Gate.WAIT ? hold(write, () -> gate.obstacles(candidates, listing)) : server;
  }

  /** An edit or a delete stays where its listing is, and so does a listing that comes back. */
  private int keep(Write write, Listing before, long[] replaced) {
    WriteOp op = write.op();
    WordChange change;
    if (op.source() == null) {
      change = WordChange.removing(replaced);
    } else {
      change =
          before.deleted()
              ? WordChange.adding(op.words())
              : WordChange.between(replaced, op.words());
    }
    Owner owner = before.owner();
    int seen = owner.at(write.generation());
    var at = new Progress(write.position(), owner.generation());
    return gate.admit(write.group(), at, seen, owner.server(), change)
        ? owner.server()
        : hold(write, () -> gate.obstacles(new int[] {seen, owner.server()}, change));
  }

  private int hold(Write write, Supplier<Set<Long>> obstacles) {
    waits.held(write.idHash(), obstacles);
    return WAIT;
  }
}
