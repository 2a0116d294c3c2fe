package io.evenkeel.tree;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Request;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's place in the tree. Any node may ask; servers also register how they answer. */
public final class Tree {
  private static final int FAN_IN = 16;
  private static final Logger LOG = LoggerFactory.getLogger(Tree.class);

  /** Asks the server {@code first} to answer for the ids from its own up to {@code last}. */
  record Descend(Message question, int first, int last, long budgetMillis)
      implements Request<Reply> {
    @Override
    public boolean bulky() {
      return question.bulky();
    }
  }

  record Reply(@Nullable Object answer, List<Integer> missing) {}

  private record Answerer(
      Executor executor,
      Function<Message, CompletableFuture<?>> local,
      BinaryOperator<Object> merge) {}

  private final Address self;
  private final MapSource maps;
  private final Calls calls;
  private final Map<Class<?>, Answerer> answerers = new ConcurrentHashMap<>();

  public Tree(Address self, MapSource maps, Calls calls) {
    this.self = self;
    this.maps = maps;
    this.calls = calls;
    calls.serve(Descend.class, Runnable::run, this::answer);
  }

  /**
   * Says how this server answers a kind of question. Both functions run on the executor. Merging
   * must be associative, and may reuse its first argument unless {@code local} keeps that.
   */
  @SuppressWarnings("unchecked") // Answers to one kind of question are all of its answer type.
  public <A, Q extends Question<A>> void register(
      Class<Q> kind,
      Executor executor,
      Function<Q, CompletableFuture<A>> local,
      BinaryOperator<A> merge) {
    Codec.accept(kind);
    Calls.expectRepliesTo(kind);
    answerers.put(
        kind,
        new Answerer(
            executor,
            question -> local.apply(kind.cast(question)),
            (BinaryOperator<Object>) merge));
  }

  /** Puts the question to every server. It never fails: whoever is late is named as missing. */
  public <A> CompletableFuture<Gathered<A>> gather(Question<A> question, Duration timeout) {
    return gather(question, serversBetween(0, Integer.MAX_VALUE), timeout);
  }

  /** Puts the question to the {@link #root} alone, in the same way. */
  public <A> CompletableFuture<Gathered<A>> askRoot(Question<A> question, Duration timeout) {
    ServerInfo root = root();
    return gather(question, root == null ? List.of() : List.of(root), timeout);
  }

  /** Puts the question to that server alone, in the same way. */
  <A> CompletableFuture<Gathered<A>> askOne(
      ServerInfo server, Question<A> question, Duration timeout) {
    return gather(question, List.of(server), timeout);
  }

  @SuppressWarnings("unchecked") // The question's declaration names its answer type.
  private <A> CompletableFuture<Gathered<A>> gather(
      Question<A> question, List<ServerInfo> servers, Duration timeout) {
    Calls.expectRepliesTo(question.getClass());
    return ask(question, servers, timeout.toMillis())
        .thenApply(reply -> new Gathered<A>((A) reply.answer, reply.missing));
  }

  /** The server that does once-per-cluster duties. For a moment, two may think that they are it. */
  public @Nullable ServerInfo root() {
    return maps.current().servers().stream().filter(ServerInfo::live).findFirst().orElse(null);
  }

  public boolean isRoot() {
    ServerInfo root = root();
    return root != null && root.address().equals(self);
  }

  private CompletableFuture<Reply> ask(
      Message question, List<ServerInfo> subtree, long budgetMillis) {
    if (subtree.isEmpty()) {
      return completedFuture(new Reply(null, List.of()));
    }
    ServerInfo head = subtree.getFirst();
    if (!head.live()) {
      return askRest(question, subtree, budgetMillis);
    }
    // Each level leaves the next less time, so that a late leaf costs only its own answer.
    var descend = new Descend(question, head.id(), subtree.getLast().id(), budgetMillis * 3 / 4);
    return calls
        .call(head.address(), descend, Duration.ofMillis(budgetMillis))
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof CallException call
                        && call.kind() != CallException.Kind.TIMED_OUT
                    ? askRest(question, subtree, budgetMillis)
                    : completedFuture(
                        new Reply(null, subtree.stream().map(ServerInfo::id).toList())));
  }

  private CompletableFuture<Reply> askRest(
      Message question, List<ServerInfo> subtree, long budgetMillis) {
    int next = 1;
    while (next < subtree.size() && !subtree.get(next).live()) {
      next++;
    }
    List<Integer> missing =
        new ArrayList<>(subtree.subList(0, next).stream().map(ServerInfo::id).toList());
    return ask(question, subtree.subList(next, subtree.size()), budgetMillis)
        .thenApply(
            rest -> {
              missing.addAll(rest.missing);
              return new Reply(rest.answer, missing);
            });
  }

  private CompletableFuture<Reply> answer(Descend descend) {
    Answerer answerer = answerers.get(descend.question.getClass());
    if (answerer == null) {
      throw new IllegalStateException("this node does not answer that question");
    }
    List<CompletableFuture<Reply>> parts = new ArrayList<>();
    List<ServerInfo> below = serversBetween(descend.first + 1, descend.last);
    int size = Math.ceilDiv(below.size(), FAN_IN);
    for (int from = 0; from < below.size(); from += size) {
      parts.add(
          ask(
              descend.question,
              below.subList(from, Math.min(below.size(), from + size)),
              descend.budgetMillis));
    }
    parts.addFirst(answerHere(answerer, descend));
    return Futures.all(parts)
        .thenApplyAsync(replies -> merge(answerer, replies), answerer.executor);
  }

  private static CompletableFuture<Reply> answerHere(Answerer answerer, Descend descend) {
    return completedFuture(descend.question)
        .thenComposeAsync(
            question ->
                answerer.local.apply(question).thenApply(answer -> new Reply(answer, List.of())),
            answerer.executor)
        .exceptionally(
            failure -> {
              LOG.debug(
                  "No answer here to {}", descend.question.getClass().getSimpleName(), failure);
              return new Reply(null, List.of(descend.first));
            });
  }

  private static Reply merge(Answerer answerer, List<Reply> replies) {
    Object merged = null;
    List<Integer> missing = new ArrayList<>();
    for (Reply reply : replies) {
      if (reply.answer != null) {
        merged = merged == null ? reply.answer : answerer.merge.apply(merged, reply.answer);
      }
      missing.addAll(reply.missing);
    }
    return new Reply(merged, missing);
  }

  private List<ServerInfo> serversBetween(int first, int last) {
    List<ServerInfo> servers = maps.current().servers();
    int end = (int) Math.min(servers.size(), last + 1L);
    return servers.subList(Math.min(first, end), end).stream()
        .filter(server -> server.state() != ServerInfo.State.GONE)
        .toList();
  }
}
