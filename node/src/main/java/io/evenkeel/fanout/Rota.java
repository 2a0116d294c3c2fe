package io.evenkeel.fanout;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.map.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which owners sit out each tick for lasting reasons, and who covers them, for a node that asks
 * several relays. Such a cover joins the request that its server gets from its own relay. One that
 * a relay chooses by its {@link Forecast} mostly takes a request of its own.
 *
 * <p>A relay can join only frames that agree on their covers. So relays announce their {@link
 * Outlooks} ahead of time, and every asker works out the same covers from those and the tick's
 * number. Disagreement only makes more frames. See journal/routing-by-forecast.md.
 */
final class Rota {
  private static final int TICKS_REMEMBERED = 100;

  /** An owner's covers go to so many sets of neighbours in turn, so that none builds up a queue. */
  private static final int CREWS = 2;

  /**
   * How one server is doing.
   *
   * @param rest the part of all frames that it should sit out
   * @param busy what a relay of feature level 16 says for its own askers, and otherwise 0
   */
  record Shift(int server, float rest, float busy) {
    /** How many frames it has sat out before that one. They are evenly spaced. */
    private long restsBefore(long frame) {
      return (long) (((frame & 0xFFFF) + 0.618 * server) * rest);
    }

    private boolean sitsOut(long frame) {
      return (long) (((frame & 0xFFFF) + 1 + 0.618 * server) * rest) > restsBefore(frame);
    }
  }

  /**
   * A relay's figures for its range, from that tick on.
   *
   * @param behind whether frames have been queuing at it
   */
  record Outlook(long fromTick, List<Shift> shifts, boolean behind) {}

  /** An owner that rests, and each of its crews' covers. */
  private record Relief(Shift shift, List<List<Cover>> crews) {}

  /** By duty, the last two. */
  private final Map<Integer, List<Outlook>> outlooks = new TreeMap<>();

  private List<Relief> reliefs = List.of();
  private List<List<Shift>> reliefsShifts = List.of();
  private long reliefsVersion;

  void heard(int duty, Outlook newest) {
    outlooks.merge(
        duty,
        List.of(newest),
        (held, _) ->
            held.getFirst().fromTick == newest.fromTick ? held : List.of(newest, held.getFirst()));
  }

  /** The covers of a frame that leaves on that tick. */
  List<Cover> covers(ClusterMap map, ScopeCutter.Cut cut, Tick tick) {
    if (cut.ranges().size() < 2) {
      return List.of();
    }
    List<Outlook> due = outlooksAt(tick.number());
    List<List<Shift>> shifts = due.stream().map(Outlook::shifts).toList();
    if (map.version() != reliefsVersion || !shifts.equals(reliefsShifts)) {
      reliefs = reliefs(map, cut, due);
      reliefsShifts = shifts;
      reliefsVersion = map.version();
    }
    // A relay catches up by joining many ticks' frames, so their covers must then stay the same.
    boolean fixed = tick.stride() == Stride.LONGEST || due.stream().anyMatch(Outlook::behind);
    long frame = tick.number() / tick.stride();
    List<Cover> covers = new ArrayList<>();
    for (Relief each : reliefs) {
      if (fixed ? each.shift.rest > 0.5 : each.shift.sitsOut(frame)) {
        covers.addAll(each.crews.get(fixed ? 0 : (int) (each.shift.restsBefore(frame) % CREWS)));
      }
    }
    return covers;
  }

  private static List<Relief> reliefs(ClusterMap map, ScopeCutter.Cut cut, List<Outlook> due) {
    var shifts = new IntObjectHashMap<Shift>();
    List<Relief> reliefs = new ArrayList<>();
    for (Outlook outlook : due) {
      for (Shift shift : outlook.shifts) {
        // Two relays may tell of one server, if the ranges have just changed.
        if (cut.has(shift.server) && shifts.putIfAbsent(shift.server, shift) && shift.rest > 0) {
          reliefs.add(new Relief(shift, new ArrayList<>()));
        }
      }
    }
    // Askers must agree, and may have heard of different costs.
    var schedule = new Schedule(CoverCost.USUAL, _ -> 1, _ -> 1);
    for (int crew = 0; crew < CREWS; crew++) {
      for (Relief each : reliefs) {
        each.crews.add(
            schedule.relieve(
                map,
                cut.sharesOf(each.shift.server),
                id -> shifts.containsKey(id) && shifts.get(id).rest == 0,
                _ -> true,
                Double.MAX_VALUE));
      }
    }
    return reliefs;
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
}
