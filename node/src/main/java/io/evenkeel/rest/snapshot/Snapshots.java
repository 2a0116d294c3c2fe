package io.evenkeel.rest.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.Branching;
import io.evenkeel.backup.RepositoryJob;
import io.evenkeel.backup.SnapshotParts;
import io.evenkeel.backup.Turn;
import io.evenkeel.http.Audit;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.IndexNames;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Sweep;
import io.evenkeel.snapshot.blob.Repository;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The endpoints that take and delete snapshots. */
record Snapshots(SnapshotParts parts, Repositories repositories, Indexes indexes) {
  static final int BODY_BYTES = 64 << 10;
  static final String PATH = "/_snapshot/{repository}/{snapshot}";

  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
  private static final int METADATA_BYTES = 1024;

  List<Route> routes() {
    return List.of(
        SnapshotApi.route("create_snapshot", this::create)
            .on("PUT POST", PATH)
            .params("wait_for_completion")
            .body(BODY_BYTES),
        SnapshotApi.route("delete_snapshot", this::delete).on("DELETE", PATH));
  }

  private RestResponse create(RestRequest request) {
    boolean waits = request.params().flag("wait_for_completion", false);
    Repository repository = repositories.named(request.params()).writable();
    String name = request.params().require("snapshot");
    IndexNames.checkLowercase("snapshot", name);
    SnapshotId id = SnapshotId.create(name);
    Archive archive = parts.archive(repository);
    Archive.Start start = plan(request.json(), archive);
    Branch branch = new Branching(parts, archive).presume();
    RepositoryJob job = RepositoryJob.of(RepositoryJob.Kind.SNAPSHOT, repository, id.on(branch));
    var taken =
        new ApiException(
            400,
            "invalid_snapshot_name_exception",
            "%s Invalid snapshot name [%s], snapshot with the same name already exists"
                .formatted(job.label(), name));
    Turn turn =
        parts
            .jobs()
            .start(
                job,
                request.permit(),
                () -> {
                  if (archive.ids().stream().anyMatch(other -> other.name().equals(name))) {
                    throw taken;
                  }
                  archive.begin(job.snapshot(), start);
                });
    if (turn == null) {
      throw taken;
    }
    if (!waits) {
      request
          .audit()
          .goesOnAs(
              job.id(), () -> new Audit.End(200, await(job, repository, turn, Permit.ALWAYS)));
      return RestResponse.ok(Json.object().put("accepted", true));
    }
    return RestResponse.ok(await(job, repository, turn, request.permit()));
  }

  private ObjectNode await(RepositoryJob job, Repository repository, Turn turn, Permit client) {
    parts.jobs().await(job, client);
    Archive.Snapshot snapshot =
        parts
            .archive(repository)
            .find(job.snapshot())
            .orElseThrow(() -> repository.missingSnapshot(job.snapshot().name()));
    if (snapshot.problem() != null) {
      // A failure that the repository could not take is known only to the turn.
      String why = snapshot.end() == null ? ". " + turn.progress().trouble() : "";
      throw new ApiException(
          500, "snapshot_exception", job.label() + " " + snapshot.problem() + why);
    }
    return Json.object()
        .set("snapshot", new SnapshotView(snapshot, null, parts.time().millis()).info());
  }

  private Archive.Start plan(ObjectNode body, Archive archive) {
    Invalid.refuseUnknownFields(
        "the body",
        body,
        Set.of("indices", "ignore_unavailable", "include_global_state", "partial", "metadata"));
    Params options = Json.scalars(body);
    options.choice("partial", "false");
    JsonNode metadata = body.hasNonNull("metadata") ? body.get("metadata") : Json.object();
    if (!metadata.isObject() || metadata.toString().getBytes(UTF_8).length > METADATA_BYTES) {
      throw Invalid.request("metadata must be an object of at most " + METADATA_BYTES + " bytes");
    }
    var which =
        IndexExpression.of(SnapshotApi.indices(body), options.flag("ignore_unavailable", false));
    List<IndexId> chosen =
        Lists.map(indexes.selectLatest(which.withUnreadable()), index -> IndexId.of(index.info()));
    Map<IndexId, SnapshotId> newest = archive.newest();
    return new Archive.Start(
        parts.time().millis(),
        chosen,
        options.flag("include_global_state", true),
        metadata.toString(),
        chosen.size() * parts.coordination().map().groups().size(),
        chosen.stream().flatMap(index -> Stream.ofNullable(newest.get(index))).distinct().toList());
  }

  /** As in OpenSearch, this also stops a snapshot that is being taken. */
  private RestResponse delete(RestRequest request) {
    Repository repository = repositories.named(request.params()).writable();
    Archive archive = parts.archive(repository);
    List<SnapshotId> doomed =
        SnapshotApi.select(
            archive.ids(),
            SnapshotId::name,
            request.params().names("snapshot"),
            name -> {
              throw repository.missingSnapshot(name);
            });
    List<RepositoryJob> users =
        parts.jobs().all().stream().filter(job -> doomed.contains(job.snapshot())).toList();
    for (RepositoryJob job : users) {
      if (job.kind() == RepositoryJob.Kind.RESTORE) {
        throw new ApiException(
            503,
            "concurrent_snapshot_execution_exception",
            job.label() + " cannot delete snapshot during a restore");
      }
    }
    users.forEach(job -> parts.jobs().cancel(job, request.permit()));
    request.permit().require();
    doomed.forEach(archive::delete);
    try {
      var _ = Sweep.run(archive);
    } catch (Damage damage) {
      LOG.warn("No room was freed in [{}]: {}", repository.name(), damage.reason());
    }
    return SnapshotApi.acknowledged();
  }
}
