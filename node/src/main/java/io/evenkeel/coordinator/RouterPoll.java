package io.evenkeel.coordinator;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.SpacedCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Adds the commits that routers have seen to {@linkplain io.evenkeel.map.Commits those known},
 * before a group restarts. A router that does not answer is passed over. Confined to the loop.
 */
final class RouterPoll {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** When a whole cluster starts, many groups share each question. */
  private static final Duration GAP = Duration.ofMillis(100);

  private static final int SERVERS_TRIED = 3;

  private record Poll(long epoch, CompletableFuture<Boolean> noted) {}

  private final Loop loop;
  private final Bypass calls;
  private final Supplier<ClusterMap> map;
  private final Supplier<CompletableFuture<List<Address>>> routers;
  private final Function<List<Command>, CompletableFuture<CoordinatorCalls.Reply>> submit;
  private final SpacedCall<Boolean> rounds;

  /** By group. A restart that is proposed again need not wait again for a silent router. */
  private final Map<Integer, Poll> polls = new HashMap<>();

  private final Map<Integer, Command.Recover> unasked = new TreeMap<>();

  RouterPoll(
      Loop loop,
      Bypass calls,
      Supplier<ClusterMap> map,
      Supplier<CompletableFuture<List<Address>>> routers,
      Function<List<Command>, CompletableFuture<CoordinatorCalls.Reply>> submit) {
    this.loop = loop;
    this.calls = calls;
    this.map = map;
    this.routers = routers;
    this.submit = submit;
    rounds = new SpacedCall<>(loop, () -> GAP, () -> askAndNote(takeUnasked()));
  }

  /** Completes with whether the routers' answers about those groups are logged. */
  CompletableFuture<Boolean> before(List<Command.Recover> restarts) {
    loop.requireInLoop();
    return Futures.all(restarts.stream().map(this::pollFor).toList())
        .thenApply(noted -> !noted.contains(false));
  }

  private CompletableFuture<Boolean> pollFor(Command.Recover restart) {
    Poll poll = polls.get(restart.group());
    if (poll == null || poll.epoch < restart.epoch() || !poll.noted.getNow(true)) {
      unasked.put(restart.group(), restart);
      poll = new Poll(restart.epoch(), rounds.get());
      polls.put(restart.group(), poll);
    }
    return poll.noted;
  }

  private Map<Integer, Command.Recover> takeUnasked() {
    var restarts = new TreeMap<>(unasked);
    unasked.clear();
    return restarts;
  }

  private CompletableFuture<Boolean> askAndNote(Map<Integer, Command.Recover> restarts) {
    ClusterMap now = map.get();
    var question =
        new Probe.AskCommits(
            now.lineage().founding(), now.ranges(), List.copyOf(restarts.keySet()));
    List<Address> hops =
        restarts.values().stream()
            .map(restart -> restart.replica().server())
            .filter(server -> server < now.servers().size())
            .distinct()
            .limit(SERVERS_TRIED)
            .map(server -> now.server(server).address())
            .toList();
    return routers
        .get()
        .thenCompose(
            all -> Futures.all(all.stream().map(each -> ask(hops, each, question)).toList()))
        .thenComposeAsync(answers -> note(answers, restarts), loop);
  }

  private CompletableFuture<List<LogPosition>> ask(
      List<Address> hops, Address router, Probe.AskCommits question) {
    return calls
        .askAlsoThrough(hops, router, question, TIMEOUT)
        .handle((seen, _) -> seen == null ? List.of() : seen.commits());
  }

  private CompletableFuture<Boolean> note(
      List<List<LogPosition>> answers, Map<Integer, Command.Recover> restarts) {
    var furthest = new TreeMap<Integer, LogPosition>();
    answers.stream()
        .flatMap(List::stream)
        .map(seen -> seen.of(seen.group(), requireNonNull(restarts.get(seen.group())).epoch()))
        .forEach(seen -> furthest.merge(seen.group(), seen, LogPosition::orLater));
    return furthest.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : submit
            .apply(List.of(new Command.NoteCommits(List.copyOf(furthest.values()))))
            .thenApply(CoordinatorCalls.Done.class::isInstance);
  }
}
