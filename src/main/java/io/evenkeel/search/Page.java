package io.evenkeel.search;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the indexes' hits into a page of confirmed ones. A hit that is gone gives way to the next,
 * and an edited one takes the place that its new version earns, if any.
 */
final class Page {
  private final Comparator<Hit> order;
  private final int from;
  private final int size;
  private final Function<Listing, @Nullable Hit> recheck;

  // Those of earlier pages too: an edit that moves onto one pushes its last hit onto this page.
  private final List<Hit> candidates = new ArrayList<>();
  private final Map<String, Shown> confirmed = new HashMap<>();
  private final Set<Integer> unconfirmedServers = new TreeSet<>();
  private final Set<Integer> staleServers = new TreeSet<>();

  // The last hit, if unseen ones may follow it. An edit that sorts beyond cannot be shown: as a
  // paging cursor it would skip them.
  private final @Nullable Hit horizon;
  private boolean metAnEdit;

  /** The hits are in order, and {@code more} says whether others may follow them. */
  Page(
      Plan plan,
      List<Hit> hits,
      boolean more,
      int from,
      int size,
      Function<Listing, @Nullable Hit> recheck) {
    order = Hit.order(plan);
    this.from = from;
    this.size = size;
    this.recheck = recheck;
    horizon = more && !hits.isEmpty() ? hits.getLast() : null;
    Set<String> ids = new HashSet<>();
    hits.stream().filter(hit -> ids.add(hit.id())).forEach(candidates::add);
  }

  /** The hits to read next. When there are none, the page is as full as it can be. */
  List<Hit> unconfirmed() {
    return onPage().filter(hit -> !confirmed.containsKey(hit.id())).toList();
  }

  private Stream<Hit> onPage() {
    return candidates.stream().skip(from).limit(size);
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
        drop(hit, staleServers);
        Hit edited = recheck.apply(listing);
        if (edited != null && (horizon == null || order.compare(edited, horizon) <= 0)) {
          confirmed.put(hit.id(), new Shown(edited, listing, true));
          candidates.add(edited);
          candidates.sort(order);
        }
      }
      case ReadResult.Absent _ -> drop(hit, staleServers);
      case ReadResult.Unconfirmed _ -> drop(hit, unconfirmedServers);
    }
  }

  private void drop(Hit hit, Set<Integer> blamed) {
    candidates.remove(hit);
    blamed.add(hit.server());
  }

  /** Whether hits were dropped that a deeper search could replace. */
  boolean isShort() {
    return horizon != null && candidates.size() < from + size;
  }

  List<Shown> shown() {
    return onPage().map(hit -> confirmed.get(hit.id())).filter(Objects::nonNull).toList();
  }

  /** The owners of hits that nobody could vouch for. */
  Set<Integer> unconfirmedServers() {
    return unconfirmedServers;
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
