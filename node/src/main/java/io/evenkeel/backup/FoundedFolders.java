package io.evenkeel.backup;

import io.evenkeel.http.Errors;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The map's note of which registered folders have been made repositories. Each is founded once, so
 * that one which is empty later is known to have lost its mount.
 */
public final class FoundedFolders {
  private static final Logger LOG = LoggerFactory.getLogger(FoundedFolders.class);

  private final RouterMap coordination;
  private final RouterMap.Entries<Note> byLocation;

  record Note(String repository) {}

  public FoundedFolders(RouterMap coordination) {
    this.coordination = coordination;
    byLocation = coordination.entries("founded/", Note.class);
  }

  /** Founds a folder at its first use. If that fails, so does the use, and the next tries again. */
  void beforeUse(Repository repository, Blobs blobs) {
    String location = locationOf(repository);
    if (location == null
        || byLocation.known().containsKey(location)
        || !coordination.isCoordinated()) {
      return;
    }
    try {
      if (!repository.readOnly() && !byLocation.latest().containsKey(location)) {
        blobs.found();
      }
      if (blobs.isFounded()) {
        var _ = byLocation.set(location, null, new Note(repository.name()), Permit.ALWAYS);
      }
    } catch (RuntimeException e) {
      LOG.warn(
          "The folder of [{}] is not noted as a repository yet: {}",
          repository.name(),
          Errors.explain(e).reason());
    }
  }

  /** Whether a reader has come before the cluster that is to write in its folder. */
  boolean awaitsWriter(Repository repository, Blobs blobs) {
    String location = locationOf(repository);
    return location != null
        && repository.readOnly()
        && !blobs.isFounded()
        && !byLocation.latest().containsKey(location);
  }

  /** Forgets the folders that no repository has any more. */
  public void forgetUnused(Permit permit) {
    RouterMap.Entries<Repository> repositories =
        coordination.entries(Repository.KEYS, Repository.class);
    byLocation
        .latest()
        .forEach(
            (location, note) -> {
              if (repositories.known().values().stream()
                  .noneMatch(each -> location.equals(locationOf(each)))) {
                var _ = byLocation.set(location, note, null, permit);
              }
            });
  }

  private static @Nullable String locationOf(Repository repository) {
    return repository.settings().get("location");
  }
}
