package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A plan looks cheap, but each of three servers finds that it will take a second. */
class CostlyMatchesTest {
  private static final IndexInfo INDEX =
      new IndexInfo(1, "jobs", Schema.define("{}".getBytes(UTF_8)), 1, 0);

  private final SimWorld world = new SimWorld(1);
  private final List<String> searchedOn = new ArrayList<>();
  private String thread = "";

  private final class Wide implements ShareIndex.Snapshot {
    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      Kernel.budget().expectNanos(Duration.ofSeconds(1).toNanos());
      searchedOn.add(thread);
      answer.total(1);
    }

    @Override
    public void close() {}
  }

  @Test
  void itIsAnsweredOnTheCostlyThreads() {
    assertThat(searchAt(SearchBudget.BRIEF_LEVEL).merged().total()).isEqualTo(3);
    assertThat(searchedOn).containsExactly("costly", "costly", "costly");
  }

  @Test
  void butWhereItIsWhileARouterMayBeTooOldToSendItAgain() {
    assertThat(searchAt(SearchBudget.BRIEF_LEVEL - 1).merged().total()).isEqualTo(3);
    assertThat(searchedOn).containsOnly("cheap");
  }

  private SearchResult searchAt(int level) {
    world.encodeMessages(false); // Nobody here serves the statistics that the router asks for.
    ClusterMap laidOut = FirstAssignment.example(3, 12, 3, 1);
    var map =
        new ClusterMap(
            laidOut.version(), laidOut.servers(), laidOut.groups(), List.of(INDEX), List.of());
    var maps = new LocalCoordinator(map, world::nowNanos);
    maps.apply(map.raising(level));
    for (ServerInfo server : map.servers()) {
      SimNode node = world.boot(server.address());
      Function<String, Executor> named =
          name ->
              task ->
                  node.execute(
                      () -> {
                        thread = name;
                        task.run();
                      });
      var threads = new ShareServer.Threads(named.apply("cheap"), named.apply("costly"));
      ShareServer.serve(
          server.id(),
          node,
          node.calls(),
          maps,
          (_, _, _, _) -> new Wide(),
          (_, _, _) -> true,
          threads);
    }
    SimNode router = world.boot(new Address("router", 1));
    var records = new LopsidedCluster.Records(_ -> ReadResult.ABSENT, () -> {});
    var service =
        new SearchService(router, router, router.calls(), maps, Topology.DIRECT, records, router);
    world.runFor(Duration.ofSeconds(1));
    var result =
        service.search(INDEX, _ -> LopsidedCluster.parse("{'size':0}"), null, null, router, null);
    assertThat(world.runUntil(result::isDone, Duration.ofMinutes(1))).isTrue();
    return result.join();
  }
}
