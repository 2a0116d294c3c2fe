package io.evenkeel.store;

import java.util.HashSet;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads one index of a copy that has a {@link Flaw}, with its {@link Spares}. It blocks. */
public record RescuedCopy(RecordStore store, int group, long indexId) {
  /** Where its state says that it is. */
  public LogPoint point() {
    GroupState state = store.read(Keys.of(store.slot(group), Keys.STATE), RecordStore.STATE);
    return state == null ? LogPoint.ORIGIN : state.applied();
  }

  /** Confirmed or not. The stream must be closed. */
  public Stream<Listing> spares() {
    return Stream.concat(rows(Keys.SPARE), rows(Keys.UNCONFIRMED));
  }

  /** Leaves the first version of each id that is no older than the copy's listing and spares. */
  public Stream<Listing> newestOf(Stream<Listing> versions) {
    var seen = new HashSet<String>();
    var spares = store.spares(store.slot(group));
    return versions.filter(each -> spares.isNewest(each) && seen.add(each.id()));
  }

  @SuppressWarnings("NullAway") // The stream ends before the null.
  private Stream<Listing> rows(int kind) {
    int slot = store.slot(group);
    Disk.Cursor rows = store.cursor(Keys.of(slot, kind, indexId), Keys.of(slot, kind, indexId + 1));
    return Stream.iterate(rows.next(), Objects::nonNull, _ -> rows.next())
        .map(row -> store.listingIn(row.value()))
        .onClose(rows::close);
  }
}
