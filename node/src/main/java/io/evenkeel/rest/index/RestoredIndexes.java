package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.RestoreNote;
import io.evenkeel.backup.RestoreNote.Alias;
import io.evenkeel.backup.RestoreNote.Plan;
import io.evenkeel.backup.RestoreTargets;
import io.evenkeel.http.Json;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Intent;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.Definitions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Indexes that are being restored from a snapshot. Each has a {@link RestoreNote} in its
 * definition, and until that is gone it takes no search, read or write, and has no alias. Every
 * method blocks.
 */
public record RestoredIndexes(Indexes indexes) implements RestoreTargets {
  public static RestoreNote noteOf(OpenIndex index) {
    return RestoreNote.of(index.info());
  }

  /** An index that is being restored, and is to have that name or alias when it opens. */
  static Optional<OpenIndex> awaiting(String name, Catalog catalog) {
    return catalog.all().stream()
        .filter(index -> !index.isWhole())
        .filter(
            index ->
                index.name().equals(name)
                    || noteOf(index).aliases().stream()
                        .anyMatch(alias -> alias.name().equals(name)))
        .findFirst();
  }

  /** What to tell whoever asks for an index that is not whole. */
  static ApiException refusal(OpenIndex index) {
    return ApiException.blocked(describe(index));
  }

  private static String describe(OpenIndex index) {
    RestoreNote note = noteOf(index);
    String what =
        "[%s] from snapshot [%s:%s]".formatted(index.name(), note.repository(), note.snapshot());
    return note.failure() == null
        ? "The restore of " + what + " is under way. The index opens when it is whole."
        : "The restore of " + what + " has failed: " + note.failure() + ". Delete the index.";
  }

  /** That health, but at best yellow while any index is not whole, or cannot be read. */
  public static Health addTo(Health health, ClusterMap map) {
    Health all = health;
    for (OpenIndex index : Lists.map(map.indexes(), OpenIndex::of)) {
      all = index.isWhole() ? all : all.with(Health.Status.YELLOW, describe(index));
      if (UnreadableIndexes.includes(index)) {
        all = all.with(Health.Status.YELLOW, UnreadableIndexes.describe(index));
      }
    }
    return all;
  }

  @Override
  public List<IndexInfo> of(String job) {
    return Lists.map(of(job, indexes.catalog()), OpenIndex::info);
  }

  @Override
  public IndexInfo withId(long id) {
    return indexes.withId("being restored", id).info();
  }

  private static List<OpenIndex> of(String job, Catalog catalog) {
    return catalog.all().stream()
        .filter(index -> belongsTo(job, index))
        .sorted(Comparator.comparingLong(OpenIndex::id))
        .toList();
  }

  private static boolean belongsTo(String job, OpenIndex index) {
    return !index.isWhole() && noteOf(index).job().equals(job);
  }

  @Override
  public List<IndexInfo> current(List<IndexInfo> earlier) {
    return Lists.map(current(earlier, indexes.catalog()), OpenIndex::info);
  }

  private static List<OpenIndex> current(List<IndexInfo> earlier, Catalog catalog) {
    return Lists.map(
        earlier,
        index ->
            Optional.ofNullable(catalog.index(index.id()))
                .orElseThrow(() -> deleted(index.name())));
  }

  private static ApiException deleted(String name) {
    return ApiException.notFound("index [" + name + "] was deleted meanwhile");
  }

  /**
   * Creates one job's indexes, takes a last step and returns them in the plans' order. If any of
   * that fails, it leaves no index.
   */
  public List<OpenIndex> create(
      List<Plan> plans, long nowMillis, Permit permit, Runnable lastStep) {
    var created = new ArrayList<OpenIndex>();
    try {
      for (Plan plan : plans) {
        plan.note().aliases().forEach(alias -> IndexNames.checkAlias(alias.name()));
        String body =
            Surrogates.escaped(
                plan.definition().deepCopy().retain("settings", "mappings").toString());
        Schema schema =
            noted(
                Schema.parse(Definitions.defineRestored(body.getBytes(UTF_8))),
                plan.note().with(plans.size(), null));
        indexes.change(
            Intent.ofNow(Wishes.toCreate(plan.name(), Json.object())),
            permit,
            change -> change.create(plan.name(), schema, Json.object(), nowMillis));
        OpenIndex index = indexes.catalog().index(plan.name());
        if (index == null || !belongsTo(plan.note().job(), index)) {
          throw deleted(plan.name());
        }
        created.add(index);
      }
      lastStep.run();
      return created;
    } catch (RuntimeException e) {
      plans.stream().limit(1).forEach(plan -> delete(plan.note().job(), Permit.ALWAYS));
      throw e;
    }
  }

  @Override
  public void open(
      List<IndexInfo> filled, BiFunction<RestoreNote, Alias, Set<String>> sharers, Permit permit) {
    indexes.change(
        permit,
        change -> {
          change.restoresAliases();
          for (OpenIndex index : current(filled, change.before())) {
            if (!index.isWhole()) { // Or else an earlier try has opened it.
              change.redefine(index, Schema.parse(index.schema().changed().withRestore(null)));
              RestoreNote note = noteOf(index);
              note.aliases()
                  .forEach(alias -> give(alias, sharers.apply(note, alias), index, change));
            }
          }
        });
  }

  /** As with an export, an index joins an alias only if no search can then find a listing twice. */
  private static void give(
      Alias alias, Set<String> sharers, OpenIndex index, CatalogChange change) {
    if (change.before().index(alias.name()) != null) {
      return;
    }
    List<OpenIndex> holders =
        change.before().all().stream()
            .filter(other -> change.aliasesOf(other).has(alias.name()))
            .toList();
    if (sharers.containsAll(OpenIndex.names(holders))) {
      ObjectNode options = alias.options().deepCopy();
      if (options.path("is_write_index").asBoolean()
          && holders.stream()
              .anyMatch(
                  other ->
                      change
                          .aliasesOf(other)
                          .path(alias.name())
                          .path("is_write_index")
                          .asBoolean())) {
        options.remove("is_write_index");
      }
      change.aliasesOf(index).set(alias.name(), options);
    }
  }

  @Override
  public void fail(String job, String reason, Permit permit) {
    indexes.change(
        permit,
        change -> {
          for (OpenIndex index : of(job, change.before())) {
            RestoreNote note = noteOf(index);
            change.redefine(index, noted(index.schema(), note.with(note.together(), reason)));
          }
        });
  }

  public void delete(String job, Permit permit) {
    indexes.change(permit, change -> of(job, change.before()).forEach(change::delete));
  }

  private static Schema noted(Schema schema, RestoreNote note) {
    return Schema.parse(schema.changed().withRestore(Json.MAPPER.valueToTree(note)));
  }
}
