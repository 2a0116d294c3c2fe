package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One id that many routers write at once, or one request many times. */
class BusyIdTest {
  private final Rig rig = new Rig();

  @Test
  void routersThatWaitTogetherDoNotTakeARoundTripEach() {
    List<DocumentClient> routers =
        IntStream.range(0, 100)
            .mapToObj(n -> rig.router("more-" + n, MemoryBudget.ofHeap()))
            .toList();
    rig.run(1);
    routers.forEach(router -> rig.await(router.write(List.of(rig.op("a", "alone")))));
    Duration alone = rig.time(() -> rig.put("a", "alone"));
    var attempts = new AtomicInteger();
    rig.world.filter(
        (_, _, message) -> {
          attempts.addAndGet(message instanceof ClientMessage.WriteAttempt ? 1 : 0);
          return false;
        });

    var edits = routers.stream().map(each -> each.write(List.of(rig.op("a", "edit")))).toList();
    Duration together = rig.time(() -> edits.forEach(rig::await));

    assertThat(edits.stream().map(edit -> written(edit.join().getFirst()).version()))
        .doesNotHaveDuplicates();
    assertThat(together).as("in simulated time").isLessThan(alone.multipliedBy(10));
    assertThat(attempts.get()).isBetween(100, 400);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void aThousandEditsASecondThatNeedRoomAreAllAcknowledgedInTime(boolean external, boolean mixed) {
    List<DocumentClient> routers =
        IntStream.range(0, 200)
            .mapToObj(n -> rig.router("more-" + n, MemoryBudget.ofHeap()))
            .toList();
    rig.run(1);
    routers.forEach(router -> rig.await(router.write(List.of(rig.op("warm", "up")))));
    rig.put("claiming", "first");
    var versions = new TreeMap<Long, String>();
    var millis = new ArrayList<Long>();

    for (int n = 0; n < 3_000; n++) {
      DocumentClient router = routers.get(rig.world.random().nextInt(routers.size()));
      String text = "v" + n;
      var request = new WriteOp.Arrival(rig.nowNanos(router), !external);
      var ops = new ArrayList<WriteOp>();
      ops.add(
          rig.op("claiming", text, external ? new Condition.External(n + 2, false) : Condition.NONE)
              .arrived(request));
      if (mixed && n % 20 == 0) {
        ops.add(rig.op("other" + n, text).arrived(request));
      }
      long sentNanos = rig.world.nowNanos();
      router
          .write(ops)
          .thenAccept(
              results -> {
                if (results.getFirst() instanceof WriteResult.Written done
                    && done.effect() != WriteResult.Effect.NOOP) {
                  assertThat(versions.put(done.version(), text)).isNull();
                }
                assertThat(Rig.status(results.getFirst())).isIn(200, external ? 409 : 200);
                millis.add((rig.world.nowNanos() - sentNanos) / Timing.MILLI);
              });
      rig.run(0.001);
    }
    rig.run(0.5);

    assertThat(millis).as("in simulated time").hasSize(3_000).allMatch(each -> each < 250);
    assertThat(versions.size())
        .as("with versions of their own")
        .isGreaterThan(external ? 1_000 : 2_000);
    rig.restartAll(1);
    assertThat(rig.get("claiming")).isEqualTo(versions.lastEntry().getValue());
    assertThat(rig.stored(0, "claiming").version()).isEqualTo(versions.lastKey());
  }

  /** Commits take 0.9 s here, and a write may have to wait for the one that is under way. */
  @Test
  @KnownBug(value = "full-leader-backs-up-a-busy-id", failsAt = "the waits")
  void inASlowGroupItsWritesWaitForTwoCommitsAtMost() {
    List<DocumentClient> routers =
        IntStream.range(0, 30)
            .mapToObj(n -> rig.router("more-" + n, MemoryBudget.ofHeap()))
            .toList();
    rig.run(1);
    routers.forEach(router -> rig.await(router.write(List.of(rig.op("a", "first")))));
    IntStream.range(0, 3).forEach(each -> rig.server(each).index().lagBy(Duration.ofMillis(900)));
    var millis = new ArrayList<Long>();

    for (int n = 0; n < 300; n++) {
      DocumentClient router = routers.get(rig.world.random().nextInt(routers.size()));
      WriteOp edit = rig.op("a", "v" + n, new Condition.External(n + 100, false));
      long sentNanos = rig.world.nowNanos();
      router
          .write(List.of(edit.arrived(new WriteOp.Arrival(rig.nowNanos(router), false))))
          .thenRun(() -> millis.add((rig.world.nowNanos() - sentNanos) / Timing.MILLI));
      rig.run(0.03);
    }
    rig.run(10);

    assertThat(millis).hasSize(300);
    assertThat(millis).as("the waits, in simulated time").allMatch(each -> each < 2_000);
  }

  @ParameterizedTest
  @CsvSource({"10", "200"})
  void editsThatAreFoldedTogetherTakeVersionsInTheOrderInWhichTheyCame(int routerCount) {
    List<DocumentClient> routers =
        IntStream.range(0, routerCount)
            .mapToObj(n -> rig.router("more-" + n, MemoryBudget.ofHeap()))
            .toList();
    rig.run(1);
    routers.forEach(router -> rig.await(router.write(List.of(rig.op("claiming", "first")))));
    var cameByVersion = new TreeMap<Long, Long>();

    for (int n = 0; n < 3_000; n++) {
      DocumentClient router = routers.get(rig.world.random().nextInt(routerCount));
      long waitedNanos = rig.world.random().nextLong(60 * Timing.MILLI);
      long cameNanos = rig.world.nowNanos() - waitedNanos;
      var request = new WriteOp.Arrival(rig.nowNanos(router) - waitedNanos, true);
      router
          .write(List.of(rig.op("claiming", "v" + n).arrived(request)))
          .thenAccept(
              results -> {
                if (results.getFirst() instanceof WriteResult.Written done
                    && done.effect() != WriteResult.Effect.NOOP) {
                  cameByVersion.put(done.version(), cameNanos);
                }
              });
      rig.run(0.001);
    }
    rig.run(1);

    assertThat(cameByVersion).hasSizeGreaterThan(200);
    long latestNanos = 0;
    for (long cameNanos : cameByVersion.values()) {
      latestNanos = Math.max(latestNanos, cameNanos);
      assertThat(latestNanos - cameNanos)
          .as("by how much it came before an earlier version")
          .isLessThanOrEqualTo(Timing.WINDOW);
    }
  }

  @Test
  void aWriteThatIsOnlySlowIsAcknowledgedThoughAnotherOvertakesIt() {
    WriteOp slow = rig.op("a", "slow").arrived(new WriteOp.Arrival(rig.nowNanos(rig.router), true));
    rig.run(0.4);
    var later = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), true);
    rig.await(rig.otherRouter.write(List.of(rig.op("a", "quick").arrived(later))));

    WriteResult result = rig.write(slow);

    assertThat(rig.get("a")).isEqualTo("quick");
    assertThat(Rig.status(result)).as("the starved router's write").isEqualTo(200);
  }

  @Test
  void requestsThatWaitTogetherInOneRouterGoInTheOrderInWhichTheyCame() {
    var edits = new ArrayList<WriteOp>();
    for (int n = 0; n < 3; n++) {
      edits.add(rig.op("a", "v" + n).arrived(new WriteOp.Arrival(rig.nowNanos(rig.router), true)));
      rig.run(0.4);
    }

    var results = IntStream.of(0, 2, 1).mapToObj(n -> rig.send(edits.get(n))).toList();

    results.forEach(result -> written(rig.await(result)));
    assertThat(rig.get("a")).isEqualTo("v2");
  }

  @ParameterizedTest
  @CsvSource({
    "edit, true, edited",
    "edit, false, edited",
    "delete, true, absent",
    "delete, false, absent"
  })
  void aRequestThatReplacesAListingGivesWayWholeToALaterWrite(
      String later, boolean inOnePart, String found) {
    rig.put("a", "first");
    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    var request = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    List<WriteOp> both = List.of(delete.arrived(request), rig.op("a", "replaced").arrived(request));
    rig.run(0.1);
    WriteOp rival = later.equals("edit") ? rig.op("a", "edited") : delete;
    written(rig.write(rival.arrived(new WriteOp.Arrival(rig.nowNanos(rig.router), true))));

    if (inOnePart) {
      rig.await(rig.router.write(both));
    } else {
      both.forEach(rig::write);
    }

    assertThat(rig.get("a")).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void theLastRequestToReplaceAListingPutsItBackThoughEarlierDeletesFollowItsOwn(int deletes) {
    rig.put("a", "first");
    rig.run(1);
    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    var earlier = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    rig.run(0.05);
    var last = new WriteOp.Arrival(rig.nowNanos(rig.otherRouter), true);
    rig.run(1);
    rig.await(rig.otherRouter.write(List.of(delete.arrived(last))));
    for (int i = 0; i < deletes; i++) {
      superseded(rig.write(delete.arrived(earlier)));
    }

    superseded(rig.write(rig.op("a", "earlier").arrived(earlier)));
    rig.await(rig.otherRouter.write(List.of(rig.op("a", "last").arrived(last))));

    assertThat(rig.get("a")).isEqualTo("last");
  }

  @Test
  void butNotIfALaterDeleteFollowsItsOwn() {
    rig.put("a", "first");
    rig.run(1);
    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    var replacing = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    rig.run(0.05);
    var deleting = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    written(rig.write(delete.arrived(replacing)));
    written(rig.write(delete.arrived(deleting)));

    superseded(rig.write(rig.op("a", "back").arrived(replacing)));
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void norIfAStillLaterEditHasPassedBoth() {
    rig.put("a", "first");
    rig.run(1);
    WriteOp delete = WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
    var replacing = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    rig.run(0.05);
    var deleting = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    rig.run(0.05);
    var editing = new WriteOp.Arrival(rig.nowNanos(rig.router), true);
    written(rig.write(rig.op("a", "edited").arrived(editing)));

    superseded(rig.write(delete.arrived(replacing)));
    superseded(rig.write(delete.arrived(deleting)));
    superseded(rig.write(rig.op("a", "back").arrived(replacing)));
    assertThat(rig.get("a")).isEqualTo("edited");
  }

  @Test
  void aRequestsWritesToOneIdAreJudgedInTheirOrder() {
    written(rig.write(versioned(1)));
    List<WriteResult> results =
        rig.await(
            rig.router.write(
                List.of(
                    versioned(5), rig.op("b", "other"), versioned(3), versioned(8), versioned(7))));

    assertThat(results.stream().map(Rig::status)).containsExactly(200, 200, 409, 200, 409);
    assertThat(written(results.get(0)).version()).isEqualTo(5);
    assertThat(written(results.get(3)).seqNo()).isGreaterThan(written(results.get(0)).seqNo());
    rig.restartAll(1);
    assertThat(rig.get("a")).isEqualTo("v8");
  }

  @Test
  void onlyTheLastOfThemIsReplicated() {
    written(rig.write(versioned(0)));
    var mostEdits = new AtomicInteger();
    rig.world.filter(
        (_, _, message) -> {
          if (message instanceof PeerMessage.Append append) {
            append
                .entries()
                .forEach(
                    live -> mostEdits.accumulateAndGet(live.entry().edits().size(), Math::max));
          }
          return false;
        });

    rig.await(
        rig.router.write(List.of(versioned(1), rig.op("b", "other"), versioned(2), versioned(3))));

    assertThat(mostEdits).hasValue(2);
    assertThat(rig.get("a")).isEqualTo("v3");
  }

  private WriteOp versioned(long version) {
    return rig.op("a", "v" + version, new Condition.External(version, false));
  }
}
