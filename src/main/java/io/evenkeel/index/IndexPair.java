package io.evenkeel.index;

import io.evenkeel.index.IndexFolder.Duty;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.Role;
import io.evenkeel.runtime.Clock;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving and the standby index, and the rule for which of them holds a listing. */
final class IndexPair implements Closeable {
  /** The floor of a group that is not held, which no listing needs to be kept for. */
  static final long NOT_HELD = -1;

  private static final Logger LOG = LoggerFactory.getLogger(IndexPair.class);

  /** One of the two. */
  record Side(IndexFolder folder, int self, boolean serving) {
    /** Whether a search at the floor or at a later generation looks for the listing here. */
    boolean holds(Owner owner, long floor) {
      return (owner.server() == self) == serving || (owner.at(floor) == self) == serving;
    }

    /** Adds a listing of which no document is here. */
    void add(Schema schema, int group, Listing listing) throws IOException {
      try {
        folder.add(listing.id(), ListingFields.of(schema, group, listing));
      } catch (IllegalArgumentException e) {
        // The router's check should make this impossible. Retrying would stop all indexing.
        LOG.error("listing {} cannot be indexed, so searches will not find it", listing.id(), e);
        folder.remove(listing.id());
      }
    }

    /** Replaces any document of the listing, cheaply if only its owner differs. */
    void replace(Schema schema, int group, Listing listing) throws IOException {
      if (!folder.reassign(group, listing)) {
        folder.remove(listing.id());
        add(schema, group, listing);
      }
    }
  }

  private final long indexId;
  private final Side serving;
  private final Side standby;

  IndexPair(Path folder, int self, long indexId, Clock clock) throws IOException {
    this.indexId = indexId;
    serving =
        new Side(
            IndexFolder.open(folder.resolve("serving"), Duty.SERVING, indexId, clock), self, true);
    try {
      standby =
          new Side(
              IndexFolder.open(folder.resolve("standby"), Duty.STANDBY, indexId, clock),
              self,
              false);
    } catch (IOException | RuntimeException e) {
      serving.folder().close();
      throw e;
    }
  }

  long indexId() {
    return indexId;
  }

  IndexFolder serving() {
    return serving.folder();
  }

  IndexFolder standby() {
    return standby.folder();
  }

  List<Side> sides() {
    return List.of(serving, standby);
  }

  /** Removes what no search at a group's floor or later can see. Returns whether there was any. */
  boolean expire(ToLongFunction<Role> floors) throws IOException {
    boolean removed = false;
    for (Side side : sides()) {
      removed |=
          side.folder()
              .removeRoles(
                  role -> {
                    long floor = floors.applyAsLong(role);
                    return floor == NOT_HELD || !side.holds(role.owner(), floor);
                  });
    }
    return removed;
  }

  void commit() throws IOException {
    serving().commit();
    standby().commit();
  }

  @Override
  public void close() {
    serving().close();
    standby().close();
  }
}
