package io.evenkeel.map;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators as a server or router reaches them. It may be used from any thread.
 *
 * <p>Invariant: a command keeps the {@linkplain CatalogHistory history} under which it was
 * submitted. Once this node has taken the map of another side of a fork, no attempt follows.
 */
public final class RemoteCoordinators implements CoordinatorClient {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FIRST_TIMEOUT = Duration.ofMillis(250);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /**
   * Definitions take time to send and to log, and a copy that is sent meanwhile only adds to it.
   */
  private static final long NANOS_PER_CHAR = 250;

  private static final int DIRECT_PUBLISHERS = 32;

  private record Waiting(
      Command command,
      CompletableFuture<Outcome> outcome,
      long sinceNanos,
      boolean relayed,
      boolean canWait,
      @Nullable Intent intent,
      Permit permit,
      CatalogHistory.@Nullable Point history) {
    boolean needsTicket() {
      return intent != null || !permit.equals(Permit.ALWAYS);
    }
  }

  private final List<Address> coordinators;
  private final MapSource maps;
  private final Loop loop;
  private final Calls calls;
  private final Bypass bypass;
  private final List<Waiting> urgent = new ArrayList<>();
  private final List<Waiting> unhurried = new ArrayList<>();
  private volatile List<Integer> voters = List.of();
  private int leader;

  public RemoteCoordinators(ClusterConfig cluster, MapSource maps, Loop loop, Calls calls) {
    coordinators = cluster.coordinators();
    this.maps = maps;
    this.loop = loop;
    this.calls = calls;
    bypass = new Bypass(coordinators, calls);
    calls.serve(CoordinatorCalls.Submit.class, loop, this::relay);
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command, Permit permit) {
    return submit(command, Intent.none(), permit);
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command, Intent intent, Permit permit) {
    ClusterMap map = maps.current();
    Intent ordered = intent.countsIn(map) ? intent : null;
    CatalogHistory.Point history = CatalogHistory.endOf(map);
    return command instanceof Command.Order order && !order.equals(Command.NOTHING)
        ? order(order, map.version(), loop.nowNanos(), ordered, permit, history)
        : enqueue(command, false, ordered, permit, history);
  }

  /** Sends the order as of each newer version in turn, until one of them judges it. */
  private CompletableFuture<Outcome> order(
      Command.Order order,
      long version,
      long sinceNanos,
      @Nullable Intent intent,
      Permit permit,
      CatalogHistory.@Nullable Point history) {
    return enqueue(new Command.AsOf(version, order), false, intent, permit, history)
        .thenCompose(
            outcome -> {
              if (!(outcome instanceof Outcome.Rejected rejected)
                  || rejected.reason() != Outcome.Reason.OUTDATED) {
                return CompletableFuture.completedFuture(outcome);
              }
              return loop.nowNanos() - sinceNanos > PATIENCE_NANOS
                  ? CompletableFuture.completedFuture(new Outcome.Unknown())
                  : order(order, rejected.version(), sinceNanos, intent, permit, history);
            });
  }

  private CompletableFuture<Outcome> enqueue(
      Command command,
      boolean relayed,
      @Nullable Intent intent,
      Permit permit,
      CatalogHistory.@Nullable Point history) {
    boolean canWait = relayed || Publications.canWait(command, maps.current());
    var waiting =
        new Waiting(
            command,
            new CompletableFuture<>(),
            loop.nowNanos(),
            relayed,
            canWait,
            intent,
            permit,
            history);
    // One with a ticket goes alone, and so does one that may be large.
    if (waiting.needsTicket() || Command.definitionChars(command) > 0) {
      loop.execute(() -> send(List.of(waiting), 0));
      return waiting.outcome();
    }
    List<Waiting> queue = canWait ? unhurried : urgent;
    loop.execute(
        () -> {
          queue.add(waiting);
          if (queue.size() == 1) {
            // They wait for their beat anyway, so a server's leaders send theirs together.
            Duration beat = Publications.gap(maps.current().servers().size());
            loop.schedule(canWait ? beat.dividedBy(5) : Duration.ZERO, () -> flush(queue));
          }
        });
    return waiting.outcome();
  }

  /** This node's way round a cut link. */
  public Bypass bypass() {
    return bypass;
  }

  /** Each coordinator's account of itself, in order. One that does not answer is not working. */
  public CompletableFuture<List<Standing>> standings() {
    return askAll(each -> calls.call(each, new CoordinatorCalls.Inquire(), CALL_TIMEOUT));
  }

  /**
   * For each coordinator that was last said to vote, whether it answers at all. One that has been
   * declared lost is left out, or a cluster that has lost most of them could never be mended.
   */
  public List<CompletableFuture<Boolean>> answers() {
    List<Integer> counted = voters;
    var answers = new ArrayList<CompletableFuture<Boolean>>();
    for (int i = 0; i < coordinators.size(); i++) {
      CompletableFuture<Boolean> answer =
          calls
              .call(
                  coordinators.get(i), new CoordinatorCalls.Inquire(), CALL_TIMEOUT.multipliedBy(2))
              .thenAccept(
                  standing -> voters = standing.voters().isEmpty() ? voters : standing.voters())
              .handle((_, failure) -> failure == null);
      if (counted.isEmpty() || counted.contains(i)) {
        answers.add(answer);
      }
    }
    return answers;
  }

  /**
   * Tells every coordinator to stop waiting for that one, whose disk is gone for good. It needs no
   * leader. It reaches only those that are running now, so the operator reads their standings.
   *
   * <p>Each is told only once it has answered. A cut link would deliver the word when it is mended,
   * and the coordinators behind it would then remove each other.
   */
  public CompletableFuture<List<Standing>> declareLost(int coordinator) {
    return askAll(
            each ->
                calls
                    .call(each, new CoordinatorCalls.Inquire(), CALL_TIMEOUT)
                    .thenCompose(
                        _ ->
                            calls.call(
                                each, new CoordinatorCalls.Excuse(coordinator), CALL_TIMEOUT)))
        .thenApply(
            answers -> {
              if (answers.stream().allMatch(each -> each.equals(Standing.silent(each.name())))) {
                throw ApiException.blocked("no coordinator answered; start the others first");
              }
              return answers;
            });
  }

  private CompletableFuture<List<Standing>> askAll(
      Function<Address, CompletableFuture<Standing>> ask) {
    List<CompletableFuture<Standing>> answers =
        IntStream.range(0, coordinators.size())
            .mapToObj(
                i ->
                    ask.apply(coordinators.get(i))
                        .exceptionally(_ -> Standing.silent("coordinator-" + i)))
            .toList();
    return Futures.all(answers);
  }

  private void flush(List<Waiting> queue) {
    List<Waiting> batch = List.copyOf(queue);
    queue.clear();
    Address relay =
        batch.stream().anyMatch(Waiting::relayed) ? null : relayFor(batch.getFirst().command());
    if (relay == null) {
      send(batch, 0);
    } else {
      var _ =
          calls
              .call(relay, requestFor(batch, null), CALL_TIMEOUT.multipliedBy(2))
              .whenCompleteAsync((reply, _) -> relayed(batch, relay, reply), loop);
    }
  }

  /**
   * While listings move, every server publishes every second. So in a large cluster the first
   * server of each run of ids gathers the publications of the others.
   */
  private @Nullable Address relayFor(Command command) {
    ClusterMap map = maps.current();
    if (!(command instanceof Command.PublishGeneration publication)
        || publication.group() >= map.groups().size()) {
      return null;
    }
    int publisher = map.group(publication.group()).leader();
    int run = 4 * (int) Math.ceil(Math.sqrt(map.servers().size()) / 4);
    ServerInfo relay = map.server(publisher - publisher % run);
    return publisher > DIRECT_PUBLISHERS && relay.id() != publisher && relay.live()
        ? relay.address()
        : null;
  }

  private void relayed(List<Waiting> batch, Address relay, CoordinatorCalls.@Nullable Reply reply) {
    if (reply instanceof CoordinatorCalls.Done(List<Outcome> outcomes)) {
      finish(batch, outcomes, relay);
    } else {
      send(batch, 0);
    }
  }

  private CompletableFuture<CoordinatorCalls.Reply> relay(CoordinatorCalls.Submit request) {
    if (!CatalogHistory.includes(maps.current(), request.history())) {
      return CompletableFuture.completedFuture(new CoordinatorCalls.NotLeader(-1));
    }
    return Futures.all(
            request.commands().stream()
                .map(command -> enqueue(command, true, null, Permit.ALWAYS, request.history()))
                .toList())
        .thenApply(CoordinatorCalls.Done::new);
  }

  private CoordinatorCalls.Submit requestFor(
      List<Waiting> batch, CoordinatorCalls.@Nullable Ticket ticket) {
    Intent intent = batch.getFirst().intent();
    Stream<Command> note = intent == null ? Stream.of() : Stream.of(intent.noteAt(loop.nowNanos()));
    return new CoordinatorCalls.Submit(
        Stream.concat(batch.stream().map(Waiting::command), note).toList(),
        ticket,
        batch.getFirst().canWait(),
        historyOf(batch));
  }

  /** The newest that this node knows, unless it has just left that of one of the commands. */
  private CatalogHistory.@Nullable Point historyOf(List<Waiting> batch) {
    ClusterMap map = maps.current();
    for (Waiting waiting : batch) {
      if (!CatalogHistory.includes(map, waiting.history())) {
        return waiting.history();
      }
    }
    return CatalogHistory.endOf(map);
  }

  /** Gives up on the commands of a history that this node has left, and returns the others. */
  private List<Waiting> withoutForked(List<Waiting> commands) {
    ClusterMap map = maps.current();
    var kept = new ArrayList<Waiting>();
    for (Waiting waiting : commands) {
      if (CatalogHistory.includes(map, waiting.history())) {
        kept.add(waiting);
      } else {
        waiting.outcome().complete(new Outcome.Unknown());
      }
    }
    return kept;
  }

  private void send(List<Waiting> commands, int attempt) {
    List<Waiting> batch = withoutForked(commands);
    if (batch.isEmpty()
        || loop.nowNanos() - batch.getFirst().sinceNanos() > PATIENCE_NANOS
        || batch.getFirst().permit().state() == Permit.State.ENDED) {
      batch.forEach(waiting -> waiting.outcome().complete(new Outcome.Unknown()));
      return;
    }
    int asked = leader;
    // A dead leader must not hold up an eviction. One that is only slow is soon asked again.
    boolean canWait = batch.getFirst().canWait();
    long chars = batch.stream().map(Waiting::command).mapToLong(Command::definitionChars).sum();
    Duration timeout =
        FIRST_TIMEOUT
            .multipliedBy(1L << (canWait ? 3 : Math.min(attempt / 2, 3)))
            .plusNanos(NANOS_PER_CHAR * chars);
    var _ =
        call(coordinators.get(asked), batch, timeout)
            .whenCompleteAsync((reply, _) -> answered(batch, attempt, asked, reply), loop);
  }

  /** The permit is asked after the ticket was issued, and so held within the ticket's life. */
  private CompletableFuture<CoordinatorCalls.Reply> call(
      Address coordinator, List<Waiting> batch, Duration timeout) {
    Permit permit = batch.getFirst().permit();
    if (!batch.getFirst().needsTicket()) {
      return bypass.call(coordinator, requestFor(batch, null), timeout);
    }
    return bypass
        .call(coordinator, new CoordinatorCalls.AskTicket(), timeout)
        .thenComposeAsync(
            reply ->
                reply instanceof CoordinatorCalls.Ticket ticket
                        && permit.state() == Permit.State.HOLDS
                    ? callWith(ticket, coordinator, batch, timeout)
                    : CompletableFuture.completedFuture(reply),
            loop);
  }

  private CompletableFuture<CoordinatorCalls.Reply> callWith(
      CoordinatorCalls.Ticket ticket, Address coordinator, List<Waiting> batch, Duration timeout) {
    Intent intent = batch.getFirst().intent();
    return bypass
        .call(coordinator, requestFor(batch, ticket), timeout)
        .whenComplete(
            (reply, _) -> {
              if (intent != null) {
                intent.met(
                    reply instanceof CoordinatorCalls.Done(List<Outcome> outcomes)
                        ? outcomes.getFirst()
                        : new Outcome.Unknown());
              }
            });
  }

  private void answered(
      List<Waiting> batch, int attempt, int asked, CoordinatorCalls.@Nullable Reply reply) {
    if (reply instanceof CoordinatorCalls.Done(List<Outcome> outcomes)) {
      leader = asked;
      finish(batch, outcomes, coordinators.get(asked));
      return;
    }
    if (reply instanceof CoordinatorCalls.NotLeader(int hint) && hint >= 0) {
      leader = hint;
    } else if (leader == asked) {
      leader = (asked + 1) % coordinators.size();
    }
    int pauses = Math.min(attempt / coordinators.size(), 5);
    loop.schedule(RETRY_PAUSE.multipliedBy(pauses), () -> send(batch, attempt + 1));
  }

  private void finish(List<Waiting> batch, List<Outcome> outcomes, Address from) {
    for (int i = 0; i < batch.size(); i++) {
      finish(batch.get(i), outcomes.get(i), from);
    }
  }

  private void finish(Waiting waiting, Outcome outcome, Address from) {
    switch (outcome) {
      case Outcome.Applied _ when waiting.command() instanceof Command.PublishGeneration -> {}
      case Outcome.Applied applied -> maps.heard(from, applied.version());
      case Outcome.Rejected rejected -> maps.heard(from, rejected.version());
      case Outcome.Late late -> maps.heard(from, late.version());
      case Outcome.Unknown _ -> {}
    }
    waiting.outcome().complete(outcome);
  }
}
