package io.evenkeel.snapshot.work;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.blob.Storage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does {@link Work} for other nodes, and has them do it. Work may take far longer than a call, so
 * the asker keeps asking for it by one number, and it is dropped when nobody has for a while.
 * Thread-safe.
 */
public final class Workshop {
  private static final Duration HOLD = Duration.ofSeconds(2);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MOST_TIMEOUTS = 2;
  private static final Duration UNWANTED = CALL_TIMEOUT.multipliedBy(MOST_TIMEOUTS + 1);

  /** Does one kind of work. It may block, and should stop when the permit ends. */
  @FunctionalInterface
  public interface Worker<W> {
    Work.Result run(W work, Blobs blobs, Permit permit);
  }

  record Ask(long number, Work work) implements NodeRequest<Answer> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** With no result, the work goes on. */
  record Answer(Work.@Nullable Result result) {}

  private record Kind(Function<Repository, Executor> executor, Worker<Work> worker) {}

  private final class Run implements Permit {
    final CompletableFuture<Answer> answer = new CompletableFuture<>();
    volatile long askedNanos = loop.nowNanos();
    volatile boolean dropped;

    @Override
    public State state() {
      return dropped ? State.ENDED : State.HOLDS;
    }
  }

  private final Loop loop;
  private final Calls calls;
  private final Storage storage;
  private final Map<Class<?>, Kind> kinds = new ConcurrentHashMap<>();
  private final Map<Long, Run> runs = new HashMap<>();

  public Workshop(Loop loop, Calls calls, Storage storage) {
    this.loop = loop;
    this.calls = calls;
    this.storage = storage;
    offer(
        Work.Look.class,
        Platform.threads(Thread::startVirtualThread),
        (look, blobs, _) -> {
          blobs.requireShared(look.file());
          return new Work.Counted(1);
        });
    calls.serve(Ask.class, loop, this::answer);
  }

  /** Makes this node take a kind of work. */
  public <W extends Work> void offer(Class<W> kind, Executor executor, Worker<W> worker) {
    offerByRepository(kind, () -> executor, worker);
  }

  /** The same, with an executor for each repository, so that a stuck one holds up no other. */
  public <W extends Work> void offerByRepository(
      Class<W> kind, Supplier<Executor> executors, Worker<W> worker) {
    Map<String, Executor> byName = new ConcurrentHashMap<>();
    kinds.put(
        kind,
        new Kind(
            repository -> byName.computeIfAbsent(repository.name(), _ -> executors.get()),
            (work, blobs, permit) -> worker.run(kind.cast(work), blobs, permit)));
  }

  /**
   * Blocks until that node has done the work. Throws its failure, or a 503 if it does not answer.
   */
  public <R extends Work.Result> R ask(Address node, Work work, Class<R> result, Permit permit) {
    var ask = new Ask(Platform.random().nextLong(), work);
    for (int timeouts = 0; ; ) {
      permit.require();
      try {
        Work.Result done = calls.call(node, ask, CALL_TIMEOUT).join().result;
        if (done != null) {
          return result.cast(done);
        }
        timeouts = 0;
      } catch (CompletionException e) {
        if (Futures.cause(e) instanceof ApiException its) {
          throw new ApiException(its.status(), its.type(), "at " + node + ", " + its.reason());
        }
        boolean late =
            Futures.cause(e) instanceof CallException call
                && call.kind() == CallException.Kind.TIMED_OUT;
        if (!late || ++timeouts == MOST_TIMEOUTS) {
          throw ApiException.unanswered(
              "no answer from " + node + ": " + Futures.cause(e).getMessage());
        }
      }
    }
  }

  private CompletableFuture<Answer> answer(Ask ask) {
    Run run = runs.computeIfAbsent(ask.number, _ -> start(ask));
    run.askedNanos = loop.nowNanos();
    return Platform.orElse(run.answer.copy(), new Answer(null), HOLD);
  }

  private Run start(Ask ask) {
    Kind kind = kinds.get(ask.work.getClass());
    if (kind == null) {
      throw ApiException.unanswered("the node is still starting");
    }
    var run = new Run();
    Futures.relay(
        CompletableFuture.supplyAsync(
            () -> {
              run.require();
              return new Answer(
                  kind.worker.run(ask.work, storage.open(ask.work.repository()), run));
            },
            kind.executor.apply(ask.work.repository())),
        run.answer);
    dropWhenUnwanted(ask.number, run);
    return run;
  }

  private void dropWhenUnwanted(long number, Run run) {
    loop.schedule(
        UNWANTED,
        () -> {
          run.dropped = loop.nowNanos() - run.askedNanos >= UNWANTED.toNanos();
          if (run.dropped) {
            runs.remove(number);
          } else {
            dropWhenUnwanted(number, run);
          }
        });
  }
}
