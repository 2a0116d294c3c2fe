package io.evenkeel.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.SearchParser;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult;
import io.evenkeel.sim.scale.ScaleCluster.Router;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Searches;
import io.evenkeel.tools.corpus.Write;
import io.evenkeel.tools.corpus.Writes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Clients that send the benchmark's searches and writes in the way that {@code bench} does. */
final class Workload {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long BACK_OFF_NANOS = Duration.ofMillis(100).toNanos();

  /** How often each router is sent the writes that have come due. */
  private static final int BULKS_PER_SECOND = 10;

  final Outcomes searched;
  final Outcomes written;

  private final ScaleCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final IndexInfo index;
  private final Schema schema;
  private final Searches searches;
  private final Writes writes;
  private final int loadedAtOnce;
  private long nextSearch;
  private long nextRevision = 1;

  /** Counts down, so that it never meets the numbers of other listings. */
  private int nextLoaded = Integer.MAX_VALUE;

  private int loaders;
  private int wantedLoaders;

  Workload(ScaleCluster cluster, Settings settings) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    searched = new Outcomes(scheduler::nowNanos);
    written = new Outcomes(scheduler::nowNanos);
    random = cluster.world.random();
    index = cluster.preload.index;
    schema = Schema.parse(index.definition());
    var corpus = new Corpus(settings.seed, Math.max(1, settings.servers * settings.listings));
    searches = new Searches(corpus, Searches.Mix.FULL, settings.seed);
    writes = new Writes(corpus);
    loadedAtOnce = settings.bulk;
  }

  /** Sends so many searches and writes a second from now on, at random moments. */
  void offer(int seconds, int searchRate, int writeRate) {
    long endNanos = scheduler.nowNanos() + Duration.ofSeconds(seconds).toNanos();
    repeat(searchRate, endNanos, this::search);
    int bulk = Math.max(1, writeRate / BULKS_PER_SECOND / cluster.routers.size());
    repeat((double) writeRate / bulk, endNanos, () -> feed(bulk));
  }

  private void repeat(double perSecond, long endNanos, Runnable request) {
    double gapNanos = 1e9 * random.nextExponential() / perSecond;
    if (scheduler.nowNanos() + gapNanos < endNanos) {
      scheduler.after(
          (long) gapNanos,
          () -> {
            request.run();
            repeat(perSecond, endNanos, request);
          });
    }
  }

  private Router anyRouter() {
    return cluster.routers.get(random.nextInt(cluster.routers.size()));
  }

  private void search() {
    Router router = anyRouter();
    byte[] body = searches.search(nextSearch++).json().getBytes(UTF_8);
    long startNanos = scheduler.nowNanos();
    var outcome = new CompletableFuture<String>();
    searched.opened(1);
    outcome.thenAccept(
        how -> {
          searched.closed();
          if (router.port().node.machine.cutOff) {
            return;
          }
          searched.count(how);
          if (!how.equals("429")) {
            searched.took(scheduler.nowNanos() - startNanos);
          }
        });
    scheduler.after(PATIENCE_NANOS, () -> outcome.complete("abandoned"));
    router.http().execute(() -> search(router, body, outcome));
  }

  private void search(Router router, byte[] body, CompletableFuture<String> outcome) {
    scheduler.charge(Cost.HTTP_SEARCH, 1);
    var result =
        router
            .wiring()
            .searches()
            .search(
                index,
                weights ->
                    new SearchParser(index.name(), schema, weights, 0).search(body, Map.of()),
                null,
                null,
                router.http(),
                null);
    onReply(
        result,
        (found, failure) -> outcome.complete(found == null ? statusOf(failure) : judge(found)));
  }

  /** The action runs outside the future, which would swallow what it throws. */
  private <T> void onReply(CompletableFuture<T> reply, BiConsumer<T, Throwable> action) {
    reply.whenComplete(
        (value, failure) -> scheduler.afterTask(() -> action.accept(value, failure)));
  }

  private static String judge(SearchResult result) {
    return result.missing().isEmpty() ? Outcomes.GOOD : "partial";
  }

  private static String statusOf(Throwable failure) {
    if (Futures.cause(failure) instanceof ApiException error
        && (error.status() == 429 || error.status() > 500)) {
      return Integer.toString(error.status());
    }
    throw new AssertionError("a request failed: " + failure, failure);
  }

  private void feed(int count) {
    List<Write> bulk = Stream.generate(() -> writes.write(nextRevision++)).limit(count).toList();
    bulk.forEach(write -> cluster.preload.written.set((int) write.number()));
    new Bulk(anyRouter(), bulk, () -> {}).send();
  }

  /** Keeps that many bulks of new listings in flight from now on. */
  void load(int bulks) {
    wantedLoaders = bulks;
    while (loaders < wantedLoaders) {
      loadThrough(cluster.routers.get(loaders++ % cluster.routers.size()));
    }
  }

  /** Has each router send its part of so many new listings with the same text. */
  void sendCopies(int count) {
    TextPool texts = cluster.preload.texts;
    for (Router router : count == 0 ? List.<Router>of() : cluster.routers) {
      var copies =
          Stream.generate(() -> new Write(Write.Kind.ADD, nextLoaded--, 0))
              .filter(write -> texts.of(write.number(), 0).equals(texts.at(0)));
      new Bulk(router, copies.limit(count / cluster.routers.size()).toList(), () -> {}).send();
    }
  }

  private void loadThrough(Router router) {
    if (loaders > wantedLoaders) {
      loaders--;
    } else {
      var fresh = Stream.generate(() -> new Write(Write.Kind.ADD, nextLoaded--, 0));
      new Bulk(router, fresh.limit(loadedAtOnce).toList(), () -> loadThrough(router)).send();
    }
  }

  private WriteOp opOf(Write write) {
    String id = Advert.id(write.number());
    var version = new Condition.External(write.revision() + 1, false);
    if (write.kind() == Write.Kind.DELETE) {
      return WriteOp.delete(index.id(), index.mappingVersion(), id, version);
    }
    TextPool.Text text = cluster.preload.texts.of(write.number(), write.revision());
    return new WriteOp(
        WriteOp.Kind.INDEX,
        index.id(),
        index.mappingVersion(),
        id,
        text.source(),
        text.checked().words(),
        text.checked().analysis(),
        version,
        false,
        null);
  }

  /** Sends its writes again until each is acknowledged. */
  private final class Bulk {
    private final Router router;
    private final Runnable whenDone;
    private final long startNanos = scheduler.nowNanos();
    private List<Write> left;

    Bulk(Router router, List<Write> all, Runnable whenDone) {
      this.router = router;
      this.whenDone = whenDone;
      left = all;
      written.opened(all.size());
    }

    void send() {
      var arrival = new WriteOp.Arrival(scheduler.nowNanos(), false);
      List<WriteOp> ops = left.stream().map(write -> opOf(write).arrived(arrival)).toList();
      Runnable request =
          () -> {
            scheduler.charge(Cost.HTTP_WRITE, ops.size());
            onReply(router.wiring().documents().write(ops), this::answered);
          };
      router.http().execute(request);
    }

    private void answered(List<WriteResult> results, Throwable failure) {
      var again = new ArrayList<Write>();
      for (int i = 0; i < left.size(); i++) {
        String outcome = results == null ? statusOf(failure) : outcomeOf(results.get(i));
        written.count(outcome);
        if (outcome.equals(Outcomes.GOOD)) {
          written.closed();
          written.took(scheduler.nowNanos() - startNanos);
        } else {
          again.add(left.get(i));
        }
      }
      left = again;
      scheduler.after(
          again.isEmpty() ? 0 : BACK_OFF_NANOS, again.isEmpty() ? whenDone : this::send);
    }

    /** A conflict means that this revision or a later one is there already. */
    private static String outcomeOf(WriteResult result) {
      return result instanceof WriteResult.Failed failed && failed.status() != 409
          ? Integer.toString(failed.status())
          : Outcomes.GOOD;
    }
  }
}
