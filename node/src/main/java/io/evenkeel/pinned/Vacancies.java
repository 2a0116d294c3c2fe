package io.evenkeel.pinned;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.evenkeel.index.Share;
import io.evenkeel.index.View;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Pin;
import io.evenkeel.store.PinnedReader;
import io.evenkeel.store.PinnedVersions.Kept;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The positions that replaced versions hold in one search of a view, whether or not their listings
 * still match. The search index has lost some of those, so they come from what the pin has kept.
 *
 * <p>Each is reported for the share that had the version. That share's index either still shows it
 * as untouched or does not, so it is counted once however far each server has come. For one thread
 * at a time.
 */
final class Vacancies {
  /** So much is analysed for one request, which holds up the other searches on its thread. */
  private static final long MOST_BYTES = 1 << 20;

  private static final int BYTES_PER_MATCH = 160;
  private static final int BYTES_PER_SORT_VALUE = 32;

  /** Hashes that are in one group, both in the map, in the view's start and in the store. */
  private record Range(long firstHash, long lastHash) {}

  /** A version that matched, and a position of its group's log by which it had been replaced. */
  private record Match(Hit hit, Owner owner, long replacedBy) {}

  /** Versions are stored by hash, so each pass over a range reads those replaced since the last. */
  private static final class Passes {
    final List<Match> matches = new ArrayList<>();

    /** Every version that was replaced before this sequence number has been read. */
    long done;

    /** The same once the present pass has ended. */
    long goal;

    /** Null between passes. */
    @Nullable Long nextHash;

    Passes(long start) {
      done = start;
    }
  }

  private final Map<Range, Passes> ranges = new HashMap<>();
  private long bytes;

  /** What the present request may still analyse. */
  private long bytesLeft;

  long bytes() {
    return bytes;
  }

  /**
   * Those of some shares, in no order. Throws {@link ViewErrors#placing} if it takes another
   * request to find them all.
   *
   * @param progress that of the search index
   * @param untouched what that shows of the shares as it was in the view
   */
  List<Hit> of(
      List<Share> shares,
      ClusterMap asOf,
      List<View.Progress> progress,
      List<ShownSegment> untouched,
      PlaceFinder finder) {
    bytesLeft = MOST_BYTES;
    Set<Share> wanted = new HashSet<>(shares);
    var vacant = new ArrayList<Hit>();
    var recent = new HashMap<String, Hit>();
    for (int id : progress.stream().map(View.Progress::group).distinct().toList()) {
      Group group = asOf.group(id);
      long hash = asOf.ranges().firstHash(id);
      for (boolean more = true; more; ) {
        try (PinnedReader copy = finder.open(hash)) {
          var range =
              new Range(hash, lastOf(hash, asOf.ranges(), finder.view().start().ranges(), copy));
          long shown = shownOf(copy, id, progress);
          for (Match match : read(range, copy, finder)) {
            int owner = ownerOf(match, group);
            if (!wanted.contains(new Share(id, owner))) {
              continue;
            }
            if (match.replacedBy <= shown) {
              vacant.add(match.hit.vacated(owner));
            } else {
              recent.put(match.hit.id(), match.hit.vacated(owner));
            }
          }
          more = range.lastHash != asOf.ranges().lastHash(id);
          hash = range.lastHash + 1;
        }
      }
    }
    dropShown(recent, untouched);
    vacant.addAll(recent.values());
    return vacant;
  }

  private static long lastOf(long hash, Ranges map, Ranges start, PinnedReader copy) {
    return Stream.of(map, start, map.atDepth(copy.depth()))
        .map(each -> each.lastHash(each.groupOf(hash)))
        .min(Long::compareUnsigned)
        .orElseThrow();
  }

  /** Up to where the index is known to show the copy's log. The copy must have come as far. */
  private static long shownOf(PinnedReader copy, int group, List<View.Progress> progress) {
    long shown = -1;
    for (View.Progress each : progress) {
      shown = each.group() == group && each.copy() == copy.group() ? each.wholeTo() : shown;
    }
    if (copy.position() < shown) {
      throw ViewErrors.unavailable(group); // It has just been replaced by an older one.
    }
    return shown;
  }

  /** A server ends as an owner only when no index has a listing of its share. */
  private static int ownerOf(Match match, Group group) {
    int owner = match.owner.at(group.generation());
    return group.owners().contains(owner) ? owner : Collections.min(group.owners());
  }

  private static void dropShown(Map<String, Hit> byId, List<ShownSegment> segments) {
    if (byId.isEmpty()) {
      return;
    }
    var ids = Nodes.ids(byId.keySet());
    var buffer = new BytesRefBuilder();
    for (ShownSegment shown : segments) {
      Slots slots = Kernel.matching(shown, ids);
      for (int slot = slots.next(0); slot >= 0; slot = slots.next(slot + 1)) {
        byId.remove(shown.segment().id(slot, buffer).utf8ToString());
      }
    }
  }

  /** The range's matches, with all that the copy has replaced. */
  private List<Match> read(Range range, PinnedReader copy, PlaceFinder finder) {
    long indexId = finder.index().id();
    long start = finder.view().start().nextOfHash(range.firstHash);
    var atStart = new Pin.Span(start, start);
    long next = copy.nextSeqNo(indexId);
    Passes passes = ranges.computeIfAbsent(range, _ -> new Passes(start));
    while (passes.done < next) {
      finder.require(copy, atStart);
      if (bytesLeft <= 0) {
        throw ViewErrors.placing();
      } else if (passes.nextHash == null) {
        passes.goal = next;
        passes.nextHash = range.firstHash;
      } else if (next < passes.goal) {
        throw ViewErrors.unavailable(copy.group());
      }
      PinnedReader.Page page =
          copy.page(
              atStart,
              indexId,
              requireNonNull(passes.nextHash),
              range.lastHash,
              replacedAt -> replacedAt >= passes.done && replacedAt < passes.goal,
              bytesLeft);
      note(page.versions().stream().map(Kept::listing).toList(), copy.position(), passes, finder);
      passes.nextHash = page.nextHash();
      passes.done = page.nextHash() == null ? passes.goal : passes.done;
    }
    return passes.matches;
  }

  private void note(List<Listing> versions, long position, Passes passes, PlaceFinder finder) {
    Map<String, Hit> hits = finder.search(versions);
    for (Listing version : versions) {
      bytesLeft -= version.bytes();
      Hit hit = hits.get(version.id());
      if (hit != null) {
        passes.matches.add(new Match(hit, version.owner(), position));
        bytes += BYTES_PER_MATCH + hit.id().length();
        for (SortValue value : hit.sort()) {
          bytes += BYTES_PER_SORT_VALUE + requireNonNullElse(value.text(), "").length();
        }
      }
    }
  }
}
