package io.evenkeel.fanout;

import com.carrotsearch.hppc.IntDoubleHashMap;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ColdStandby;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/** When each server would finish, in any unit of time, as covers are added to its work. */
final class Schedule {
  private final CoverCost cost;
  private final IntToDoubleFunction finishAtFirst;
  private final IntToDoubleFunction ownTime;
  private final IntDoubleHashMap finishes = new IntDoubleHashMap();

  /** {@code ownTime} is what a server takes over its own shares. */
  Schedule(CoverCost cost, IntToDoubleFunction finishAtFirst, IntToDoubleFunction ownTime) {
    this.cost = cost;
    this.finishAtFirst = finishAtFirst;
    this.ownTime = ownTime;
  }

  double finishOf(int server) {
    if (!finishes.containsKey(server)) {
      finishes.put(server, finishAtFirst.applyAsDouble(server));
    }
    return finishes.get(server);
  }

  /**
   * Puts first the server that would finish soonest. One that needs a further pass counts as later
   * still, and the more so if it can take few of the shares, since that work is lost to others.
   */
  Comparator<Integer> soonest(CoverChoice covers) {
    return Comparator.<Integer>comparingDouble(
            server ->
                finishOf(server)
                    + (covers.has(server)
                        ? 0
                        : cost.ofPass()
                            * ownTime.applyAsDouble(server)
                            * (2 + 4.0 / covers.reach(server))))
        .thenComparing(server -> !covers.has(server))
        .thenComparingInt(server -> -covers.reach(server));
  }

  /** Notes that the server takes one of those shares. */
  void cover(int server, CoverChoice covers) {
    add(server, cost.ofNext(!covers.has(server)));
    covers.add(server);
  }

  private void add(int server, double work) {
    finishes.put(server, finishOf(server) + work * ownTime.applyAsDouble(server));
  }

  /**
   * Gives all of one owner's shares to fit neighbours, if they would be done by then. Otherwise it
   * gives none, since one share costs the owner nearly as much as all.
   *
   * <p>Some group may have no other member with time. Those with queues then take a few shares, if
   * that is less work than the owner is saved and they would still finish before it.
   */
  List<Cover> relieve(
      ClusterMap map, List<Share> shares, IntPredicate fit, IntPredicate hasTime, double by) {
    double queuedWork = 0;
    var choice = new CoverChoice(map, shares);
    IntDoubleHashMap before = finishes.clone();
    List<Cover> covers = new ArrayList<>();
    for (Share share : shares) {
      Optional<Integer> best =
          map.serving(map.group(share.group())).stream()
              .filter(server -> server != share.owner() && fit.test(server))
              .filter(
                  server -> !ColdStandby.isCold(server, map.group(share.group()), share.owner()))
              .min(soonest(choice));
      boolean queued = best.isPresent() && !hasTime.test(best.get());
      queuedWork += queued ? cost.ofNext(!choice.has(best.get())) : 0;
      best.ifPresent(server -> cover(server, choice));
      if (best.isEmpty()
          || queuedWork >= 1
          || finishOf(best.get()) >= (queued ? finishOf(share.owner()) : by)) {
        finishes.clear();
        finishes.putAll(before);
        return List.of();
      }
      covers.add(new Cover(share, best.get()));
    }
    shares.stream().findFirst().ifPresent(share -> add(share.owner(), -1));
    return covers;
  }
}
