package io.evenkeel.rest.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.Scope;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Intent;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Wish;
import io.evenkeel.replication.Condition.NoIndex;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WritableVersions;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.wire.Hashes;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds, creates and changes the cluster's indexes, or those that one scoped user sees. */
public final class Indexes {

  /** That of an index with no settings and no fields. */
  public static final Schema NO_SCHEMA = Schema.parse(Schema.define(new byte[0]));

  private final Coordination coordination;
  private final InstantSource clock;
  private final Meanings meanings;
  private final Templates templates;
  private final Indexes whole;
  private final @Nullable Scope scope;
  private volatile Catalog known;

  public Indexes(Coordination coordination, InstantSource clock, Meanings meanings) {
    this.meanings = meanings;
    this.coordination = coordination;
    this.clock = clock;
    templates = new Templates(coordination);
    whole = this;
    scope = null;
    known = Catalog.EMPTY;
  }

  private Indexes(Indexes whole, Scope scope) {
    meanings = whole.meanings;
    coordination = whole.coordination;
    clock = whole.clock;
    templates = whole.templates;
    this.whole = whole;
    this.scope = scope;
    known = new ScopedCatalog(Catalog.EMPTY, scope, clock).make();
  }

  /** These as a scoped user sees them: only some, and each behind its {@link Fence}. */
  public Indexes within(Scope other) {
    return new Indexes(whole, other);
  }

  /** Whether they are a scoped user's. Any change to an alias can then give one a fence. */
  public boolean isScoped() {
    return scope != null;
  }

  /** The indexes as this router knows them, which may trail the coordinators. */
  public Catalog catalog() {
    return catalogOf(coordination.map());
  }

  public Meanings meanings() {
    return meanings;
  }

  /** Whether there are groups, and all their leaders take a {@link NoIndex}. */
  public boolean groupsNoteMissingIndexes() {
    ClusterMap map = coordination.map();
    return map.laidOut() && map.featureLevel() >= NoIndex.LEVEL;
  }

  /** Whether every leader heeds a write's {@link WriteOp#basis}. */
  public boolean groupsCheckBases() {
    return coordination.map().featureLevel() >= WriteOp.BASIS_LEVEL;
  }

  public int featureLevel() {
    return coordination.map().featureLevel();
  }

  public long nowMillis() {
    return clock.millis();
  }

  /**
   * How many copies of every listing the cluster keeps beside the first, whatever was asked for.
   */
  public int replicas() {
    return coordination.map().groups().stream()
            .mapToInt(group -> group.members().size())
            .min()
            .orElse(coordination.cluster().groupSize())
        - 1;
  }

  public Catalog catalogOf(ClusterMap map) {
    Catalog last = known;
    if (!last.infos().equals(map.indexes())) {
      last =
          scope == null
              ? new Catalog(map.indexes())
              : new ScopedCatalog(whole.catalogOf(map), scope, clock).make();
      known = last;
    }
    return last;
  }

  /**
   * The indexes that the expression selects, in order of name. Fails with a 404 if it names one
   * that is not there.
   */
  public CompletableFuture<List<OpenIndex>> select(IndexExpression expression) {
    List<OpenIndex> selected = expression.selectQuietly(catalog());
    return selected.isEmpty() ? latest().thenApply(expression::select) : completedFuture(selected);
  }

  /** The same, in a map that is confirmed to be current. Blocks. */
  public List<OpenIndex> selectLatest(IndexExpression expression) {
    return expression.select(latest().join());
  }

  /**
   * Whether, as far as this router knows, the expression still selects these, with the same
   * mappings.
   */
  public boolean stillSelects(IndexExpression expression, List<OpenIndex> selected) {
    return expression.selectQuietly(catalog()).equals(selected);
  }

  /**
   * The index of exactly that name or alias. Fails with a 404 if there is none, and a 400 if
   * several.
   */
  public CompletableFuture<OpenIndex> named(String name) {
    Catalog catalog = catalog();
    OpenIndex index = catalog.resolve(name).size() == 1 ? catalog.toRead(name) : null;
    return index != null
        ? completedFuture(index)
        : latest().thenApply(latest -> orThrow(latest.toRead(name), () -> latest.unreadable(name)));
  }

  /**
   * Reads from the index of that name or alias. If the servers' replies show that the name had come
   * to mean another index, it reads again.
   */
  public <T> CompletableFuture<T> reading(
      String name, Function<OpenIndex, CompletableFuture<T>> read) {
    return new Replanning(
            this, () -> named(name).thenApply(List::of), used -> means(name, used.getFirst()))
        .run(
            used -> {
              CompletableFuture<T> result = read.apply(used.getFirst());
              return result
                  .handle((_, _) -> null)
                  .thenCompose(_ -> coordination.catchUpWithServers())
                  .thenCompose(_ -> result);
            });
  }

  private boolean means(String name, OpenIndex index) {
    OpenIndex now = catalog().toRead(name);
    return now != null && now.id() == index.id();
  }

  /** Whether it is deleted, or a scoped user's alias has left it. */
  boolean isGone(OpenIndex index) {
    return scope == null
        ? coordination.map().hasDeleted(index.id())
        : catalog().index(index.id()) == null;
  }

  /** A scoped user is not told which it is, since it may not know of the index. */
  private ApiException gone(String name) {
    return scope == null
        ? ApiException.noSuchIndex(name)
        : new ApiException(
            404, "index_not_found_exception", "the index [" + name + "] has been " + howGone());
  }

  /** What has become of an index that is no longer here. */
  public String howGone() {
    return scope == null ? "deleted" : "deleted, or the user's alias has moved to another index";
  }

  /**
   * The index with that id, and not a later one of its name. Throws a 404 if it is gone. Blocks.
   */
  public OpenIndex withId(String name, long id) {
    OpenIndex index = catalog().index(id);
    return orThrow(index != null ? index : latest().join().index(id), () -> gone(name));
  }

  /** Blocks until this router knows of every change made so far, or else throws a 503. */
  public void catchUp() {
    coordination.latest().join();
  }

  public int groupCount() {
    return coordination.map().groups().size();
  }

  /** The group that holds the id, in every index. */
  public int groupOf(String id) {
    return groupHolding(id).id();
  }

  public Group groupHolding(String id) {
    return coordination.map().groupOf(Hashes.of(id));
  }

  /** Some id of each group, by which a question can reach it. */
  public List<String> idOfEachGroup() {
    ClusterMap map = coordination.map();
    var ids = new TreeMap<Integer, String>();
    for (int number = 0; ids.size() < map.ranges().count(); number++) {
      String id = Integer.toString(number);
      ids.putIfAbsent(map.groupOf(Hashes.of(id)).id(), id);
    }
    return List.copyOf(ids.values());
  }

  /** That group, and then each that held the id before a split. */
  public List<Integer> groupsThatHeld(String id) {
    return coordination.map().ranges().lineOf(groupOf(id));
  }

  /** An index whether or not the user sees it, as it may not once its alias has moved on. */
  public @Nullable IndexInfo inMap(long id) {
    return coordination.map().index(id);
  }

  /** Whether this router knows of no later mapping, and no deletion. */
  public boolean isCurrent(OpenIndex index) {
    return index.info().equals(coordination.map().index(index.id()));
  }

  /** Blocks until this router has the map that servers' replies have named. */
  public void catchUpWithServers() {
    coordination.catchUpWithServers().join();
  }

  /** The index that writes to that name or alias go to, as this router knows, or else why none. */
  public OpenIndex toWrite(String name) {
    Catalog catalog = catalog();
    return orThrow(catalog.toWrite(name), () -> catalog.unwritable(name));
  }

  /** The same, but it creates the index if there is no such name. Blocks. */
  public OpenIndex findOrCreate(String name, Arrived request, Permit permit) {
    if (catalog().toWrite(name) == null) {
      catchUp(); // It may be an alias that was just added.
      createIfMissing(name, request, permit);
    }
    return toWrite(name);
  }

  /**
   * Creates an index from the templates, unless the name is or comes to be in use. Returns whether
   * it has. Blocks.
   */
  public boolean createIfMissing(String name, Arrived request, Permit permit) {
    requireMayCreate(name);
    Intent intent = null;
    for (var change = newChange(); change.before().resolve(name).isEmpty(); change = newChange()) {
      Definition definition = Definition.of(templates.under(name, Json.object()), false);
      create(change, name, definition, false);
      if (intent == null) {
        intent = new Intent(request, Wishes.toCreateByWriting(name, definition.aliases()));
      }
      if (submit(change, intent, permit, command -> command)) {
        return true;
      }
    }
    return false;
  }

  /** Throws a 403 unless the user may make an index of that name by writing to it. */
  public void requireMayCreate(String name) {
    ApiException refusal = catalog().refusal(name);
    if (refusal != null) {
      throw refusal;
    } else if (scope != null && scope.filter() != null) {
      throw scope.refusal("has a filter, and so may not create the index [" + name + "]");
    } else if (scope != null && !scope.allowsNew(name)) {
      throw scope.refusal("may not create [" + name + "], since no wildcard of its scope fits it");
    }
  }

  /** The names and patterns of the indexes that it would select once a write had created them. */
  public List<String> yetToBeCreated(IndexExpression expression) {
    Catalog catalog = catalog();
    List<String> names =
        expression.parts().stream()
            .filter(part -> !part.startsWith("-") && catalog.index(part) == null)
            .toList();
    return Stream.concat(
            names.stream().filter(name -> catalog.resolve(name).isEmpty()),
            templates.patternsWithAlias(names))
        .filter(name -> scope == null || (scope.filter() == null && scope.allows(name)))
        .distinct()
        .toList();
  }

  /** Throws a 429 if a later request has asked to delete an index of that name. Blocks. */
  public void requireNoLaterDeletion(String name, Arrived request, Permit permit) {
    coordination.requireInTime(Intent.asking(request, Wishes.toHave(name)), permit);
  }

  /**
   * Throws a 429 if a later request has created one of the selected indexes, or changed how those
   * names lead to it. It blocks only if some index has changed since this request came.
   */
  public void requireMeantOnArrival(
      List<String> names, List<OpenIndex> selected, Arrived request, Permit permit) {
    requireAsOnArrival(
        selected, index -> Wishes.toFindAsItWas(index.name(), names), request, permit);
  }

  /**
   * The same for a change to their definitions, which is judged by its own wishes. Only the aliases
   * that led to an index count here.
   */
  void requireAliasesAsOnArrival(
      List<String> names, List<OpenIndex> selected, RestRequest request) {
    requireAsOnArrival(
        selected,
        index -> Wishes.toFindAliasesAsTheyWere(index, names),
        request.arrived(),
        request.permit());
  }

  private void requireAsOnArrival(
      List<OpenIndex> selected,
      Function<OpenIndex, List<Wish>> wishes,
      Arrived request,
      Permit permit) {
    if (meanings.mayHaveChangedSince(request.earliestNanos())) {
      List<Wish> all = selected.stream().map(wishes).flatMap(List::stream).toList();
      if (!all.isEmpty()) {
        coordination.requireInTime(Intent.asking(request, all), permit);
      }
    }
  }

  /** Creates an index from a body of settings, mappings and aliases. Blocks. */
  void create(String name, RestRequest request, boolean restored) {
    Definition definition = define(name, request.body(), restored);
    if (catalog().index(name) != null) {
      try {
        // Clients take "already exists" for success, so no earlier deletion may follow it.
        var _ =
            coordination.note(new Intent(request.arrived(), Wishes.toHave(name)), request.permit());
      } catch (ApiException _) {
        // It is an error all the same, and one that applications need in order to start.
      }
    }
    change(
        new Intent(request.arrived(), Wishes.toCreate(name, definition.aliases())),
        request.permit(),
        change -> create(change, name, definition, restored));
  }

  /** What such a body comes to, with its word lists and templates. Blocks. */
  Definition define(String name, byte[] body, boolean restored) {
    ObjectNode request = StrictJson.body(body, "parse_exception");
    WordLists.CONFIGURED.inline(request);
    catchUp(); // With the templates. A restored index has all of its definition already.
    return Definition.of(restored ? request : templates.under(name, request), restored);
  }

  private void create(CatalogChange change, String name, Definition definition, boolean restored) {
    change.create(name, definition.schema(), definition.aliases(), clock.millis());
    if (!restored) {
      AnalysisLimit.check(change.before(), null, definition.schema());
    }
  }

  public Templates templates() {
    return templates;
  }

  /** Plans a change and makes it, planning again for as long as another comes between. Blocks. */
  void change(Intent intent, Permit permit, Consumer<CatalogChange> plan) {
    change(intent, permit, plan, command -> command);
  }

  /** The same for a request that may delete indexes, which gives way to later writes. */
  void change(
      Intent intent, RestRequest request, DocumentClient documents, Consumer<CatalogChange> plan) {
    Permit permit = request.permit();
    try (var deletion = new Deletion(coordination, documents, request.arrived())) {
      deletion.announce(toSealAsFarAsKnown(plan, deletion), permit);
      change(intent, permit, plan, command -> deletion.sealed(command, intent, permit));
    }
  }

  /** By this router's map, which may be out of date. So a refusal is left to the real plan. */
  private List<Long> toSealAsFarAsKnown(Consumer<CatalogChange> plan, Deletion deletion) {
    try {
      CatalogChange change = newChange();
      plan.accept(change);
      return deletion.toSeal(change.command());
    } catch (ApiException _) {
      return List.of();
    }
  }

  private void change(Intent intent, Permit permit, Consumer<CatalogChange> plan, LastStep last) {
    catchUp();
    Supplier<CatalogChange> planned =
        () -> {
          CatalogChange change = newChange();
          plan.accept(change);
          return change;
        };
    CatalogChange change;
    do {
      change = coordination.plan(intent, permit, planned);
      permit.require(); // After the catalog was read, so that no later index is in the plan.
    } while (!submit(change, intent, permit, last));
  }

  /** The same for a step of the cluster's own work. */
  void change(Permit permit, Consumer<CatalogChange> plan) {
    change(Intent.none(), permit, plan);
  }

  private CatalogChange newChange() {
    return new CatalogChange(whole.catalog(), coordination.map().featureLevel());
  }

  /** Gives the command to submit for a checked one, or null to have it planned again. */
  private interface LastStep {
    Command.@Nullable ChangeIndexes before(Command.ChangeIndexes command);
  }

  private boolean submit(CatalogChange change, Intent intent, Permit permit, LastStep last) {
    Command.ChangeIndexes command = change.command();
    new Proposals(featureLevel()).check(command, change.before().infos());
    Command.ChangeIndexes ready = last.before(command);
    return ready != null && refuseInvalid(coordination.submit(ready, intent, permit)).isEmpty();
  }

  /** Other rejections mean that another change came first, which the map then shows. */
  private static Optional<Outcome.Rejected> refuseInvalid(Optional<Outcome.Rejected> rejected) {
    if (rejected.isPresent() && rejected.get().reason() == Outcome.Reason.INVALID) {
      throw ApiException.badRequest(rejected.get().detail());
    }
    return rejected;
  }

  /** Proposes dynamic fields once. If another change came first, they are not made. Blocks. */
  public void proposeMappings(OpenIndex index, JsonNode mappings, Permit permit) {
    propose(
        index,
        index.schema().changed().withDynamicFields(mappings, index.info().mappingVersion() + 1),
        Intent.none(),
        permit);
  }

  /** Changes the definition, however many other changes come between. Blocks. */
  void redefine(OpenIndex index, Function<OpenIndex, String> change, Intent intent, Permit permit) {
    for (OpenIndex current = index; ; current = reopen(current)) {
      String wanted = change.apply(current);
      boolean done =
          wanted.equals(current.info().definition())
              ? !coordination.note(intent, permit) && isCurrent(current)
              : propose(
                  current,
                  WritableVersions.extendedIfHarmless(
                      current.schema(), wanted, current.info().mappingVersion() + 1),
                  intent,
                  permit);
      if (done) {
        return;
      }
    }
  }

  /** Returns false if another change came first. */
  private boolean propose(OpenIndex index, String definition, Intent intent, Permit permit) {
    var command = new Command.UpdateIndex(index.id(), index.info().mappingVersion(), definition);
    new Proposals(featureLevel()).check(command, index.info());
    return refuseInvalid(coordination.submit(command, intent, permit)).isEmpty();
  }

  /** The same index with the newest mapping here. Throws a 404 if it has been deleted. */
  public OpenIndex reopen(OpenIndex index) {
    return orThrow(catalog().index(index.id()), () -> gone(index.name()))
        .withFilter(index.filter());
  }

  CompletableFuture<Catalog> latest() {
    return coordination.latest().thenApply(this::catalogOf);
  }

  private static OpenIndex orThrow(@Nullable OpenIndex index, Supplier<ApiException> why) {
    if (index == null) {
      throw why.get();
    }
    return UnreadableIndexes.refuse(index);
  }
}
