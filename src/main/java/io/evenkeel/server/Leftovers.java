package io.evenkeel.server;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.runtime.Calls;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.SetAside;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What only this server has, because every holder of a group was declared lost and the group went
 * on without them. Its copy is about to be replaced or deleted, so those listings are {@linkplain
 * SetAside set aside} first. It blocks.
 *
 * @param map one that names this run. A group that has yet to go on waits for this copy
 */
record Leftovers(RecordStore store, ClusterMap map, Calls calls) {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int PAGE_LISTINGS = 1_000;

  private record Written(long term, long seqNo) {
    boolean precedes(Listing listing) {
      return term != listing.term() ? term < listing.term() : seqNo < listing.seqNo();
    }
  }

  /** Takes the map that the store was written under, before this run has replaced that. */
  void setAside(ClusterMap kept) {
    for (int own : store.groups()) {
      if (own < kept.groups().size() && map.holdersLeft(kept.group(own)).isEmpty()) {
        for (IndexInfo index : map.indexes()) {
          heirsThatWentOn(own, index.id()).forEach(heir -> setAside(own, heir, index.id()));
        }
      }
    }
  }

  private List<Group> heirsThatWentOn(int own, long indexId) {
    try (RecordReader.Scan scan = store.scan(own, indexId)) {
      return scan.depth() == RecordReader.Scan.NOT_HELD
          ? List.of()
          : map.ranges().heirsOf(own, scan.depth()).stream()
              .map(map::group)
              .filter(heir -> !map.holdersLeft(heir).isEmpty() || !map.serving(heir).isEmpty())
              .toList();
    }
  }

  @SuppressWarnings("NullAway") // The stream ends before the null.
  private void setAside(int own, Group heir, long indexId) {
    Map<String, Written> theirs = versionsIn(heir, indexId);
    try (RecordReader.Scan scan = store.scanFrom(own, indexId, map.ranges().firstHash(heir.id()))) {
      Iterator<Listing> unique =
          Stream.iterate(scan.next(), Objects::nonNull, _ -> scan.next())
              .takeWhile(listing -> map.ranges().groupOf(listing.hash()) == heir.id())
              .filter(listing -> !listing.deleted())
              .filter(
                  listing -> {
                    Written there = theirs.get(listing.id());
                    return there == null || there.precedes(listing);
                  })
              .iterator();
      if (unique.hasNext()) {
        LOG.error(
            "Group {} went on without listings that only this server has. They are in the data folder's {}",
            heir.id(),
            SetAside.write(store, indexId, heir.id(), scan.point(), () -> unique));
      }
    }
  }

  /** By id. What no member answers for is left out, and so is set aside too. */
  private Map<String, Written> versionsIn(Group group, long indexId) {
    Map<String, Written> versions = new HashMap<>();
    long last = map.ranges().lastHash(group.id());
    for (Long from = map.ranges().firstHash(group.id()); from != null; ) {
      ScanPage page = page(group, new ScanGroup(group.id(), indexId, from, last, PAGE_LISTINGS));
      page.listings()
          .forEach(each -> versions.put(each.id(), new Written(each.term(), each.seqNo())));
      from = page.next();
    }
    return versions;
  }

  private ScanPage page(Group group, ScanGroup request) {
    return map.serving(group).stream()
        .map(server -> calls.call(map.server(server).address(), request, TIMEOUT))
        .map(reply -> reply.exceptionally(_ -> null).join())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(new ScanPage(List.of(), null));
  }
}
