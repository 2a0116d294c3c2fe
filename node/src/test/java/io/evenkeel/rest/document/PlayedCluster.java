package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.MapHistory;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.Meanings;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WritableVersions;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A router's writer before the real map rules and made-up servers. The router's map trails until a
 * coordinator's or a leader's answer brings the newest.
 */
final class PlayedCluster {
  static final WriteOp.Arrival TASK = new WriteOp.Arrival(7, false);

  /**
   * The task's request came at 20 to 22 s on the group's clock, and the last entry was logged at
   * 30.
   */
  private static final Stamps START =
      new Stamps(1, 30 * Timing.SECOND, 20 * Timing.SECOND, 0, 0, 8 * Timing.SECOND);

  private final LocalCoordinator coordinator =
      new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), () -> 0);
  private final MemoryBudget memory = new MemoryBudget(64 << 20);
  private long routerNanos = -Timing.SECOND;
  private final RouterMaps maps = new RouterMaps();
  private final Meanings meanings = Meanings.follow(maps, () -> routerNanos, _ -> {});
  private final Map<List<String>, Long> deletedInNoIndex = new HashMap<>();
  private final List<ClusterMap> versions = new ArrayList<>();
  private final Function<WriteOp, WriteResult> writes;
  private final Function<String, ReadResult> reads;
  private Supplier<Map<Integer, WriteResult.Failed>> settling = Map::of;
  private final List<Object> touched = new ArrayList<>();
  private final List<WriteOp> asked = new ArrayList<>();
  private final List<Object> queried = new ArrayList<>();
  private final Set<ListingId> writtenLater = new HashSet<>();
  private List<String> unrefreshed = List.of();
  private boolean coordinated = true;
  private int unansweredChanges;
  private Runnable arriving = () -> {};
  private Runnable noting = () -> {};
  private Runnable coordinating = () -> {};

  private final class RouterMaps extends MapHistory {
    RouterMaps() {
      super(() -> routerNanos);
    }

    void fetch() {
      versions.forEach(this::take);
    }

    void take(ClusterMap map) {
      if (map.version() > current().version()) {
        advance(map);
      }
    }

    @Override
    public void heard(Address from, long version) {}
  }

  /** The functions answer the writes that a leader would admit, and the reads by id. */
  PlayedCluster(Function<WriteOp, WriteResult> writes, Function<String, ReadResult> reads) {
    this.writes = writes;
    this.reads = reads;
    coordinator.apply(map().raising(FeatureLevel.NEWEST));
    coordinator.subscribe(Runnable::run, versions::add);
    maps.fetch();
  }

  /** The router hears of it at once. */
  void createIndex(String name, String aliases) {
    createIndexUnseen(name, aliases);
    maps.fetch();
  }

  void createIndexUnseen(String name, String aliases) {
    String definition =
        Schema.parse(Schema.define(new byte[0])).changed().withAliases(json(aliases));
    coordinator.apply(
        new Command.ChangeIndexes(
            name.hashCode(),
            IndexInfo.mappingVersions(map().indexes()),
            new Command.ChangeIndexes.NewIndex(name, definition, 0),
            Map.of(),
            List.of()));
  }

  /** The router does not hear of it. */
  void setAliases(String name, String aliases) {
    IndexInfo index = index(name);
    String definition = Schema.parse(index.definition()).changed().withAliases(json(aliases));
    coordinator.apply(new Command.UpdateIndex(index.id(), index.mappingVersion(), definition));
  }

  /** As another router would, while every name keeps its meaning. This one does not hear of it. */
  void change(String name, Function<Schema, String> change) {
    IndexInfo index = index(name);
    Schema schema = Schema.parse(index.definition());
    String definition =
        WritableVersions.extendedIfHarmless(
            schema, change.apply(schema), index.mappingVersion() + 1);
    coordinator.apply(new Command.UpdateIndex(index.id(), index.mappingVersion(), definition));
  }

  /** As another router's listing would. This router does not hear of it. */
  void addDynamicField(String name, String field) {
    IndexInfo index = index(name);
    ObjectNode mappings = json("{\"properties\": {\"%s\": {\"type\": \"long\"}}}".formatted(field));
    String definition =
        Schema.parse(index.definition())
            .changed()
            .withDynamicFields(mappings, index.mappingVersion() + 1);
    coordinator.apply(new Command.UpdateIndex(index.id(), index.mappingVersion(), definition));
  }

  /** Replaces an index's definition. The router hears of it at once. */
  void define(String name, String body) {
    IndexInfo index = index(name);
    String definition = Schema.define(body.getBytes(UTF_8));
    coordinator.apply(new Command.UpdateIndex(index.id(), index.mappingVersion(), definition));
    maps.fetch();
  }

  /** The router does not hear of it. */
  void deleteIndex(String name) {
    coordinator.apply(new Command.DeleteIndex(index(name).id()));
  }

  /** As a request that came after every one of this router's would. */
  void writeLater(String name, String id) {
    writtenLater.add(new ListingId(index(name).id(), id));
  }

  /** The router hears of every change, while its requests, which all came at 0, wait to begin. */
  void resumeRouter() {
    routerNanos = Timing.SECOND;
    maps.fetch();
  }

  /** The same, but it gets only the newest map. */
  void resumeRouterWithAWholeMap() {
    routerNanos = Timing.SECOND;
    maps.take(map());
  }

  /** In one version. The router does not hear of it. */
  void swap(String deleted, String heir, String aliases) {
    String definition = Schema.parse(index(heir).definition()).changed().withAliases(json(aliases));
    coordinator.apply(
        new Command.ChangeIndexes(
            0,
            IndexInfo.mappingVersions(map().indexes()),
            null,
            Map.of(index(heir).id(), definition),
            List.of(index(deleted).id())));
  }

  /** The request that comes next does so after all that the router has heard of. */
  long later() {
    routerNanos += Timing.SECOND;
    return routerNanos;
  }

  void stopCoordinators() {
    coordinated = false;
  }

  int unansweredChanges() {
    return unansweredChanges;
  }

  /** The router's, of 64 MiB. */
  MemoryBudget memory() {
    return memory;
  }

  ClusterMap map() {
    return coordinator.current();
  }

  IndexInfo index(String name) {
    return map().indexes().stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** What happens when the router asks for earlier writes to be settled. */
  void onSettling(Supplier<Map<Integer, WriteResult.Failed>> failures) {
    settling = failures;
  }

  /** What happens while each write is on its way to its leader. */
  void onArriving(Runnable meanwhile) {
    arriving = meanwhile;
  }

  /** What happens while each command is on its way to the coordinators. */
  void onCoordinating(Runnable meanwhile) {
    coordinating = meanwhile;
  }

  /** What happens while a delete that has found no index is on its way to its leader. */
  void onNoting(Runnable meanwhile) {
    noting = meanwhile;
  }

  /** The ids that outcomes have left their stamps on. */
  List<Object> touched() {
    return touched;
  }

  List<ActionResult> apply(List<Action> actions) {
    return apply(actions, 0);
  }

  List<ActionResult> apply(List<Action> actions, long arrivedNanos) {
    routerNanos = Math.max(routerNanos, arrivedNanos);
    return new Writer(
            indexes(),
            documents(),
            null,
            Permit.ALWAYS,
            new WriteOp.Arrival(arrivedNanos, true),
            memory.new Claim())
        .apply(actions, null);
  }

  Rewrites rewrites(String name) {
    return new Rewrites(
        indexes(), documents(), indexes().toWrite(name), Permit.ALWAYS, TASK, memory.new Claim());
  }

  /** Prepares a write by query, while these servers confirm no refresh. */
  void showEarlierWrites(String name, String... silent) {
    unrefreshed = List.of(silent);
    showEarlierWrites(List.of(name));
  }

  /** The conditions of the questions that leaders were asked. */
  List<Condition> asked() {
    return asked.stream().map(WriteOp::condition).toList();
  }

  List<WriteOp> questions() {
    return asked;
  }

  /** The indexes whose leaders were told of a write by query. */
  List<Object> queried() {
    return queried;
  }

  void showEarlierWrites(List<String> names) {
    var refresher = new Refresher(documents(), null, coordination());
    List<OpenIndex> read = names.stream().map(name -> rewrites(name).index()).toList();
    refresher.settleEarlierWrites(
        read,
        names.stream()
            .map(name -> new Refresher.Delete(index(name).id(), DeleteQuery.ANY))
            .toList(),
        TASK,
        Permit.ALWAYS);
    refresher.showEarlierWrites(read);
  }

  Indexes indexes() {
    return new Indexes(coordination(), InstantSource.system(), meanings);
  }

  private Coordination coordination() {
    return new Coordination(null, maps, (command, _) -> submit(command), null, null, null, null);
  }

  private CompletableFuture<io.evenkeel.map.Outcome> submit(Command command) {
    coordinating.run();
    if (!coordinated) {
      unansweredChanges++;
      return completedFuture(new io.evenkeel.map.Outcome.Unknown());
    }
    return coordinator.submit(command).whenComplete((_, _) -> maps.fetch());
  }

  private DocumentClient documents() {
    return (DocumentClient)
        Proxy.newProxyInstance(
            DocumentClient.class.getClassLoader(),
            new Class<?>[] {DocumentClient.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "nowNanos" -> 0L;
                  case "isContested" -> false;
                  default -> completedFuture(answer(method.getName(), arguments));
                });
  }

  private Object answer(String method, Object[] arguments) {
    return switch (method) {
      case "write" -> ((List<?>) arguments[0]).stream().map(op -> admit((WriteOp) op)).toList();
      case "settleAll" -> {
        queried.add(arguments[0]);
        yield starts();
      }
      case "refreshAll" -> unrefreshed;
      case "reserve", "release" -> true;
      default -> ((List<?>) arguments[1]).stream().map(id -> reads.apply((String) id)).toList();
    };
  }

  /** The task's, unless the settling fails. */
  Map<Integer, Stamps> starts() {
    WriteResult.Failed failure = settling.get().get(0);
    if (failure != null) {
      throw failure.toException();
    }
    return Map.of(0, START);
  }

  /**
   * The write of an outcome that changes nothing settles the earlier ones, and conflicts if one of
   * those then commits.
   */
  private WriteResult confirmNoop(WriteOp op, Condition.IfSeqNo version) {
    ReadResult read = reads.apply(op.id());
    WriteResult.Failed failure = settling.get().get(0);
    if (failure != null) {
      return failure;
    }
    if (!read.equals(reads.apply(op.id()))) {
      return new WriteResult.Failed(409, "conflict", "it lost a race");
    }
    touched.add(op.id());
    return new WriteResult.Written(
        WriteResult.Effect.UPDATED, 1, version.seqNo(), version.term(), 3);
  }

  private WriteResult admit(WriteOp op) {
    if (op.onlyAsks()) {
      asked.add(op);
    } else {
      arriving.run();
    }
    if (op.condition() instanceof Condition.NoIndex missing) {
      return admit(op, missing);
    }
    IndexInfo index = map().index(op.indexId());
    if (index == null
        ? op.onlyAsks()
        : op.mappingVersion()
            >= Schema.parse(index.definition()).oldestWritable(index.mappingVersion())) {
      if (index == null && op.condition().equals(Condition.NEVER)) {
        return WriteErrors.LATE; // Every index is deleted after the requests came.
      }
      if (op.condition() instanceof Condition.Unchanged(Condition.IfSeqNo version)) {
        return confirmNoop(op, version);
      }
      if (writtenLater.contains(new ListingId(op.indexId(), op.id()))) {
        return WriteErrors.LATE;
      }
      return op.onlyAsks() ? Versions.result(op, Versions.conflict(null), 3) : writes.apply(op);
    }
    maps.fetch();
    return WriteErrors.refused(0, index == null ? Obstacle.NO_INDEX : Obstacle.OLD_MAPPING);
  }

  private WriteResult admit(WriteOp op, Condition.NoIndex missing) {
    long cameNanos = op.arrival().latestNanos();
    List<String> key = List.of(missing.name(), op.id());
    if (missing.deletes()) {
      noting.run();
      deletedInNoIndex.merge(key, cameNanos, Math::max);
      maps.fetch();
    }
    return deletedInNoIndex.getOrDefault(key, cameNanos) > cameNanos && !missing.deletes()
        ? WriteErrors.LATE
        : Versions.result(op, Versions.conflict(null), 3);
  }

  private static ObjectNode json(String text) {
    return Json.parseObject(text.getBytes(UTF_8));
  }
}
