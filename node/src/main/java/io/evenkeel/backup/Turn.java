package io.evenkeel.backup;

import io.evenkeel.http.Errors;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Damage;
import java.time.Duration;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One router's turn at a job. As a permit, it ends when the job is cancelled or taken over. */
public final class Turn implements Permit {
  private static final Logger LOG = LoggerFactory.getLogger(Turn.class);
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** How far a job has got, in units of its own, and what it last had to wait for, if anything. */
  public record Progress(long done, long total, String trouble) {
    public static final Progress UNKNOWN = new Progress(0, 0, "");
  }

  private final RouterMap.Entries<RepositoryJob> registry;
  private final Holdup holdup = new Holdup();
  private volatile RepositoryJob job;
  private volatile Progress progress = Progress.UNKNOWN;
  private volatile BiPredicate<ApiException, Duration> hopeless = (_, _) -> false;

  Turn(RouterMap.Entries<RepositoryJob> registry, RepositoryJob job) {
    this.registry = registry;
    this.job = job;
  }

  RepositoryJob job() {
    return job;
  }

  @Override
  public State state() {
    return listed() == null ? State.ENDED : State.HOLDS;
  }

  private @Nullable RepositoryJob listed() {
    RepositoryJob listed = registry.known().get(job.key());
    return listed != null && listed.turn().equals(job.turn()) ? listed : null;
  }

  /** Stores what a later turn would go on from. Throws if this one is over. */
  void save(Object state) {
    RepositoryJob next = job.saving(state);
    replace(next);
    require();
    job = next;
  }

  /** Tries once, for a job that must go on without the coordinators. */
  void saveIfPossible(Object state) {
    RepositoryJob listed = listed();
    if (listed != null) {
      var _ = registry.set(job.key(), listed, listed.saving(state), this);
    }
  }

  /** Takes the job off the map, unless it is another's by now. */
  void end() {
    replace(null);
  }

  private void replace(@Nullable RepositoryJob next) {
    for (RepositoryJob listed; (listed = listed()) != null && !listed.equals(next); ) {
      try {
        var _ = registry.set(job.key(), listed, next, Permit.ALWAYS);
      } catch (ApiException e) {
        note(e);
        Platform.parkNanos(PAUSE.toNanos());
      }
    }
  }

  public Progress progress() {
    return progress;
  }

  void report(long done, long total) {
    holdup.end();
    progress = new Progress(done, total, "");
  }

  /** Says when to stop waiting, by the failure and by how long the job has made no progress. */
  void giveUpWhen(BiPredicate<ApiException, Duration> test) {
    hopeless = test;
  }

  /**
   * Notes why the job cannot go on, and waits a moment, or throws that if it is time to give up.
   */
  void pause(ApiException trouble) {
    note(trouble);
    if (hopeless.test(trouble, holdup.failed(Platform.nanoTime()))) {
      throw trouble;
    }
    Platform.parkNanos(PAUSE.toNanos());
  }

  void note(ApiException trouble) {
    Progress before = progress;
    if (before.trouble.isEmpty()) {
      LOG.warn("{} is held up: {}", job.key(), trouble.reason());
    }
    progress = new Progress(before.done, before.total, trouble.reason());
  }

  /** Tries for as long as the turn lasts, unless the failure is one that waiting cannot mend. */
  <T> T persist(Supplier<T> step) {
    while (true) {
      require();
      try {
        return step.get();
      } catch (RuntimeException e) {
        pause(passing(e));
      }
    }
  }

  void persistIn(Runnable step) {
    var _ =
        persist(
            () -> {
              step.run();
              return true;
            });
  }

  /** Returns a failure that may pass, and throws any other. */
  static ApiException passing(RuntimeException failure) {
    if (Futures.cause(failure) instanceof ApiException api
        && api.status() >= 429
        && !api.type().equals(Damage.TYPE)) {
      return api;
    }
    throw Errors.explain(failure);
  }
}
