package io.evenkeel.replication.moves;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.store.Edit;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.SetAside;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the listings that a group has outside its range of hashes, where searches count them and
 * no write can reach them. An earlier release left those, when it rescued a store that was damaged
 * just after a split. Each new leader looks once. The group that has their ids may have lost them,
 * so they are {@link SetAside} first, and then leave every member through the log.
 */
final class Strays {
  private static final Logger LOG = LoggerFactory.getLogger(Strays.class);

  /** Below it, a member's search index could drop the true listing along with its stray. */
  private static final int LEVEL = 17;

  private static final long BYTES_AT_ONCE = 4 << 20;

  /** Members check their search indexes against their stores after each entry of these. */
  private static final long PAUSE = 10 * Timing.SECOND;

  private final Member member;
  private final Leading leader;
  private final Moves moves;
  private final Host host;
  private final GroupLog log;

  /** Whether it is looking now, or has found none. */
  private boolean looked;

  private long dueNanos;

  Strays(Member member, Leading leader, Moves moves) {
    this.member = member;
    this.leader = leader;
    this.moves = moves;
    host = member.host;
    log = member.log();
    looked = member.depth() == 0;
    dueNanos = host.now() + PAUSE;
  }

  void tick() {
    if (looked
        || host.now() - dueNanos < 0
        || host.map.featureLevel() < LEVEL
        || !moves.mayLog()
        || host.store.space().isFull()) {
      return;
    }
    looked = true;
    Ranges ranges = member.ranges();
    List<Marks.Counter> indexes = log.state().marks().counters();
    LogPoint point = log.last();
    host.offLoop(
        () -> {
          for (Marks.Counter index : indexes) {
            List<Listing> strays = find(ranges, index.indexId());
            if (!strays.isEmpty()) {
              setAside(SetAside.name(index.indexId(), member.id, point), strays);
              return strays;
            }
          }
          return List.<Listing>of();
        },
        strays -> {
          looked = strays.isEmpty();
          dueNanos = host.now() + PAUSE;
          if (!leader.deposed() && moves.mayLog()) {
            forget(strays);
          }
        });
  }

  /** Those before the range, or else those after it. */
  private List<Listing> find(Ranges ranges, long indexId) {
    List<Listing> before = read(ranges, indexId, 0);
    return before.isEmpty() ? read(ranges, indexId, ranges.lastHash(member.id) + 1) : before;
  }

  private List<Listing> read(Ranges ranges, long indexId, long firstHash) {
    var strays = new ArrayList<Listing>();
    try (RecordReader.Scan scan = host.store.scanFrom(member.id, indexId, firstHash)) {
      long bytes = 0;
      for (Listing each; bytes < BYTES_AT_ONCE && (each = scan.next()) != null; ) {
        if (ranges.groupOf(each.hash()) == member.id) {
          break;
        }
        strays.add(each);
        bytes += each.bytes();
      }
    }
    return strays;
  }

  private void setAside(String name, List<Listing> strays) {
    LOG.error(
        "Group {} drops {} listings that belong to other groups. They are in the data folder's {}",
        member.id,
        strays.size(),
        SetAside.write(host.store::writeBeside, name + "-strays", strays));
  }

  /** An edit of a listing that is already gone would condemn every member's store. */
  private void forget(List<Listing> strays) {
    Marks marks = leader.marks();
    List<Edit> edits =
        strays.stream()
            .filter(each -> marks.has(each.indexId()))
            .filter(
                each ->
                    log.listingAt(Long.MAX_VALUE, each.indexId(), each.hash(), each.id()) != null)
            .<Edit>map(each -> new Edit.Forget(each.indexId(), each.hash(), each.id()))
            .toList();
    if (!edits.isEmpty()) {
      leader.append(marks, edits, null);
    }
  }
}
