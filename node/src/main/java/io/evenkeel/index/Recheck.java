package io.evenkeel.index;

import io.evenkeel.query.plan.FieldsRead;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches a single listing, to see whether it matches before it is deleted, or which named queries
 * do.
 */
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
    try (ListingsIndex index = alone(schema, FieldsRead.by(hitOnly), listing)) {
      List<Hit> hits = index.search(hitOnly).hits();
      return hits.isEmpty() ? null : hits.getFirst();
    }
  }

  /** The names of the queries that a listing matches. It must have its whole source. */
  public static List<String> matching(Schema schema, Map<String, Node> named, Listing listing) {
    try (ListingsIndex index = alone(schema, FieldsRead.by(named.values()), listing)) {
      return named.entrySet().stream()
          .filter(query -> index.search(Plan.of(query.getValue(), 0)).total() > 0)
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  private static ListingsIndex alone(Schema schema, FieldsRead fields, Listing listing) {
    var index = new ListingsIndex(schema, fields);
    index.add(listing);
    return index;
  }
}
