package io.evenkeel.coordinator;

import io.evenkeel.map.CatalogHistory;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Publications;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.SpacedCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the commands that reach a leader into log entries, one entry at a time. Every entry is a
 * version that every node receives, so entries are spaced, and commands that can wait share one in
 * each {@link Publications#gap}. {@link Command#NOTHING} needs no entry, and is answered by a
 * linearizable read.
 */
final class CommandBatcher {
  private static final Duration READ_GAP = Duration.ofMillis(20);

  /** The gap for each server that has registered, while the layout waits for the rest anyway. */
  private static final long FOUNDER_GAP_NANOS = 150_000;

  /** An entry takes no further request once it has this much of definitions. */
  private static final long FULL_ENTRY_CHARS = 1 << 20;

  /** While this much of definitions waits, whoever brings more is told to ask again. */
  private static final long FULL_QUEUE_CHARS = 16 << 20;

  private record Waiting(List<Command> commands, CompletableFuture<CoordinatorCalls.Reply> reply) {
    long definitionChars() {
      return commands.stream().mapToLong(Command::definitionChars).sum();
    }

    /** An order for an earlier version is rejected whatever it says, so an empty one will do. */
    Waiting emptiedIfOutdated(long version) {
      return new Waiting(
          commands.stream()
              .map(
                  command ->
                      command instanceof Command.AsOf asOf && asOf.mapVersion() < version
                          ? new Command.AsOf(asOf.mapVersion(), (Command.Order) Command.NOTHING)
                          : command)
              .toList(),
          reply);
    }
  }

  private final RaftRunner runner;
  private final Loop loop;
  private final IntSupplier servers;
  private final long token;
  private final List<Waiting> waiting = new ArrayList<>();
  private final SpacedCall<CoordinatorCalls.Reply> reads;
  private CompletableFuture<?> lastUrgent = CompletableFuture.completedFuture(null);
  private Loop.@Nullable Timer timer;
  private boolean urgent;
  private boolean replicating;
  private long lastEntryNanos;

  /** It asks {@code servers} for the size of the cluster. */
  CommandBatcher(RaftRunner runner, Loop loop, IntSupplier servers) {
    this.servers = servers;
    this.runner = runner;
    this.loop = loop;
    token = loop.random().nextLong() | 1;
    reads = new SpacedCall<>(loop, () -> READ_GAP, this::read);
    lastEntryNanos = loop.nowNanos() - Publications.gap(Integer.MAX_VALUE).toNanos();
  }

  CompletableFuture<CoordinatorCalls.Reply> submit(List<Command> commands) {
    return submit(commands, false);
  }

  CompletableFuture<CoordinatorCalls.Reply> submit(List<Command> commands, boolean canWait) {
    loop.requireInLoop();
    if (commands.stream().allMatch(Command.NOTHING::equals)) {
      return reads.get();
    }
    var next =
        new Waiting(commands, new CompletableFuture<>()).emptiedIfOutdated(runner.map().version());
    if (next.definitionChars() > 0
        && waiting.stream().mapToLong(Waiting::definitionChars).sum() >= FULL_QUEUE_CHARS) {
      return CompletableFuture.completedFuture(new CoordinatorCalls.NotLeader(runner.leader()));
    }
    waiting.add(next);
    boolean wasUrgent = urgent;
    if (!canWait) {
      urgent = true;
      lastUrgent = next.reply();
    }
    if (timer == null || urgent != wasUrgent) {
      arm();
    }
    return next.reply();
  }

  /**
   * It waits for the changes that were accepted before it, or one whose client has given up could
   * take effect after a later request was answered as if there were none.
   */
  private CompletableFuture<CoordinatorCalls.Reply> read() {
    return lastUrgent
        .thenCompose(_ -> runner.confirmLead())
        .handleAsync(
            (_, failure) ->
                failure == null
                    ? new CoordinatorCalls.Done(
                        List.of(new Outcome.Applied(runner.map().version())))
                    : new CoordinatorCalls.NotLeader(-1),
            loop);
  }

  private void arm() {
    if (replicating || waiting.isEmpty()) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    long dueNanos = lastEntryNanos + gapNanos();
    timer = loop.schedule(Duration.ofNanos(Math.max(0, dueNanos - loop.nowNanos())), this::flush);
  }

  private long gapNanos() {
    if (!urgent) {
      return Publications.gap(servers.getAsInt()).toNanos();
    }
    ClusterMap map = runner.map();
    return Math.max(
        Publications.urgentGap(servers.getAsInt()).toNanos(),
        map.laidOut() ? 0 : FOUNDER_GAP_NANOS * map.servers().size());
  }

  private void flush() {
    waiting.replaceAll(each -> each.emptiedIfOutdated(runner.map().version()));
    int count = 0;
    for (long chars = 0; count < waiting.size() && chars < FULL_ENTRY_CHARS; count++) {
      chars += waiting.get(count).definitionChars();
    }
    List<Waiting> batch = List.copyOf(waiting.subList(0, count));
    waiting.subList(0, count).clear();
    timer = null;
    urgent = !waiting.isEmpty();
    replicating = true;
    lastEntryNanos = loop.nowNanos();
    var commands = new ArrayList<Command>();
    batch.forEach(each -> commands.addAll(each.commands()));
    runner.dateOfChange().ifPresent(millis -> commands.add(new Command.DateChange(millis)));
    if (runner.map().featureLevel() >= CatalogHistory.LEVEL) {
      commands.add(new Command.Sign(token, runner.missesCoordinator()));
    }
    Replies.onLoop(
        runner.replicate(List.copyOf(commands)), loop, outcomes -> replicated(batch, outcomes));
  }

  private void replicated(List<Waiting> batch, @Nullable List<Outcome> outcomes) {
    replicating = false;
    int from = 0;
    for (Waiting each : batch) {
      int to = from + each.commands().size();
      each.reply()
          .complete(
              outcomes == null
                  ? new CoordinatorCalls.NotLeader(-1)
                  : new CoordinatorCalls.Done(outcomes.subList(from, to)));
      from = to;
    }
    arm();
  }
}
