package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One-way cuts hide the members that can answer for a group from every router. */
class HiddenMembersTest {
  private static final Duration AT_FIRST = Duration.ofSeconds(5);
  private static final Duration QUICKLY = Duration.ofMillis(100);

  @ParameterizedTest(name = "{0} other routers, requests are lost: {1}")
  @CsvSource({"0, true", "0, false", "6, true", "6, false", "16, true"})
  void theOnlyMemberThatCanAnswerIsAskedThroughAnotherServer(int routers, boolean outward) {
    var rig = new FanOutRig(1, 12, routers);
    List<Integer> members = rig.map.group(0).members();
    members.stream().skip(1).forEach(id -> rig.guards.put(id, (group, _, _) -> group != 0));
    hide(rig, members.getFirst(), outward);

    assertCompleteFromNowOn(rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void soIsAGroupThatIsHiddenWhole(int routers) {
    var rig = new FanOutRig(1, 12, routers);
    rig.map.group(0).members().forEach(id -> hide(rig, id, true));

    assertCompleteFromNowOn(rig);
  }

  @Test
  void aHiddenGroupThatDiesIsNamedAndSlowsNoLaterSearch() {
    var rig = new FanOutRig(1, 12, 0);
    List<Integer> members = rig.map.group(0).members();
    members.forEach(id -> hide(rig, id, true));
    rig.assertComplete(rig.search(AT_FIRST));

    members.forEach(id -> rig.servers.get(id).crash(true));

    for (int search = 0; search < 40; search++) {
      Answer answer = rig.search(search < 3 ? AT_FIRST : QUICKLY);
      assertThat(answer.coverage().missing()).containsExactlyInAnyOrderElementsOf(members);
      rig.assertExactlyOnce(answer);
      rig.world.runFor(QUICKLY);
    }
  }

  private static void hide(FanOutRig rig, int server, boolean outward) {
    Address hidden = rig.servers.get(server).self();
    Stream.concat(Stream.of(rig.router), rig.relays.stream())
        .map(SimNode::self)
        .forEach(router -> rig.world.cut(outward ? router : hidden, outward ? hidden : router));
  }

  /** For searches that come often, and then for ones that come ever more seldom. */
  private static void assertCompleteFromNowOn(FanOutRig rig) {
    rig.assertComplete(rig.search(AT_FIRST));
    for (int search = 0; search < 100; search++) {
      rig.world.runFor(QUICKLY);
      rig.assertComplete(rig.search(search < 20 ? AT_FIRST : QUICKLY));
    }
    for (int seconds = 1; seconds < 20; seconds++) {
      rig.world.runFor(Duration.ofSeconds(seconds));
      rig.assertComplete(rig.search(AT_FIRST));
    }
  }
}
