package io.evenkeel.tools.verify.faults;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.verify.clients.Observer;
import io.evenkeel.tools.verify.clients.Session;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A fresh block that a scenario writes as a whole, with external versions. It is large enough for
 * every server to lead some of it. The workload's readers find it and read it too.
 */
final class Script {
  private static final int SIZE = 60;

  private final Session session;
  private final String block;

  Script(Stage stage) {
    this(stage, BlockKind.PLAIN);
  }

  Script(Stage stage, BlockKind kind) {
    session = stage.session;
    block = kind.block(session.listings().run() + "s" + stage.random.nextLong(Long.MAX_VALUE));
  }

  /** Adds the block's own field to the mapping. */
  void declare(int router) {
    if (!Wait.until(Observer.RECOVERY_LIMIT, () -> session.declare(router, block))) {
      throw new CommandException("The mapping could not be changed.");
    }
  }

  List<WriteIntent> puts(long revision) {
    return changes(revision, Verb.PUT);
  }

  List<WriteIntent> deletes(long revision) {
    return changes(revision, Verb.DELETE);
  }

  /** Sends changes until each is acknowledged or in conflict. */
  void insist(int router, List<WriteIntent> changes) {
    if (!Wait.until(Observer.RECOVERY_LIMIT, () -> decided(session.write(router, changes)))) {
      throw new CommandException("Writes did not resume.");
    }
  }

  /** Sends changes once, without waiting. Each goes alone, so that none waits for another. */
  CompletableFuture<?> scatter(int router, List<WriteIntent> changes) {
    return CompletableFuture.allOf(
        changes.stream()
            .map(change -> send(router, List.of(change)))
            .toArray(CompletableFuture<?>[]::new));
  }

  CompletableFuture<?> send(int router, List<WriteIntent> changes) {
    return inBackground(() -> session.write(router, changes));
  }

  /** Gets and searches the block once, without waiting. */
  CompletableFuture<?> peek(int router) {
    return CompletableFuture.allOf(
        inBackground(() -> session.get(router, block)),
        inBackground(() -> session.search(router, block, WriteIntent.ANY_SHADE)));
  }

  void read() {
    IntStream.range(0, session.routers().count()).forEach(router -> peek(router).join());
  }

  static CompletableFuture<?> inBackground(Runnable request) {
    return CompletableFuture.runAsync(request, Thread::startVirtualThread);
  }

  private static boolean decided(List<Write> writes) {
    return writes.stream().allMatch(write -> write.acknowledged() || write.conflicted());
  }

  private List<WriteIntent> changes(long revision, Verb verb) {
    return IntStream.range(0, SIZE)
        .mapToObj(
            n -> new WriteIntent(WriteIntent.id(block, n), revision, verb, Condition.EXTERNAL, 0))
        .toList();
  }
}
