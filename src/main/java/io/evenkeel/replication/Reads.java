package io.evenkeel.replication;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers reads by id, scans and the share guard from any thread, under this server's leases. */
final class Reads implements ShareGuard {
  private static final long REPLY_BYTES = 4 << 20;

  private final Host host;
  private final Map<Integer, Member> members;

  Reads(Host host, Map<Integer, Member> members) {
    this.host = host;
    this.members = members;
  }

  @Override
  public boolean canAnswer(int group, long mapVersion) {
    Standing standing = standing(group);
    if (standing == null) {
      return false;
    }
    long now = host.now();
    return standing.leased(now)
        && standing.releases().debt().isMet(host.index.searchablePosition(group), now)
        && mapVersion >= standing.log().state().marks().oldestMapVersion();
  }

  ReadReply read(ReadIds request) {
    ClusterMap map = host.map;
    var results = new ArrayList<ReadResult>(request.ids().size());
    long bytes = 0;
    for (String id : request.ids()) {
      ReadResult result =
          bytes < REPLY_BYTES && map.laidOut()
              ? read(map, request.indexId(), id)
              : ReadResult.UNCONFIRMED;
      bytes += result instanceof ReadResult.Found(Listing listing) ? size(listing) : 0;
      results.add(result);
    }
    return new ReadReply(request.number(), map.version(), results);
  }

  private ReadResult read(ClusterMap map, long indexId, String id) {
    long hash = Hashes.of(id);
    int group = map.groupOf(hash).id();
    Standing before = standing(group);
    if (before == null) {
      return ReadResult.UNCONFIRMED;
    }
    GroupLog log = before.log();
    long committed = log.committed();
    if (committed < before.doubtful() && log.writtenBetween(id, committed, before.doubtful())) {
      return ReadResult.UNCONFIRMED;
    }
    Listing listing = log.listingAt(committed, indexId, hash, id);
    if (!confirmed(group, before)) {
      return ReadResult.UNCONFIRMED;
    }
    return listing == null || listing.deleted() ? ReadResult.ABSENT : new ReadResult.Found(listing);
  }

  ScanPage scan(ScanGroup request) {
    Standing before = standing(request.group());
    if (before != null) {
      try (var scan = host.store.scanFrom(request.group(), request.indexId(), request.fromHash())) {
        if (scan.position() >= before.releases().debt().due()
            && confirmed(request.group(), before)) {
          return page(scan, request.limit());
        }
      }
    }
    throw unreadable(request.group());
  }

  static ApiException unreadable(int group) {
    return WriteErrors.unavailable("no member of group " + group + " can be read").toException();
  }

  /** A page ends between two hashes, so that the next can start at one. */
  private static ScanPage page(RecordReader.Scan scan, int limit) {
    var listings = new ArrayList<Listing>();
    long bytes = 0;
    long lastHash = 0;
    for (Listing listing; (listing = scan.next()) != null; lastHash = listing.hash()) {
      boolean full = listings.size() >= Math.max(1, limit) || bytes >= REPLY_BYTES;
      if (full && listing.hash() != lastHash) {
        return new ScanPage(listings, listing.hash());
      }
      bytes += size(listing);
      if (!listing.deleted()) {
        listings.add(listing);
      }
    }
    return new ScanPage(listings, null);
  }

  private static long size(Listing listing) {
    byte[] source = listing.source();
    return 64L + (source == null ? 0 : source.length);
  }

  private boolean confirmed(int group, Standing before) {
    Standing after = standing(group);
    return after != null && after.confirms(before, host.now());
  }

  private @Nullable Standing standing(int group) {
    Member member = members.get(group);
    return member == null ? null : member.standing();
  }
}
