package io.evenkeel.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The rows in which a server keeps what it saw of the definitions, for a repository's log. */
public final class KeptRevisions<T> {
  private final RecordStore store;
  private final RowCodec<T> codec;
  private final Function<T, long[]> place;

  /**
   * Gives access to a store's rows.
   *
   * @param place gives two numbers that tell a row from the others. The first is not negative
   */
  public KeptRevisions(RecordStore store, Class<T> type, Function<T, long[]> place) {
    this.store = store;
    this.place = place;
    codec = new RowCodec<>(type);
  }

  public List<T> read() {
    var all = new ArrayList<T>();
    try (Disk.Cursor rows =
        store.disk().cursor(Disk.Table.LOG, Keys.revision(0), Keys.revision(Long.MAX_VALUE))) {
      for (Disk.Row row; (row = rows.next()) != null; ) {
        all.add(store.decode(codec, row.value()));
      }
    }
    return all;
  }

  /** Changes the rows, ahead of whatever is written after the call. */
  public void replace(Set<T> before, Set<T> after) {
    var steps = new ArrayList<Disk.Step>();
    before.stream()
        .filter(each -> !after.contains(each))
        .forEach(gone -> steps.add(new Disk.Step.Delete(Disk.Table.LOG, keyOf(gone))));
    after.stream()
        .filter(each -> !before.contains(each))
        .forEach(
            added ->
                steps.add(new Disk.Step.Put(Disk.Table.LOG, keyOf(added), codec.encode(added))));
    if (!steps.isEmpty()) {
      store.disk().writeAndSync(steps, () -> {});
    }
  }

  private byte[] keyOf(T revision) {
    return Keys.revision(place.apply(revision));
  }
}
