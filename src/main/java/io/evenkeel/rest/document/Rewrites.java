package io.evenkeel.rest.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.http.Errors;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Writes to listings that were read from an index. Each holds only for the version that was read,
 * and only in that index, not in a later one of its name. Both methods block, and return the errors
 * by id.
 */
public record Rewrites(Indexes indexes, DocumentClient documents, OpenIndex index) {
  /** About the most memory that {@link #index} holds, unless the listings are huge. */
  public static final int HELD_BYTES = 8 << 20;

  /** Few, since each may be as large as a listing can be. */
  private static final int READ_AT_ONCE = 8;

  public Map<String, ApiException> delete(List<Listing> listings) {
    return apply(
        listings.stream().map(each -> action(Action.Type.DELETE, each, Action.NO_BODY)).toList());
  }

  /**
   * Writes each listing again as it is, so that it is indexed under the current mapping. It reads
   * their sources itself, so that they are never all in memory.
   */
  public Map<String, ApiException> index(List<Listing> listings) {
    var errors = new HashMap<String, ApiException>();
    var actions = new ArrayList<Action>();
    long bytes = 0;
    CompletableFuture<List<ReadResult>> stored = completedFuture(List.of());
    for (List<Listing> few :
        listings.stream().gather(Gatherers.windowFixed(READ_AT_ONCE)).toList()) {
      // After one read has timed out, waiting as long for each of the rest would take minutes.
      boolean stalled =
          !stored.isCompletedExceptionally() && stored.join().contains(ReadResult.UNCONFIRMED);
      stored =
          stalled
              ? completedFuture(Collections.nCopies(few.size(), ReadResult.UNCONFIRMED))
              : documents.read(index.id(), few.stream().map(Listing::id).toList(), Reads.TIMEOUT);
      for (int i = 0; i < few.size(); i++) {
        try {
          Bytes source = sourceOf(few.get(i).id(), stored.join().get(i));
          actions.add(action(Action.Type.INDEX, few.get(i), source));
          bytes += source.length();
        } catch (RuntimeException e) {
          errors.put(few.get(i).id(), Errors.explain(e));
        }
      }
      if (bytes >= HELD_BYTES / 2) {
        errors.putAll(apply(actions));
        actions.clear();
        bytes = 0;
      }
    }
    errors.putAll(apply(actions));
    return errors;
  }

  private Bytes sourceOf(String id, ReadResult stored) {
    if (!(stored instanceof ReadResult.Found)) {
      indexes.reopen(index); // If the whole index is gone, that is the error to give.
    }
    Listing listing = Reads.listing(stored, id);
    if (listing == null) {
      throw ApiException.conflict("[" + id + "]: version conflict, the document has been deleted");
    }
    return Bytes.of(Objects.requireNonNull(listing.source()));
  }

  private Map<String, ApiException> apply(List<Action> actions) {
    List<Outcome> outcomes = new Writer(indexes, documents, index).apply(actions, null);
    var errors = new HashMap<String, ApiException>();
    for (int i = 0; i < actions.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Failed(ApiException error)) {
        errors.put(actions.get(i).id(), error);
      }
    }
    return errors;
  }

  private Action action(Action.Type type, Listing read, Bytes body) {
    var unchanged = new Condition.IfSeqNo(read.seqNo(), read.term());
    return new Action(type, index.name(), read.id(), unchanged, body, 0);
  }
}
