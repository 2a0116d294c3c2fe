package io.evenkeel.placement;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.replication.Placer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * A leader's back-pressure: a write waits if it would take a word past its limit, either by adding
 * to a server that has too much of it or by lowering the mean under one. Reports and moves then
 * make room. Thread-safe, by the lock of the {@link Loads}.
 */
public final class Gate {
  /** The server of a listing that has none yet. */
  public static final int UNPLACED = -1;

  /** By then a write has been reported, or its server or its log entry is gone. */
  private static final long UNREPORTED_NANOS = Duration.ofSeconds(30).toNanos();

  private static final float FAST_GROWTH = 1.25f;

  /** The {@link Floor} also rises for a while after ordinary writes, so it is not relied on. */
  private static final float FLOOR_DISCOUNT = 1.5f;

  /**
   * What a write does to one server's counts.
   *
   * @param position where it would be in the group's log
   * @param server the listing's server, or {@link #UNPLACED}
   * @param listings 1 if it adds a listing, -1 if it deletes one, and 0 for an edit
   */
  public record Write(
      int group, long position, long idHash, int server, int listings, long[] gained, long[] lost) {

    /** The write that turns a listing with the first words into one with the second. */
    static Write of(Placer.Write write, int server, int listings, long[] before, long[] after) {
      var lost = LongHashSet.from(before);
      long[] gained =
          before.length == 0 ? after : Arrays.stream(after).filter(w -> !lost.remove(w)).toArray();
      return new Write(
          write.group(),
          write.position(),
          write.idHash(),
          server,
          listings,
          gained,
          lost.toArray());
    }
  }

  /** How much a write's client can be asked to wait. */
  public enum Patience {
    NONE,
    SOME,
    BULK
  }

  private final Loads loads;
  private final Unreported unreported = new Unreported();
  private final Newcomers newcomers = new Newcomers();
  private final Waits waits = new Waits(Duration.ofSeconds(3));
  private final Waits bulkWaits = new Waits(Duration.ofSeconds(10));
  private final IntIntHashMap seats = new IntIntHashMap();
  private SteeredWords list = SteeredWords.NONE;
  private double settled;
  private boolean filling;
  private Handovers handovers = Handovers.NONE;

  public Gate(Loads loads) {
    this.loads = loads;
  }

  /** Takes the members of each group that this server leads, and whether any server is filling. */
  public void lead(List<List<Integer>> groups, boolean anyFilling) {
    synchronized (loads) {
      filling = anyFilling;
      seats.clear();
      groups.forEach(members -> members.forEach(server -> seats.addTo(server, 1)));
    }
  }

  /** Takes what the planners of moves allow for, so that no write waits for a move they skip. */
  void heed(Handovers newHandovers) {
    synchronized (loads) {
      handovers = newHandovers;
    }
  }

  /** Takes the mean number of listings a server that sets the {@link Floor}. */
  public void settled(double listings) {
    synchronized (loads) {
      settled = listings;
    }
  }

  /** Takes a server's counts, and for each group the last position that they include. */
  public void report(int server, int[] counts, Map<Integer, Long> positions, long nowNanos) {
    synchronized (loads) {
      loads.report(server, counts);
      unreported.removeIf(
          entry ->
              nowNanos - entry.nanos > UNREPORTED_NANOS
                  || (entry.server == server
                      && entry.position <= positions.getOrDefault(entry.group, -1L)));
    }
  }

  /** Returns the write's server and counts the write, or returns {@link Placer#WAIT}. */
  public int admit(Write write, int[] candidates, Patience patience, long nowNanos) {
    synchronized (loads) {
      followList();
      int[] gained = slots(write.gained(), write.listings() > 0);
      boolean isNew = write.server() == UNPLACED;
      int first = isNew ? loads.choose(candidates, gained) : write.server();
      int server = first;
      if (settled >= Means.FLOOR && !(isNew && isLoadingFast())) {
        var trial = new Trial(write, gained, nowNanos);
        server = trial.firstFit(first, isNew ? candidates : new int[0]);
        if (server != Placer.WAIT) {
          waits.admitted(write.idHash());
          bulkWaits.admitted(write.idHash());
        } else if (holds(write, patience, nowNanos)) {
          return Placer.WAIT;
        } else {
          server = first;
        }
        unreported.add(trial.entryOn(server));
        newcomers.note(trial.unsteered, write.lost(), nowNanos);
      }
      if (isNew) {
        loads.chosen(server, candidates, gained);
      }
      return server;
    }
  }

  /** The floor is then rising, and waits would only bring it down onto words that are not level. */
  private boolean isLoadingFast() {
    return loads.mean(SteeredWords.TOTAL) > FAST_GROWTH * settled;
  }

  private boolean holds(Write write, Patience patience, long nowNanos) {
    loads.pressed(nowNanos);
    return switch (patience) {
      case NONE -> false;
      case SOME -> waits.holds(write.idHash(), nowNanos);
      case BULK -> bulkWaits.holds(write.idHash(), nowNanos);
    };
  }

  private void followList() {
    SteeredWords current = loads.words();
    if (current.id() != list.id()) {
      unreported.relist(list.slotsIn(current), current.size());
      list = current;
    }
  }

  private int[] slots(long[] words, boolean withTotal) {
    int[] slots = list.slotsOf(words);
    return withTotal ? slots : Arrays.copyOfRange(slots, 1, slots.length);
  }

  /** One write, tried on one server after another. */
  private final class Trial {
    final long[] unsteered;
    private final Write write;
    private final int[] gained;
    private final int[] lost;
    private final long nowNanos;
    private final float floor;
    private final Forecast forecast;

    Trial(Write write, int[] gained, long nowNanos) {
      this.write = write;
      this.gained = gained;
      this.nowNanos = nowNanos;
      lost = slots(write.lost(), write.listings() < 0);
      unsteered = Arrays.stream(write.gained()).filter(word -> list.slotOf(word) < 0).toArray();
      floor = (float) Floor.of(loads.mean(SteeredWords.TOTAL), settled) / FLOOR_DISCOUNT;
      forecast = new Forecast(loads, unreported, seats, floor, write.server() == UNPLACED);
      if (filling) {
        forecast.discountTotals(handovers);
      }
    }

    /** The first of these servers on which the write breaks no limit, or {@link Placer#WAIT}. */
    int firstFit(int first, int[] others) {
      if (newcomers.anyAtLimit(unsteered, Math.max(floor, loads.means().rarest))) {
        return Placer.WAIT;
      }
      if (fits(first)) {
        return first;
      }
      return Arrays.stream(others)
          .filter(other -> other != first && fits(other))
          .findFirst()
          .orElse(Placer.WAIT);
    }

    private boolean fits(int server) {
      unreported.add(entryOn(server));
      boolean over = forecast.isOver(server, gained) || forecast.isOverElsewhere(server, lost);
      unreported.removeLast();
      return !over;
    }

    Unreported.Entry entryOn(int server) {
      return new Unreported.Entry(write.group(), write.position(), server, nowNanos, gained, lost);
    }
  }
}
