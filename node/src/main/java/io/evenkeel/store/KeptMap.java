package io.evenkeel.store;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * The map that a store's listings were written under, and the name of the server that wrote them.
 * It shares the store's order of writes, so no entry outlives a crash without the map that it
 * needs.
 */
public final class KeptMap {
  public record Kept(String server, ClusterMap map) {
    public boolean suits(String name) {
      return equals(LOST) || server.equals(name);
    }
  }

  public static final Codec<Kept> CODEC = Codec.of(Kept.class);

  /** What a rescue leaves when it cannot read the map. It suits any server and founding. */
  public static final Kept LOST = new Kept("", ClusterMap.LOST);

  /** The formats of {@code map.log} whose maps earlier stores have, the newest first. */
  private static final List<Integer> EARLIER_FORMATS = List.of(8, 6);

  private final RecordStore store;
  private final AtomicReference<@Nullable Kept> unwritten = new AtomicReference<>();

  public KeptMap(RecordStore store) {
    this.store = store;
  }

  public static byte[] encode(Kept kept) {
    return CODEC.encodeAfter(new byte[0], kept, ClusterMap.KEPT_LEVEL);
  }

  /**
   * Reads the rows of earlier formats too, which stay in the files after an upgrade. Each lacks the
   * last numbers of the next, so no row fits two layouts.
   */
  public static Kept decode(byte[] row) {
    try {
      return CODEC.decode(row, ClusterMap.KEPT_LEVEL);
    } catch (MalformedException e) {
      for (int format : EARLIER_FORMATS) {
        try {
          return CODEC.decode(row, format);
        } catch (MalformedException asEarlier) {
          e.addSuppressed(asEarlier);
        }
      }
      throw e;
    }
  }

  /**
   * What the store knows of the map, at the highest version that any of its logs names. A store
   * from an earlier release knows only that its release made that version, and a new one nothing.
   *
   * @throws StoreException if the store is another server's
   */
  public ClusterMap read(String server) {
    byte[] row = store.disk().get(Disk.Table.RECORDS, Keys.keptMap());
    Kept kept = row == null ? null : store.decodeWith(KeptMap::decode, row);
    if (kept != null && !kept.suits(server)) {
      throw StoreException.refusal(
          "the record store belongs to %s, not to %s. Start it under that name, or use an empty folder"
              .formatted(kept.server, server));
    }
    ClusterMap map = kept == null ? ClusterMap.EMPTY : kept.map;
    long version = map.version();
    for (int group : store.groups()) {
      version = Math.max(version, newestVersionIn(group));
    }
    return kept == null && version > 0
        ? map.withVersion(version).upgraded()
        : map.withVersion(version);
  }

  private long newestVersionIn(int group) {
    GroupState state = store.read(Keys.of(store.slot(group), Keys.STATE), RecordStore.STATE);
    if (state == null) {
      return 0;
    }
    var version = new LongAccumulator(Math::max, Math.max(1, state.marks().mapVersion()));
    store.readUnapplied(group, entry -> version.accumulate(entry.marks().mapVersion()));
    return version.get();
  }

  /** Stores this map or a later one, ahead of whatever is written after the call. */
  public void write(String server, ClusterMap map) {
    unwritten.set(new Kept(server, map));
    store.disk().submit(this::batch, true, () -> {});
  }

  /** Deletes all that was written under the kept map and keeps this one, in one step. It blocks. */
  public void startOver(String server, ClusterMap map) {
    var steps = new ArrayList<Disk.Step>();
    for (Disk.Table table : Disk.Table.values()) {
      steps.add(new Disk.Step.DeleteRange(table, Keys.slot(0), Keys.stamp()));
      steps.add(new Disk.Step.DeleteRange(table, Keys.slot(-1), Keys.history(-1)));
    }
    steps.add(RecordStore.put(Keys.keptMap(), encode(new Kept(server, map))));
    RecordStore.writeNow(store.disk(), steps);
  }

  private List<Disk.Step> batch() {
    Kept kept = unwritten.getAndSet(null);
    return kept == null ? List.of() : List.of(RecordStore.put(Keys.keptMap(), encode(kept)));
  }
}
