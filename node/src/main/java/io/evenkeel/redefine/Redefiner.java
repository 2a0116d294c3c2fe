package io.evenkeel.redefine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Build;
import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.tasks.TaskBoard;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's part in redefinitions: it shows them as tasks, and ends each when the servers have
 * built its edition, when one cannot, or when it is cancelled. Two roots at once do no harm, since
 * an end holds only for the mapping version that it was decided at. Confined to a loop.
 *
 * <p>A write that was logged before its leader heard of the redefinition was checked against the
 * old definition alone, and may commit at any time. So the switch also waits until each group's
 * leader has committed all such writes, and its own new edition has read them.
 *
 * <p>Once the edition is built, placement counts its words beside the present ones, and the switch
 * waits until they are level.
 */
public final class Redefiner {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** While none is running, it only keeps the ended ones on the board. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

  private static final Duration GATHER_TIMEOUT = Duration.ofSeconds(3);

  /** Two of the routers' polls, so that no search waits for the new edition's statistics. */
  private static final Duration STATISTICS_SPREAD = Duration.ofSeconds(1);

  /** A switch waits until every group could lose a copy and still be searched. */
  private static final int LEAST_COPIES = 2;

  private static final int MOST_FAILURE_CHARS = 1500;

  /**
   * What it needs of its server.
   *
   * @param count brings an edition's term statistics up to date, and says whether there are any
   * @param isLevel counts the words of a word space. It is null if placement levels none
   */
  public record Parts(
      Loop loop,
      Tree tree,
      MapSource maps,
      CoordinatorClient coordinators,
      TaskBoard board,
      Function<Edition, CompletableFuture<Boolean>> count,
      @Nullable IntFunction<CompletableFuture<Boolean>> isLevel,
      InstantSource time) {}

  /**
   * What a server knows of an edition that is being built.
   *
   * @param position how far the edition has read a group's log
   * @param cutoffs for groups that the server leads, the position after which every write has been
   *     checked against the edition
   */
  public record Local(
      Function<Edition, Build> build,
      ToLongBiFunction<Edition, Integer> position,
      Function<Edition, CompletableFuture<Map<Integer, Long>>> cutoffs) {

    private Report report(Edition edition, Map<Integer, Long> cutoffs) {
      List<Integer> checked =
          cutoffs.entrySet().stream()
              .filter(cutoff -> position.applyAsLong(edition, cutoff.getKey()) >= cutoff.getValue())
              .map(Map.Entry::getKey)
              .toList();
      return new Report(build.apply(edition), checked);
    }
  }

  record AskBuild(Edition edition) implements Question<Report> {}

  /**
   * Some servers' answer.
   *
   * @param checked the groups that can never hold a listing which the edition cannot read. Around a
   *     change of leader, one may be named twice
   */
  record Report(Build build, List<Integer> checked) {
    Report plus(Report other) {
      return new Report(
          build.plus(other.build),
          Stream.concat(checked.stream(), other.checked.stream()).toList());
    }
  }

  /** One running redefinition. */
  private static final class Watch {
    final RedefinitionTask task;
    final Edition edition;
    Build build = new Build(0, 0, 0, null);
    CompletableFuture<?> look = completedFuture(null);
    CompletableFuture<Outcome> proposal = completedFuture(new Outcome.Unknown());

    Watch(RedefinitionTask task) {
      this.task = task;
      edition = requireNonNull(Edition.next(task.index()));
    }
  }

  private final Parts parts;
  private final Map<String, Watch> watches = new HashMap<>();
  private Loop.Timer timer = () -> {};

  /** The indexes of the last map, if this server was its root. */
  private final AtomicReference<List<IndexInfo>> followed = new AtomicReference<>(List.of());

  private Redefiner(Parts parts) {
    this.parts = parts;
  }

  public static void start(Parts parts, Local local) {
    parts
        .tree()
        .register(
            AskBuild.class,
            parts.loop(),
            ask ->
                local
                    .cutoffs
                    .apply(ask.edition)
                    .thenApplyAsync(cutoffs -> local.report(ask.edition, cutoffs), parts.loop()),
            Report::plus);
    var redefiner = new Redefiner(parts);
    parts.loop().execute(redefiner::keepTicking);
    parts.maps().subscribe(Runnable::run, redefiner::follow);
  }

  /** Runs on the map's thread, and wakes the loop only if the tasks or the root may be new. */
  private void follow(ClusterMap map) {
    List<IndexInfo> rooted = parts.tree().isRoot() ? map.indexes() : List.of();
    if (!followed.getAndSet(rooted).equals(rooted)) {
      parts.loop().execute(this::keepTicking);
    }
  }

  private void keepTicking() {
    timer.cancel();
    tick();
    timer = parts.loop().schedule(watches.isEmpty() ? QUIET_PERIOD : PERIOD, this::keepTicking);
  }

  private void tick() {
    if (!parts.tree().isRoot()) {
      watches.clear();
      return;
    }
    Map<String, Watch> gone = new HashMap<>(watches);
    watches.clear();
    for (IndexInfo index : parts.maps().current().indexes()) {
      RedefinitionTask task = RedefinitionTask.of(index);
      Watch known = task == null ? null : gone.remove(task.id());
      if (task != null && task.isRunning()) {
        Watch watch =
            known != null && known.edition.equals(Edition.next(index)) ? known : new Watch(task);
        watches.put(task.id(), watch);
        advance(watch);
      } else if (task != null) {
        parts.board().post(task.ended());
      }
    }
    gone.values()
        .forEach(
            watch ->
                parts
                    .board()
                    .post(watch.task.superseded(parts.maps().current(), parts.time().millis())));
  }

  private void advance(Watch watch) {
    if (parts.board().post(watch.task.running(watch.build, parts.time().millis()))) {
      end(watch, Redefinition.Outcome.CANCELLED, "");
    } else if (watch.look.isDone()) {
      watch.look =
          isReady(watch)
              .thenComposeAsync(
                  level -> level ? switchOver(watch) : completedFuture(null), parts.loop());
    }
  }

  private CompletableFuture<Boolean> isReady(Watch watch) {
    return isBuilt(watch).thenCompose(built -> built ? isLevel(watch) : completedFuture(false));
  }

  /** Has the edition's words levelled, and says whether the switch need wait for that no more. */
  private CompletableFuture<Boolean> isLevel(Watch watch) {
    ClusterMap map = parts.maps().current();
    IndexInfo index = map.index(watch.edition.indexId());
    if (parts.isLevel == null
        || !Health.promisesBalance(map)
        || watch.build.listings() <= Caps.LEAST) {
      return completedFuture(true);
    }
    if (index == null || !watch.edition.equals(Edition.next(index)) || !watch.proposal.isDone()) {
      return completedFuture(false);
    }

    List<Schema> counted = Schema.parse(index.definition()).counted();
    if (counted.size() == 1) {
      return countNext(index, map).thenApply(_ -> false);
    }
    return parts.isLevel.apply(counted.getLast().wordSpace());
  }

  /** The command holds only if no index has changed, so no other has taken the word space. */
  private CompletableFuture<?> countNext(IndexInfo index, ClusterMap map) {
    RandomGenerator random = parts.loop().random();
    int space =
        WordKeys.freeSpace(
            map.indexes().stream().map(each -> Schema.parse(each.definition())), random);
    String definition = Editions.countNext(Schema.parse(index.definition()), space);
    return parts
        .coordinators()
        .submit(
            new Command.ChangeIndexes(
                random.nextLong(),
                IndexInfo.mappingVersions(map.indexes()),
                null,
                Map.of(index.id(), definition),
                List.of()));
  }

  /** Counting takes a while, so the servers are asked again after it. */
  private CompletableFuture<Void> switchOver(Watch watch) {
    return parts
        .count()
        .apply(watch.edition)
        .thenCompose(
            counted ->
                counted
                    ? parts.loop().after(STATISTICS_SPREAD).thenCompose(_ -> isReady(watch))
                    : completedFuture(false))
        .thenAcceptAsync(
            ready -> {
              if (ready) {
                end(watch, Redefinition.Outcome.SWITCHED, "");
              }
            },
            parts.loop());
  }

  /** Asks the servers, and ends the redefinition if one has failed. */
  private CompletableFuture<Boolean> isBuilt(Watch watch) {
    return parts
        .tree()
        .gather(new AskBuild(watch.edition), GATHER_TIMEOUT)
        .thenApplyAsync(
            gathered -> {
              Report report = gathered.answer();
              if (report == null) {
                return false;
              }
              Build build = report.build;
              watch.build = build;
              String failure = build.failure();
              if (!build.unmapped().isEmpty()) {
                map(watch, build.unmapped());
              } else if (failure != null) {
                fail(watch, failure);
              }
              return failure == null
                  && build.unready() == 0
                  && parts.maps().current().groups().stream()
                      .map(Group::id)
                      .allMatch(Set.copyOf(report.checked)::contains)
                  && hasAllAnswers(gathered.missing());
            },
            parts.loop());
  }

  /**
   * A server that is down builds the edition before it comes back, as it would any index that it
   * lacked.
   */
  private boolean hasAllAnswers(List<Integer> missing) {
    ClusterMap map = parts.maps().current();
    return missing.stream().noneMatch(id -> id < map.servers().size() && map.server(id).live())
        && map.groups().stream()
            .allMatch(
                group ->
                    map.serving(group).size() >= Math.min(LEAST_COPIES, group.members().size()));
  }

  /** Gives the edition the fields of a stored listing that its build has stopped at. */
  private void map(Watch watch, String fields) {
    String refusal = "the fields of stored listings cannot all be mapped: ";
    if (watch.proposal.getNow(null) instanceof Outcome.Rejected rejected
        && rejected.reason() == Outcome.Reason.INVALID) {
      fail(watch, refusal + rejected.detail());
      return;
    }
    try {
      propose(watch, (schema, version) -> Editions.withStoredFields(schema, fields, version));
    } catch (ApiException e) {
      fail(watch, refusal + e.reason());
    }
  }

  private void fail(Watch watch, String failure) {
    end(
        watch,
        Redefinition.Outcome.FAILED,
        failure.substring(0, Math.min(failure.length(), MOST_FAILURE_CHARS)));
  }

  private void end(Watch watch, Redefinition.Outcome outcome, String failure) {
    var end = new Redefinition.End(outcome, parts.time().millis(), watch.build.listings(), failure);
    propose(watch, (schema, version) -> Editions.end(schema, end, version));
  }

  /** If the proposal is lost or another change comes first, a later look makes it again. */
  private void propose(Watch watch, BiFunction<Schema, Integer, String> change) {
    IndexInfo index = parts.maps().current().index(watch.edition.indexId());
    if (index != null && watch.edition.equals(Edition.next(index)) && watch.proposal.isDone()) {
      String definition =
          change.apply(Schema.parse(index.definition()), index.mappingVersion() + 1);
      watch.proposal =
          parts
              .coordinators()
              .submit(new Command.UpdateIndex(index.id(), index.mappingVersion(), definition));
    }
  }
}
