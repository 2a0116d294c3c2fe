package io.evenkeel.replication.member;

import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.util.List;

/**
 * Reads, on a thread that may wait for the disk, the listings that the loop is about to look at.
 * The loop must read them itself, in the log's order, and then finds them in memory. So a slow disk
 * holds up no heartbeat.
 */
public final class ReadAhead {
  private ReadAhead() {}

  public static void of(RecordReader store, int group, long indexId, List<String> ids) {
    ids.forEach(id -> store.get(group, indexId, Hashes.of(id), id));
  }
}
