package io.evenkeel.index;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.map.Ranges;
import io.evenkeel.query.plan.FieldsRead;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A search index of a few listings, made from their sources. For one thread at a time. */
public final class ListingsIndex implements AutoCloseable {
  private final Schema schema;
  private final Predicate<String> fields;
  private final List<Delta> deltas = new ArrayList<>();
  private final Set<Integer> owners = new HashSet<>();

  public ListingsIndex(Schema schema) {
    this(schema, _ -> true);
  }

  /** One of only some fields: see {@link FieldsRead}. */
  public ListingsIndex(Schema schema, Predicate<String> fields) {
    this.schema = schema;
    this.fields = fields;
  }

  /** Takes a whole listing. */
  public void add(Listing listing) {
    if (deltas.isEmpty() || deltas.getLast().fullness() >= 1) {
      deltas.add(new Delta());
    }
    Delta last = deltas.getLast();
    last.add(
        0,
        listing,
        schema
            .sources()
            .analyse(requireNonNull(listing.source()), listing.mappingVersion(), fields));
    owners.add(listing.owner().server());
  }

  public Partial search(Plan plan) {
    return Kernel.search(
        ShownSegment.of(
            deltas.stream().map(delta -> LiveSegment.of(delta.view())).toList(),
            new Selection(
                Ranges.equal(1), Map.of(0, new Selection.Owners(0, Long.MAX_VALUE, owners)))),
        plan);
  }

  @Override
  public void close() {
    deltas.forEach(Delta::close);
    deltas.clear();
  }
}
