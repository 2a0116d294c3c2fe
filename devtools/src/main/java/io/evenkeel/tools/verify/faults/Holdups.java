package io.evenkeel.tools.verify.faults;

import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.verify.clients.Crossing;
import io.evenkeel.tools.verify.clients.Crossing.Manner;
import io.evenkeel.tools.verify.clients.Crossing.Pair;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.WriteIntent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Holds requests up for too short a time for any node to be suspected, while later ones {@linkplain
 * Crossing cross} them. They only act; the checker judges.
 */
final class Holdups {
  private static final List<Manner> PROMPT =
      List.of(Manner.PLAIN, Manner.NEW_CONNECTION, Manner.GIVEN_UP, Manner.LARGE, Manner.PIPELINED);

  /** On both sides of the widest window between two routers. */
  private static final List<Integer> GAPS_MILLIS = List.of(50, 150, 300);

  private static final int SETTLING_MILLIS = 500;

  private Holdups() {}

  /** A router or a server stands still for under a second, six times in all. */
  static void briefPauses(Stage stage) {
    for (int gap : GAPS_MILLIS) {
      int router = stage.random.nextInt(stage.session.routers().count());
      int other = (router + 1) % stage.session.routers().count();
      for (NodeFolder node :
          List.of(stage.cluster.node("router-" + router), stage.pick("server"))) {
        var crossings = new ArrayList<>(prepare(stage, PROMPT, router, router));
        crossings.addAll(prepare(stage, PROMPT, router, other));
        play(crossings, List.of(node), gap, gap + stage.random.nextInt(100, 400));
      }
    }
  }

  /**
   * All writers rest for 25 to 33 s, so that leaders' readings of routers' clocks grow old or are
   * forgotten. Each idle router's first writes then meet a server that stands still, for less time
   * than the clocks may have drifted.
   */
  static void idleRouters(Stage stage) {
    stage.workload.hush(true);
    Stage.sleep(stage.random.nextInt(25_000, 33_000));
    for (int idle = 1; idle < stage.session.routers().count(); idle++) {
      play(prepare(stage, PROMPT, idle, 0), stage.pick(1, "server"), 150, 250);
    }
    stage.workload.hush(false);
  }

  /** No node is harmed. Whole requests are sent between the heads and the bodies of others. */
  static void slowBodies(Stage stage) {
    for (int gap : GAPS_MILLIS) {
      int router = stage.random.nextInt(stage.session.routers().count());
      play(prepare(stage, List.of(Manner.SLOW_BODY), 0, router), List.of(), gap, 0);
    }
  }

  /** Every pair of requests, in each of the manners. */
  private static List<Crossing> prepare(Stage stage, List<Manner> manners, int first, int second) {
    String stem = stage.session.listings().run() + "c" + stage.random.nextLong(Long.MAX_VALUE);
    var crossings = new ArrayList<Crossing>();
    for (Manner manner : manners) {
      for (Pair pair : Pair.values()) {
        String id = WriteIntent.id(BlockKind.RACED.block(stem + manner + pair), 0);
        crossings.add(new Crossing(stage.session, id, manner, pair, first, second));
      }
    }
    atOnce(crossings, Crossing::prepare).join();
    return crossings;
  }

  private static void play(
      List<Crossing> crossings, List<NodeFolder> paused, int gapMillis, int pauseMillis) {
    var playing = new ArrayList<CompletableFuture<?>>();
    Stage.freeze(
        paused,
        () -> {
          playing.add(atOnce(crossings, each -> each.play(Duration.ofMillis(gapMillis))));
          Stage.sleep(pauseMillis);
        });
    playing.forEach(CompletableFuture::join);
    Stage.sleep(SETTLING_MILLIS);
    atOnce(crossings, Crossing::read).join();
  }

  private static CompletableFuture<?> atOnce(List<Crossing> crossings, Consumer<Crossing> step) {
    return CompletableFuture.allOf(
        crossings.stream()
            .map(each -> Script.inBackground(() -> step.accept(each)))
            .toArray(CompletableFuture<?>[]::new));
  }
}
