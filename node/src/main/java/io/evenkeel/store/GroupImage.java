package io.evenkeel.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * A whole group as of one applied entry, read out in pieces to make a copy on another server. The
 * copy is made in the group's other slot and counts for nothing until {@link #finishCopy}, so until
 * then the server has the group as it was.
 */
public final class GroupImage implements AutoCloseable {
  private final RecordStore store;
  private final Disk.Cursor cursor;
  private final GroupState state;

  public GroupImage(RecordStore store, int group) {
    this.store = store;
    int slot = store.slot(group);
    cursor = store.cursor(Keys.slot(slot), Keys.slot(slot + 1));
    state = Objects.requireNonNullElse(store.stateAt(cursor, slot), GroupState.EMPTY);
    cursor.seek(Keys.of(slot, Keys.LISTING));
  }

  public GroupState state() {
    return state;
  }

  /** The next rows, of about that many bytes. None means the end. */
  public List<Disk.Row> next(long bytes) {
    var rows = new ArrayList<Disk.Row>();
    Disk.Row row;
    for (long left = bytes; left > 0 && (row = cursor.next()) != null; ) {
      rows.add(portable(row));
      left -= row.key().length + rows.getLast().value().length;
    }
    return rows;
  }

  /** The other server lacks this one's dictionaries. */
  private Disk.Row portable(Disk.Row row) {
    return Keys.hasListing(row.key()) && Compressor.isCompressed(row.value())
        ? new Disk.Row(row.key(), RecordStore.LISTING.encode(store.listingIn(row.value())))
        : row;
  }

  /** Deletes what there is of an unfinished copy. */
  public static void clearCopy(RecordStore store, int group) {
    store.disk().write(RecordStore.wipe(Keys.besides(store.slot(group))), () -> {});
  }

  public static void addToCopy(
      RecordStore store, int group, List<Disk.Row> rows, Runnable whenWritten) {
    int spare = Keys.besides(store.slot(group));
    Supplier<List<Disk.Step>> steps =
        () ->
            rows.stream()
                .map(row -> RecordStore.put(Keys.movedTo(spare, row.key()), asOwn(store, row)))
                .toList();
    store.disk().submit(steps, false, whenWritten);
  }

  private static byte[] asOwn(RecordStore store, Disk.Row row) {
    return Keys.hasListing(row.key())
        ? store.compressor.encode(store.decode(RecordStore.LISTING, row.value()))
        : row.value();
  }

  /**
   * Makes the rows added so far the group's listings and deletes the earlier ones, in one batch.
   * Nothing else may be written to the group until that is durable.
   */
  public static void finishCopy(RecordStore store, int group, GroupState state, Runnable durable) {
    store.fileNotes.endCopy(group);
    int earlier = store.slot(group);
    int spare = Keys.besides(earlier);
    var steps = new ArrayList<>(RecordStore.wipe(earlier));
    steps.addAll(RecordStore.begin(spare, state));
    store
        .disk()
        .writeAndSync(
            steps,
            () -> {
              store.use(spare);
              store.disk().wroteInBulk();
              durable.run();
            });
  }

  @Override
  public void close() {
    cursor.close();
  }
}
