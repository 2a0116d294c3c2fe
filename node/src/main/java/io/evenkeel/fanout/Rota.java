package io.evenkeel.fanout;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides which owners sit out each tick, and who covers them, for a node that asks relays. A cover
 * then joins the request that its server gets from its own relay, and costs no message.
 *
 * <p>A relay can join only frames that agree on their covers. So relays announce their figures
 * ahead of time, and every asker works out the same covers from those and the tick's number.
 * Disagreement only makes more frames. Confined to the loop. See journal/uneven-machines.md.
 */
final class Rota {
  /**
   * A relay announces new figures once in this many frames, and as many ahead. Lots are drawn as
   * often, so a frame that is a tick late can mostly still be joined.
   */
  static final int FRAMES_PER_OUTLOOK = 5;

  private static final int TICKS_REMEMBERED = 100;

  /**
   * How one server is doing.
   *
   * @param rest the part of all frames that it should sit out
   * @param busy as {@link Load#busy}
   */
  record Shift(int server, float rest, float busy) {
    private Shift allOrNothing() {
      return new Shift(server, rest > 0.5 ? 1 : 0, 0);
    }

    /** Its frames are evenly spaced, and servers take turns. */
    boolean sitsOut(long tick) {
      double turn = (tick & 0xFFFF) + 0.618 * server;
      return Math.floor((turn + 1) * rest) > Math.floor(turn * rest);
    }
  }

  /**
   * A relay's figures for its range, from that tick on.
   *
   * @param behind whether frames have been queuing at it
   */
  record Outlook(long fromTick, List<Shift> shifts, boolean behind) {}

  /** By duty, the last two. */
  private final Map<Integer, List<Outlook>> outlooks = new TreeMap<>();

  void heard(int duty, Outlook newest) {
    outlooks.merge(
        duty,
        List.of(newest),
        (held, _) ->
            held.getFirst().fromTick == newest.fromTick ? held : List.of(newest, held.getFirst()));
  }

  /** The covers of a frame that leaves on that tick. */
  List<Cover> covers(ClusterMap map, ScopeCutter.Cut cut, Tick tick) {
    List<Outlook> due = outlooksAt(tick.number());
    Stream<Shift> shifts = due.stream().flatMap(each -> each.shifts.stream());
    // A relay catches up by joining many ticks' frames, so their covers must then stay the same.
    return tick.stride() == Stride.LONGEST || due.stream().anyMatch(Outlook::behind)
        ? covers(map, cut, shifts.map(Shift::allOrNothing).toList(), 0)
        : covers(map, cut, shifts.toList(), tick.number() / tick.stride());
  }

  private static List<Cover> covers(
      ClusterMap map, ScopeCutter.Cut cut, List<Shift> shifts, long tick) {
    List<Shift> resting =
        shifts.stream().filter(each -> each.rest > 0 && each.sitsOut(tick)).toList();
    if (resting.isEmpty()) {
      return List.of();
    }
    var byServer = new IntObjectHashMap<Shift>(shifts.size());
    shifts.forEach(each -> byServer.put(each.server, each));
    List<Cover> covers = new ArrayList<>();
    // Two relays may tell of one server, if the ranges have just changed.
    for (int owner :
        resting.stream().mapToInt(Shift::server).distinct().filter(cut::has).toArray()) {
      List<Share> shares = cut.sharesOf(owner);
      var choice = new CoverChoice(map, shares);
      List<Cover> own = new ArrayList<>();
      for (Share share : shares) {
        own.add(new Cover(share, choose(map, cut, byServer, share, tick, choice)));
        var _ = choice.add(own.getLast().server());
      }
      // One share costs its owner nearly as much as all.
      if (own.stream().noneMatch(cover -> cover.server() == owner)) {
        covers.addAll(own);
      }
    }
    return covers;
  }

  private List<Outlook> outlooksAt(long tick) {
    List<Outlook> all = new ArrayList<>();
    for (List<Outlook> held : outlooks.values()) {
      Outlook due = held.getFirst().fromTick <= tick ? held.getFirst() : held.getLast();
      if (due.fromTick <= tick && tick < due.fromTick + TICKS_REMEMBERED) {
        all.add(due);
      }
    }
    return all;
  }

  /** The owner, if no other member will do. */
  private static int choose(
      ClusterMap map,
      ScopeCutter.Cut cut,
      IntObjectHashMap<Shift> shifts,
      Share share,
      long tick,
      CoverChoice choice) {
    Group group = map.group(share.group());
    for (int member : group.members()) {
      if (choice.has(member) && map.serves(member, group)) {
        return member;
      }
    }
    var lots = new SplittableRandom(Math.floorDiv(tick, FRAMES_PER_OUTLOOK) << 20 ^ share.group());
    int best = share.owner();
    double bestLot = Double.POSITIVE_INFINITY;
    for (int member : group.members()) {
      Shift shift = shifts.get(member);
      if (shift != null && !shift.sitsOut(tick) && map.serves(member, group) && cut.has(member)) {
        double lot = choice.weigh(member, Relief.draw(lots, shift.busy + shift.rest));
        best = lot < bestLot ? member : best;
        bestLot = Math.min(lot, bestLot);
      }
    }
    return best;
  }
}
