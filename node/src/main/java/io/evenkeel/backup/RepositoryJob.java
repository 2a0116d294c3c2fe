package io.evenkeel.backup;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.evenkeel.http.Json;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Repository;
import java.util.Optional;

/**
 * Long work in a repository, as the map lists it.
 *
 * @param id stays when another router takes it over
 * @param router the address of the one that runs it
 * @param turn new with each router that runs it
 * @param saved what the next router goes on from, as JSON, or empty
 */
public record RepositoryJob(
    Kind kind,
    String id,
    Repository repository,
    SnapshotId snapshot,
    String router,
    String turn,
    String saved) {
  public enum Kind {
    SNAPSHOT,
    RESTORE,
    LOG,
    /** Takes one of the {@link Sequels} that its restore could not. */
    SEQUEL
  }

  public static RepositoryJob of(Kind kind, Repository repository, SnapshotId snapshot) {
    return new RepositoryJob(kind, SnapshotId.unique(), repository, snapshot, "", "", "");
  }

  /** The key of the job that ships a repository's log. */
  static String logKey(String repository) {
    return Kind.LOG + "/" + repository + "/";
  }

  /** Two jobs with one key exclude each other. */
  String key() {
    return kind
        + "/"
        + repository.name()
        + "/"
        + (kind == Kind.RESTORE || kind == Kind.SEQUEL ? id : snapshot.name());
  }

  /** Whether it follows from the repository's settings, and ends with them. */
  @JsonIgnore
  public boolean isForLog() {
    return kind == Kind.LOG || kind == Kind.SEQUEL;
  }

  /** As OpenSearch's errors name a snapshot. */
  public String label() {
    return "[" + repository.name() + ":" + snapshot.name() + "]";
  }

  RepositoryJob withId(String other) {
    return new RepositoryJob(kind, other, repository, snapshot, router, turn, saved);
  }

  RepositoryJob takenBy(Address next) {
    return new RepositoryJob(
        kind, id, repository, snapshot, next.toString(), SnapshotId.unique(), saved);
  }

  RepositoryJob saving(Object state) {
    return new RepositoryJob(
        kind, id, repository, snapshot, router, turn, Json.MAPPER.valueToTree(state).toString());
  }

  <T> Optional<T> saved(Class<T> type) {
    return saved.isEmpty()
        ? Optional.empty()
        : Optional.of(Json.MAPPER.convertValue(StrictJson.stored(saved), type));
  }
}
