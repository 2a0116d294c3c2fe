package io.evenkeel.index;

import io.evenkeel.index.lucene.Selection;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Both indexes as they were between two changes. Thread-safe, and closed by its last user. */
final class Snapshot {
  /** The index id of a cluster that has no index. */
  static final long NO_INDEX = 0;

  private static final int SCOPES_KEPT = 64;

  private record ScopeKey(long mapVersion, List<Share> shares, long backlogRevision) {}

  private final long indexId;
  private final boolean deferred;
  private final Segments serving;
  private final Segments standby;
  private final Map<Integer, Mark> marks;
  private final Map<ScopeKey, View.Scope> scopes = new ConcurrentHashMap<>();
  private final AtomicInteger users = new AtomicInteger(1);

  Snapshot(
      long indexId,
      Segments serving,
      Segments standby,
      Map<Integer, Mark> marks,
      boolean deferred) {
    this.deferred = deferred;
    this.indexId = indexId;
    this.serving = serving;
    this.standby = standby;
    this.marks = marks;
    serving.reader().incRef();
    standby.reader().incRef();
  }

  /** A snapshot that answers no group. */
  static Snapshot nothing(long indexId) {
    return new Snapshot(indexId, Segments.none(), Segments.none(), Map.of(), false);
  }

  static long indexIdOf(ClusterMap map) {
    IndexInfo index = map.index();
    return index == null ? NO_INDEX : index.id();
  }

  long indexId() {
    return indexId;
  }

  /** Whether its segments are behind its marks, so that a search has to wait for the next one. */
  boolean deferred() {
    return deferred;
  }

  Segments serving() {
    return serving;
  }

  Segments standby() {
    return standby;
  }

  /** How far a group is searchable, or null if it has been reset since it was last reconciled. */
  @Nullable Mark mark(int group, Backlog backlog) {
    Mark mark = marks.get(group);
    return mark != null && mark.resets() == backlog.heard(group).resets() ? mark : null;
  }

  View.Scope scope(ClusterMap asOf, List<Share> wanted, int self, Backlog backlog) {
    var key = new ScopeKey(asOf.version(), wanted, backlog.revision());
    View.Scope scope = scopes.get(key);
    if (scope == null) {
      scope = newScope(asOf, wanted, self, backlog);
      if (scopes.size() >= SCOPES_KEPT) {
        scopes.clear();
      }
      scopes.put(key, scope);
    }
    return scope;
  }

  private View.Scope newScope(ClusterMap asOf, List<Share> shares, int self, Backlog backlog) {
    List<Integer> refused =
        shares.stream()
            .map(Share::group)
            .distinct()
            .filter(g -> !answers(asOf, g, backlog))
            .toList();
    Map<Integer, Selection.Owners> own = new HashMap<>();
    Map<Integer, Selection.Owners> covered = new HashMap<>();
    for (Share share : shares) {
      if (!refused.contains(share.group())) {
        long generation = asOf.group(share.group()).generation();
        Set<Integer> servers =
            (share.owner() == self ? own : covered)
                .computeIfAbsent(
                    share.group(), _ -> new Selection.Owners(generation, new HashSet<>()))
                .servers();
        servers.add(share.owner());
      }
    }
    List<Part> parts = new ArrayList<>();
    if (!own.isEmpty()) {
      parts.add(new Part(serving, new Selection(own)));
    }
    if (!covered.isEmpty()) {
      parts.add(new Part(standby, new Selection(covered)));
    }
    return new View.Scope(parts, refused);
  }

  private boolean answers(ClusterMap asOf, int group, Backlog backlog) {
    Mark mark = mark(group, backlog);
    if (deferred || mark == null || indexIdOf(asOf) != indexId || group >= asOf.groups().size()) {
      return false;
    }
    long generation = asOf.group(group).generation();
    boolean movesPending = backlog.heard(group).generation() > mark.generation();
    return generation >= mark.floor() && !(movesPending && generation > mark.generation());
  }

  /** Adds a user, unless the snapshot is closed. */
  boolean tryAcquire() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      IOUtils.closeWhileHandlingException(serving.reader()::decRef, standby.reader()::decRef);
    }
  }
}
