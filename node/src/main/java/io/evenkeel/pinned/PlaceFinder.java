package io.evenkeel.pinned;

import io.evenkeel.index.ListingsIndex;
import io.evenkeel.index.Recheck;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Ranges;
import io.evenkeel.pinned.EditedHits.Unplaced;
import io.evenkeel.pinned.Places.Place;
import io.evenkeel.query.plan.FieldsRead;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Pin;
import io.evenkeel.store.PinnedReader;
import io.evenkeel.store.PinnedVersions.Kept;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds listings' places, by running a search on the versions that they had in a view. */
record PlaceFinder(
    RecordStore store,
    ViewKeeper keeper,
    Ranges ranges,
    IndexInfo index,
    PinnedView view,
    Plan plan) {
  private static final long MOST_BYTES = 4 << 20;

  PlaceFinder withPlan(Plan other) {
    return new PlaceFinder(store, keeper, ranges, index, view, other);
  }

  /** Places as many of them as have that many bytes. */
  void place(List<Unplaced> listings, Places places) {
    if (listings.isEmpty()) {
      return;
    }
    var copies = new ArrayList<PinnedReader>();
    var versions = new ArrayList<Listing>();
    int read = 0;
    try {
      for (long bytes = 0; read < listings.size() && bytes < MOST_BYTES; read++) {
        Listing version = versionInView(listings.get(read), copies);
        if (version != null) {
          versions.add(version);
          bytes += version.bytes();
        }
      }
    } finally {
      copies.forEach(PinnedReader::close);
    }
    Map<String, Hit> hits = search(versions);
    for (Unplaced each : listings.subList(0, read)) {
      Hit hit = hits.get(each.id());
      places.put(each.key(), plan, hit == null ? null : new Place(hit.score(), hit.sort()));
    }
  }

  /** The hits of those that match, by id. */
  Map<String, Hit> search(List<Listing> versions) {
    Map<String, Hit> hits = new HashMap<>();
    if (!versions.isEmpty()) {
      Plan hitsOnly = plan.withoutAggs().withAfter(List.of()).withTopN(versions.size());
      try (var then =
          new ListingsIndex(Schema.parse(index.definition()), FieldsRead.by(hitsOnly))) {
        versions.forEach(then::add);
        then.search(hitsOnly).hits().forEach(hit -> hits.put(hit.id(), hit));
      }
    }
    return hits;
  }

  /** Throws unless the copy has every version that the span needs. */
  void require(PinnedReader copy, Pin.Span span) {
    if (!copy.covers(span)) {
      throw keeper.lacking(copy.group(), view.id());
    }
  }

  /** Its version at the view's start, unless it had none, or did not match up to the seal. */
  private @Nullable Listing versionInView(Unplaced listing, List<PinnedReader> opened) {
    long hash = Hashes.of(listing.id());
    long start = view.start().nextOfHash(hash);
    var span = new Pin.Span(start, view.seal() == null ? start : view.seal().nextOfHash(hash));
    PinnedReader copy = copyWith(hash, opened);
    require(copy, span);
    if (copy.nextSeqNo(index.id()) <= listing.seqNo()) {
      throw ViewErrors.unavailable(copy.group()); // It has just been replaced by an older one.
    }
    List<Kept> versions = copy.versions(span, index.id(), hash, listing.id());
    if (versions.isEmpty() || versions.getFirst().listing().seqNo() >= start) {
      return null;
    }
    // A deletion is not kept, so it shows as a gap between two versions.
    long next = versions.getFirst().replacedAt();
    for (Kept later : versions.subList(1, versions.size())) {
      if (later.listing().seqNo() != next || !matches(later.listing())) {
        return null;
      }
      next = later.replacedAt();
    }
    // The store may be any number of writes ahead of the version that the search index shows.
    return next >= Math.min(span.end(), listing.seqNo()) ? versions.getFirst().listing() : null;
  }

  private boolean matches(Listing version) {
    return Recheck.hit(Schema.parse(index.definition()), plan.withAfter(List.of()), version)
        != null;
  }

  private PinnedReader copyWith(long hash, List<PinnedReader> opened) {
    for (PinnedReader copy : opened) {
      if (copy.has(hash)) {
        return copy;
      }
    }
    opened.add(open(hash));
    return opened.getLast();
  }

  /** Opens the copy that has a hash. */
  PinnedReader open(long hash) {
    PinnedReader copy = PinnedReader.having(store, ranges, hash, view.id());
    if (copy == null) {
      throw ViewErrors.unavailable(ranges.groupOf(hash));
    }
    return copy;
  }
}
