package io.evenkeel.rest.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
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
import java.util.List;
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
  /** The seal of a deletion that a write has passed stays, so that none passes its next try. */
  private static final Duration NEXT_TRY = Duration.ofSeconds(2);

  private final Coordination coordination;
  private final DocumentClient documents;
  private final WriteOp.Arrival request;
  private @Nullable Seal seal;
  private volatile boolean announcing;

  Deletion(Coordination coordination, DocumentClient documents, Arrived request) {
    this.coordination = coordination;
    this.documents = documents;
    this.request = WriteOp.Arrival.of(request, true);
  }

  /**
   * Has the leaders hold back writes to those indexes at once. A seal takes longer to reach them
   * than the time within which two requests count as simultaneous.
   */
  void announce(List<Long> indexIds, Permit permit) {
    if (!indexIds.isEmpty()) {
      announcing = true;
      Permit wanted = permit.and(() -> announcing ? Permit.State.HOLDS : Permit.State.ENDED);
      var _ = documents.confirm(Seal.of(0, indexIds), request, Set.of(), wanted);
    }
  }

  /**
   * Only its restore writes to an index that is not whole. If it opens meanwhile, the command is
   * rejected and planned again.
   */
  List<Long> toSeal(Command.ChangeIndexes command) {
    ClusterMap map = coordination.map();
    return command.deleted().stream().filter(id -> !isBeingRestored(map.index(id))).toList();
  }

  private static boolean isBeingRestored(@Nullable IndexInfo index) {
    return index != null && !OpenIndex.of(index).isWhole();
  }

  /**
   * The command as it may be submitted, or null if it is to be planned again. Throws a 503 if it
   * could erase a later write. Blocks.
   */
  Command.@Nullable ChangeIndexes sealed(
      Command.ChangeIndexes command, Intent intent, Permit permit) {
    List<Long> written = toSeal(command);
    if (written.isEmpty()) {
      return command;
    }
    if (seal != null && seal.indexIds().containsAll(written)) {
      if (!stands(seal)) {
        throw ApiException.overloaded("the deletion was held up for too long; it was not applied");
      }
      return command.under(seal);
    }
    lift();
    Seal next = Seal.of(Platform.random().nextLong(), written);
    seal = next;
    if (coordination.submit(next.set(), intent, permit).isPresent()) {
      lift();
      return null;
    }
    requireNoLaterWrite(next, permit);
    return command.under(next);
  }

  /** A silent group may be cut off with another router, and acknowledging writes. */
  private void requireNoLaterWrite(Seal standing, Permit permit) {
    var answer = new CompletableFuture<Answer>();
    Permit awaited = permit.and(() -> answer.isDone() ? Permit.State.ENDED : Permit.State.HOLDS);
    var _ =
        documents
            .confirm(standing, request, groupsStoppedSince(request.earliestNanos()), awaited)
            .whenComplete((_, failure) -> answer.complete(Answer.of(failure)));
    Answer found = Platform.orElse(answer, Answer.SILENT, Seal.PATIENCE).join();
    if (found == Answer.CONFIRMED) {
      return;
    }
    permit.require();
    if (found == Answer.SILENT) {
      throw ApiException.blocked(
          "some group does not answer, and may still be taking writes to the index; the deletion was not applied. Start its servers, or use declare-lost if they are gone for good");
    }
    seal = null;
    var _ = Platform.after(NEXT_TRY).thenRun(() -> lift(standing));
    throw ApiException.blocked(
        "a later request may have written to the index, so the deletion was not applied. Send it again: writes to the index wait for the next %d s"
            .formatted(NEXT_TRY.toSeconds()));
  }

  private enum Answer {
    CONFIRMED,
    PASSED,
    SILENT;

    static Answer of(@Nullable Throwable failure) {
      if (failure == null) {
        return CONFIRMED;
      }
      return failure instanceof ApiException e && e.reason().equals(WriteErrors.LATE.reason())
          ? PASSED
          : SILENT;
    }
  }

  /**
   * Those whose in-sync runs had all been replaced or declared lost by then, and are still the
   * same. Only a later map starts one.
   */
  private Set<Integer> groupsStoppedSince(long nanos) {
    ClusterMap now = coordination.map();
    return coordination.mapAsOf(nanos).stream()
        .flatMap(
            then ->
                then.groups().stream()
                    .filter(group -> group.inSync().stream().allMatch(run -> hasEnded(run, then))))
        .filter(group -> group.inSync().equals(now.group(group.id()).inSync()))
        .map(Group::id)
        .collect(Collectors.toSet());
  }

  private static boolean hasEnded(Replica run, ClusterMap map) {
    ServerInfo server = map.server(run.server());
    return server.state() == ServerInfo.State.GONE || !server.replica().equals(run);
  }

  private boolean stands(Seal own) {
    return coordination.map().registry().containsKey(own.key());
  }

  private void lift(Seal own) {
    if (stands(own)) {
      coordination.submitUnwatched(own.lift());
    }
  }

  private void lift() {
    if (seal != null) {
      lift(seal);
    }
    seal = null;
  }

  /** Lets writes go on, unless the deletion was made or is to be tried again. */
  @Override
  public void close() {
    announcing = false;
    lift();
  }
}
