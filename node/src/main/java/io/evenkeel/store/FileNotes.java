package io.evenkeel.store;

import io.evenkeel.map.Ranges;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * The time of the newest file that a repository has under each label, as noted for each of this
 * server's copies of a group. A note ends with its copy, since the next may be of another history.
 * The periods in which the server ran are here too. Each row is a number that only rises.
 * Thread-safe.
 */
public final class FileNotes {
  record KeptTime(long millis) {}

  private static final RowCodec<KeptTime> ROW = new RowCodec<>(KeptTime.class);

  /** The row that exists once a file has been noted for groups. Copies are counted from then. */
  private static final long IN_USE = numberOf("in use");

  /** The row that counts the server's runs since then. */
  private static final long RUNS = numberOf("runs");

  private final RecordStore store;
  private final Map<Long, Long> byNumber = new HashMap<>();
  private boolean loaded;

  /** The number of this run, or 0 until it is stored. */
  private long run;

  FileNotes(RecordStore store) {
    this.store = store;
  }

  /** The note for the whole server, which is all that feature level 16 has, or 0. */
  public synchronized long millis(String label) {
    return get(HexFormat.fromHexDigitsToLong(label));
  }

  /** The note for the group's present copy, or for one that it was split from, or 0. */
  public synchronized long millis(String label, int group, Ranges ranges) {
    long millis = 0;
    for (int depth = ranges.depth(group), id = group; ; depth--) {
      millis = Math.max(millis, get(numberOf(label, id, depth)));
      if (depth == ranges.firstDepth(id)) {
        if (get(copiesOf(id)) > 0) {
          return millis;
        } else if (depth == 0) {
          return Math.max(millis, millis(label));
        }
        id = ranges.parentOf(id);
      }
    }
  }

  /** Notes a file for the whole server. Completes once that is durable. */
  public synchronized CompletableFuture<Boolean> note(String label, long millis) {
    return raise(Map.of(HexFormat.fromHexDigitsToLong(label), millis));
  }

  /** The same for those groups only. */
  public synchronized CompletableFuture<Boolean> note(
      String label, long millis, List<Integer> groups, Ranges ranges) {
    Map<Long, Long> rows = rowsOf(label, millis, groups, ranges);
    rows.putAll(Map.of(onSomeDisk(label), 1L, onThisDisk(label), 1L));
    return raise(rows);
  }

  /** The same for a label that may have been begun on other disks, so this one is not stored. */
  public synchronized CompletableFuture<Boolean> noteFormer(
      String label, long millis, List<Integer> groups, Ranges ranges) {
    return raise(rowsOf(label, millis, groups, ranges));
  }

  private Map<Long, Long> rowsOf(String label, long millis, List<Integer> groups, Ranges ranges) {
    var rows = new HashMap<>(Map.of(IN_USE, 1L, newestOf(label), millis));
    groups.forEach(group -> rows.put(numberOf(label, group, ranges.depth(group)), millis));
    return rows;
  }

  /** The newest note under that label, whatever has become of the copies, or 0. */
  public synchronized long newestMillis(String label) {
    return Math.max(millis(label), get(newestOf(label)));
  }

  /**
   * Whether its notes under that label were all made on another {@linkplain Disk#birthmark disk}.
   * Releases before level 18 did not store where.
   */
  public synchronized boolean areCopied(String label) {
    return get(onSomeDisk(label)) > get(onThisDisk(label));
  }

  /** Whether it is known to have noted that label on this very disk. */
  public synchronized boolean wereMadeHere(String label) {
    return get(onThisDisk(label)) > 0;
  }

  /** Stores that this run has lasted so long. That is durable with the next write to a group. */
  public synchronized void noteRun(long fromMillis, long untilMillis) {
    if (get(IN_USE) > 0 && !store.space().isFull()) {
      run = run == 0 ? get(RUNS) + 1 : run;
      var rows = Map.of(RUNS, run, startOf(run), fromMillis, endOf(run), untilMillis);
      store.disk().write(stepsToRaise(rows), () -> {});
    }
  }

  /**
   * Whether any stored run has a time in that period. If its ends are swapped, the run must span
   * it.
   */
  public synchronized boolean ranBetween(long fromMillis, long untilMillis) {
    return LongStream.rangeClosed(1, get(RUNS))
        .anyMatch(each -> get(startOf(each)) <= untilMillis && get(endOf(each)) >= fromMillis);
  }

  /** Call it before the group's copy is dropped or replaced. */
  synchronized void endCopy(int group) {
    if (get(IN_USE) > 0) {
      var _ = raise(Map.of(copiesOf(group), get(copiesOf(group)) + 1));
    }
  }

  private long numberOf(String label, int group, int depth) {
    return numberOf(label + "/" + group + "/" + depth + "/" + get(copiesOf(group)));
  }

  /** The row that counts the group's copies that have ended. */
  private static long copiesOf(int group) {
    return numberOf("copies/" + group);
  }

  private static long newestOf(String label) {
    return numberOf("newest/" + label);
  }

  private static long onSomeDisk(String label) {
    return numberOf("disk/" + label);
  }

  private long onThisDisk(String label) {
    return numberOf("disk/" + label + "/" + store.disk().birthmark());
  }

  private static long startOf(long run) {
    return numberOf("start/" + run);
  }

  private static long endOf(long run) {
    return numberOf("end/" + run);
  }

  private static long numberOf(String name) {
    return Hashes.of(name) >>> 2;
  }

  private long get(long number) {
    if (!loaded) {
      try (Disk.Cursor rows =
          store.disk().cursor(Disk.Table.LOG, Keys.time(0), Keys.time(Long.MAX_VALUE))) {
        for (Disk.Row row; (row = rows.next()) != null; ) {
          byNumber.put(Keys.number(row.key(), 0), store.decode(ROW, row.value()).millis);
        }
      }
      loaded = true;
    }
    return byNumber.getOrDefault(number, 0L);
  }

  private CompletableFuture<Boolean> raise(Map<Long, Long> rows) {
    var durable = new CompletableFuture<Boolean>();
    store.disk().writeAndSync(stepsToRaise(rows), () -> durable.complete(true));
    return durable;
  }

  private List<Disk.Step> stepsToRaise(Map<Long, Long> rows) {
    rows.forEach((number, least) -> byNumber.put(number, Math.max(least, get(number))));
    return rows.keySet().stream()
        .sorted()
        .<Disk.Step>map(
            number ->
                new Disk.Step.Put(
                    Disk.Table.LOG, Keys.time(number), ROW.encode(new KeptTime(get(number)))))
        .toList();
  }
}
