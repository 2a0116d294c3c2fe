package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.Role;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.replication.AwaitCheckpoint.Reached;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.sim.SimThreads;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.store.PinnedVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What scrolls hold on the servers: that it lasts while it is needed, and no longer. */
class PinnedViewsTest {
  private static final int LISTINGS = 60;
  private static final int GROUPS = 12;
  private static final int GRACE_SECONDS = 300;
  private static final List<Integer> ALL = IntStream.range(0, LISTINGS).boxed().toList();

  private BackupScript run;
  private int edits;
  private String padding = "";

  @Test
  void aServerThatWasAwayAtTheStartCanCarryAScrollAlone() {
    play(
        () -> {
          List<ServerProcess> servers = run.cluster.servers;
          servers.getFirst().kill();
          run.pass(5);
          JsonNode first = begin("10m");
          edit();
          servers.getFirst().start();
          rest();
          for (ServerProcess other : servers.subList(1, 3)) {
            other.kill();
            other.disk = new MemoryDisk();
            other.start();
            rest();
          }

          assertThat(readOn(first)).isEqualTo(ALL);
        });
  }

  /** The others learn of the view only from a pin that has its span. */
  @Test
  void aPowerLossAsAViewOpensOnOneServerLeavesItToTheOthers() {
    play(
        () -> {
          ServerProcess alone = run.cluster.servers.getFirst();
          List<ServerProcess> others = run.cluster.servers.subList(1, 3);
          others.forEach(ServerProcess::kill);
          run.pass(5);
          JsonNode pit = openPointInTime();
          alone.cutPower();
          run.cluster.servers.forEach(ServerProcess::start);
          rest();
          edit();
          alone.kill();
          alone.disk = new MemoryDisk();
          alone.start();
          rest();

          assertThat(readWhole(pit)).isEqualTo(ALL);
        });
  }

  @Test
  void aViewLastsItsKeepAliveThoughTheFirstWordOfThatIsLost() {
    play(
        () -> {
          JsonNode pit = withUsesLost(this::openPointInTime);
          JsonNode first = withUsesLost(() -> begin("1h"));
          edit();
          run.pass(GRACE_SECONDS + 30);

          assertThat(readOn(first)).isEqualTo(ALL);
          assertThat(readWhole(pit)).isEqualTo(ALL);
        });
  }

  private JsonNode withUsesLost(Supplier<JsonNode> opening) {
    long untilNanos = run.world.nowNanos() + Duration.ofSeconds(1).toNanos();
    run.world.filter(
        (_, _, message) -> run.world.nowNanos() < untilNanos && isNamed("UseView", message));
    return opening.get();
  }

  private JsonNode openPointInTime() {
    return run.ok("POST", "/ads/_search/point_in_time?keep_alive=1h", "");
  }

  private List<Integer> readWhole(JsonNode pit) {
    String body = "{'pit': {'id': %s}, 'size': %d}".formatted(pit.get("pit_id"), LISTINGS);
    return run.ok("POST", "/_search?sort=pay", body).findValues("_id").stream()
        .map(JsonNode::asInt)
        .toList();
  }

  @Test
  void aScrollOutlivesSplitsAndEveryServerThatSawItBegin() {
    play(
        () -> {
          JsonNode first = begin("1h");
          edit();
          splitAndReplaceEveryServer();
          edit();

          assertThat(readOn(first)).isEqualTo(ALL);
        });
  }

  /** The halves have different starts, and the late server's copy is still of both. */
  @Test
  void aServerThatSplitsLateEndsNoScroll() {
    play(
        () -> {
          ServerProcess late = run.cluster.servers.getFirst();
          run.world.filter(
              (_, to, message) -> to.equals(late.address) && !isNamed("UseView", message));
          run.pass(5);
          for (int group = 0; group < GROUPS; group++) {
            int count = GROUPS + group + 1;
            var split = new Command.Split(group, run.cluster.map().group(group).epoch());
            run.operator.order(
                new Command.WantGroups(count), _ -> run.operator.order(split, _ -> {}));
            await(() -> run.cluster.map().groups().size() == count);
          }
          edit();
          JsonNode first = begin("1h");
          edit();
          // It gets the map, splits, and tells its peers of the view before it hears from them.
          run.world.filter(
              (from, to, _) -> to.equals(late.address) && from.host().startsWith("server"));
          await(() -> late.run().store().pinned.groups().size() == 2 * GROUPS);
          run.pass(5);
          run.world.filter((_, _, _) -> false);
          rest();

          assertThat(readOn(first)).isEqualTo(ALL);
        });
  }

  private static boolean isNamed(String type, Message message) {
    return message instanceof Wrapper ask && ask.content().getClass().getSimpleName().equals(type);
  }

  /** The listings are large, so that a server reads their old versions over several requests. */
  @Test
  void deletedListingsKeepTheirPositionsOnceTheirOwnersHaveGone() {
    play(
        () -> {
          padding = " ".repeat(100_000);
          edit();
          JsonNode pit = openPointInTime();
          padding = "";
          edit();
          splitAndReplaceEveryServer();
          IntStream.range(0, 25).forEach(id -> run.ok("DELETE", "/ads/_doc/" + id, ""));
          run.pass(5);

          for (int from = 5; from < LISTINGS; from += 10) {
            Answer page =
                run.send(
                    "POST",
                    "/_search?sort=pay:desc&from=" + from,
                    "{'pit': {'id': %s}}".formatted(pit.get("pit_id")));
            assertThat(page.status()).isEqualTo(from < 25 ? 409 : 200);
            assertThat(page.json().findValues("_id").stream().map(JsonNode::asInt))
                .isEqualTo(from < 25 ? List.of() : ALL.stream().skip(from).limit(10).toList());
          }
        });
  }

  private void splitAndReplaceEveryServer() {
    List<ServerInfo> founders = run.cluster.map().servers();
    IntStream.range(0, 3).forEach(_ -> run.cluster.addServer());
    run.operator.order(new Command.WantGroups(2 * GROUPS), _ -> {});
    await(() -> run.cluster.map().groups().size() >= 2 * GROUPS);
    founders.forEach(each -> run.operator.drain(run.cluster.at(each), each.id()));
    await(
        () -> founders.stream().allMatch(each -> run.cluster.map().groupsOf(each.id()).isEmpty()));
    founders.forEach(each -> run.cluster.at(each).kill());
  }

  @Test
  void anIndexThatLacksAnEditFromBeforeTheStartGivesNoPage() {
    play(
        () -> {
          SimThreads threads = run.cluster.servers.getFirst().node.threads();
          threads.stall(true);
          for (int id : ALL) {
            String listing = "{'pay': %d}".formatted(100 - id);
            run.client.send(SnapshotRun.call("PUT", "/ads/_doc/" + id, listing), _ -> {}, () -> {});
          }
          run.world.runFor(Duration.ofMillis(100));
          run.world.after(Duration.ofSeconds(4), () -> threads.stall(false));
          JsonNode first = begin("1m");
          run.pass(10);

          assertThat(readOn(first)).containsExactlyInAnyOrderElementsOf(ALL);
        });
  }

  /** A client that stops at the total would otherwise lack the last listings. */
  @Test
  void aListingThatTheFirstPageDidNotCountIsOnNoOther() {
    play(
        () -> {
          RouterProcess slow = run.cluster.routers.getFirst();
          run.world.filter(
              (_, _, message) -> {
                if (message instanceof Wrapper reply && reply.content() instanceof Reached) {
                  slow.node.pause(); // The view has its start, and no page yet.
                }
                return false;
              });
          var answers = new ArrayList<Answer>();
          String search = "/ads/_search?sort=pay&scroll=1m&q=pay:<100";
          slow.http.send(SnapshotRun.call("GET", search, ""), () -> false, answers::add);
          run.world.runFor(Duration.ofMillis(50));
          run.world.filter((_, _, _) -> false);
          for (Call write :
              List.of(
                  SnapshotRun.call("DELETE", "/ads/_doc/20", ""),
                  SnapshotRun.call("PUT", "/ads/_doc/21", "{'pay': 100}"),
                  SnapshotRun.call("PUT", "/ads/_doc/22", "{'pay': 99}"))) {
            run.cluster.routers.getLast().http.send(write, () -> false, _ -> {});
          }
          run.world.runFor(Duration.ofMillis(600));
          slow.node.resume();
          await(() -> !answers.isEmpty());
          edit();

          JsonNode first = answers.getFirst().json();
          assertThat(first.at("/hits/total/value").asInt()).isEqualTo(LISTINGS - 2);
          assertThat(readOn(first)).isEqualTo(ALL.stream().filter(id -> id / 2 != 10).toList());
        });
  }

  /** The second edit is before the seal, and the indexes have only the first at the next page. */
  @Test
  void aListingThatIsEditedTwiceAsAScrollOpensIsGivenThoughTheIndexesTrail() {
    play(
        () -> {
          var started = new AtomicBoolean();
          run.world.filter(
              (_, _, message) -> {
                if (message instanceof Wrapper reply && reply.content() instanceof Reached) {
                  started.set(true);
                }
                return started.get() && isNamed("OpenView", message); // The seal takes 3 s more.
              });
          Supplier<Answer> opening =
              run.send(0, Caller.LOCAL, "GET /ads/_search?sort=pay&scroll=1m");
          run.world.runFor(Duration.ofMillis(500));
          String renewal = "PUT /ads/_doc/45 {'pay': 45}";
          run.ok(Caller.LOCAL, renewal);
          run.world.runFor(Duration.ofMillis(2300));
          run.cluster.servers.forEach(each -> each.node.threads().stall(true));
          var _ = run.send(1, Caller.LOCAL, renewal);
          run.world.filter((_, _, _) -> false);
          JsonNode first = opening.get().json();
          assertThat(next(first).status()).isEqualTo(200);
          run.cluster.servers.forEach(each -> each.node.threads().stall(false));

          assertThat(readOn(first)).isEqualTo(ALL);
        });
  }

  @Test
  void eachPageRenewsAScrollAndAnIdleOneExpiresWithAllThatItKept() {
    play(
        () -> {
          long usedNanos = run.world.nowNanos();
          JsonNode page = begin("1m");
          edit(); // It takes many seconds, which count as idle.
          for (int pages = 0; pages < 2; pages++) {
            run.world.runFor(
                Duration.ofSeconds(50 + GRACE_SECONDS)
                    .minusNanos(run.world.nowNanos() - usedNanos));
            usedNanos = run.world.nowNanos();
            page = next(page).json();
            assertThat(page.at("/hits/hits")).hasSize(10);
          }
          run.pass(70 + GRACE_SECONDS);

          assertThat(kept()).allMatch(each -> each.groups().isEmpty() && each.bytes() == 0);
          assertThat(next(page).status()).isEqualTo(404);
        });
  }

  @Test
  void aClientMayDwellOnTheLastPage() {
    play(
        () -> {
          JsonNode page = begin("30m");
          for (int hits = 10; hits < LISTINGS; hits += 10) {
            page = next(page).json();
          }
          edit();
          run.pass(GRACE_SECONDS + 30);

          assertThat(run.ok("POST", "/_search/scroll", idOf(page)).at("/hits/hits")).isEmpty();
        });
  }

  @Test
  void aPauseOfEveryServerEndsNoScroll() {
    play(
        () -> {
          JsonNode first = begin("1m");
          edit();
          run.cluster.servers.forEach(each -> each.node.pause());
          run.pass(2 * GRACE_SECONDS);
          run.cluster.servers.forEach(each -> each.node.resume());
          rest();

          assertThat(readOn(first)).isEqualTo(ALL);
        });
  }

  @Test
  void aScrollKeepsOneVersionOfAListingAndAClearedOneNone() {
    play(
        () -> {
          padding = "x".repeat(1000);
          edit();
          edit();
          JsonNode lasting = begin("1h");
          edit();
          long once = kept().getFirst().bytes();
          edit();
          assertThat(kept().getFirst().bytes()).isEqualTo(once).isGreaterThan(1000L * LISTINGS);

          JsonNode brief = begin("1h");
          edit();
          assertThat(kept().getFirst().bytes()).isGreaterThan(once);
          run.ok("DELETE", "/_search/scroll", idOf(brief));
          run.pass(5);
          assertThat(kept()).allMatch(each -> each.bytes() == once);

          assertThat(readOn(lasting)).isEqualTo(ALL);
          run.pass(GRACE_SECONDS + 10);
          assertThat(kept()).allMatch(each -> each.groups().isEmpty());
        });
  }

  @Test
  void aDeletedIndexKeepsNothing() {
    play(
        () -> {
          begin("1h");
          edit();
          run.ok("DELETE", "/ads", "");
          run.pass(5);

          assertThat(kept()).allMatch(each -> each.groups().isEmpty());
        });
  }

  @Test
  void fullDisksEndTheScrollsThatKeepMuchAndCanStillBeReadOut() {
    play(
        () -> {
          padding = " ".repeat(30_000);
          JsonNode first = begin("1h");
          for (int scrolls = 0; scrolls < 12; scrolls++) {
            begin("1h");
            edit();
          }
          run.cluster.servers.forEach(each -> each.disk.space = Level.FULL);
          run.pass(5);

          assertThat(kept()).allMatch(each -> each.groups().isEmpty());
          assertThat(next(first).toString()).contains("404", "no room");
          assertThat(readOn(begin("1m"))).isEqualTo(ALL);
        });
  }

  @Test
  void onlySoManyScrollsAreOpenAndFinishedOnesMakeWay() {
    play(
        () -> {
          JsonNode expired = begin("1s");
          run.pass(GRACE_SECONDS + 10);
          JsonNode first = begin("1h");
          IntStream.range(1, 2000)
              .forEach(
                  _ -> {
                    run.client.send(
                        SnapshotRun.call("GET", "/ads/_search?scroll=1h", ""), _ -> {}, () -> {});
                    run.world.runUntil(run.client::idle, SeededRun.RECOVERY_LIMIT);
                  });
          assertThat(run.send("GET", "/ads/_search?scroll=1h", "").toString())
              .contains("429", "at most 2000 scrolls");
          run.ok(reader("other"), "GET /ads/_search?scroll=1h");
          run.ok(reader("other"), "DELETE /_search/scroll/_all");
          assertThat(next(expired).status()).isEqualTo(429);

          assertThat(readOn(first)).isEqualTo(ALL);
          assertThat(run.send("GET", "/ads/_search?scroll=1h", "").status()).isEqualTo(200);
        });
  }

  @Test
  void onlyItsUserOrAnAdminEndsAScrollOrAPointInTime() {
    play(
        () -> {
          Caller owner = reader("owner");
          Caller other = reader("other");
          JsonNode first = run.ok(owner, "GET /ads/_search?scroll=1h&sort=pay");
          JsonNode others = run.ok(other, "GET /ads/_search?scroll=1h");
          JsonNode pit =
              run.ok(owner, "POST /ads/_search/point_in_time?keep_alive=1h").get("pit_id");
          String inPit = "POST /_search {'pit': {'id': %s}}".formatted(pit);
          edit();

          run.ok(other, "DELETE /_search/scroll " + idOf(first));
          assertThat(run.ok(other, "DELETE /_search/scroll/_all").path("num_freed").asInt())
              .isOne();
          run.ok(other, "DELETE /_search/point_in_time/_all");
          assertThat(
                  run.ok(other, "DELETE /_search/point_in_time {'pit_id': %s}".formatted(pit))
                      .at("/pits/0/successful")
                      .asBoolean())
              .isFalse();
          run.ok(other, "POST /_search/scroll?scroll=1ms " + idOf(first));
          run.pass(GRACE_SECONDS + 10);

          assertThat(next(others).status()).isEqualTo(404);
          run.ok(owner, inPit);
          run.ok(owner, "POST /_search/scroll " + idOf(first));
          run.ok(owner, "DELETE /_search/point_in_time/_all");
          assertThat(run.send(0, owner, inPit).get().status()).isEqualTo(404);
          run.ok(Caller.LOCAL, "DELETE /_search/scroll/_all");
          assertThat(next(first).status()).isEqualTo(404);
        });
  }

  @Test
  void anotherUsersFinishedScrollsDoNotCutAScrollsGraceShort() {
    play(
        () -> {
          JsonNode first = run.ok(reader("owner"), "GET /ads/_search?scroll=1s&sort=pay");
          edit();
          for (int hundreds = 0; hundreds < 31; hundreds++) {
            IntStream.range(0, 100)
                .mapToObj(_ -> run.send(0, reader("other"), "GET /ads/_search?scroll=1m&q=_id:0"))
                .toList()
                .forEach(reply -> assertThat(reply.get().status()).isEqualTo(200));
          }

          assertThat(next(first).status()).isEqualTo(200);
        });
  }

  private static Caller reader(String name) {
    return new Caller(name, Role.READ, null);
  }

  @Test
  void aScrollEndsOnceAnOperatorAcceptsDisksFromBeforeItsStart() {
    play(
        () -> {
          List<ServerProcess> servers = run.cluster.servers;
          List<MemoryDisk> old = servers.stream().map(each -> each.disk.backup()).toList();
          edit();
          JsonNode first = begin("1h");
          run.pass(5);
          servers.forEach(ServerProcess::kill);
          IntStream.range(0, old.size()).forEach(i -> servers.get(i).disk = old.get(i));
          servers.forEach(ServerProcess::start);
          run.pass(20);
          run.ok("POST", "/_evenkeel/accept_rollback", "");
          rest();

          assertThat(next(first).toString()).contains("status=404", "lost writes");
          assertThat(readOn(begin("1m"))).containsExactlyInAnyOrderElementsOf(ALL);
        });
  }

  private void play(Runnable events) {
    run =
        new BackupScript(
            _ -> new SimCluster.Shape(1, 3, 1, GROUPS, 3, 2),
            _ -> {
              await(() -> run.cluster.map().featureLevel() >= PinnedView.LEVEL);
              edit();
              events.run();
            });
    run.run();
  }

  private void await(BooleanSupplier condition) {
    run.cluster.await(condition, SeededRun.RECOVERY_LIMIT, () -> "" + run.cluster.unrest());
  }

  private void rest() {
    run.cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
    run.pass(5);
  }

  private List<PinnedVersions> kept() {
    return run.cluster.servers.stream().map(each -> each.run().store().pinned).toList();
  }

  /** Writes every listing, and turns their order around. */
  private void edit() {
    int sign = edits++ % 2 == 0 ? 1 : -1;
    for (int id : ALL) {
      String listing = "{'pay': %d, 'text': '%s'}".formatted(sign * id, padding);
      assertThat(run.send("PUT", "/ads/_doc/" + id, listing).status()).isIn(200, 201);
    }
  }

  /** In order of id, as numbers. */
  private JsonNode begin(String keepAlive) {
    String order = edits % 2 == 1 ? "asc" : "desc";
    return run.ok(
        "GET", "/ads/_search?_source=false&sort=pay:%s&scroll=%s".formatted(order, keepAlive), "");
  }

  private static String idOf(JsonNode page) {
    return "{'scroll_id': %s}".formatted(page.get("_scroll_id"));
  }

  private Answer next(JsonNode page) {
    return run.send("POST", "/_search/scroll", idOf(page));
  }

  private List<Integer> readOn(JsonNode first) {
    var ids = new ArrayList<Integer>();
    for (JsonNode page = first;
        !page.at("/hits/hits").isEmpty();
        page = run.ok("POST", "/_search/scroll", idOf(page))) {
      page.at("/hits/hits").forEach(hit -> ids.add(hit.path("_id").asInt()));
    }
    return ids;
  }
}
