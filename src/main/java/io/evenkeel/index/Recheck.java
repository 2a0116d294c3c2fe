package io.evenkeel.index;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches listings from their sources, for hits that were edited after they were indexed. */
public final class Recheck {
  private Recheck() {}

  /** The hit that an index of just this listing would give, or null if it would give none. */
  public static @Nullable Hit hit(Schema schema, Plan plan, Listing listing) {
    if (listing.source() == null) {
      return null;
    }

    var hitOnly =
        new Plan(
            plan.query(),
            plan.postFilter(),
            plan.sort(),
            plan.after(),
            1,
            plan.scored(),
            List.of());
    List<Hit> hits = Kernel.search(indexOf(schema, List.of(listing)), hitOnly).hits();
    return hits.isEmpty() ? null : hits.getFirst();
  }

  /** The names of the queries that a listing matches. It must have its whole source. */
  public static List<String> matching(Schema schema, Map<String, Node> named, Listing listing) {
    List<ShownSegment> index = indexOf(schema, List.of(listing));
    return named.entrySet().stream()
        .filter(query -> Kernel.search(index, Plan.of(query.getValue(), 0)).total() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The answer that an index of just these listings would give. They must be whole. */
  public static Partial search(Schema schema, Plan plan, List<Listing> listings) {
    return listings.isEmpty() ? Partial.EMPTY : Kernel.search(indexOf(schema, listings), plan);
  }

  private static List<ShownSegment> indexOf(Schema schema, List<Listing> listings) {
    List<Delta> deltas = new ArrayList<>();
    Set<Integer> owners = new HashSet<>();
    for (Listing listing : listings) {
      if (deltas.isEmpty() || deltas.getLast().fullness() >= 1) {
        deltas.add(new Delta());
      }
      byte[] source = Objects.requireNonNull(listing.source());
      deltas.getLast().add(0, listing, schema.analyse(source, listing.mappingVersion()));
      owners.add(listing.owner().server());
    }
    return ShownSegment.of(
        deltas.stream().map(delta -> LiveSegment.of(delta.view())).toList(),
        new Selection(Map.of(0, new Selection.Owners(Long.MAX_VALUE, owners))));
  }
}
