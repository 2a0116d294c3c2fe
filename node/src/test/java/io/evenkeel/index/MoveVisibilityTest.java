package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.store.Listing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MoveVisibilityTest {
  private static final int IDS = 120;
  private static final byte[] SOURCE = "{\"title\":\"nurse\"}".getBytes(UTF_8);
  private static final Plan ALL = Plan.of(Node.ALL, 2 * IDS);
  private static final List<Share> EVERYTHING = IndexedServer.sharesOf(IndexedServer.SERVERS);

  @TempDir Path folder;
  private IndexedServer server;

  /** Each id's owner from each generation on, which is more than the store remembers. */
  private final Map<String, TreeMap<Long, Integer>> owners = new HashMap<>();

  @BeforeEach
  void fill() {
    server = new IndexedServer(folder, Sample.MAPPINGS).start();
    for (int i = 0; i < IDS; i++) {
      server.write("id" + i, SOURCE, i % 3);
      owners.put("id" + i, new TreeMap<>(Map.of(0L, i % 3)));
    }
    server.refresh();
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void statisticsCountAMovedListingWhereTheMapHasIt() {
    ClusterMap before = server.current();
    server.move(IndexedServer.groupOf("id0"), Map.of("id0", 1));
    server.refresh();
    server.publishNextGeneration(IndexedServer.groupOf("id0"));

    assertThat(counted(before)).isEqualTo(IDS / 3);
    assertThat(counted(server.current())).isEqualTo(IDS / 3 - 1);
  }

  @Test
  void statisticsCountNothingOfGroupsThatTheServerHasLeft() {
    ClusterMap map = server.current();
    List<Integer> others = List.of(1, 2);
    List<Replica> inSync = List.of(new Replica(1, 1), new Replica(2, 1));
    List<Group> without =
        map.groups().stream()
            .map(group -> new Group(group.id(), 2, 1, others, inSync, others, 2, others, 0))
            .toList();

    assertThat(
            counted(
                new ClusterMap(
                    map.version() + 1, map.servers(), without, map.indexes(), List.of())))
        .isZero();
  }

  private long counted(ClusterMap asOf) {
    return server
        .indexes()
        .readServed(
            Edition.searched(server.info()),
            new Counters(asOf, List.of()),
            served -> {
              assertThat(ServedListings.countOf(served.segments())).isEqualTo(served.count());
              return served.count();
            });
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void everyAcceptedVersionShowsEachListingOnceWithItsOwnerThen(long seed) {
    var random = new Random(seed);
    List<ClusterMap> versions = new ArrayList<>(List.of(server.current()));
    for (int round = 0; round < 40; round++) {
      int group = random.nextInt(IndexedServer.GROUPS);
      moveSome(group, random);
      editAndDelete(random);
      disturb(random);
      server.refresh();
      assertThat(check(server.current())).as("refused before publication").isEmpty();
      server.publishNextGeneration(group);
      versions.add(server.current());
      editAndDelete(random);
      server.refresh();
      assertThat(check(server.current())).as("refused after publication").isEmpty();
      versions.subList(Math.max(0, versions.size() - 8), versions.size()).forEach(this::check);
    }
  }

  @Test
  void noViewIsTornBetweenTheTwoIndexes() {
    var done = new AtomicBoolean();
    var searches =
        CompletableFuture.supplyAsync(
            () -> {
              int complete = 0;
              while (!done.get() || complete == 0) {
                try (View view = server.index().open(server.current(), EVERYTHING)) {
                  if (view.refused().isEmpty()) {
                    assertThat(IndexedServer.search(view, ALL).hits().stream().map(Hit::id))
                        .hasSize(IDS)
                        .doesNotHaveDuplicates();
                    complete++;
                  }
                }
              }
              return complete;
            },
            task -> Thread.ofPlatform().daemon().start(task));
    var random = new Random(1);
    for (int round = 0; round < 60; round++) {
      moveSome(round % IndexedServer.GROUPS, random);
      server.write("id" + random.nextInt(IDS), SOURCE, 0);
      server.refresh();
      server.publishNextGeneration(round % IndexedServer.GROUPS);
    }
    done.set(true);

    assertThat(searches.join()).isPositive();
  }

  @Test
  void aMovedListingLeavesTheServedShelfAtOnceAndOlderVersionsStillSeeIt() {
    int group = IndexedServer.groupOf("id0");
    ClusterMap before = server.current();
    server.move(group, Map.of("id0", 1));
    owners.get("id0").put(1L, 1);
    server.refresh();
    assertThat(server.index().readServed(ServedListings::count)).isEqualTo(IDS / 3 - 1);
    server.close();
    server.start().refresh();
    server.publishNextGeneration(group);
    assertThat(check(before)).isEmpty();
    assertThat(check(server.current())).isEmpty();
  }

  @Test
  void movedListingsKeepTheirOwnersThroughFolds() {
    var segments = new IntSummaryStatistics();
    var random = new Random(2);
    for (int round = 0; round < 40; round++) {
      int group = round % IndexedServer.GROUPS;
      moveSome(group, random);
      Sample.some(200, () -> "id" + random.nextInt(IDS)).forEach(id -> server.write(id, SOURCE, 0));
      server.fold();
      server.publishNextGeneration(group);
      assertThat(check(server.current())).isEmpty();
      segments.accept(server.index().readServed(served -> served.segments().size()));
    }

    // A base whose listings have all been edited again is dropped, which leaves only the delta.
    assertThat(segments.getMax()).isBetween(2, 4);
  }

  @Test
  void aCopyFromBeforeAMoveTakesItBack() {
    int group = IndexedServer.groupOf("id1");
    List<Listing> before =
        server.live().stream().filter(each -> IndexedServer.groupOf(each.id()) == group).toList();
    server.move(group, Map.of("id1", 2));
    server.refresh();

    server.replaceGroup(group, before, 1_000);
    server.refresh();
    server.publishNextGeneration(group);

    assertThat(check(server.current())).isEmpty();
  }

  private void moveSome(int group, Random random) {
    Map<String, Integer> targets = new TreeMap<>();
    for (int i = 0; i < IDS; i++) {
      String id = "id" + i;
      if (IndexedServer.groupOf(id) == group && random.nextInt(8) == 0) {
        int target = (server.listing(id).owner().server() + 1 + random.nextInt(2)) % 3;
        targets.put(id, target);
        owners.get(id).put(server.current().group(group).generation() + 1, target);
      }
    }
    server.move(group, targets);
  }

  private void editAndDelete(Random random) {
    for (int i = 0; i < 15; i++) {
      server.write("id" + random.nextInt(IDS), random.nextInt(4) == 0 ? null : SOURCE, 0);
    }
  }

  private void disturb(Random random) {
    switch (random.nextInt(8)) {
      case 0 -> {
        server.close();
        editAndDelete(random);
        server.start();
      }
      case 1 -> server.index().reset(random.nextInt(IndexedServer.GROUPS));
      case 2, 3 -> server.skip(Duration.ofSeconds(7));
      default -> {}
    }
  }

  /** Checks every share that is answered at that version, and returns the groups that are not. */
  private List<Integer> check(ClusterMap asOf) {
    try (View view = server.index().open(asOf, EVERYTHING)) {
      List<List<?>> expected = new ArrayList<>();
      for (Listing listing : server.live()) {
        int group = IndexedServer.groupOf(listing.id());
        if (!view.refused().contains(group)) {
          var owner = owners.get(listing.id()).floorEntry(asOf.group(group).generation());
          expected.add(List.of(listing.id(), listing.seqNo(), owner.getValue()));
        }
      }
      assertThat(IndexedServer.search(view, ALL).hits())
          .<List<?>>extracting(hit -> List.of(hit.id(), hit.seqNo(), hit.server()))
          .containsExactlyInAnyOrderElementsOf(expected);
      return view.refused();
    }
  }
}
