package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How counts of rare terms that take several messages reach keepers, mirrors and routers. */
class RareCountsTravelTest {
  private static final int WORDS = 300_000;

  /** Five servers have every word once, and the fifth has some in a second listing. */
  private static final List<LiveSegment> ONCE = listings(WORDS);

  private static final List<LiveSegment> SOME_TWICE = listings(WORDS + 1_000);

  @TempDir Path folder;

  private final SimWorld world = new SimWorld(1);
  private LocalCoordinator maps;
  private SimNode[] nodes;
  private boolean rebuilding;
  private int routers;

  @Test
  void routersGetThemThroughMirrors() {
    start(70);
    world.filter((from, to, _) -> from.host().startsWith("router") && to.equals(nodes[0].self()));

    assertExact(newRouter().newest());
  }

  @Test
  void theyOutliveTheRoot() {
    start(5);
    int version = newRouter().newest().version();
    nodes[0].crash(false);
    maps.apply(new Command.MarkServer(maps.current().server(0).replica(), false));

    StatisticsClient router = newRouter();
    var kept = router.pinned(version);
    world.runFor(Duration.ofSeconds(5));

    assertExact(kept.resultNow().orElseThrow());
    assertExact(router.newest());
  }

  @Test
  void theyOutliveARestartOfAllServers() {
    start(5);
    int version = newRouter().newest().version();
    restartAllWithListingsUnread();

    Statistics after = newRouter().newest();

    assertThat(after.version()).isEqualTo(version);
    assertExact(after);
  }

  @Test
  void aVersionWhoseNotedRareCountsAreDamagedIsNotUsed() throws IOException {
    start(5);
    Path file = indexFolder(0).resolve(edition().folderName(), "statistics");
    byte[] noted = Files.readAllBytes(file);
    noted[noted.length - 100] ^= 1;
    Files.write(file, noted);
    restartAllWithListingsUnread();

    assertThat(newRouter().newest().docCount("title")).isZero();
  }

  private static void assertExact(Statistics statistics) {
    assertThat(statistics.terms("title")).hasSize(1_000);
    assertThat(IntStream.range(0, WORDS))
        .allMatch(n -> statistics.docFreq("title", "w" + n) == (n < 1_000 ? 6 : 5));
    assertThat(statistics.docFreq("title", "unseen")).isOne();
  }

  private static List<LiveSegment> listings(int words) {
    return SmallIndex.folded(
        SmallIndex.ofTitles(
            IntStream.range(0, words / 1_000)
                .mapToObj(
                    listing ->
                        IntStream.range(1_000 * listing, 1_000 * (listing + 1))
                            .mapToObj(n -> "w" + n % WORDS)
                            .collect(joining(" ")))
                .toArray(String[]::new)));
  }

  private void start(int servers) {
    maps = new LocalCoordinator(FirstAssignment.example(servers, servers, 3, 1), world::nowNanos);
    maps.apply(maps.current().raising(FeatureLevel.NEWEST));
    maps.apply(new Command.CreateIndex("jobs", Schema.define("{}".getBytes(UTF_8)), 0, 1));
    nodes = new SimNode[servers];
    IntStream.range(0, servers).forEach(this::boot);
    world.runFor(Duration.ofSeconds(10));
  }

  private void restartAllWithListingsUnread() {
    rebuilding = true;
    IntStream.range(0, nodes.length).forEach(this::boot);
  }

  private void boot(int server) {
    SimNode node = world.boot(maps.current().server(server).address());
    nodes[server] = node;
    node.level().raise(FeatureLevel.NEWEST);
    var index =
        new Publisher.ServingIndex() {
          @Override
          public <T> T read(
              Edition edition, Counters counters, Function<ServedListings, T> reading) {
            List<LiveSegment> counted =
                MockShares.countedBy(server, counters)
                    .filter(owner -> !rebuilding && owner <= 4)
                    .mapToObj(owner -> owner == 4 ? SOME_TWICE : ONCE)
                    .flatMap(List::stream)
                    .toList();
            return reading.apply(new ServedListings(counted, 0));
          }
        };
    var tree = new Tree(node.self(), maps, node.calls());
    Publisher.start(
        node, node.calls(), tree, maps, index, _ -> !rebuilding, node, indexFolder(server));
  }

  private Path indexFolder(int server) {
    Path own = folder.resolve("server-" + server);
    own.resolve(edition().folderName()).toFile().mkdirs();
    return own;
  }

  private Edition edition() {
    return Edition.searched(maps.current().indexes().getFirst());
  }

  private StatisticsClient newRouter() {
    world.runFor(Duration.ofSeconds(10));
    SimNode node = world.boot(new Address("router-" + routers++, 1));
    var client =
        new StatisticsClient(
            edition(), node, node.calls(), maps, new Keepers(maps), List::of, node);
    world.runFor(Duration.ofSeconds(5));
    return client;
  }
}
