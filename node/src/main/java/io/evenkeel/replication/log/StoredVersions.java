package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is stored under one part's ids. It is read off the loop, and read again on the loop only for
 * an id that the log may have edited since. One thread at a time may use it.
 */
final class StoredVersions {
  /** A part may wait long, and nothing else bounds what its deletes replace. */
  private static final long MOST_KEPT_BYTES = 16 << 10;

  private final Leader leader;
  private final GroupLog log;
  private final Part part;
  private final long applied;

  /** Until a leader has committed, its store may still be dropping an earlier copy. */
  private final boolean keeps;

  private final Map<String, @Nullable Listing> kept = new HashMap<>();

  /** Call on the loop. */
  StoredVersions(Leader leader, Part part) {
    this.leader = leader;
    this.part = part;
    log = leader.member.log();
    applied = log.applied();
    keeps = leader.established();
  }

  /**
   * Reads as many as one entry can replace, and returns the live ones. It may wait for the disk.
   */
  List<Listing> readAhead() {
    var live = new ArrayList<Listing>();
    long bytes = 0;
    for (WriteOp op : part.ops()) {
      Listing stored =
          leader.member.host.store.get(part.group(), part.indexId(), Hashes.of(op.id()), op.id());
      if (stored != null && !stored.deleted()) {
        bytes += stored.bytes();
        live.add(stored);
      }
      if (keeps && (stored == null || bytes <= MOST_KEPT_BYTES)) {
        kept.put(op.id(), stored);
      }
      if (bytes >= Sequencer.MOST_REPLACED_BYTES) {
        break;
      }
    }
    return live;
  }

  /** The id's version at the end of the log. */
  @SuppressWarnings("ReferenceEquality") // Each copy has an object of its own.
  @Nullable Listing latest(long hash, String id) {
    GroupLog now = leader.member.log();
    return now == log && kept.containsKey(id) && log.uneditedAfter(applied, hash)
        ? kept.get(id)
        : now.listingAt(Long.MAX_VALUE, part.indexId(), hash, id);
  }
}
