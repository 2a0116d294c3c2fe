package io.evenkeel.rest.index;

import io.evenkeel.map.Command;
import io.evenkeel.map.Intent;
import io.evenkeel.map.Seal;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request's deletion of indexes from erasing later writes, which may be those of a client
 * that has given up on it. It {@linkplain Seal seals} the indexes, and asks every group's leader
 * what it has logged until then.
 */
final class Deletion implements AutoCloseable {
  /**
   * A deletion that has its seal by then is <b>prompt</b>. It takes the writes that came within
   * this time, or no index could be deleted under a feed, and goes on without a silent group.
   */
  private static final Duration PROMPT = Duration.ofMillis(500);

  private static final Duration PROMPT_PATIENCE = Duration.ofSeconds(1);

  /** Any other needs every group, and so waits out a failover. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private enum Answer {
    NO_LATER_WRITE,
    LATER_WRITE,
    NONE
  }

  private final Coordination coordination;
  private final DocumentClient documents;
  private final Arrived request;
  private @Nullable Seal seal;

  Deletion(Coordination coordination, DocumentClient documents, Arrived request) {
    this.coordination = coordination;
    this.documents = documents;
    this.request = request;
  }

  /**
   * The command as it may be submitted, or null if it is to be planned again. Throws a 429 or a 503
   * if it could erase a later write. Blocks.
   */
  Command.@Nullable ChangeIndexes sealed(
      Command.ChangeIndexes command, Intent intent, Permit permit) {
    if (command.deleted().isEmpty()
        || !coordination.map().laidOut()
        || coordination.map().featureLevel() < Seal.LEVEL) {
      return command;
    }
    if (seal != null && seal.indexIds().containsAll(command.deleted())) {
      if (!stands(seal)) {
        throw ApiException.overloaded("the deletion was held up for too long; it was not applied");
      }
      return command.under(seal);
    }
    close();
    Seal next = Seal.of(Platform.random().nextLong(), command.deleted());
    seal = next;
    if (coordination.submit(next.set(), intent, permit).isPresent()) {
      close();
      return null;
    }
    requireNoLaterWrite(next.indexIds(), permit);
    return command.under(next);
  }

  private void requireNoLaterWrite(List<Long> indexIds, Permit permit) {
    long waited = Platform.nanoTime() - request.nanos() + request.heldNanos();
    boolean prompt = waited <= PROMPT.toNanos();
    var from =
        new WriteOp.Arrival(
            request.nanos() + (prompt ? PROMPT.toNanos() : 0), true, request.heldNanos());
    Duration patience = prompt ? PROMPT_PATIENCE : PATIENCE;
    List<Answer> answers =
        Futures.all(indexIds.stream().map(id -> ask(id, from, patience, permit)).toList()).join();
    if (answers.contains(Answer.LATER_WRITE)) {
      throw ApiException.overloaded(
          "the deletion was held up, and a later request may have written to the index; it was not applied");
    }
    if (answers.contains(Answer.NONE) && !prompt) {
      throw ApiException.blocked(
          "the deletion was held up, and some group does not say whether a later request has written to the index; it was not applied");
    }
  }

  private CompletableFuture<Answer> ask(
      long indexId, WriteOp.Arrival from, Duration patience, Permit permit) {
    var answer = new CompletableFuture<Answer>();
    Permit awaited = permit.and(() -> answer.isDone() ? Permit.State.ENDED : Permit.State.HOLDS);
    var _ =
        documents
            .settleAll(indexId, from, null, awaited)
            .whenComplete((_, failure) -> answer.complete(answerOf(failure)));
    return Platform.orElse(answer, Answer.NONE, patience);
  }

  private static Answer answerOf(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ApiException e && e.reason().equals(WriteErrors.LATE.reason())) {
      return Answer.LATER_WRITE;
    }
    // If another request has deleted the index, the coordinators will say so.
    return cause == null || (cause instanceof ApiException e && e.status() == 404)
        ? Answer.NO_LATER_WRITE
        : Answer.NONE;
  }

  private boolean stands(Seal own) {
    return coordination.map().registry().containsKey(own.key());
  }

  /** Lets writes go on, unless the deletion was made. */
  @Override
  public void close() {
    if (seal != null && stands(seal)) {
      coordination.submitUnwatched(seal.lift());
    }
    seal = null;
  }
}
