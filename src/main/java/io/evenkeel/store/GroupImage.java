package io.evenkeel.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A whole group as of one applied entry, read out in pieces to make a copy on another server. The
 * copy counts for nothing until {@link #finishCopy}, so a crash halfway leaves an empty group.
 */
public final class GroupImage implements AutoCloseable {
  private final Disk.Cursor cursor;
  private final GroupState state;

  public GroupImage(RecordStore store, int group) {
    cursor = store.cursor(Keys.group(group), Keys.group(group + 1));
    state = Objects.requireNonNullElse(store.stateAt(cursor, group), GroupState.EMPTY);
    cursor.seek(Keys.of(group, Keys.LISTING));
  }

  public GroupState state() {
    return state;
  }

  /** The next rows, of about that many bytes. None means the end. */
  public List<Disk.Row> next(long bytes) {
    var rows = new ArrayList<Disk.Row>();
    Disk.Row row;
    for (long left = bytes; left > 0 && (row = cursor.next()) != null; ) {
      rows.add(row);
      left -= row.key().length + row.value().length;
    }
    return rows;
  }

  /** Adds rows to a group that was dropped to make room for the copy. */
  public static void addToCopy(RecordStore store, List<Disk.Row> rows, Runnable whenWritten) {
    var steps = rows.stream().map(row -> RecordStore.put(row.key(), row.value())).toList();
    store.disk().write(steps, whenWritten);
  }

  /** Makes the rows added so far the group's listings. */
  public static void finishCopy(RecordStore store, int group, GroupState state, Runnable durable) {
    store.disk().writeAndSync(RecordStore.begin(group, state), durable);
  }

  @Override
  public void close() {
    cursor.close();
  }
}
