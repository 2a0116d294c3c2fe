package io.evenkeel.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.evenkeel.wire.Codec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests and their replies, over a {@link Network}. A node has one instance. Nothing is resent,
 * but the network may repeat a request, so a handler must be safe to run twice.
 */
public final class Calls {
  private static final Logger LOG = LoggerFactory.getLogger(Calls.class);

  /** Of one family's requests that wait for its executor. */
  private static final long MOST_QUEUED_BYTES = 16 << 20;

  sealed interface Envelope extends Message {}

  record Ask(long id, long timeoutMillis, Message request) implements Envelope, Wrapper {
    @Override
    public Object content() {
      return request;
    }

    @Override
    public boolean bulky() {
      return request.bulky();
    }
  }

  record Answer(long id, Object reply, boolean bulky) implements Envelope, Wrapper {
    @Override
    public Object content() {
      return reply;
    }
  }

  /** A status of 0 stands for anything but an {@link ApiException}. */
  record Failure(long id, int status, String type, String reason) implements Envelope {}

  private record Pending(Address to, CompletableFuture<Object> reply, Loop.Timer timer) {}

  private record Handler(
      Executor executor,
      Function<Message, CompletableFuture<?>> function,
      AtomicLong queuedBytes) {}

  private static final ClassValue<Class<?>> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> request) {
          Class<?> reply = requireNonNull(replyTypeOf(request), request.getName());
          Codec.accept(reply);
          return reply;
        }
      };

  private final Network network;
  private final Loop loop;
  private final Map<Class<?>, Handler> handlers = new ConcurrentHashMap<>();
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private final FailureDetector detector;
  private final HedgeBudget readHedges;
  private long nextId;

  /** Timeouts run on the loop. Replies complete their futures on the network's own thread. */
  public Calls(Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
    // A random start keeps a reply meant for an earlier boot from matching a call of this one.
    nextId = loop.random().nextLong() >>> 2;
    detector = new FailureDetector(network, loop);
    readHedges = new HedgeBudget(loop);
    FeatureLevel.serve(network, this);
    network.listen(Envelope.class, Runnable::run, this::receive);
    network.onUnreachable(Runnable::run, this::unreachable);
  }

  /** How this node judges its peers. */
  public FailureDetector detector() {
    return detector;
  }

  /** Each fan-out has a budget of its own, so that none can use up what another needs. */
  public HedgeBudget readHedges() {
    return readHedges;
  }

  /** This node's address. */
  public Address self() {
    return network.self();
  }

  /**
   * Sends a request. The future fails with the handler's {@link ApiException}, or with a {@link
   * CallException}. It completes on a thread that must not be kept busy, so state confined to a
   * loop is reached with {@code whenCompleteAsync(action, loop)}.
   */
  @SuppressWarnings("unchecked") // The request's declaration names its reply type.
  public <R> CompletableFuture<R> call(Address to, NodeRequest<R> request, Duration timeout) {
    expectRepliesTo(request.getClass());
    var reply = new CompletableFuture<Object>();
    long id;
    synchronized (this) {
      id = nextId++;
      pending.put(id, new Pending(to, reply, loop.schedule(timeout, () -> timedOut(id))));
    }
    network.send(to, new Ask(id, timeout.toMillis(), request));
    return (CompletableFuture<R>) reply;
  }

  /**
   * Answers requests of one class, or of every record under a sealed interface. One fails at once
   * if too many wait for the executor, and is dropped if it has waited for longer than its caller
   * does.
   */
  public <R, Q extends NodeRequest<R>> void serve(
      Class<Q> family, Executor executor, Function<? super Q, CompletableFuture<R>> function) {
    var handler =
        new Handler(executor, request -> function.apply(family.cast(request)), new AtomicLong());
    Codec.variantsOf(family).forEach(variant -> handlers.put(variant, handler));
    Codec.accept(family);
  }

  /** Lets this process read the reply type that a kind of request declares, and returns it. */
  public static Class<?> expectRepliesTo(Class<?> request) {
    return REPLY_TYPES.get(request);
  }

  private void receive(Address from, Envelope envelope) {
    switch (envelope) {
      case Ask ask -> answer(from, ask);
      case Answer answer -> {
        Pending call = take(answer.id);
        if (call != null) {
          call.reply.complete(answer.reply);
        }
      }
      case Failure(long id, int status, String type, String reason) ->
          fail(
              id,
              status == 0
                  ? new CallException(CallException.Kind.FAILED, from + " failed: " + reason)
                  : new ApiException(status, type, reason));
    }
  }

  private void answer(Address from, Ask ask) {
    Handler handler = handlers.get(ask.request.getClass());
    if (handler == null) {
      network.send(from, new Failure(ask.id, 0, "", "it does not serve this request"));
      return;
    }
    long bytes = ((NodeRequest<?>) ask.request).queuedBytes();
    if (handler.queuedBytes.get() >= MOST_QUEUED_BYTES) {
      network.send(from, new Failure(ask.id, 0, "", "too many requests are waiting"));
      return;
    }
    handler.queuedBytes.addAndGet(bytes);
    long arrivedNanos = loop.nowNanos();
    handler.executor.execute(
        () -> {
          handler.queuedBytes.addAndGet(-bytes);
          if (NANOSECONDS.toMillis(loop.nowNanos() - arrivedNanos) <= ask.timeoutMillis) {
            handle(from, ask, handler);
          }
        });
  }

  private void handle(Address from, Ask ask, Handler handler) {
    var _ =
        Futures.attempt(
                () ->
                    handler
                        .function
                        .apply(ask.request)
                        .thenAccept(
                            reply -> network.send(from, new Answer(ask.id, reply, ask.bulky()))))
            .exceptionally(
                failure -> {
                  network.send(from, describe(ask, Futures.cause(failure)));
                  return null;
                });
  }

  private static Failure describe(Ask ask, Throwable failure) {
    if (failure instanceof ApiException api) {
      return new Failure(ask.id, api.status(), api.type(), api.reason());
    }
    if (!(failure instanceof CallException)) {
      LOG.warn("A request of kind {} failed", ask.request.getClass().getSimpleName(), failure);
    }
    return new Failure(ask.id, 0, "", failure.toString());
  }

  private void timedOut(long id) {
    fail(id, new CallException(CallException.Kind.TIMED_OUT, "no reply came in time"));
  }

  private void unreachable(Address address) {
    List<Long> lost = new ArrayList<>();
    synchronized (this) {
      pending.forEach(
          (id, call) -> {
            if (call.to.equals(address)) {
              lost.add(id);
            }
          });
    }
    for (long id : lost) {
      fail(id, new CallException(CallException.Kind.UNREACHABLE, address + " cannot be reached"));
    }
  }

  private void fail(long id, RuntimeException failure) {
    Pending call = take(id);
    if (call != null) {
      call.reply.completeExceptionally(failure);
    }
  }

  private synchronized @Nullable Pending take(long id) {
    Pending call = pending.remove(id);
    if (call != null) {
      call.timer.cancel();
    }
    return call;
  }

  private static @Nullable Class<?> replyTypeOf(Class<?> type) {
    for (Type parent : type.getGenericInterfaces()) {
      if (parent instanceof ParameterizedType generic
          && NodeRequest.class.isAssignableFrom((Class<?>) generic.getRawType())) {
        return (Class<?>) generic.getActualTypeArguments()[0];
      }
      if (parent instanceof Class<?> plain && NodeRequest.class.isAssignableFrom(plain)) {
        return replyTypeOf(plain);
      }
    }
    return null;
  }
}
