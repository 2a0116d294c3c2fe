package io.evenkeel.index;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.TrialReading;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import org.jspecify.annotations.Nullable;

/**
 * Reads listings for one edition: while it is built, while it is searched, and for the moment that
 * it outlasts the map's.
 */
final class Analysis {
  /** A stored listing that the edition cannot read, while it is still being built. */
  static final class Unreadable extends Exception {
    final int group;
    final transient Listing listing;

    /** The mappings that the edition must first gain, or empty if none would help. */
    final String unmapped;

    Unreadable(int group, Listing listing, String reason, String unmapped) {
      super("[" + listing.id() + "]: " + reason, null, false, false);
      this.unmapped = unmapped;
      this.group = group;
      this.listing = listing;
    }
  }

  private enum Stage {
    BUILT,
    SEARCHED,
    ENDED
  }

  private final Edition edition;
  private @Nullable IndexInfo index;
  private @Nullable Schema schema;
  private Stage stage = Stage.ENDED;

  Analysis(Edition edition) {
    this.edition = edition;
  }

  /** Takes the definition from a newer map. Returns false if there is none to read listings by. */
  boolean follow(ClusterMap map) {
    IndexInfo newest = map.index(edition.indexId());
    if (newest != null && !newest.equals(index)) {
      Schema searched = Schema.parse(newest.definition());
      Schema next = searched.next();
      stage =
          searched.edition() == edition.number()
              ? Stage.SEARCHED
              : next != null && next.edition() == edition.number() ? Stage.BUILT : Stage.ENDED;
      Schema own = stage == Stage.SEARCHED ? searched : stage == Stage.BUILT ? next : schema;
      if (schema == null && own != null) {
        own.analyzers().awaitBuilt(); // No group is ready yet, so no write waits for this.
      }
      schema = own;
    }
    index = newest;
    return newest != null && schema != null;
  }

  /** Whether the edition had ended by the first map that this saw, so that it can read nothing. */
  boolean cameTooLate() {
    return index != null && schema == null;
  }

  /** Whether {@link #of} may find a listing {@link Unreadable}. */
  boolean mayRefuse() {
    return stage == Stage.BUILT;
  }

  /** Whether the mapping that the listing was checked against has arrived. */
  boolean knows(Listing listing) {
    return index != null && listing.mappingVersion() <= index.mappingVersion();
  }

  /**
   * {@code shipped} is its {@link Change#analysis}, which a router made for the edition that it
   * took to be searched.
   */
  AnalysedListing of(int group, Listing listing, byte[] shipped) throws Unreadable {
    byte[] source = requireNonNull(listing.source());
    Schema own = requireNonNull(schema);
    if (stage != Stage.BUILT) {
      return own.analyse(
          source, listing.mappingVersion(), stage == Stage.SEARCHED ? shipped : Change.UNANALYSED);
    }
    try {
      var trial = new TrialReading(own, source, listing.mappingVersion(), false);
      JsonNode unmapped = trial.unmapped();
      if (unmapped != null) {
        throw new Unreadable(
            group, listing, "it needs the mappings " + unmapped, unmapped.toString());
      }
      return trial.analysed();
    } catch (ApiException e) {
      throw new Unreadable(group, listing, e.reason(), "");
    }
  }
}
