package io.evenkeel.tree;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.SpacedCall;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Work that involves every server, and that the root does once for all the routers that want it. So
 * the other servers' cost depends on neither routers nor requests. Nothing is cached: each caller
 * gets the result of work that began after it asked.
 */
public final class SharedWork {
  /** The root, and the next on another machine if the root does not answer. */
  private static final int TRIED = 2;

  record Ask(Message question, long mapVersion) implements NodeRequest<Tree.Reply>, Wrapper {
    @Override
    public Object content() {
      return question;
    }
  }

  private final Tree tree;
  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final Map<Message, SpacedCall<?>> served = new ConcurrentHashMap<>();
  private final Map<Object, SpacedCall<?>> spaced = new ConcurrentHashMap<>();

  public SharedWork(Tree tree, Loop loop, Calls calls, MapSource maps) {
    this.tree = tree;
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    calls.serve(Ask.class, Runnable::run, this::answer);
  }

  /** Says what this server does when it is asked that, as the root or in its place. */
  public <A> void serve(Question<A> question, Supplier<CompletableFuture<A>> work) {
    Codec.accept(question.getClass());
    served.put(question, new SpacedCall<>(loop, this::gap, work));
  }

  /**
   * Has the work done. It never fails: the servers that were asked in vain are named as missing.
   */
  public <A> CompletableFuture<Gathered<A>> ask(Question<A> question, Duration timeout) {
    return spaced(question, () -> askAsOf(0, question, timeout));
  }

  /** The same, by a server that has that version of the map. Each call sends a request. */
  public <A> CompletableFuture<Gathered<A>> askAsOf(
      long mapVersion, Question<A> question, Duration timeout) {
    Calls.expectRepliesTo(question.getClass());
    var machines = new HashSet<String>();
    List<ServerInfo> first =
        tree.succession()
            .order(maps.current().servers())
            .filter(each -> machines.add(each.machine()))
            .limit(TRIED)
            .toList();
    return askInTurn(first, 0, new Ask(question, mapVersion), timeout.plus(gap()));
  }

  /**
   * Lets this node's callers share calls. A key is kept for good, with the call that first came
   * with it.
   */
  @SuppressWarnings("unchecked") // One key stands for one call.
  public <T> CompletableFuture<T> spaced(Object key, Supplier<CompletableFuture<T>> call) {
    return (CompletableFuture<T>)
        spaced.computeIfAbsent(key, _ -> new SpacedCall<>(loop, this::gap, call)).get();
  }

  private Duration gap() {
    return Duration.ofMillis(Math.clamp(2L * maps.current().servers().size(), 50, 500));
  }

  @SuppressWarnings("unchecked") // The question's declaration names its answer type.
  private <A> CompletableFuture<Gathered<A>> askInTurn(
      List<ServerInfo> servers, int turn, Ask ask, Duration timeout) {
    List<Integer> failed = servers.stream().limit(turn).map(ServerInfo::id).toList();
    return turn == servers.size()
        ? completedFuture(new Gathered<>(null, failed))
        : calls
            .call(servers.get(turn).address(), ask, timeout)
            .thenApply(reply -> new Gathered<A>((A) reply.answer(), failed))
            .exceptionallyCompose(_ -> askInTurn(servers, turn + 1, ask, timeout));
  }

  private CompletableFuture<Tree.Reply> answer(Ask ask) {
    SpacedCall<?> work = served.get(ask.question);
    if (work == null) {
      throw ApiException.unanswered("this node does not do that work");
    }
    return maps.atLeast(ask.mapVersion)
        .thenCompose(_ -> work.get())
        .thenApply(result -> new Tree.Reply(result, List.of()));
  }
}
