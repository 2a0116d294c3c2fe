package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.runtime.Wrapper;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
