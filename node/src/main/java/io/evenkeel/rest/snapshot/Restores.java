package io.evenkeel.rest.snapshot;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.Moments;
import io.evenkeel.backup.Renaming;
import io.evenkeel.backup.RepositoryJob;
import io.evenkeel.backup.RestoreNote;
import io.evenkeel.backup.Restoring;
import io.evenkeel.backup.SnapshotParts;
import io.evenkeel.backup.StoredState;
import io.evenkeel.backup.Turn;
import io.evenkeel.http.Audit;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.index.RestoredIndexes;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The endpoints that start a restore and show how far it has got. */
record Restores(
    SnapshotParts parts,
    Repositories repositories,
    RestoredIndexes restored,
    GlobalState globalState) {
  private static final String ABANDONED = "its router failed while beginning it";

  /** What OpenSearch's clients require of a shard's recovery. */
  private static final String SHARD =
      """
      {"id": 0, "primary": true, "type": "EXISTING_STORE", "stage": "DONE", "source": {}, "target": {},
       "start_time_in_millis": 0, "total_time_in_millis": 0,
       "index": {
         "files": {"total": 0, "reused": 0, "recovered": 0, "percent": "100.0%"},
         "size": {"total_in_bytes": 0, "reused_in_bytes": 0, "recovered_in_bytes": 0, "percent": "100.0%"},
         "total_time_in_millis": 0, "source_throttle_time_in_millis": 0, "target_throttle_time_in_millis": 0},
       "translog": {"recovered": 0, "total": 0, "percent": "100.0%", "total_on_start": 0, "total_time_in_millis": 0},
       "verify_index": {"check_index_time_in_millis": 0, "total_time_in_millis": 0}}
      """;

  private static final Set<String> FIELDS =
      Set.of(
          "indices",
          "ignore_unavailable",
          "include_global_state",
          "include_aliases",
          "include_templates",
          "overwrite",
          "partial",
          "until",
          "include_given_up",
          "rename_pattern",
          "rename_replacement",
          "rename_alias_pattern",
          "rename_alias_replacement");

  List<Route> routes() {
    return List.of(
        SnapshotApi.route("restore_snapshot", this::restore)
            .on("POST", Snapshots.PATH + "/_restore")
            .params("wait_for_completion")
            .body(Snapshots.BODY_BYTES),
        SnapshotApi.route("delete_restore", this::discard)
            .on("DELETE", Snapshots.PATH + "/_restore/{uuid}"),
        Route.blocking("recovery", Role.READ, this::recovery)
            .on("GET", "/_recovery", "/{index}/_recovery")
            .params("active_only", "detailed"));
  }

  private RestResponse restore(RestRequest request) {
    boolean waits = request.params().flag("wait_for_completion", false);
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields("the body", body, FIELDS);
    Params options = Json.scalars(body);
    options.choice("partial", "false");
    boolean global = options.flag("include_global_state", false);
    boolean givenUp = options.flag("include_given_up", false);
    var treatment =
        new GlobalState.Options(
            options.flag("include_templates", true), options.flag("overwrite", true));
    Repository repository = repositories.named(request.params());
    if (!parts.coordination().map().laidOut()) {
      throw ApiException.blocked("the cluster's first servers have not all started yet");
    }
    Archive archive = parts.archive(repository);
    String name = request.params().require("snapshot");
    RepositoryJob job =
        RepositoryJob.of(
            RepositoryJob.Kind.RESTORE,
            repository,
            parts.snapshotsIn(repository).stream()
                .filter(id -> id.name().equals(name))
                .findAny()
                .orElseThrow(() -> repository.missingSnapshot(name)));
    Manifest manifest;
    StoredState state;
    Moments.Found found;
    try {
      manifest = archive.manifest(job.snapshot());
      List<Manifest.Index> chosen = choose(manifest, body);
      archive.requireLayers(new Manifest(chosen, List.of()));
      found = new Moments(parts, job).find(chosen, options.get("until"), givenUp, request.permit());
      state =
          global
              ? StoredState.read(parts, globalState.pipelinesPath(), job, manifest, found.moments())
              : null;
    } catch (Damage damage) {
      throw refusal(job, Restoring.whyUnrestored(parts, job, damage));
    }
    // An alias goes to the first that had it, so an index comes before any that it outlived.
    List<RestoreNote.Plan> plans =
        found.moments().stream()
            .sorted(Comparator.comparingLong(Moments.Moment::deletedMillis).reversed())
            .map(moment -> plan(job, moment, options))
            .toList();
    Permit client = request.permit();
    var created = new ArrayList<OpenIndex>();
    var leftOut = new TreeMap<String, String>();
    Runnable lastStep =
        () -> {
          if (state != null) {
            leftOut.putAll(globalState.restore(state, treatment, client));
          }
        };
    var _ =
        parts
            .jobs()
            .start(
                job,
                client,
                () -> {
                  // Until the job was listed, nothing kept the snapshot from being deleted.
                  var _ =
                      archive
                          .find(job.snapshot())
                          .orElseThrow(() -> repository.missingSnapshot(name));
                  created.addAll(restored.create(plans, parts.time().millis(), client, lastStep));
                });
    if (created.size() < plans.size()) {
      throw refusal(job, ABANDONED);
    }
    if (!waits) {
      request.audit().goesOnAs(job.id(), () -> awaitEnd(job, created));
    }
    ObjectNode reply = waits ? await(job, created, client) : accepted(job, created);
    nameGivenUp(found.returns(), reply);
    if (!leftOut.isEmpty()) {
      reply.putPOJO("left_out", leftOut);
    }
    return RestResponse.ok(waits ? Json.object().set("snapshot", reply) : reply);
  }

  private static ObjectNode accepted(RepositoryJob job, List<OpenIndex> created) {
    ObjectNode body = Json.object().put("accepted", true).put("restore_uuid", job.id());
    nameMoment(created, body);
    ObjectNode byName = body.putObject("indices");
    created.forEach(
        index ->
            byName
                .putObject(index.name())
                .put("uuid", index.uuid())
                .putPOJO("aliases", aliasesDue(index)));
    return body;
  }

  /** Says in a reply which moment a restore reaches, if that is later than its snapshot. */
  private static void nameMoment(List<OpenIndex> created, ObjectNode reply) {
    long millis = created.isEmpty() ? 0 : RestoredIndexes.noteOf(created.getFirst()).untilMillis();
    if (millis != 0) {
      reply.put(
          "until", millis == Long.MAX_VALUE ? "deletion" : Instant.ofEpochMilli(millis).toString());
    }
  }

  /** Says in a reply which periods' writes the cluster gave up when it began those branches. */
  private static void nameGivenUp(List<Branch> returns, ObjectNode reply) {
    var numbers = new HashSet<Integer>();
    for (Branch branch : returns) {
      if (numbers.add(branch.number())) {
        ObjectNode period = reply.withArrayProperty("given_up").addObject();
        if (branch.keptMillis() != 0) {
          period.put("from", Instant.ofEpochMilli(branch.keptMillis()).toString());
        }
        period.put("until", Instant.ofEpochMilli(branch.givenUpMillis()).toString());
      }
    }
  }

  private static List<String> aliasesDue(OpenIndex unrestored) {
    return Lists.map(RestoredIndexes.noteOf(unrestored).aliases(), RestoreNote.Alias::name);
  }

  /** Deletes the indexes that one restore has not opened, and no others of the same names. */
  private RestResponse discard(RestRequest request) {
    restored.delete(request.params().require("uuid"), request.permit());
    return SnapshotApi.acknowledged();
  }

  private static List<Manifest.Index> choose(Manifest manifest, JsonNode body) {
    boolean lenient = Json.scalars(body).flag("ignore_unavailable", false);
    var patterns = new ArrayList<>(SnapshotApi.indices(body));
    if (patterns.getFirst().startsWith("-")) {
      patterns.addFirst("*");
    }
    return SnapshotApi.select(
        manifest.indexes(),
        index -> index.id().name(),
        patterns,
        missing -> {
          if (!lenient) {
            throw ApiException.noSuchIndex(missing);
          }
        });
  }

  private static RestoreNote.Plan plan(RepositoryJob job, Moments.Moment moment, Params options) {
    Manifest.Index index = moment.index();
    ObjectNode definition = parse(moment.definition());
    var aliases = new ArrayList<RestoreNote.Alias>();
    if (options.flag("include_aliases", true)) {
      definition
          .path("aliases")
          .forEachEntry(
              (alias, settings) -> {
                String name = Renaming.of("rename_alias", options).apply(alias);
                aliases.add(
                    new RestoreNote.Alias(
                        name, (ObjectNode) settings, List.of(), name.equals(alias) ? null : alias));
              });
    }
    Renaming renaming = Renaming.of("rename", options);
    var note =
        new RestoreNote(
            job.id(),
            job.repository().name(),
            job.snapshot().name(),
            moment.sequel(),
            index.id().name(),
            moment.goal().millis(),
            moment.goal().lastRound(),
            aliases,
            new RestoreNote.Origin(renaming, moment.deletedMillis()),
            0,
            null);
    return new RestoreNote.Plan(renaming.apply(index.id().name()), definition, note);
  }

  private static ObjectNode parse(String json) {
    return StrictJson.stored(json);
  }

  /** A client that is told of a failure needs no index to be left behind as a sign of it. */
  private ObjectNode await(RepositoryJob job, List<OpenIndex> created, Permit client) {
    parts.jobs().await(job, client);
    List<IndexInfo> unfinished = restored.of(job.id());
    if (!unfinished.isEmpty()) {
      restored.delete(job.id(), client);
      throw failure(job, unfinished);
    }
    return result(job, created);
  }

  /** Unlike {@link #await}, it leaves a failed restore's indexes for the client to find. */
  private Audit.End awaitEnd(RepositoryJob job, List<OpenIndex> created) {
    parts.jobs().await(job, Permit.ALWAYS);
    List<IndexInfo> unfinished = restored.of(job.id());
    if (!unfinished.isEmpty()) {
      throw failure(job, unfinished);
    }
    return new Audit.End(200, result(job, created));
  }

  private static ApiException failure(RepositoryJob job, List<IndexInfo> unfinished) {
    return refusal(
        job, requireNonNullElse(RestoreNote.of(unfinished.getFirst()).failure(), ABANDONED));
  }

  private ObjectNode result(RepositoryJob job, List<OpenIndex> created) {
    ObjectNode result = Json.object().put("snapshot", job.snapshot().name());
    nameMoment(created, result);
    ArrayNode names = result.putArray("indices");
    for (OpenIndex index : created) {
      Schema opened = opened(job, index);
      names.add(index.name());
      aliasesDue(index).stream()
          .filter(alias -> !opened.aliases().has(alias))
          .forEach(alias -> result.withArrayProperty("aliases_in_use").add(alias));
    }
    int ranges = created.size() * parts.coordination().map().groups().size();
    result.putObject("shards").put("total", ranges).put("failed", 0).put("successful", ranges);
    return result;
  }

  private Schema opened(RepositoryJob job, OpenIndex created) {
    try {
      return Schema.parse(restored.current(List.of(created.info())).getFirst().definition());
    } catch (ApiException deleted) {
      throw refusal(job, deleted.reason());
    }
  }

  private static ApiException refusal(RepositoryJob job, String why) {
    return new ApiException(
        500, "snapshot_restore_exception", job.label() + " cannot be restored: " + why);
  }

  /** OpenSearch lists each shard. Here an index is one. */
  private RestResponse recovery(RestRequest request) {
    boolean activeOnly = request.params().flag("active_only", false);
    ObjectNode byName = Json.object();
    List<OpenIndex> selected =
        restored.indexes().selectLatest(IndexExpression.of(request.params()).withUnrestored());
    Collection<RepositoryJob> jobs = parts.jobs().all();
    // A job is listed before its indexes exist, and until they are open.
    for (OpenIndex index : selected.stream().flatMap(this::unlessDeleted).toList()) {
      if (!activeOnly || !index.isWhole()) {
        ObjectNode shard =
            byName.putObject(index.name()).putArray("shards").addObject().setAll(parse(SHARD));
        if (!index.isWhole()) {
          describe(shard, RestoredIndexes.noteOf(index), jobs);
        }
      }
    }
    return RestResponse.ok(byName);
  }

  private Stream<OpenIndex> unlessDeleted(OpenIndex index) {
    try {
      return Stream.of(restored.indexes().reopen(index));
    } catch (ApiException e) {
      if (e.status() != 404) {
        throw e;
      }
      return Stream.empty();
    }
  }

  private void describe(ObjectNode shard, RestoreNote note, Collection<RepositoryJob> jobs) {
    Optional<RepositoryJob> job =
        jobs.stream().filter(each -> each.id().equals(note.job())).findAny();
    String failure = note.failure() == null && job.isEmpty() ? ABANDONED : note.failure();
    Turn.Progress progress = job.map(parts.jobs()::progress).orElse(Turn.Progress.UNKNOWN);
    shard.put("type", "SNAPSHOT").put("stage", failure == null ? "INDEX" : "FAILED");
    shard
        .putObject("source")
        .put("repository", note.repository())
        .put("snapshot", note.snapshot())
        .put("index", note.index())
        .put("restoreUUID", note.job());
    shard.putObject("listings").put("recovered", progress.done()).put("total", progress.total());
    String percent =
        String.format(
            Locale.ROOT, "%.1f%%", 100.0 * progress.done() / Math.max(1, progress.total()));
    Stream.of("/index/files", "/index/size")
        .forEach(part -> shard.withObject(part).put("percent", percent));
    String reason = requireNonNullElse(failure, progress.trouble());
    if (!reason.isEmpty()) {
      shard.put("reason", reason);
    }
  }
}
