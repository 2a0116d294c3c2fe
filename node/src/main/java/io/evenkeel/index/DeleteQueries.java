package io.evenkeel.index;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes and runs {@link DeleteQuery}s. One that cannot be run exactly may match anything. */
public final class DeleteQueries {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteQueries.class);
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  /** Every group is sent the plan. */
  private static final int MOST_PLAN_BYTES = 4 << 10;

  private DeleteQueries() {}

  public static DeleteQuery of(IndexInfo index, SearchRequest search) {
    if (search.awaitsPreliminary() || search.needsStatistics()) {
      return DeleteQuery.ANY;
    }
    Plan plan = search.plan();
    byte[] bytes =
        PLANS.encode(
            new Plan(plan.query(), plan.postFilter(), plan.sort(), List.of(), 0, false, List.of()));
    return bytes.length > MOST_PLAN_BYTES
        ? DeleteQuery.ANY
        : new DeleteQuery(index.mappingVersion(), bytes);
  }

  /** See {@link DeleteQuery.Matcher}. */
  public static Map<String, Integer> firstMatches(
      IndexInfo index, List<DeleteQuery> queries, List<WriteOp> writes) {
    var first = new HashMap<String, Integer>();
    int place = 0;
    try (var listings = new ListingsIndex(Schema.parse(index.definition()))) {
      writes.forEach(write -> listings.add(listingOf(write)));
      for (; place < queries.size() && isExact(queries.get(place), index, writes); place++) {
        Plan plan = PLANS.decode(queries.get(place).plan()).withTopN(writes.size());
        for (Hit hit : listings.search(plan).hits()) {
          first.putIfAbsent(hit.id(), place);
        }
      }
    } catch (RuntimeException e) {
      LOG.debug("A delete's query could not be run on held-up writes", e);
    }
    if (place < queries.size()) {
      for (WriteOp write : writes) {
        first.putIfAbsent(write.id(), place);
      }
    }
    return first;
  }

  /** Even a new field can change what a query means, and a write may know of one first. */
  private static boolean isExact(DeleteQuery query, IndexInfo index, List<WriteOp> writes) {
    return query.plan().length > 0
        && query.mappingVersion() == index.mappingVersion()
        && writes.stream().allMatch(write -> write.mappingVersion() <= query.mappingVersion())
        && Schema.parse(index.definition()).problem() == null;
  }

  private static Listing listingOf(WriteOp write) {
    return new Listing(
        write.indexId(),
        Hashes.of(write.id()),
        write.id(),
        write.source(),
        0,
        false,
        0,
        0,
        write.mappingVersion(),
        Owner.of(0));
  }
}
