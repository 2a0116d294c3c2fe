package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The edits that are logged and not yet applied, by id. One thread changes it, and any may read.
 */
final class PendingEdits {
  record Pending(long position, Edit edit) {}

  /** A hot id has many pending edits, so adding one must not copy the others. */
  private static final class Chain {
    final ArrayDeque<Pending> edits = new ArrayDeque<>(2);
  }

  private final Map<String, Chain> byId = new ConcurrentHashMap<>();

  void add(Entry entry) {
    for (Edit edit : entry.edits()) {
      Chain chain = byId.computeIfAbsent(edit.id(), _ -> new Chain());
      synchronized (chain) {
        chain.edits.add(new Pending(entry.position(), edit));
      }
    }
  }

  /** Removes the oldest entry's edits, or the newest's. */
  void remove(Entry entry, boolean oldest) {
    for (Edit edit : entry.edits()) {
      Chain chain = requireNonNull(byId.get(edit.id()));
      synchronized (chain) {
        if (oldest) {
          chain.edits.removeFirst();
        } else {
          chain.edits.removeLast();
        }
        if (chain.edits.isEmpty()) {
          byId.remove(edit.id());
        }
      }
    }
  }

  /** Whether a write to the id is logged after one position, up to another. */
  boolean writtenBetween(String id, long after, long upTo) {
    Chain chain = byId.get(id);
    if (chain == null) {
      return false;
    }
    synchronized (chain) {
      return chain.edits.stream()
          .anyMatch(
              each ->
                  each.position > after
                      && each.position <= upTo
                      && each.edit instanceof Edit.Write);
    }
  }

  /** That version of the id, if a pending edit writes it. */
  @Nullable Listing version(long indexId, String id, long term, long seqNo) {
    Chain chain = byId.get(id);
    if (chain == null) {
      return null;
    }
    synchronized (chain) {
      for (Pending each : chain.edits) {
        if (each.edit instanceof Edit.Write write
            && write.indexId() == indexId
            && write.listing().isVersion(term, seqNo)) {
          return write.listing();
        }
      }
    }
    return null;
  }

  /** The id's edits up to a position, in order, starting from the last write among them. */
  List<Edit> upTo(long indexId, String id, long position) {
    Chain chain = byId.get(id);
    if (chain == null) {
      return List.of();
    }
    var edits = new ArrayList<Edit>(2);
    synchronized (chain) {
      for (Pending each : chain.edits.reversed()) {
        if (each.position <= position && each.edit.indexId() == indexId) {
          edits.add(each.edit);
          if (each.edit instanceof Edit.Write) {
            break;
          }
        }
      }
    }
    return edits.reversed();
  }
}
