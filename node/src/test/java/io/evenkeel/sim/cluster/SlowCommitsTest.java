package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.sim.SimWorld.Weather;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A listing gets three writes a second through two routers, and one in four is an update. */
class SlowCommitsTest {
  private static final String PUT = "PUT /ads/_doc/1 {'n': %d}";
  private static final String UPDATE = "POST /ads/_update/1?retry_on_conflict=5 {'doc': {'n': %d}}";

  @Test
  void noneIsRefusedWhileMessagesAreQuick() {
    assertNoneIsRefused(Duration.ofMillis(10));
  }

  @Test
  @KnownBug(value = "full-cores-refuse-a-busy-listings-updates", failsAt = "the refusals")
  void norWhileTheyAreAsSlowAsOnFullCores() {
    assertNoneIsRefused(Duration.ofMillis(150));
  }

  private static void assertNoneIsRefused(Duration longestDelay) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 3),
            run -> {
              run.ok(
                  Caller.LOCAL, "PUT /ads {'mappings': {'properties': {'n': {'type': 'long'}}}}");
              run.ok(Caller.LOCAL, PUT.formatted(0));
              run.world.weather(new Weather(longestDelay, 0, Duration.ZERO, 0, 0));
              List<Integer> statuses = write(run);
              run.world.weather(Weather.CALM);

              assertThat(statuses).isSubsetOf(200, 409, 429);
              assertThat(statuses).filteredOn(each -> each != 200).as("the refusals").isEmpty();
            })
        .run();
  }

  private static List<Integer> write(BackupScript run) {
    var random = new Random(0);
    var answers = new ArrayList<Supplier<Answer>>();
    for (int n = 1; n <= 200; n++) {
      String request = (random.nextInt(4) == 0 ? UPDATE : PUT).formatted(n);
      answers.add(run.send(random.nextInt(2), Caller.LOCAL, request));
      run.world.runFor(Duration.ofMillis(Math.round(random.nextExponential() * 333)));
    }
    return answers.stream().map(each -> each.get().status()).toList();
  }
}
