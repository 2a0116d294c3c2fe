package io.evenkeel.rest.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Outcome;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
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

  /** The index of exactly that name. Fails with a 404 if there is none. */
  public CompletableFuture<OpenIndex> named(String name) {
    IndexInfo known = coordination.map().index();
    if (known != null && known.name().equals(name)) {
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

  /** Whether this router knows of no later mapping, and no deletion. */
  public boolean isCurrent(OpenIndex index) {
    return index.info().equals(coordination.map().index());
  }

  /** The index of that name, created with no mapping if the cluster has none. Blocks. */
  public OpenIndex namedOrCreated(String name) {
    IndexInfo known = coordination.map().index();
    if (known != null && known.name().equals(name)) {
      return OpenIndex.of(known);
    }
    tryCreate(name, new byte[0]);
    IndexInfo index = coordination.map().index();
    if (index != null && !index.name().equals(name)) {
      throw onlyOne(name, index);
    }
    return open(name, Optional.ofNullable(index));
  }

  /** Creates the index from a body of settings and mappings. Blocks. */
  void create(String name, byte[] body) {
    if (!tryCreate(name, body)) {
      IndexInfo other = coordination.map().index();
      throw other != null && !other.name().equals(name)
          ? onlyOne(name, other)
          : new ApiException(
              400, "resource_already_exists_exception", "index [" + name + "] already exists");
    }
  }

  private boolean tryCreate(String name, byte[] body) {
    IndexNames.check(name);
    var command =
        new Command.CreateIndex(
            name, Schema.define(body), clock.millis(), ThreadLocalRandom.current().nextLong());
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
    return propose(index, index.withMappings(mappings));
  }

  /** Changes the definition, however many other changes come between. Blocks. */
  void redefine(OpenIndex index, Function<OpenIndex, String> change) {
    OpenIndex current = index;
    while (!change.apply(current).equals(current.info().definition())) {
      current = propose(current, change.apply(current));
    }
  }

  private OpenIndex propose(OpenIndex index, String definition) {
    refuseInvalid(
        coordination.submit(
            new Command.UpdateIndex(index.id(), index.info().mappingVersion(), definition)));
    return reopen(index);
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
        .filter(info -> info.name().equals(name))
        .map(OpenIndex::of)
        .orElseThrow(() -> ApiException.noSuchIndex(name));
  }

  private static ApiException onlyOne(String wanted, IndexInfo existing) {
    return ApiException.badRequest(
        "cannot create index [%s]: a cluster holds one index at a time, and this one holds [%s]"
            .formatted(wanted, existing.name()));
  }
}
