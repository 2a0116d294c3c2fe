package io.evenkeel.replication.member;

import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads, on a thread that may wait for the disk, the listings that the loop is about to look at.
 * The loop must read them itself, in the log's order, and then finds them in memory. So a slow disk
 * holds up no heartbeat.
 */
public final class ReadAhead {
  private ReadAhead() {}

  /** Returns the live ones. It stops once it has read that many bytes. */
  public static List<Listing> of(
      RecordReader store, int group, long indexId, List<String> ids, long mostBytes) {
    var found = new ArrayList<Listing>();
    long bytes = 0;
    for (int i = 0; i < ids.size() && bytes < mostBytes; i++) {
      String id = ids.get(i);
      Listing stored = store.get(group, indexId, Hashes.of(id), id);
      if (stored != null && stored.source() != null) {
        bytes += stored.source().length;
        found.add(stored);
      }
    }
    return found;
  }

  public static void of(RecordReader store, int group, long indexId, List<String> ids) {
    ids.forEach(id -> store.get(group, indexId, Hashes.of(id), id));
  }
}
