package io.evenkeel.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.ListingsIndex;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three servers, of which the first refuses everything. Each owner has values of its own. */
class CoveredFacetsTest {
  private static final String MAPPINGS =
      "{\"mappings\": {\"properties\": {\"tag\": {\"type\": \"keyword\"}}}}";
  private static final IndexInfo INDEX =
      new IndexInfo(1, "jobs", Schema.define(MAPPINGS.getBytes(UTF_8)), 1, 0);

  /** So many values take all the room that one answer may have. */
  private static final int HEAVY = 150;

  @Test
  void aFacetThatIsExactForEachOwnerIsExactThoughOneIsCovered() {
    AggPartial.Terms tags = tags(100, 1);

    assertThat(tags.keys()).hasSize(300);
    assertThat(tags.errorBound()).isZero();
  }

  @Test
  void aCoverWithTooManyBucketsIsCutAndNotRefused() {
    assertThat(tags(400, 100).errorBound()).isPositive();
  }

  @Test
  void soIsOneWithTooManyBytes() {
    assertThat(tags(HEAVY, 1).errorBound()).isPositive();
  }

  /** The first of some equal facets, within a filter. */
  private static AggPartial.Terms tags(int values, int facets) {
    var world = new SimWorld(1);
    ClusterMap laidOut = FirstAssignment.example(3, 1, 3, 1);
    var map =
        new ClusterMap(
            laidOut.version(), laidOut.servers(), laidOut.groups(), List.of(INDEX), List.of());
    var maps = new LocalCoordinator(map, world::nowNanos);
    for (ServerInfo server : map.servers()) {
      SimNode node = world.boot(server.address());
      ShareServer.serve(
          server.id(),
          node,
          node.calls(),
          maps,
          (_, _, shares, _) -> new Tagged(shares, values),
          (_, _, _) -> server.id() != 0,
          new ShareServer.Threads(node, node));
    }
    maps.apply(new Command.MarkServer(map.server(0).replica(), false));
    SimNode router = world.boot(new Address("router", 1));
    AggPlan terms =
        new AggPlan.Terms("tag", false, values, AggPlan.Order.COUNT_DESCENDING, List.of());
    AggPlan within = new AggPlan.Filters(List.of(Node.ALL), Collections.nCopies(facets, terms));
    var plan = new Plan(Node.ALL, null, List.of(), List.of(), 0, false, List.of(within));
    var answer =
        new FanOut(router, router.calls(), maps, Lane.CHEAP, Topology.DIRECT)
            .search(
                Job.inFull(plan),
                INDEX.id(),
                maps.current(),
                Scope.ALL,
                router.nowNanos() + FanOut.LONGEST_WAIT.toNanos());
    assertThat(world.runUntil(answer::isDone, FanOut.LONGEST_WAIT)).isTrue();
    assertThat(answer.join().coverage().missing()).isEmpty();
    return tagsIn(answer.join().partial());
  }

  private static AggPartial.Terms tagsIn(Partial found) {
    var filtered = (AggPartial.Buckets) found.aggs().getFirst();
    return (AggPartial.Terms) filtered.subs().getFirst().getFirst();
  }

  private record Tagged(List<Share> shares, int values) implements ShareIndex.Snapshot {
    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      var listings = new ListingsIndex(Schema.parse(INDEX.definition()));
      for (Share share : shares) {
        for (int n = 0; n < values; n++) {
          String id = share.owner() + "-" + n;
          byte[] source = ("{\"tag\": \"" + id + "\"}").getBytes(UTF_8);
          listings.add(new Listing(1, n, id, source, 1, false, 1, 1, 1, Owner.of(share.owner())));
        }
      }
      Partial found = listings.search(plan);
      if (values == HEAVY && tagsIn(found).keys().size() > HEAVY) {
        answer.expectKeys(AnswerRoom.ofHeap().mostBytes());
      }
      answer.write(found);
    }

    @Override
    public void close() {}
  }
}
