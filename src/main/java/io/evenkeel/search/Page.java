package io.evenkeel.search;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the indexes' hits into a page of confirmed ones. A hit that is gone gives way to the next,
 * and leaves the total. An edited one takes the place that its new version earns, if any.
 */
final class Page {
  private final Plan plan;
  private final int from;
  private final int size;
  private final Function<Listing, @Nullable Hit> recheck;

  // Those of earlier pages too: an edit that moves onto one pushes its last hit onto this page.
  private final List<Hit> candidates;

  /** Has every candidate's id, and what to show for it once it is confirmed. */
  private final Map<String, @Nullable Shown> confirmed;

  private final Set<Integer> staleServers = new TreeSet<>();

  // The last hit, if unseen ones may follow it. An edit that sorts beyond cannot be shown: as a
  // paging cursor it would skip them.
  private final @Nullable Hit horizon;

  private final List<String> staleIds = new ArrayList<>();
  private int uncounted;
  private boolean metAnEdit;
  private boolean metAnUnconfirmed;

  /**
   * The hits are in order, and {@code more} says whether others may follow them.
   *
   * @param recheck gives an edited listing's hit whatever the plan's cursor, or null if it no
   *     longer matches
   */
  Page(
      Plan plan,
      List<Hit> hits,
      boolean more,
      int from,
      int size,
      Function<Listing, @Nullable Hit> recheck) {
    this.plan = plan;
    this.from = from;
    this.size = size;
    this.recheck = recheck;
    horizon = more && !hits.isEmpty() ? hits.getLast() : null;
    candidates = new ArrayList<>(hits.size());
    confirmed = HashMap.newHashMap(hits.size());
    for (Hit hit : hits) {
      confirmed.put(hit.id(), null);
      if (confirmed.size() > candidates.size()) {
        candidates.add(hit);
      } else {
        staleIds.add(hit.id());
      }
    }
    uncounted = hits.size() - candidates.size();
  }

  /** The hits that are left, on the page or not. */
  List<Hit> candidates() {
    return candidates;
  }

  /** The hits that are on the page, as things stand. */
  List<Hit> hits() {
    int count = candidates.size();
    return candidates.subList(Math.min(from, count), Math.min(from + size, count));
  }

  /**
   * The hits to read next. When there are none, the page is as full as it can be. A feed may be
   * working its way down the hits, so once one is stale all the candidates are read together.
   */
  List<Hit> unconfirmed() {
    List<Hit> open = unconfirmed(hits());
    return open.isEmpty() || staleIds.isEmpty()
        ? open
        : unconfirmed(candidates.subList(from, candidates.size()));
  }

  private List<Hit> unconfirmed(List<Hit> hits) {
    List<Hit> open = new ArrayList<>(hits);
    open.removeIf(hit -> confirmed.get(hit.id()) != null);
    return open;
  }

  /** Whether a hit has been edited, and can be checked again only against its whole source. */
  boolean needsWholeListings() {
    return metAnEdit;
  }

  void accept(Hit hit, ReadResult read, boolean whole) {
    switch (read) {
      case ReadResult.Found(Listing listing) when listing.seqNo() == hit.seqNo() ->
          confirmed.put(hit.id(), new Shown(hit, listing, whole));
      case ReadResult.Found _ when !whole -> metAnEdit = true;
      case ReadResult.Found(Listing listing) -> {
        dropStale(hit);
        Hit edited = recheck.apply(listing);
        if (edited != null) {
          uncounted--;
          place(edited, listing);
        }
      }
      case ReadResult.Absent _ -> dropStale(hit);
      case ReadResult.Unconfirmed _ -> {
        metAnUnconfirmed = true;
        drop(hit);
      }
    }
  }

  private void place(Hit edited, Listing listing) {
    Comparator<Hit> order = Hit.order(plan);
    if ((plan.after().isEmpty() || plan.compare(edited.sort(), plan.after()) > 0)
        && (horizon == null || order.compare(edited, horizon) <= 0)) {
      confirmed.put(edited.id(), new Shown(edited, listing, true));
      candidates.add(edited);
      candidates.sort(order);
    }
  }

  private void dropStale(Hit hit) {
    staleIds.add(hit.id());
    staleServers.add(hit.server());
    drop(hit);
  }

  private void drop(Hit hit) {
    candidates.remove(hit);
    uncounted++;
  }

  /** Whether the indexes counted a hit that cannot be shown as they have it. */
  boolean hasDropped() {
    return !staleIds.isEmpty() || metAnUnconfirmed;
  }

  /** How many hits the indexes counted that turned out not to match, or could not be confirmed. */
  int uncounted() {
    return uncounted;
  }

  /** Whether hits were dropped that a deeper search could replace. */
  boolean isShort() {
    return horizon != null && candidates.size() < from + size;
  }

  List<Shown> shown() {
    List<Shown> shown = new ArrayList<>(Math.min(size, candidates.size()));
    for (Hit hit : hits()) {
      Shown each = confirmed.get(hit.id());
      if (each != null) {
        shown.add(each);
      }
    }
    return shown;
  }

  /** The ids of hits that had been edited or deleted, or that came twice. */
  List<String> staleIds() {
    return staleIds;
  }

  /** Whether a hit was dropped because nobody could vouch for it. */
  boolean lacksAnUnconfirmedHit() {
    return metAnUnconfirmed;
  }

  /**
   * Whom to name if the page stays short: the owners of hits that had changed, and one that has
   * more.
   */
  Set<Integer> shortOf() {
    var servers = new TreeSet<>(staleServers);
    if (horizon != null) {
      servers.add(horizon.server());
    }
    return servers;
  }
}
