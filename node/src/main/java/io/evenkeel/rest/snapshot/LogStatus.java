package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.RepositoryJob;
import io.evenkeel.backup.SnapshotParts;
import io.evenkeel.http.Json;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The answer of {@code _log}: how far each index can be restored, and why a round is late. */
record LogStatus(SnapshotParts parts, Repository repository) {
  ObjectNode json() {
    ObjectNode body = Json.object();
    try {
      describe(body.putObject("indices"));
    } catch (ApiException e) {
      body.put("reason", e.reason());
    }
    parts.jobs().in(repository.name()).stream()
        .filter(job -> job.kind() == RepositoryJob.Kind.LOG)
        .map(job -> parts.jobs().progress(job).trouble())
        .filter(trouble -> !trouble.isEmpty())
        .forEach(trouble -> body.put("reason", trouble));
    return body;
  }

  private void describe(ObjectNode byName) {
    ClusterMap map = parts.coordination().map();
    Archive archive = parts.archive(repository);
    List<Archive.Snapshot> own =
        archive.read(archive.idsWithScratch()).stream()
            .filter(each -> each.problem() == null)
            .filter(each -> each.indexes().stream().anyMatch(index -> index.isOf(map)))
            .toList();
    var log = new Log(archive.blobs());
    // A cluster with no snapshot here has come to restore another's.
    Optional<String> last =
        log.newest(
            own.isEmpty() ? 0 : own.getFirst().startMillis(),
            round -> round.endsExactly() && (own.isEmpty() || round.isOf(map)));
    List<IndexId> live = Lists.map(map.indexes(), IndexId::of);
    List<String> liveNames = Lists.map(live, IndexId::name);
    for (Log.Part part : last.map(round -> log.read(round).parts()).orElse(List.of())) {
      if (live.contains(part.index()) || !liveNames.contains(part.index().name())) {
        long millis = part.isLast() ? Log.millisOf(last.orElseThrow()) : part.throughMillis();
        ObjectNode shown = byName.putObject(part.index().name());
        shown.put("shipped_until", Instant.ofEpochMilli(millis).toString());
        if (part.isLast()) {
          shown.put("deleted", true);
        }
      }
    }
    for (IndexId index : live) {
      if (own.stream().noneMatch(each -> each.indexes().contains(index))) {
        byName.putObject(index.name()).put("reason", "It has no log. Take a snapshot of it here");
      }
    }
  }
}
