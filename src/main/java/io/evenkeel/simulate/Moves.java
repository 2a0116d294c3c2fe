package io.evenkeel.simulate;

import io.evenkeel.placement.GroupMover;
import io.evenkeel.placement.Loads;
import io.evenkeel.placement.Movable;
import io.evenkeel.placement.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Plans and makes the moves of one leader's groups, and counts what they cost. */
final class Moves {
  /** Chooses a server for a listing with those words. */
  @FunctionalInterface
  interface Placing {
    int serverFor(int[] ranks);
  }

  long moved;
  long movedAgain;
  long analysed;

  private final World world;
  private final Method method;
  private final Rule rule;
  private final Loads loads;
  private final SplittableRandom random;
  private final Map<Integer, Plans> plans = new HashMap<>();

  Moves(World world, Method method, Rule rule, Loads loads, SplittableRandom random) {
    this.world = world;
    this.method = method;
    this.rule = rule;
    this.loads = loads;
    this.random = random;
  }

  /** Does one tick of a group's moves, and returns how many listings moved. */
  int step(int group, Roster roster, int[] candidates, Placing placing, long nowNanos) {
    return plans
        .computeIfAbsent(group, _ -> new Plans(world.shelves().get(group), nowNanos))
        .step(roster, candidates, placing, nowNanos);
  }

  /** A listing on a shelf, as the planner sees it. */
  private final class Entry implements Movable {
    final Shelf shelf;
    final int at;

    Entry(Shelf shelf, int at) {
      this.shelf = shelf;
      this.at = at;
    }

    @Override
    public int owner() {
      return shelf.owner(at) == Shelf.DELETED ? STAYS : shelf.owner(at);
    }

    @Override
    public long idHash() {
      return at;
    }

    @Override
    public long[] words() {
      analysed++;
      return Texts.hashesOf(world.ranksOf(shelf, at));
    }
  }

  /** One group's planner and its place in the group's listings. */
  private final class Plans {
    private final Shelf shelf;
    private final GroupMover mover;
    private int cursor;
    private boolean publishing;

    Plans(Shelf shelf, long nowNanos) {
      this.shelf = shelf;
      this.mover = new GroupMover(loads, nowNanos);
      this.cursor = random.nextInt(shelf.size() + 1);
    }

    int step(Roster roster, int[] candidates, Placing placing, long nowNanos) {
      List<GroupMover.Planned<Entry>> batch =
          publishing ? List.of() : plan(roster, candidates, placing, nowNanos);
      publishing = !batch.isEmpty();
      for (var move : batch) {
        int at = move.listing().at;
        int[] ranks = world.ranksOf(shelf, at);
        world.counts().add(shelf.owner(at), ranks, -1);
        world.counts().add(move.target(), ranks, 1);
        movedAgain += shelf.move(at, move.target()) ? 1 : 0;
      }
      moved += batch.size();
      return batch.size();
    }

    private List<GroupMover.Planned<Entry>> plan(
        Roster roster, int[] candidates, Placing placing, long nowNanos) {
      boolean whole = candidates.length >= roster.members.size();
      if (GroupMover.evacuates(roster.leaving, roster.leavingIsLost, whole)) {
        return mover.evacuate(
            roster.leaving,
            roster.leavingIsLost,
            listing ->
                method == Method.WHOLE_SHARES
                    ? roster.candidates.getFirst()
                    : placing.serverFor(world.ranksOf(shelf, (int) listing.idHash())),
            this::next,
            nowNanos);
      }
      return rule.levels()
          ? mover.level(candidates, this::recent, this::next, nowNanos)
          : List.of();
    }

    private List<Entry> recent() {
      return shelf.recent().mapToObj(at -> new Entry(shelf, at)).toList();
    }

    private @Nullable Entry next() {
      if (cursor == shelf.size()) {
        cursor = 0;
        return null;
      }
      return new Entry(shelf, cursor++);
    }
  }
}
