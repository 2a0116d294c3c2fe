package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Outcome;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Finds, creates and changes the cluster's one index. */
public final class Indexes {

  /** That of an index with no settings and no fields. */
  public static final Schema NO_SCHEMA = Schema.parse(Schema.define(new byte[0]));

  private final Coordination coordination;
  private final InstantSource clock;

  public Indexes(Coordination coordination, InstantSource clock) {
    this.coordination = coordination;
    this.clock = clock;
  }

  /** The index, if the expression selects it. Fails with a 404 if it names another. */
  public CompletableFuture<Optional<OpenIndex>> select(IndexExpression expression) {
    IndexInfo known = coordination.map().index();
    if (known != null && expression.selectsQuietly(known)) {
      return completedFuture(Optional.of(OpenIndex.of(known)));
    }
    return latest()
        .thenApply(
            index ->
                expression.selects(index.orElse(null))
                    ? index.map(OpenIndex::of)
                    : Optional.empty());
  }

  /** The index of exactly that name or alias. Fails with a 404 if there is none. */
  public CompletableFuture<OpenIndex> named(String name) {
    IndexInfo known = coordination.map().index();
    if (known != null && OpenIndex.answersTo(known, name)) {
      return completedFuture(OpenIndex.of(known));
    }
    return latest().thenApply(index -> open(name, index));
  }

  /**
   * The index with that id, and not a later one of its name. Throws a 404 if it is gone. Blocks.
   */
  public OpenIndex withId(String name, long id) {
    IndexInfo known = coordination.map().index();
    Optional<IndexInfo> index =
        known != null && known.id() == id ? Optional.of(known) : latest().join();
    return open(name, index.filter(info -> info.id() == id));
  }

  /** Blocks until this router knows of every change made so far, and says whether it does. */
  public boolean catchUp() {
    return coordination.catchUp().join();
  }

  /** The name of the index that this router knows by that name or alias, or else the same. */
  public String concrete(String name) {
    IndexInfo known = coordination.map().index();
    return known != null && OpenIndex.answersTo(known, name) ? known.name() : name;
  }

  /** Whether this router knows of no later mapping, and no deletion. */
  public boolean isCurrent(OpenIndex index) {
    return index.info().equals(coordination.map().index());
  }

  /** The index of that name, created with no mapping if the cluster has none. Blocks. */
  public OpenIndex namedOrCreated(String name) {
    IndexInfo known = coordination.map().index();
    if (known == null || !OpenIndex.answersTo(known, name)) {
      known = coordination.latest().join().index(); // It may be an alias that was just added.
    }
    if (known != null && OpenIndex.answersTo(known, name)) {
      return OpenIndex.of(known);
    }
    tryCreate(name, NO_SCHEMA.withAliases(Json.object()));
    IndexInfo index = coordination.map().index();
    if (index != null && !OpenIndex.answersTo(index, name)) {
      throw onlyOne(name, index);
    }
    return open(name, Optional.ofNullable(index));
  }

  /** Creates the index from a body of settings, mappings and aliases. Blocks. */
  void create(String name, byte[] body) {
    ObjectNode request = StrictJson.body(body, "parse_exception");
    ObjectNode aliases = AliasChange.ofNewIndex(name, request.remove("aliases"));
    Schema schema = Schema.parse(Schema.define(request.toString().getBytes(UTF_8)));
    if (!tryCreate(name, schema.withAliases(aliases))) {
      IndexInfo other = coordination.map().index();
      if (other != null && OpenIndex.of(other).schema().hasAlias(name)) {
        throw IndexNames.invalid("index", name, "already exists as alias");
      }
      throw other != null && !other.name().equals(name)
          ? onlyOne(name, other)
          : new ApiException(
              400, "resource_already_exists_exception", "index [" + name + "] already exists");
    }
  }

  private boolean tryCreate(String name, String definition) {
    IndexNames.check(name);
    var command =
        new Command.CreateIndex(
            name, definition, clock.millis(), ThreadLocalRandom.current().nextLong());
    return refuseInvalid(coordination.submit(command)).isEmpty();
  }

  /** Other rejections mean that another change came first, which the map then shows. */
  private static Optional<Outcome.Rejected> refuseInvalid(Optional<Outcome.Rejected> rejected) {
    if (rejected.isPresent() && rejected.get().reason() == Outcome.Reason.INVALID) {
      throw ApiException.badRequest(rejected.get().detail());
    }
    return rejected;
  }

  /** Blocks. */
  void delete(OpenIndex index) {
    coordination.apply(new Command.DeleteIndex(index.id()));
  }

  /**
   * Proposes more mappings once, and returns the index as it then is. If another change came first,
   * it lacks them, and the caller decides again. Blocks.
   */
  public OpenIndex proposeMappings(OpenIndex index, JsonNode mappings) {
    propose(index, index.withMappings(mappings));
    return reopen(index);
  }

  /** Changes the definition, however many other changes come between. Blocks. */
  void redefine(OpenIndex index, Function<OpenIndex, String> change) {
    OpenIndex current = index;
    String wanted = change.apply(current);
    while (!wanted.equals(current.info().definition()) && !propose(current, wanted)) {
      current = reopen(current);
      wanted = change.apply(current);
    }
  }

  /** Returns false if another change came first. */
  private boolean propose(OpenIndex index, String definition) {
    var command = new Command.UpdateIndex(index.id(), index.info().mappingVersion(), definition);
    return refuseInvalid(coordination.submit(command)).isEmpty();
  }

  /** The same index with the newest mapping here. Throws a 404 if it has been deleted. */
  public OpenIndex reopen(OpenIndex index) {
    return open(
        index.name(),
        Optional.ofNullable(coordination.map().index()).filter(info -> info.id() == index.id()));
  }

  private CompletableFuture<Optional<IndexInfo>> latest() {
    return coordination.latest().thenApply(Indexes::indexOf);
  }

  private static Optional<IndexInfo> indexOf(ClusterMap map) {
    if (map.version() == 0) {
      throw ApiException.blocked("this router has not heard from the cluster yet");
    }
    return Optional.ofNullable(map.index());
  }

  private static OpenIndex open(String name, Optional<IndexInfo> index) {
    return index
        .filter(info -> OpenIndex.answersTo(info, name))
        .map(OpenIndex::of)
        .orElseThrow(() -> ApiException.noSuchIndex(name));
  }

  private static ApiException onlyOne(String wanted, IndexInfo existing) {
    return ApiException.badRequest(
        "cannot create index [%s]: a cluster holds one index at a time, and this one holds [%s]"
            .formatted(wanted, existing.name()));
  }
}
