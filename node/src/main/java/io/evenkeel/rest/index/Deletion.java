package io.evenkeel.rest.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Intent;
import io.evenkeel.map.Replica;
import io.evenkeel.map.Seal;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request's deletion of indexes from erasing later writes, which may be those of a client
 * that has given up on it. It {@linkplain Seal seals} the indexes, and asks every group's leader
 * what it has logged until then.
 */
final class Deletion implements AutoCloseable {
  /**
   * A deletion that has its seal by then is <b>prompt</b>. It takes the writes that were logged
   * within this time, or no index could be deleted under a feed.
   */
  private static final Duration PROMPT = Duration.ofMillis(500);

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
    if (command.deleted().isEmpty() || coordination.map().featureLevel() < Seal.LEVEL) {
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
    requireNoLaterWrite(next, permit);
    return command.under(next);
  }

  /** A silent group may be cut off with another router, and acknowledging writes. */
  private void requireNoLaterWrite(Seal standing, Permit permit) {
    ClusterMap map = coordination.map(); // Before the clock is read.
    long waited = Platform.nanoTime() - request.nanos() + request.heldNanos();
    boolean prompt = waited <= PROMPT.toNanos();
    var since =
        new WriteOp.Arrival(
            request.nanos() + (prompt ? PROMPT.toNanos() : 0), true, request.heldNanos());
    var refusal = new CompletableFuture<Optional<ApiException>>();
    Permit awaited = permit.and(() -> refusal.isDone() ? Permit.State.ENDED : Permit.State.HOLDS);
    var _ =
        documents
            .confirm(standing, since, prompt ? stoppedGroups(map) : Set.of(), awaited)
            .whenComplete(
                (_, failure) ->
                    refusal.complete(Optional.ofNullable(failure).map(Deletion::refusal)));
    Optional<ApiException> found =
        Platform.orElse(refusal, Optional.of(unconfirmed()), Seal.PATIENCE).join();
    if (found.isPresent()) {
      permit.require();
      throw found.get();
    }
  }

  /**
   * Those whose in-sync runs have all been replaced or declared lost. Only a later map starts one.
   */
  private static Set<Integer> stoppedGroups(ClusterMap map) {
    return map.groups().stream()
        .filter(group -> group.inSync().stream().allMatch(run -> hasEnded(run, map)))
        .map(Group::id)
        .collect(Collectors.toSet());
  }

  private static boolean hasEnded(Replica run, ClusterMap map) {
    ServerInfo server = map.server(run.server());
    return server.state() == ServerInfo.State.GONE || !server.replica().equals(run);
  }

  private static ApiException refusal(Throwable failure) {
    return failure instanceof ApiException e && e.reason().equals(WriteErrors.LATE.reason())
        ? ApiException.overloaded(
            "the deletion was held up, and a later request may have written to the index; it was not applied")
        : unconfirmed();
  }

  private static ApiException unconfirmed() {
    return ApiException.blocked(
        "some group does not answer, and may still be taking writes to the index; the deletion was not applied. Start its servers, or use declare-lost if they are gone for good");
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
