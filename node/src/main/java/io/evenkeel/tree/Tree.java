package io.evenkeel.tree;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's place in the tree. Any node may ask; servers also register how they answer. */
public final class Tree {
  static final int FAN_IN = 16;
  private static final Logger LOG = LoggerFactory.getLogger(Tree.class);

  /** Asks the server {@code head} to answer for the ids from {@code first} up to {@code last}. */
  record Descend(Message question, int head, int first, int last, long budgetMillis)
      implements NodeRequest<Reply>, Wrapper {
    @Override
    public Object content() {
      return question;
    }

    @Override
    public boolean bulky() {
      return question.bulky();
    }
  }

  /** Asks a server to pass that on to {@code head}, which the sender cannot reach. */
  record Detour(Descend descend) implements NodeRequest<Reply> {
    @Override
    public boolean bulky() {
      return descend.bulky();
    }
  }

  /** Tries a link that has failed. */
  record Knock() implements NodeRequest<Reply> {}

  record Reply(@Nullable Object answer, List<Integer> missing) implements Wrapper {
    @Override
    public @Nullable Object content() {
      return answer;
    }
  }

  private record Answerer(
      Executor executor,
      Function<Message, CompletableFuture<?>> local,
      BinaryOperator<Object> merge) {}

  private final Address self;
  private final MapSource maps;
  private final Calls calls;
  private final Map<Class<?>, Answerer> answerers = new ConcurrentHashMap<>();

  /** The servers whose last direct call from here got no answer. */
  private final Set<Address> unreached = ConcurrentHashMap.newKeySet();

  private final AtomicInteger detours = new AtomicInteger();

  private final ShapeCache<Succession> successions = new ShapeCache<>(Succession::of);

  public Tree(Address self, MapSource maps, Calls calls) {
    this.self = self;
    this.maps = maps;
    this.calls = calls;
    calls.serve(Descend.class, Runnable::run, this::answer);
    calls.serve(Detour.class, Runnable::run, detour -> passOn(detour.descend));
    calls.serve(Knock.class, Runnable::run, _ -> completedFuture(new Reply(null, List.of())));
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

  /** The same, with this server at the head in place of the root. */
  public <A> CompletableFuture<Gathered<A>> gatherFrom(
      int ownId, Question<A> question, Duration timeout) {
    int last = maps.current().servers().size() - 1;
    return answer(new Descend(question, ownId, 0, last, timeout.toMillis())).thenApply(Tree::typed);
  }

  /** Puts the question to the {@link #root} alone, in the same way. */
  public <A> CompletableFuture<Gathered<A>> askRoot(Question<A> question, Duration timeout) {
    ServerInfo root = root();
    return gather(question, root == null ? List.of() : List.of(root), timeout);
  }

  /** Puts the question to that server alone, in the same way. */
  public <A> CompletableFuture<Gathered<A>> askOne(
      ServerInfo server, Question<A> question, Duration timeout) {
    return gather(question, List.of(server), timeout);
  }

  private <A> CompletableFuture<Gathered<A>> gather(
      Question<A> question, List<ServerInfo> servers, Duration timeout) {
    Calls.expectRepliesTo(question.getClass());
    return ask(question, servers, timeout.toMillis()).thenApply(Tree::typed);
  }

  @SuppressWarnings("unchecked") // The question's declaration names its answer type.
  private static <A> Gathered<A> typed(Reply reply) {
    return new Gathered<>((A) reply.answer, reply.missing);
  }

  /** The server that does once-per-cluster duties. For a moment, two may think that they are it. */
  public @Nullable ServerInfo root() {
    return headOf(maps.current().servers());
  }

  public Succession succession() {
    return successions.in(maps.current());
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
    return subtree.getFirst().live()
        ? ask(question, subtree, requireNonNull(headOf(subtree)), budgetMillis)
        : askRest(question, subtree, budgetMillis);
  }

  private @Nullable ServerInfo headOf(List<ServerInfo> subtree) {
    return succession().order(subtree).findFirst().orElse(null);
  }

  private CompletableFuture<Reply> ask(
      Message question, List<ServerInfo> subtree, ServerInfo head, long budgetMillis) {
    ServerInfo first = subtree.getFirst();
    // Each level leaves the next less time, so that a late leaf costs only its own answer.
    var descend =
        new Descend(question, head.id(), first.id(), subtree.getLast().id(), budgetMillis * 3 / 4);
    return call(head, descend, budgetMillis)
        .exceptionallyCompose(
            failure -> {
              if (!failedAtOnce(failure)) {
                return completedFuture(allMissing(subtree));
              }
              return head.equals(first)
                  ? askRest(question, subtree, budgetMillis)
                  : ask(question, subtree, first, budgetMillis);
            });
  }

  /**
   * Asks a part of this server's subtree. Two servers that share no group can lose their link for
   * good and both stay up, so one that did not answer is asked through another until it does.
   */
  private CompletableFuture<Reply> askBelow(
      Message question, List<ServerInfo> subtree, long budgetMillis) {
    ServerInfo head = headOf(subtree);
    ServerInfo between = head != null && unreached.contains(head.address()) ? goBetween() : null;
    if (head == null || between == null) {
      return ask(question, subtree, budgetMillis);
    }
    var _ = call(head, new Knock(), budgetMillis);
    var descend =
        new Descend(
            question,
            head.id(),
            subtree.getFirst().id(),
            subtree.getLast().id(),
            budgetMillis * 7 / 8);
    return call(between, new Detour(descend), budgetMillis)
        .exceptionallyCompose(
            failure ->
                failedAtOnce(failure)
                    ? ask(question, subtree, budgetMillis)
                    : completedFuture(allMissing(subtree)));
  }

  /** The others take turns, since one of them may lack the same link. */
  private @Nullable ServerInfo goBetween() {
    List<ServerInfo> others =
        maps.current().servers().stream()
            .filter(each -> each.live() && !each.address().equals(self))
            .filter(each -> !unreached.contains(each.address()))
            .toList();
    return others.isEmpty()
        ? null
        : others.get(Math.floorMod(detours.getAndIncrement(), others.size()));
  }

  private CompletableFuture<Reply> passOn(Descend descend) {
    List<ServerInfo> subtree = serversBetween(descend.first, descend.last);
    if (descend.last >= maps.current().servers().size()) {
      throw new IllegalStateException("this server's map lacks some of those servers");
    }
    return ask(descend.question, subtree, descend.budgetMillis);
  }

  private CompletableFuture<Reply> call(
      ServerInfo server, NodeRequest<Reply> request, long millis) {
    return calls
        .call(server.address(), request, Duration.ofMillis(millis))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                unreached.remove(server.address());
              } else {
                unreached.add(server.address());
              }
            });
  }

  private static boolean failedAtOnce(Throwable failure) {
    return Futures.cause(failure) instanceof CallException call
        && call.kind() != CallException.Kind.TIMED_OUT;
  }

  private static Reply allMissing(List<ServerInfo> subtree) {
    return new Reply(null, subtree.stream().map(ServerInfo::id).toList());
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
    for (List<ServerInfo> below :
        List.of(
            serversBetween(descend.first, descend.head - 1),
            serversBetween(descend.head + 1, descend.last))) {
      int size = Math.ceilDiv(below.size(), FAN_IN);
      for (int from = 0; from < below.size(); from += size) {
        parts.add(
            askBelow(
                descend.question,
                below.subList(from, Math.min(below.size(), from + size)),
                descend.budgetMillis));
      }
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
              return new Reply(null, List.of(descend.head));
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
