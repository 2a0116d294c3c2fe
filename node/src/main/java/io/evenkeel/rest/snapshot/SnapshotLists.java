package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.RepositoryJob;
import io.evenkeel.backup.SnapshotParts;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Route;
import io.evenkeel.rest.cluster.Cat;
import io.evenkeel.rest.cluster.Table;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Repository;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The endpoints that show snapshots. */
record SnapshotLists(SnapshotParts parts, Repositories repositories) {
  List<Route> routes() {
    return List.of(
        Cat.table("cat_repositories", this::catRepositories).on("GET", "/_cat/repositories"),
        Cat.table("cat_snapshots", this::catSnapshots).on("GET", "/_cat/snapshots/{repository}"),
        SnapshotApi.route("snapshot_log", this::log).on("GET", "/_snapshot/{repository}/_log"),
        SnapshotApi.route("get_snapshot", this::get)
            .on("GET", Snapshots.PATH)
            .params("ignore_unavailable", "verbose"),
        SnapshotApi.route("snapshot_status", this::status)
            .on(
                "GET",
                "/_snapshot/_status",
                "/_snapshot/{repository}/_status",
                Snapshots.PATH + "/_status")
            .params("ignore_unavailable"));
  }

  private Table catRepositories(Params params) {
    var table = new Table("id", "type");
    repositories.selected(params).forEach(each -> table.add(each.name(), each.type()));
    return table;
  }

  private Table catSnapshots(Params params) {
    var table =
        new Table(
            "id",
            "status",
            "start_epoch",
            "end_epoch",
            "duration",
            "indices",
            "successful_shards",
            "failed_shards",
            "total_shards");
    for (SnapshotView view : select(repositories.named(params), List.of(), params)) {
      Archive.Snapshot snapshot = view.snapshot();
      table.add(
          snapshot.id().name(),
          view.state(),
          snapshot.startMillis() / 1000,
          view.endMillis() / 1000,
          view.millis() + "ms",
          snapshot.indexes().size(),
          view.done(),
          view.failed(),
          view.total());
    }
    return table;
  }

  private RestResponse get(RestRequest request) {
    Params params = request.params();
    List<SnapshotView> found =
        select(repositories.named(request.params()), params.names("snapshot"), params);
    return listOf(
        found.stream()
            .map(params.flag("verbose", true) ? SnapshotView::info : SnapshotView::brief));
  }

  private RestResponse status(RestRequest request) {
    Params params = request.params();
    List<String> names = params.has("snapshot") ? params.names("snapshot") : List.of("_current");
    return listOf(
        repositories.selected(request.params()).stream()
            .flatMap(
                repository ->
                    select(repository, names, params).stream()
                        .map(view -> view.status(repository))));
  }

  private RestResponse log(RestRequest request) {
    return RestResponse.ok(new LogStatus(parts, repositories.named(request.params())).json());
  }

  private static RestResponse listOf(Stream<ObjectNode> snapshots) {
    ObjectNode body = Json.object();
    snapshots.forEach(body.putArray("snapshots")::add);
    return RestResponse.ok(body);
  }

  /**
   * A job is listed before its start file is written, and until its end file is. So the files are
   * listed first and read last, and no snapshot that is going well is ever shown as unfinished.
   */
  private List<SnapshotView> select(Repository repository, List<String> names, Params params) {
    boolean lenient = params.flag("ignore_unavailable", false);
    boolean current = names.equals(List.of("_current"));
    // So a repository that is out of service hides no other's status.
    if (current
        && parts.jobs().in(repository.name()).stream()
            .noneMatch(job -> job.kind() == RepositoryJob.Kind.SNAPSHOT)) {
      return List.of();
    }
    Archive archive = parts.archive(repository);
    List<SnapshotId> all = parts.snapshotsIn(repository);
    Map<SnapshotId, RepositoryJob> running =
        parts.jobs().all().stream()
            .filter(job -> job.kind() == RepositoryJob.Kind.SNAPSHOT)
            .collect(Collectors.toMap(RepositoryJob::snapshot, job -> job));
    List<SnapshotId> chosen =
        current
            ? all.stream().filter(running::containsKey).toList()
            : SnapshotApi.select(
                all,
                SnapshotId::name,
                names,
                name -> {
                  if (!lenient) {
                    throw repository.missingSnapshot(name);
                  }
                });
    return Lists.map(
        archive.read(chosen),
        snapshot -> {
          RepositoryJob job = running.get(snapshot.id());
          return new SnapshotView(
              snapshot, job == null ? null : parts.jobs().progress(job), parts.time().millis());
        });
  }
}
