package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.runtime.Address;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeLaunch;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What a level cluster does besides its clients' requests. */
class BackgroundWorkIT {
  private static final int SERVERS = 4;
  private static final int LISTINGS = 40_000;
  private static final int WRITES = 3_000;

  /**
   * The threads that a search, a write or a promise waits for, by the starts of their names. Work
   * that can wait and shares one of these is paced by {@code Headroom}. Any other thread must give
   * way.
   */
  private static final List<String> AWAITED =
      List.of(
          ("bank,http-,indexer,liveness,move-plans,network,parallel,reads,redefiner,render,replication,"
                  + "rocksdb:high,rocksdb:low,roll-call,search,statistics,store-0,store-1,store-failures,"
                  + "views,vitals,word-analysis,word-counts,fold-urgent,page-in,join,leftovers,rehearsal")
              .split(",", -1));

  /** Those of the JVM and of libraries, and timers that do next to nothing. */
  private static final List<String> INCIDENTAL =
      List.of(
          ("C1 ,C2 ,Cleaner,Common-Cleaner,Finalizer,ForkJoinPool,G1 ,GC ,Monitor,Native Heap,"
                  + "Notification,Reference,Service,Signal,VM ,VirtualThread,java,process reaper,"
                  + "prometheus,heap-trim,unmap,pages,pool-,globalEventExec")
              .split(",", -1));

  @TempDir private static Path dir;
  private static PortBlock ports;
  private static LocalCluster cluster;

  @BeforeAll
  static void load() throws IOException {
    ports = PortBlock.claim();
    var layout = new NodeLayout(SERVERS, 1, ports.port());
    cluster = LocalCluster.create(dir, layout, Placement.TWO_CHOICE, false, Lifetime.BRIEF);
    start();
    bench("--load-only");
    // Or leaders would remember most listings' words, and need to read none.
    cluster.down();
    start();
  }

  private static void start() {
    NodeLaunch.startAll(
        IntStream.range(0, SERVERS).mapToObj(BackgroundWorkIT::withMetrics).toList(),
        cluster.settings(),
        Lifetime.BRIEF);
    cluster.up();
  }

  private static NodeLaunch withMetrics(int server) {
    var address = new Address("127.0.0.1", cluster.layout().serverPort(server));
    return NodeLaunch.server(
            cluster.node("server-" + server),
            address,
            "machine-" + server,
            "zone-" + server % 3,
            SERVERS)
        .with(List.of("--bind=127.0.0.1"))
        .withMetricsPort(metricsPort(server));
  }

  private static int metricsPort(int server) {
    return cluster.layout().serverPort(SERVERS + server);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    ports.close();
  }

  @Test
  void steadyWritesMoveNextToNothingAndReadNoMoreThanAFewListingsForEach() {
    long readBefore = read();
    long movedBefore = moved();

    bench("--skip-load --warm-up 0 --seconds 30 --rate 20 --writes-per-second " + WRITES / 30);

    assertThat(moved() - movedBefore).isLessThan(WRITES / 30);
    assertThat(read() - readBefore).isLessThan(LISTINGS / 50);
  }

  @Test
  void everyThreadThatNobodyWaitsForGivesWay() throws IOException {
    Path process = Path.of("/proc/" + cluster.node("server-0").process().orElseThrow().pid());
    int usual = niceness(process);
    Set<String> atFullPriority = new TreeSet<>();
    Set<String> givingWay = new TreeSet<>();
    try (var threads = Files.newDirectoryStream(process.resolve("task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          (niceness(thread) > usual ? givingWay : atFullPriority).add(name);
        } catch (NoSuchFileException ended) {
          // It has no priority any more.
        }
      }
    }

    assertThat(givingWay).contains("store-janitor");
    assertThat(atFullPriority)
        .allMatch(
            name ->
                Stream.of(AWAITED, INCIDENTAL).flatMap(List::stream).anyMatch(name::startsWith));
  }

  private static int niceness(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }

  private static long read() {
    return IntStream.range(0, SERVERS)
        .mapToLong(server -> metric(metricsPort(server), "evenkeel_listings_read_to_move_total"))
        .sum();
  }

  private static long moved() {
    try (var client = new ClusterClient(cluster.endpoint())) {
      return client
          .send(Request.get("/_evenkeel/balance"))
          .orThrow()
          .json()
          .required("moved")
          .asLong();
    }
  }

  /** A counter is listed once its class has been used. */
  private static long metric(int port, String name) {
    try (var client =
        new ClusterClient(Endpoint.of(List.of(URI.create("http://127.0.0.1:" + port))))) {
      return client
          .send(Request.get("/metrics"))
          .orThrow()
          .text()
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
          .sum();
    }
  }

  private static void bench(String options) {
    String all =
        "%s --listings %d --words 100 --rehearse 0 --sample 5 --url %s"
            .formatted(options, LISTINGS, cluster.endpoint().urls().getFirst());
    assertThat(new CommandLine(new BenchCommand()).execute(all.split(" "))).isZero();
  }
}
