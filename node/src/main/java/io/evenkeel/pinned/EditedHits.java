package io.evenkeel.pinned;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.pinned.Places.Place;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Ranks, for one page, the listings that match now and have been written since a view's start.
 * Confined to one thread.
 */
final class EditedHits {
  /** So many are placed for one request, which holds up the other searches on its thread. */
  private static final int MOST_UNPLACED = 4096;

  /** A listing whose place is not known yet. */
  record Unplaced(String id, long seqNo, long key, int part, int slot) {}

  private final List<ShownSegment> parts;
  private final Plan plan;
  private final Places places;
  private final BytesRefBuilder buffer = new BytesRefBuilder();
  private final PriorityQueue<Hit> worstFirst;
  private final List<Slots> unmatched = new ArrayList<>();
  private long total;

  /** No listing of a higher rank can still be a hit. */
  private long lastRank = Long.MAX_VALUE;

  EditedHits(List<ShownSegment> parts, Plan plan, Places places) {
    this.parts = parts;
    this.plan = plan;
    this.places = places;
    worstFirst = new PriorityQueue<>(Hit.order(plan).reversed());
    parts.forEach(part -> unmatched.add(new Slots(part.segment().size())));
  }

  /** Throws {@link ViewErrors#placing} if it takes another request to place them all. */
  void rank(PlaceFinder finder) {
    var unplaced = new ArrayList<Unplaced>();
    for (int part = 0; part < parts.size(); part++) {
      Segment segment = parts.get(part).segment();
      Slots slots = parts.get(part).slots();
      for (int slot = slots.next(0); slot >= 0; slot = slots.next(slot + 1)) {
        long key = places.keyOf(segment.id(slot, buffer));
        if (offer(key, part, slot)) {
          continue;
        } else if (unplaced.size() == MOST_UNPLACED) {
          finder.place(unplaced, places);
          throw ViewErrors.placing();
        }
        unplaced.add(new Unplaced(id(segment, slot), segment.seqNo(slot), key, part, slot));
      }
    }
    finder.place(unplaced, places);
    for (Unplaced each : unplaced) {
      if (!offer(each.key, each.part, each.slot)) {
        throw ViewErrors.placing();
      }
    }
  }

  private String id(Segment segment, int slot) {
    return segment.id(slot, buffer).utf8ToString();
  }

  /** Says whether its place is known. */
  private boolean offer(long key, int part, int slot) {
    switch (places.find(key, plan, lastRank, place -> compete(place, parts.get(part), slot))) {
      case UNKNOWN -> {
        return false;
      }
      case UNMATCHED -> unmatched.get(part).add(slot >>> 6, 1L << slot);
      case MATCHED -> total++;
    }
    return true;
  }

  private void compete(Place place, ShownSegment shown, int slot) {
    Hit worst = worstFirst.size() == plan.topN() ? worstFirst.peek() : null;
    if (worst != null && plan.compare(place.sort(), worst.sort()) > 0) {
      return;
    }
    Segment segment = shown.segment();
    worstFirst.add(
        new Hit(
            id(segment, slot),
            segment.tieBreak(slot),
            segment.seqNo(slot),
            segment.primaryTerm(slot),
            shown.owner(slot),
            place.score(),
            place.sort()));
    if (worstFirst.size() > plan.topN()) {
      lastRank = Places.rank(plan, worstFirst.remove().sort());
    }
  }

  /** How many of them matched in the view too. */
  long total() {
    return total;
  }

  /** The first of those after the cursor, in no order. Each names its current version. */
  Collection<Hit> hits() {
    return worstFirst;
  }

  /** Those of a part that did not match in the view. */
  Slots unmatched(int part) {
    return unmatched.get(part);
  }
}
