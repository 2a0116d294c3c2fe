package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Listing;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Simulated servers and two routers around the real map rules, for one scenario at a time. */
final class Rig {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final SimWorld world;
  final LocalCoordinator coordinator;
  final DocumentClient router;
  final DocumentClient otherRouter;
  final Map<Integer, MemoryDisk> disks = new TreeMap<>();
  private final Map<Integer, SimServer> servers = new TreeMap<>();
  private final Set<Address> withoutCoordinators = new HashSet<>();
  private final Map<Integer, SimMaps> serverMaps = new TreeMap<>();
  private final Map<DocumentClient, SimNode> routerNodes = new HashMap<>();
  private final int level;
  private long boots = 1;

  /** Three servers that all hold one group, which makes every id's members plain. */
  Rig() {
    this(3, 1, 1);
  }

  /** As {@link #Rig()}, but it stays at the feature level at which edits are not timed. */
  static Rig untimed() {
    return new Rig(3, 1, 1, TimedEdits.LEVEL - 1);
  }

  Rig(int serverCount, int groups, long seed) {
    this(serverCount, groups, seed, FeatureLevel.NEWEST);
  }

  private Rig(int serverCount, int groups, long seed, int level) {
    this.level = level;
    world = new SimWorld(seed);
    coordinator =
        new LocalCoordinator(
            FirstAssignment.example(serverCount, groups, 3, seed), world::nowNanos);
    for (int server = 0; server < serverCount; server++) {
      boot(server);
    }
    router = router("router-0", MemoryBudget.ofHeap());
    otherRouter = router("router-1", MemoryBudget.ofHeap());
    createIndex();
    settle();
  }

  DocumentClient router(String name, MemoryBudget memory) {
    SimNode node = world.boot(new Address(name, 1));
    node.level().raise(level); // A message that takes a detour is encoded.
    var client =
        new RemoteDocuments(
            RemoteDocuments.Loops.of(node), node.network(), node.calls(), maps(node), memory);
    routerNodes.put(client, node);
    return client;
  }

  long nowNanos(DocumentClient router) {
    return node(router).nowNanos();
  }

  SimNode node(DocumentClient router) {
    return requireNonNull(routerNodes.get(router));
  }

  private SimMaps maps(SimNode node) {
    return new SimMaps(node, coordinator, () -> !withoutCoordinators.contains(node.self()));
  }

  private void boot(int server) {
    SimNode node = world.boot(address(server));
    SimMaps maps = maps(node);
    serverMaps.put(server, maps);
    MemoryDisk disk = disks.computeIfAbsent(server, _ -> new MemoryDisk());
    var bypass = new Bypass(List.of(), node.calls());
    servers.put(
        server, SimServer.start(node, map().server(server).replica(), disk, maps, maps, bypass));
  }

  void createIndex() {
    coordinator.apply(new Command.CreateIndex("jobs", "{}", 0, world.random().nextLong()));
    run(0.1);
  }

  /** Starts a new run of a server, on whatever disk {@link #disks} has for it; or a new server. */
  void start(int server) {
    startAs(server, FirstAssignment.exampleServer(server).name());
  }

  void startAs(int server, String name) {
    Command.RegisterServer first = FirstAssignment.exampleServer(server);
    coordinator.apply(
        new Command.RegisterServer(name, first.address(), first.machine(), first.zone(), ++boots));
    boot(server);
  }

  void kill(int server) {
    server(server).node().crash(false);
  }

  void losePower(int server) {
    server(server).node().crash(true);
    disk(server).losePower(world.random());
  }

  /** Cuts every server's power for that long. */
  void restartAll(double seconds) {
    List<Integer> all = List.copyOf(servers.keySet());
    all.forEach(this::losePower);
    run(seconds);
    all.forEach(this::start);
    settle();
  }

  void cutFromCoordinators(int server) {
    withoutCoordinators.add(address(server));
  }

  void freezeMap(int server) {
    maps(server).freeze();
  }

  void cutBothWays(int one, int other) {
    world.cut(address(one), address(other));
    world.cut(address(other), address(one));
  }

  void heal() {
    world.heal();
    world.filter((_, _, _) -> false);
    withoutCoordinators.clear();
  }

  /** Loses the messages of one kind that are on their way to a server. */
  void drop(Class<?> kind, int to) {
    world.filter((_, address, message) -> kind.isInstance(message) && address.equals(address(to)));
  }

  static boolean carries(Object message, Class<?> request) {
    return message.toString().contains(request.getSimpleName() + "[");
  }

  /** Loses the leader's messages to those servers once they name a step for a later edit. */
  void loseStepsTo(Integer... servers) {
    List<Address> deaf = Stream.of(servers).map(this::address).toList();
    long logged = entries();
    world.filter(
        (_, to, message) ->
            message instanceof PeerMessage.Append append
                && deaf.contains(to)
                && append.announcement() != null
                && (append.announcement().due() > logged
                    || !append.announcement().steps().isEmpty()));
  }

  /** Has both followers meet doubt until they ask for the longest notice. */
  void lengthenNotice() {
    put("notice", "first");
    run(0.1);
    List<Integer> followers = List.of(follower(0), follower(1));
    for (int round = 0; round < 9; round++) {
      followers.forEach(each -> server(each).index().stall(false));
      var edit = send(op("notice", "text " + round));
      run(0.01);
      SimNode leader = server(leader()).node();
      leader.pause();
      run(0.26);
      var searches = followers.stream().map(each -> search(each, "notice")).toList();
      followers.forEach(each -> server(each).node().pause());
      run(0.01);
      followers.forEach(each -> server(each).node().resume());
      searches.forEach(this::await);
      leader.resume();
      followers.forEach(each -> server(each).index().resume());
      written(await(edit));
    }
    put("notice", "last");
  }

  ClusterMap map() {
    return coordinator.current();
  }

  Group group() {
    return map().group(0);
  }

  int leader() {
    return group().leader();
  }

  /** The first or second member of group 0 that does not lead it. */
  int follower(int which) {
    return group().members().stream().filter(each -> each != leader()).toList().get(which);
  }

  SimServer server(int server) {
    return requireNonNull(servers.get(server));
  }

  SimMaps maps(int server) {
    return requireNonNull(serverMaps.get(server));
  }

  MemoryDisk disk(int server) {
    return requireNonNull(disks.get(server));
  }

  Address address(int server) {
    return map().server(server).address();
  }

  long indexId() {
    return map().indexes().getFirst().id();
  }

  boolean canAnswer(int server, int group) {
    return server(server).replication().canAnswer(group, indexId(), map().version());
  }

  /** What a server's side of a search of the id's share finds: its text, "absent" or "refused". */
  CompletableFuture<String> search(int server, String id, ClusterMap asOf) {
    Group group = asOf.groupOf(Hashes.of(id));
    int owner = requireNonNull(stored(server, id)).owner().at(group.generation());
    ShareGuard guard = server(server).replication();
    ShareGuard.Pass pass = guard.pass(indexId(), asOf);
    return pass.confirm(group.id(), owner)
        .thenCompose(
            confirmed -> {
              if (!confirmed || !guard.canAnswer(group.id(), indexId(), asOf.version())) {
                return CompletableFuture.completedFuture("refused");
              }
              SimIndex.View view =
                  server(server).index().open(group.id(), indexId(), asOf.ranges(), pass);
              String found =
                  view.listings().stream()
                      .filter(listing -> listing.id().equals(id))
                      .map(listing -> text(new ReadResult.Found(listing)))
                      .findAny()
                      .orElse("absent");
              return pass.clear(group.id(), owner, view.shown())
                  .thenCompose(
                      cleared ->
                          cleared
                              ? kept(pass).thenApply(_ -> found)
                              : CompletableFuture.completedFuture("refused"));
            });
  }

  /** The asker keeps an early answer, so a pause of the server does not hold it up. */
  private CompletableFuture<Void> kept(ShareGuard.Pass pass) {
    long nanos = Timing.promise(pass.earlyNanos());
    var over = new CompletableFuture<Void>();
    if (nanos > 0) {
      world.after(Duration.ofNanos(nanos), () -> over.complete(null));
    } else {
      over.complete(null);
    }
    return over;
  }

  CompletableFuture<String> search(int server, String id) {
    return search(server, id, maps(server).current());
  }

  /** Writes listings with that text until the server owns one, and returns its id. */
  String putAt(int owner, String text) {
    for (int n = 0; ; n++) {
      String id = "at" + owner + "-" + n;
      put(id, text);
      if (requireNonNull(stored(owner, id)).owner().server() == owner) {
        run(0.1);
        return id;
      }
    }
  }

  WriteOp op(String id, String text, Condition condition) {
    return op(id, text, condition, 1);
  }

  WriteOp op(String id, String text, Condition condition, int mappingVersion) {
    return new WriteOp(
        WriteOp.Kind.INDEX,
        indexId(),
        mappingVersion,
        id,
        text.getBytes(UTF_8),
        new long[0],
        new byte[0],
        condition,
        false,
        null);
  }

  WriteOp op(String id, String text) {
    return op(id, text, Condition.NONE);
  }

  CompletableFuture<WriteResult> send(WriteOp op) {
    return router.write(List.of(op)).thenApply(List::getFirst);
  }

  WriteResult write(WriteOp op) {
    return await(send(op));
  }

  /** Writes, and requires an acknowledgement. */
  WriteResult.Written put(String id, String text) {
    return written(write(op(id, text)));
  }

  WriteResult.Written delete(String id, Condition condition) {
    return written(write(WriteOp.delete(indexId(), 1, id, condition)));
  }

  /** Writes that many listings in one bulk, and returns their ids. */
  List<String> load(String prefix, int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    await(router.write(ids.stream().map(id -> op(id, id.repeat(20))).toList()))
        .forEach(Rig::written);
    return ids;
  }

  /** Requires the reply of a write that was stored. */
  static WriteResult.Written written(WriteResult result) {
    assertThat(result).isInstanceOf(WriteResult.Written.class);
    assertThat(((WriteResult.Written) result).effect()).isNotEqualTo(WriteResult.Effect.NOOP);
    return (WriteResult.Written) result;
  }

  /** Requires the reply of a write that later ones have replaced. */
  static WriteResult.Written superseded(WriteResult result) {
    assertThat(result).isInstanceOf(WriteResult.Written.class);
    assertThat(((WriteResult.Written) result).effect()).isEqualTo(WriteResult.Effect.NOOP);
    return (WriteResult.Written) result;
  }

  /** An update of the fields in that JSON, as a router sends it once it has read the listing. */
  WriteOp update(String id, String text, String changes, WriteOp.Arrival request) {
    Listing read = requireNonNull(stored(leader(), id));
    return op(id, text, new Condition.IfSeqNo(read.seqNo(), read.term()))
        .arrived(request.afterReading(fields(changes), false));
  }

  static Fields fields(String changes) {
    return Fields.of(json(changes).propertyStream().map(Map.Entry::getKey).toList(), false, null);
  }

  /** An update that has changed nothing, or has found no listing, as its router sends it. */
  WriteOp noop(String id, WriteOp.Arrival request) {
    Listing read = stored(leader(), id);
    Condition.IfSeqNo version =
        read == null || read.deleted()
            ? WriteOp.NO_LISTING
            : new Condition.IfSeqNo(read.seqNo(), read.term());
    return WriteOp.delete(indexId(), 1, id, new Condition.Unchanged(version)).arrived(request);
  }

  /** Has a router's request find those ids as it wants them. */
  void findUnchanged(DocumentClient router, List<String> ids) {
    var now = new WriteOp.Arrival(nowNanos(router), true);
    await(router.write(ids.stream().map(id -> noop(id, now)).toList())).forEach(Rig::written);
  }

  /** Begins a write by query that deletes nothing. */
  CompletableFuture<?> settleAll(DocumentClient router) {
    return router.settleAll(
        indexId(), new WriteOp.Arrival(nowNanos(router), false), null, Permit.ALWAYS);
  }

  /** It takes single quotes. */
  static ObjectNode json(String text) {
    return Json.parseObject(text.replace('\'', '"').getBytes(UTF_8));
  }

  static int status(WriteResult result) {
    return result instanceof WriteResult.Failed failed ? failed.status() : 200;
  }

  /** The listing's text, "absent" or "unconfirmed". */
  String get(String id) {
    return get(router, id);
  }

  String get(DocumentClient through, String id) {
    return text(await(through.read(indexId(), List.of(id), Duration.ofMillis(300))).getFirst());
  }

  static String text(ReadResult result) {
    return switch (result) {
      case ReadResult.Found(Listing listing) -> new String(requireNonNull(listing.source()), UTF_8);
      case ReadResult.Absent _ -> "absent";
      case ReadResult.Unconfirmed _ -> "unconfirmed";
    };
  }

  /** What a server's store holds for an id, leased or not. */
  @Nullable Listing stored(int server, String id) {
    long hash = Hashes.of(id);
    return server(server).store().get(map().groupOf(hash).id(), indexId(), hash, id);
  }

  /** How many entries all the groups' leaders have applied. */
  long entries() {
    long entries = 0;
    for (Group group : map().groups()) {
      try (var scan = server(group.leader()).store().scan(group.id(), indexId())) {
        entries += scan.position();
      }
    }
    return entries;
  }

  <T> T await(CompletableFuture<T> future) {
    until(future::isDone);
    return future.join();
  }

  void until(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, PATIENCE))
        .as("in time; groups are %s", map().groups())
        .isTrue();
  }

  void run(double seconds) {
    world.runFor(Duration.ofNanos((long) (seconds * 1e9)));
  }

  /** Runs the action and returns the simulated time that it took. */
  Duration time(Runnable action) {
    long start = world.nowNanos();
    action.run();
    return Duration.ofNanos(world.nowNanos() - start);
  }

  /** Runs until every group has all its members answering, and checks that they hold the same. */
  void settle() {
    until(() -> map().groups().stream().allMatch(this::whole));
    run(1);
    for (Group group : map().groups()) {
      assertThat(group.members().stream().map(server -> contents(server, group.id())).distinct())
          .as("the contents of group " + group.id())
          .hasSize(1);
    }
  }

  private boolean whole(Group group) {
    return group.members().stream()
        .allMatch(
            server ->
                group.inSync().contains(server(server).self()) && canAnswer(server, group.id()));
  }

  /** Every stored listing and tombstone of a group, encoded. */
  List<String> contents(int server, int group) {
    var all = new ArrayList<String>();
    try (var scan = server(server).store().scan(group, indexId())) {
      for (Listing listing; (listing = scan.next()) != null; ) {
        all.add(HexFormat.of().formatHex(Codec.of(Listing.class).encode(listing)));
      }
    }
    return all;
  }
}
