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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes and runs {@link DeleteQuery}s. One that cannot be run exactly may match anything. */
public final class DeleteQueries {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteQueries.class);
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  /** Every group is sent the plan, so this is shared out among them. */
  private static final int MOST_BYTES_SENT = 32 << 20;

  private DeleteQueries() {}

  /** Takes the last components of the {@link DeleteQuery}, and the cluster's number of groups. */
  public static DeleteQuery of(
      IndexInfo index, SearchRequest search, boolean closed, boolean scripted, int groups) {
    if (search.awaitsPreliminary() || search.needsStatistics()) {
      return DeleteQuery.ANY;
    }
    Plan plan = search.plan();
    byte[] bytes =
        PLANS.encode(
            new Plan(plan.query(), plan.postFilter(), plan.sort(), List.of(), 0, false, List.of()));
    return bytes.length > Math.clamp(MOST_BYTES_SENT / groups, 4 << 10, 256 << 10)
        ? DeleteQuery.ANY
        : new DeleteQuery(index.mappingVersion(), bytes, closed, scripted);
  }

  /** See {@link DeleteQuery.Matcher}. */
  public static DeleteQuery.Matches firstMatches(
      IndexInfo index, List<DeleteQuery> queries, List<WriteOp> writes) {
    var first = new HashMap<String, Integer>();
    int place = 0;
    int newest = writes.stream().mapToInt(WriteOp::mappingVersion).max().orElse(0);
    try (var listings = new ListingsIndex(Schema.parse(index.definition()))) {
      writes.forEach(write -> listings.add(listingOf(write)));
      for (; place < queries.size() && isExact(queries.get(place), index, newest); place++) {
        Plan plan = PLANS.decode(queries.get(place).plan()).withTopN(writes.size());
        for (Hit hit : listings.search(plan).hits()) {
          first.putIfAbsent(hit.id(), place);
        }
      }
    } catch (RuntimeException e) {
      LOG.debug("A delete's query could not be run on held-up writes", e);
    }
    return new DeleteQuery.Matches(first, place);
  }

  /** Even a new field can change what a query means, and a write may know of one first. */
  private static boolean isExact(DeleteQuery query, IndexInfo index, int versionOfWrites) {
    Schema schema = Schema.parse(index.definition());
    int planned = query.mappingVersion();
    return query.plan().length > 0
        && Math.max(planned, versionOfWrites) <= index.mappingVersion()
        && (planned == index.mappingVersion() || (query.closed() && schema.wasSearchedAt(planned)))
        && schema.problem() == null;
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
