package io.evenkeel.rest.document;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.Listing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Writes to listings that were read from an index. Each holds only for the version that was read,
 * and only in that index, not in a later one of its name. Both methods block, and return the errors
 * by id.
 */
public record Rewrites(Indexes indexes, DocumentClient documents, OpenIndex index) {
  public Map<String, ApiException> delete(List<Listing> listings) {
    return apply(Action.Type.DELETE, listings);
  }

  /** Writes each listing again as it is, so that it is indexed under the current mapping. */
  public Map<String, ApiException> index(List<Listing> listings) {
    return apply(Action.Type.INDEX, listings);
  }

  private Map<String, ApiException> apply(Action.Type type, List<Listing> listings) {
    List<Action> actions = listings.stream().map(listing -> action(type, listing)).toList();
    List<Outcome> outcomes = new Writer(indexes, documents, index).apply(actions, null);
    var errors = new HashMap<String, ApiException>();
    for (int i = 0; i < actions.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Failed(ApiException error)) {
        errors.put(actions.get(i).id(), error);
      }
    }
    return errors;
  }

  private Action action(Action.Type type, Listing listing) {
    Bytes body =
        type == Action.Type.DELETE
            ? Action.NO_BODY
            : Bytes.of(Objects.requireNonNull(listing.source()));
    var unchanged = new Condition.IfSeqNo(listing.seqNo(), listing.term());
    return new Action(type, index.name(), listing.id(), unchanged, body, 0);
  }
}
