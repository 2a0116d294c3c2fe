package io.evenkeel.tools.verify.faults;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.verify.clients.ClientThreads;
import io.evenkeel.tools.verify.clients.Observer;
import io.evenkeel.tools.verify.clients.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** What a fault acts on, and the steps that faults share. */
public final class Stage {
  private static final int ZONES = 3;

  final LocalCluster cluster;
  final Session session;
  final ClientThreads workload;
  final Random random;
  final Switchboard network;
  private final List<String> victims = new ArrayList<>();

  public Stage(
      LocalCluster cluster,
      Switchboard network,
      Session session,
      ClientThreads workload,
      long seed) {
    this.cluster = cluster;
    this.network = network;
    this.session = session;
    this.workload = workload;
    this.random = new Random(seed);
  }

  /** The nodes whose names start so. */
  List<NodeFolder> all(String role) {
    return cluster.nodes().stream().filter(node -> node.name().startsWith(role)).toList();
  }

  List<NodeFolder> allBut(List<NodeFolder> spared, String role) {
    return all(role).stream().filter(node -> !spared.contains(node)).toList();
  }

  List<NodeFolder> pick(int count, String role) {
    var nodes = new ArrayList<>(all(role));
    Collections.shuffle(nodes, random);
    return noted(nodes.subList(0, count));
  }

  NodeFolder pick(String role) {
    return pick(1, role).getFirst();
  }

  /** The servers and the coordinator of a zone, counted round the three. */
  List<NodeFolder> zone(int zone) {
    var nodes = new ArrayList<>(List.of(cluster.node("coordinator-" + zone % ZONES)));
    IntStream.iterate(zone % ZONES, i -> i < cluster.layout().servers(), i -> i + ZONES)
        .forEach(i -> nodes.add(cluster.node("server-" + i)));
    return noted(nodes);
  }

  /** Two servers in different zones, since only those share groups. */
  List<NodeFolder> pickNeighbours() {
    int servers = cluster.layout().servers();
    int first = random.nextInt(servers);
    int second =
        random.ints(0, servers).filter(i -> i % ZONES != first % ZONES).findFirst().orElseThrow();
    return noted(List.of(cluster.node("server-" + first), cluster.node("server-" + second)));
  }

  List<NodeFolder> anyZone() {
    return zone(random.nextInt(ZONES));
  }

  /** Who has been picked since this was last called. */
  String takeVictims() {
    String names = String.join(" ", victims);
    victims.clear();
    return names;
  }

  /** For every later start of the node. */
  public static void addJvmOption(NodeFolder node, String option) throws IOException {
    Files.createDirectories(node.dir());
    Files.writeString(node.jvmOptions(), option + "\n", CREATE, APPEND);
  }

  static void kill(List<NodeFolder> nodes) {
    nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(NodeFolder::kill);
  }

  void crash(List<NodeFolder> nodes) {
    kill(nodes);
    linger();
    cluster.startAll();
  }

  static void freeze(List<NodeFolder> nodes, Runnable meanwhile) {
    nodes.forEach(NodeFolder::pause);
    try {
      meanwhile.run();
    } finally {
      nodes.forEach(NodeFolder::resume);
    }
  }

  /** Holds back all traffic between some nodes and the rest. */
  void isolate(List<NodeFolder> island, Runnable meanwhile) {
    List<NodeFolder> rest = allBut(island, "");
    network.cut(island, rest, () -> network.cut(rest, island, meanwhile));
  }

  /** Waits from 0.2 to 20 s, evenly on a log scale, so as to fall on both sides of each timeout. */
  void linger() {
    sleep(Math.round(200 * Math.pow(100, random.nextDouble())));
  }

  static void sleep(long millis) {
    Wait.sleep(Duration.ofMillis(millis));
  }

  void awaitGreen() {
    cluster.awaitRecovery(Observer.RECOVERY_LIMIT);
  }

  private List<NodeFolder> noted(List<NodeFolder> nodes) {
    nodes.forEach(node -> victims.add(node.name()));
    return nodes;
  }
}
