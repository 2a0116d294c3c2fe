package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerMerger;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.query.result.PeerGlossary;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.sim.SimNode;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FanOutMemoryTest {
  private static final int SERVERS = 36;

  @Test
  void aRouterThatStandsInForEveryRelayIsSentEachGlossaryOnce() {
    var rig = new FanOutRig(1, SERVERS, 16);
    rig.results =
        List.of(new AggPartial.Terms(List.of("Acme", "Birch"), new long[] {2, 1}, List.of(), 0, 0));
    rig.relays.forEach(relay -> relay.crash(false));
    searchEmployers(rig);

    List<Reply> replies = new ArrayList<>();
    watchReplies(rig, replies::add);
    searchEmployers(rig);

    assertThat(replies)
        .hasSizeGreaterThan(SERVERS + 2)
        .extracting(reply -> reply.glossary().values().length)
        .containsOnly(0);
  }

  @Test
  void anUnansweredRequestKeepsNoReplyOfItsFinishedFrame() {
    var rig = new FanOutRig(1, SERVERS, 0);
    rig.world.encodeMessages(false); // So that the router holds the very replies that were sent.
    List<WeakReference<Reply>> replies = new ArrayList<>();
    watchReplies(rig, reply -> replies.add(new WeakReference<>(reply)));
    rig.servers.getFirst().pause();

    rig.assertComplete(rig.search(Duration.ofSeconds(1)));
    rig.world.runFor(Duration.ofSeconds(1));
    System.gc();

    assertThat(replies)
        .hasSizeGreaterThanOrEqualTo(SERVERS)
        .allMatch(reply -> reply.refersTo(null));
    rig.assertComplete(rig.search(Duration.ofSeconds(1)));
  }

  @Test
  void copiesOfGlossariesStayWithinTheirBudgetAndEveryAnswerIsStillRead() {
    long budget = 1 << 20;
    var glossaries = new Glossaries(() -> 0, budget);
    List<String> keys = IntStream.range(0, 1000).mapToObj(i -> "Employer " + i).toList();
    var terms =
        new AggPartial.Terms(keys, LongStream.rangeClosed(1, 1000).toArray(), List.of(), 0, 0);
    Map<Address, PackedAnswers> servers = new LinkedHashMap<>();
    for (int id = 0; id < 300; id++) {
      var writer = new AnswerWriter(new Glossary());
      writer.write(terms);
      writer.end();
      servers.put(new Address("server", id), writer.finish());
    }

    for (int frame = 0; frame < 10; frame++) {
      List<AnswerMerger.Input> inputs = new ArrayList<>();
      servers.forEach(
          (server, answers) -> {
            PeerGlossary copy = glossaries.of(server);
            var supplement =
                answers.supplement(copy == null ? Glossary.Known.NO_COPY : copy.known());
            inputs.add(
                new AnswerMerger.Input(
                    answers.bytes(), glossaries.learn(server, copy, supplement)));
          });
      var sum =
          (AggPartial.Terms)
              glossaries
                  .merger
                  .merge(inputs, new int[1])
                  .read(0, Plan.of(Node.ALL, 0))
                  .aggs()
                  .getFirst();
      assertThat(sum.keys()).isEqualTo(keys);
      assertThat(sum.counts()).isEqualTo(Arrays.stream(terms.counts()).map(n -> 300 * n).toArray());
    }

    assertThat(
            servers.keySet().stream()
                .map(glossaries::of)
                .filter(Objects::nonNull)
                .mapToLong(PeerGlossary::heapBytes)
                .sum())
        .isBetween(budget / 4, budget);
  }

  @Test
  void repliesThatPileUpBehindAStuckLoopAreDroppedAndTheirSearchIsRefused() {
    var rig = new FanOutRig(1, 12, 0);
    SimNode loop = rig.world.boot(new Address("loop", 1));
    var memory = new AnswerMemory(new AnswerRoom(500), AnswerRoom.ofHeap(), new Glossaries(loop));
    var peers = new Peers(loop, rig.router.calls(), rig.maps, Lane.CHEAP, memory);
    var cuts = new ScopeCutter(new Ownership(), _ -> List.of());
    var fanOut = new FanOut(peers, Lane.CHEAP, Topology.DIRECT, cuts, FanOut.Role.ROUTER);
    IntStream.range(0, 12).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(10 + id)));
    Supplier<CompletableFuture<Answer>> search =
        () ->
            fanOut.search(
                Job.inFull(Plan.of(Node.ALL, rig.shares())),
                rig.indexId,
                rig.map,
                Scope.ALL,
                loop.nowNanos() + FanOut.LONGEST_WAIT.toNanos());

    var refused = search.get();
    rig.world.after(Duration.ofMillis(2), loop::pause);
    rig.world.after(Duration.ofMillis(50), loop::resume);
    rig.world.runFor(Duration.ofMillis(100));
    var next = search.get();
    rig.world.runFor(Duration.ofMillis(100));

    assertThat(refused.exceptionNow()).hasMessageContaining("try again");
    rig.assertComplete(next.resultNow());
  }

  private static void searchEmployers(FanOutRig rig) {
    AggPlan terms =
        new AggPlan.Terms("employer", false, 10, AggPlan.Order.COUNT_DESCENDING, List.of());
    var plan = new Plan(Node.ALL, null, List.of(), List.of(), 0, false, List.of(terms));
    var answer = rig.begin(Job.inFull(plan));
    rig.world.runFor(Duration.ofSeconds(1));

    var found = (AggPartial.Terms) answer.resultNow().partial().aggs().getFirst();
    assertThat(found.keys()).containsExactly("Acme", "Birch");
    assertThat(found.counts()).containsExactly(2 * SERVERS, SERVERS);
  }

  private static void watchReplies(FanOutRig rig, Consumer<Reply> watcher) {
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof Wrapper wrapper && wrapper.content() instanceof Reply reply) {
            watcher.accept(reply);
          }
          return false;
        });
  }
}
