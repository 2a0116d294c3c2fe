package io.evenkeel.placement;

import static io.evenkeel.placement.SteeredWords.TOTAL;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The writes that a leader has logged and that their servers' reports do not include yet, summed by
 * slot. A report names the log positions that it covers, so this is exact however late it comes.
 */
final class Unreported {
  /** The slots of the words that a write adds to its server and takes from it. */
  static final class Entry {
    final int group;
    final long position;
    final int server;
    final long nanos;
    private int[] gained;
    private int[] lost;

    Entry(int group, long position, int server, long nanos, int[] gained, int[] lost) {
      this.group = group;
      this.position = position;
      this.server = server;
      this.nanos = nanos;
      this.gained = gained;
      this.lost = lost;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final IntObjectHashMap<int[]> byServer = new IntObjectHashMap<>();
  private int[] net = new int[1];

  void add(Entry entry) {
    entries.add(entry);
    count(entry, 1);
  }

  void removeLast() {
    count(entries.removeLast(), -1);
  }

  void removeIf(Predicate<Entry> test) {
    entries.removeIf(
        entry -> {
          boolean removed = test.test(entry);
          if (removed) {
            count(entry, -1);
          }
          return removed;
        });
  }

  /** Follows a change of list, given each old slot's new one, or -1. */
  void relist(int[] newSlots, int size) {
    byServer.clear();
    net = new int[size];
    for (Entry entry : entries) {
      entry.gained = relisted(entry.gained, newSlots);
      entry.lost = relisted(entry.lost, newSlots);
      count(entry, 1);
    }
  }

  private static int[] relisted(int[] slots, int[] newSlots) {
    return Arrays.stream(slots).map(slot -> newSlots[slot]).filter(slot -> slot >= 0).toArray();
  }

  /** The net change on one server, by slot. The array must not be changed. */
  int[] on(int server) {
    int[] changes = byServer.get(server);
    if (changes == null) {
      changes = new int[net.length];
      byServer.put(server, changes);
    }
    return changes;
  }

  /** Whether the word has changed by more than chance explains, if it is in that share of all. */
  boolean standsOut(int slot, float share) {
    float surprise = Math.abs(net[slot] - share * net[TOTAL]) - 3;
    return surprise > 0 && surprise * surprise > 9 * share * entries.size();
  }

  private void count(Entry entry, int sign) {
    int[] changes = on(entry.server);
    for (int slot : entry.gained) {
      changes[slot] += sign;
      net[slot] += sign;
    }
    for (int slot : entry.lost) {
      changes[slot] -= sign;
      net[slot] -= sign;
    }
  }
}
