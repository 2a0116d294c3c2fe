package io.evenkeel.index;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.store.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An index as it was between two changes. Thread-safe, and closed by its last user. */
final class Snapshot {

  private static final int SCOPES_KEPT = 64;

  private record ScopeKey(long mapVersion, List<Share> shares, long backlogRevision) {}

  private record Copy(int group, GroupProgress mark) {}

  private final long indexId;
  private final ServedListings served;
  private final List<LiveSegment> segments = new ArrayList<>();
  private final Map<Integer, GroupProgress> marks;

  /** Whether it answers no group yet, although some may be reconciled. */
  private final boolean withheld;

  private final Undo undo;
  private final Map<ScopeKey, WantedShares> scopes = new ConcurrentHashMap<>();
  private final AtomicInteger users = new AtomicInteger(1);

  Snapshot(
      long indexId,
      ServedListings served,
      List<LiveSegment> standby,
      Map<Integer, GroupProgress> marks,
      boolean withheld,
      Function<List<LiveSegment>, Undo> undoing) {
    this.withheld = withheld;
    this.indexId = indexId;
    this.served = served;
    this.marks = marks;
    segments.addAll(served.segments());
    segments.addAll(standby);
    segments.forEach(live -> live.segment().retain());
    undo = undoing.apply(segments);
    undo.segments().values().forEach(Segment::retain);
  }

  /** A snapshot that answers no group. */
  static Snapshot nothing(long indexId) {
    return new Snapshot(
        indexId, new ServedListings(List.of(), 0), List.of(), Map.of(), false, _ -> Undo.NONE);
  }

  ServedListings served() {
    return served;
  }

  /** The shares of those owners, by group, as of a map, on whichever shelves they are. */
  ServedListings served(
      ClusterMap asOf, Map<Integer, Set<Integer>> shares, int self, Backlog backlog) {
    var answered = new HashMap<>(shares);
    long revision = served.revision();
    for (var each : shares.entrySet()) {
      List<Copy> copies = answering(asOf, each.getKey(), backlog);
      if (copies.isEmpty()) {
        answered.remove(each.getKey());
      } else if (!each.getValue().equals(Set.of(self))) {
        // The standby shelves have no revision.
        revision += copies.stream().mapToLong(copy -> copy.mark.position()).sum();
      }
    }
    boolean whole = answered.size() == shares.size();
    List<LiveSegment> all = within(shares, asOf);
    long count = ServedListings.countOf(whole ? all : within(answered, asOf));
    return new ServedListings(all, revision, count, whole);
  }

  private List<LiveSegment> within(Map<Integer, Set<Integer>> shares, ClusterMap asOf) {
    Map<Integer, Selection.Owners> owners = new HashMap<>();
    shares.forEach((group, servers) -> owners.put(group, ownersIn(asOf, group, servers)));
    var selection = new Selection(asOf.ranges().atDepth(0), owners);
    return segments.stream()
        .map(live -> live.within(selection))
        .filter(live -> live.liveCount() > 0)
        .toList();
  }

  private static Selection.Owners ownersIn(ClusterMap asOf, int group, Set<Integer> servers) {
    return new Selection.Owners(
        asOf.ranges().depth(group), asOf.group(group).generation(), servers);
  }

  /** How far a group is searchable, or null if it has been reset since it was last reconciled. */
  @Nullable GroupProgress mark(int group, Backlog backlog) {
    if (withheld) {
      return null;
    }
    GroupProgress own = reconciled(group, backlog);
    Backlog.Split origin = own == null ? backlog.origin(group) : null;
    if (origin == null) {
      return own;
    }
    // Until the indexer gets to a split, both halves are searchable as far as the whole is.
    GroupProgress whole = mark(origin.group(), backlog);
    return whole != null && whole.depth() <= origin.depth() ? whole : null;
  }

  HeldListings held(Backlog backlog) {
    Map<Integer, Long> positions = new HashMap<>();
    for (int group : marks.keySet()) {
      GroupProgress mark = reconciled(group, backlog);
      if (mark != null) {
        positions.put(group, mark.position());
      }
    }
    return new HeldListings(indexId, segments, positions);
  }

  private @Nullable GroupProgress reconciled(int group, Backlog backlog) {
    GroupProgress mark = marks.get(group);
    return mark != null && mark.resets() == backlog.heard(group).resets() ? mark : null;
  }

  View.Scope scope(ClusterMap asOf, List<Share> wanted, Cut cut, Backlog backlog) {
    var key = new ScopeKey(asOf.version(), wanted, backlog.revision());
    WantedShares scope = scopes.get(key);
    if (scope == null) {
      scope = newScope(asOf, wanted, backlog);
      if (scopes.size() >= SCOPES_KEPT) {
        scopes.clear();
      }
      scopes.put(key, scope);
    }
    return scope.at(cut);
  }

  private WantedShares newScope(ClusterMap asOf, List<Share> shares, Backlog backlog) {
    List<Integer> refused = new ArrayList<>(0);
    List<WantedShares.Source> sources = new ArrayList<>(shares.size());
    Map<Integer, Selection.Owners> owners = new HashMap<>();
    for (Share share : shares) {
      int group = share.group();
      if (refused.contains(group)) {
        continue;
      } else if (!owners.containsKey(group)) {
        List<Copy> copies = answering(asOf, group, backlog);
        if (copies.isEmpty()) {
          refused.add(group);
          continue;
        }
        for (Copy copy : copies) {
          var progress = new View.Progress(group, copy.group, copy.mark.position(), null);
          sources.add(new WantedShares.Source(progress, logOf(copy, backlog)));
        }
        owners.put(group, ownersIn(asOf, group, new HashSet<>()));
      }
      owners.get(group).servers().add(share.owner());
    }
    var selection = new Selection(asOf.ranges().atDepth(0), owners);
    return new WantedShares(
        ShownSegment.of(segments, selection), refused, sources, asOf.ranges(), selection, undo);
  }

  /** A cut of one half of a split says nothing of the other, so a whole leaves nothing out. */
  private Undo.Log logOf(Copy copy, Backlog backlog) {
    Undo.Log log = undo.logs().get(copy.group);
    return log != null
            && copy.mark.equals(marks.get(copy.group))
            && !backlog.hasSplit(copy.group, copy.mark.depth())
        ? log
        : new Undo.Log(copy.mark.position(), List.of(), false);
  }

  /** The copies that answer for a group as of that map, or none if it cannot be answered. */
  private List<Copy> answering(ClusterMap asOf, int group, Backlog backlog) {
    if (asOf.index(indexId) == null || group >= asOf.groups().size()) {
      return List.of();
    }
    List<Copy> copies =
        asOf.ranges()
            .cover(
                group,
                id -> {
                  GroupProgress mark = mark(id, backlog);
                  // A group that was dropped keeps an empty mark, which says nothing of its later
                  // halves.
                  return mark == null || (id != group && mark.position() == 0)
                      ? null
                      : new Copy(id, mark);
                },
                copy -> copy.mark.depth());
    long generation = asOf.group(group).generation();
    for (Copy copy : copies) {
      if (!answers(generation, copy.group, copy.mark, backlog)) {
        return List.of();
      }
    }
    return copies;
  }

  private static boolean answers(long generation, int group, GroupProgress mark, Backlog backlog) {
    boolean movesPending = backlog.heard(group).generation() > mark.generation();
    return generation >= mark.floor() && !(movesPending && generation > mark.generation());
  }

  Set<Integer> ownersBeyondMemory() {
    return segments.stream()
        .filter(live -> live.liveCount() > 0)
        .map(LiveSegment::segment)
        .filter(segment -> !segment.isResident() && !Base.fits(segment.bytes()))
        .flatMap(segment -> segment.roles().stream())
        .map(role -> role.owner().server())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Its bases, each of which the caller must release. */
  List<Base> retainBases() {
    List<Base> bases =
        segments.stream()
            .map(LiveSegment::segment)
            .filter(Base.class::isInstance)
            .map(Base.class::cast)
            .toList();
    bases.forEach(Base::retain);
    return bases;
  }

  /** Adds a user, unless the snapshot is closed. */
  boolean tryAcquire() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      segments.forEach(live -> live.segment().release());
      undo.segments().values().forEach(Segment::release);
    }
  }
}
