package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.http.Errors;
import io.evenkeel.map.Hold;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this router's jobs, and takes over those of a router that has stopped answering. That one
 * may only be paused, so every job must be safe to run twice at once.
 */
public final class RepositoryJobs {
  private static final Logger LOG = LoggerFactory.getLogger(RepositoryJobs.class);
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final int FIRST_PATIENCE = 3;

  record AskProgress(String turn) implements NodeRequest<Report> {}

  /** With no progress, the router does not run that turn. */
  record Report(Turn.@Nullable Progress progress) {}

  private final RouterMap coordination;
  private final Calls calls;
  private final RouterMap.Entries<RepositoryJob> registry;
  private final RouterMap.Entries<Repository> repositories;
  private final Executor threads = Platform.threads(Thread::startVirtualThread);
  private final Map<RepositoryJob.Kind, Consumer<Turn>> runners = new ConcurrentHashMap<>();
  private final Map<String, Turn> turns = new ConcurrentHashMap<>();

  /** By job's key, what health says of each log that is held up. */
  private final Map<String, String> lateLogs = new ConcurrentHashMap<>();

  /** The repositories whose log a check is starting or stopping. */
  private final Set<String> matching = ConcurrentHashMap.newKeySet();

  /** By turn, how many checks in a row its router has failed. */
  private final Map<String, Integer> misses = new ConcurrentHashMap<>();

  /**
   * By job, how many misses it takes. That doubles whenever the job is taken from this router, or
   * two that cannot reach each other would take it in turns for ever.
   */
  private final Map<String, Integer> patience = new ConcurrentHashMap<>();

  public RepositoryJobs(RouterMap coordination, Calls calls) {
    this.coordination = coordination;
    this.calls = calls;
    registry = coordination.entries("job/", RepositoryJob.class);
    repositories = coordination.entries(Repository.KEYS, Repository.class);
    calls.serve(
        AskProgress.class,
        Runnable::run,
        ask -> {
          Turn turn = turns.get(ask.turn);
          return completedFuture(new Report(turn == null ? null : turn.progress()));
        });
  }

  /** Says how to run each kind of job, and begins to watch the others' jobs. */
  void runWith(Map<RepositoryJob.Kind, Consumer<Turn>> byKind, Loop loop) {
    runners.putAll(byKind);
    loop.every(PERIOD, this::check);
  }

  /** The jobs in a repository, as of now. */
  public List<RepositoryJob> in(String repository) {
    return all().stream().filter(job -> job.repository().name().equals(repository)).toList();
  }

  /** As far as this router knows. */
  Set<SnapshotId> snapshotsBeingTaken() {
    return known(RepositoryJob.Kind.SNAPSHOT).stream()
        .map(RepositoryJob::snapshot)
        .collect(Collectors.toSet());
  }

  /** As far as this router knows. */
  List<RepositoryJob> known(RepositoryJob.Kind kind) {
    return registry.known().values().stream().filter(job -> job.kind() == kind).toList();
  }

  public Collection<RepositoryJob> all() {
    return registry.latest().values();
  }

  /**
   * Lists the job, prepares it on this thread and runs it on another. Returns null if one with its
   * key is listed already. If preparing fails, the job is dropped.
   */
  public @Nullable Turn start(RepositoryJob job, Permit client, Runnable prepare) {
    return take(null, job, client, prepare);
  }

  private @Nullable Turn take(
      @Nullable RepositoryJob listed, RepositoryJob job, Permit client, Runnable prepare) {
    var turn = new Turn(registry, job.takenBy(calls.self()));
    turns.put(turn.job().turn(), turn);
    boolean running = false;
    try {
      if (!registry.set(job.key(), listed, turn.job(), client)) {
        return null;
      }
      prepare.run();
      threads.execute(() -> run(turn));
      running = true;
      return turn;
    } finally {
      if (!running && listed == null) {
        end(turn);
      } else if (!running) {
        // The change may have been applied all the same. The job is then taken over again.
        turns.remove(turn.job().turn());
      }
    }
  }

  private void run(Turn turn) {
    try {
      requireNonNull(runners.get(turn.job().kind())).accept(turn);
    } catch (RuntimeException e) {
      if (turn.state() == Permit.State.HOLDS) {
        LOG.warn("{} has failed: {}", turn.job().key(), Errors.explain(e).reason());
      }
    } finally {
      if (turn.state() == Permit.State.ENDED) {
        patience.merge(turn.job().id(), 2 * FIRST_PATIENCE, (before, _) -> 2 * before);
      }
      end(turn);
    }
  }

  /**
   * Starts, replaces or stops a repository's log, as its settings say. A job is replaced in one
   * step, since servers keep writes for the log only while one is listed.
   */
  public void matchLog(String name, Permit client) {
    while (!logMatches(name)) {
      client.require();
      RepositoryJob listed = registry.latest().get(RepositoryJob.logKey(name));
      Repository wanted = withLog(name);
      if (wanted == null && listed != null) {
        cancel(listed, client);
      } else if (wanted != null && (listed == null || !listed.repository().equals(wanted))) {
        var job = RepositoryJob.of(RepositoryJob.Kind.LOG, wanted, new SnapshotId("", ""));
        var _ = take(listed, job, client, () -> {});
      }
    }
  }

  private boolean logMatches(String name) {
    RepositoryJob listed = registry.known().get(RepositoryJob.logKey(name));
    return Objects.equals(withLog(name), listed == null ? null : listed.repository());
  }

  private @Nullable Repository withLog(String name) {
    Repository found = repositories.known().get(name);
    return found != null && Shipping.intervalOf(found).isPresent() ? found : null;
  }

  /** Finishes what a registration that was cut off has left undone. */
  private void matchLogSoon(String name) {
    if (!logMatches(name) && matching.add(name)) {
      threads.execute(
          () -> {
            try {
              matchLog(name, Permit.ALWAYS);
            } catch (RuntimeException e) {
              LOG.warn(
                  "The log of [{}] does not follow its settings yet: {}",
                  name,
                  Errors.explain(e).reason());
            } finally {
              matching.remove(name);
            }
          });
    }
  }

  private void noteProgress(RepositoryJob job, Turn.Progress progress) {
    if (job.isForLog() && !progress.trouble().isEmpty()) {
      lateLogs.put(
          job.key(),
          "Writes are not being shipped to the repository [%s]: %s"
                  .formatted(job.repository().name(), progress.trouble())
              + heldRoom(job.repository().name()));
    } else {
      lateLogs.remove(job.key());
    }
  }

  private String heldRoom(String repository) {
    List<String> names =
        Hold.of(repository, coordination.map()).stream().map(Hold::indexName).distinct().toList();
    return names.isEmpty()
        ? ""
        : ". The listings of the deleted %s keep their room meanwhile. To free it and give up their last writes, unregister the repository or remove its log_interval."
            .formatted(names);
  }

  /** A log stays listed whatever befalls its turn, and so is taken over. */
  private void end(Turn turn) {
    if (turn.job().kind() != RepositoryJob.Kind.LOG) {
      turn.end();
    }
    turns.remove(turn.job().turn());
  }

  /** Its router stops when it learns of this. */
  public void cancel(RepositoryJob job, Permit client) {
    for (RepositoryJob listed; (listed = listed(job)) != null; ) {
      client.require();
      var _ = registry.set(job.key(), listed, null, client);
    }
  }

  /** Returns when the job is over, whoever runs it by then. Throws if the client hangs up. */
  public void await(RepositoryJob job, Permit client) {
    while (listed(job) != null) {
      client.require();
      coordination.await(_ -> listed(job) == null, PERIOD);
    }
  }

  private @Nullable RepositoryJob listed(RepositoryJob job) {
    RepositoryJob listed = registry.known().get(job.key());
    return listed != null && listed.id().equals(job.id()) ? listed : null;
  }

  /** What health is to say of the logs that are held up. It does not block. */
  public List<String> lateLogs() {
    return lateLogs.values().stream().sorted().toList();
  }

  public Map<String, Long> heldUp() {
    return Stream.of(RepositoryJob.Kind.values())
        .collect(
            Collectors.toMap(
                kind -> kind.name().toLowerCase(Locale.ROOT),
                kind ->
                    turns.values().stream()
                        .filter(
                            turn ->
                                turn.job().kind() == kind && !turn.progress().trouble().isEmpty())
                        .count()));
  }

  public Turn.Progress progress(RepositoryJob job) {
    return requireNonNullElse(
        ask(job).join().progress,
        new Turn.Progress(0, 0, "its router does not answer, and another will take over"));
  }

  private CompletableFuture<Report> ask(RepositoryJob job) {
    return calls
        .call(Address.parse(job.router()), new AskProgress(job.turn()), PERIOD)
        .exceptionally(_ -> new Report(null));
  }

  private void check() {
    Collection<RepositoryJob> listed = registry.known().values();
    misses.keySet().retainAll(listed.stream().map(RepositoryJob::turn).toList());
    patience.keySet().retainAll(listed.stream().map(RepositoryJob::id).toList());
    lateLogs.keySet().retainAll(registry.known().keySet());
    repositories.known().keySet().forEach(this::matchLogSoon);
    for (RepositoryJob job : listed) {
      matchLogSoon(job.repository().name());
      ask(job)
          .thenAccept(
              report -> {
                if (report.progress != null) {
                  noteProgress(job, report.progress);
                  misses.remove(job.turn());
                } else if (misses.merge(job.turn(), 1, Integer::sum)
                    >= patience.getOrDefault(job.id(), FIRST_PATIENCE)) {
                  misses.remove(job.turn());
                  threads.execute(() -> takeOver(job));
                }
              });
    }
  }

  private void takeOver(RepositoryJob job) {
    try {
      var _ =
          take(
              job,
              job,
              Permit.ALWAYS,
              () -> LOG.info("Taking over {} from {}", job.key(), job.router()));
    } catch (RuntimeException e) {
      LOG.debug("{} could not be taken over", job.key(), e);
    }
  }
}
