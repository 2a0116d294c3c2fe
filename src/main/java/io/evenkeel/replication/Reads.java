package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.ClientMessage.Finding;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.ClientMessage.Wanted;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers reads by id, scans and the share guard from any thread, under this server's leases. */
final class Reads implements ShareGuard {
  private static final Logger LOG = LoggerFactory.getLogger(Reads.class);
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

  /** Answers on the calling thread if the router's listings are all current, else on a reader's. */
  void receive(Address from, ReadIds request) {
    ClusterMap map = host.map;
    @Nullable Finding[] findings = new Finding[request.ids().size()];
    boolean complete = true;
    for (int i = 0; i < findings.length; i++) {
      findings[i] =
          map.laidOut()
              ? recall(map, request.indexId(), request.ids().get(i))
              : Finding.UNCONFIRMED;
      complete &= findings[i] != null;
    }
    if (complete) {
      reply(from, request, findings);
    } else {
      host.parts.readers().execute(() -> readRest(from, request, findings));
    }
  }

  private void readRest(Address from, ReadIds request, @Nullable Finding[] findings) {
    long bytes = 0;
    try {
      for (int i = 0; i < findings.length; i++) {
        if (findings[i] == null) {
          Finding finding =
              bytes < REPLY_BYTES
                  ? read(host.map, request.indexId(), request.ids().get(i).id())
                  : Finding.UNCONFIRMED;
          bytes +=
              finding.result() instanceof ReadResult.Found(Listing listing) ? size(listing) : 0;
          findings[i] = finding;
        }
      }
      reply(from, request, findings);
    } catch (StoreException e) {
      // The store reports its own failure, and the router asks another member.
      LOG.debug("A read failed", e);
    }
  }

  private void reply(Address to, ReadIds request, @Nullable Finding[] findings) {
    var all = new ArrayList<Finding>(findings.length);
    for (Finding finding : findings) {
      all.add(requireNonNull(finding));
    }
    host.parts.network().send(to, new ReadReply(request.number(), host.map.version(), all));
  }

  /**
   * Confirms the router's listing from memory, or returns null. Every write that anyone has seen is
   * in this log. Positions are compared only within an epoch, since giving up a disk can reuse
   * them.
   */
  private @Nullable Finding recall(ClusterMap map, long indexId, Wanted wanted) {
    if (wanted.epoch() == 0) {
      return null;
    }
    long hash = Hashes.of(wanted.id());
    int group = map.groupOf(hash).id();
    Standing before = standing(group);
    if (before == null) {
      return Finding.UNCONFIRMED;
    }
    GroupLog log = before.log();
    long committed = log.committed();
    boolean current =
        wanted.epoch() == before.epoch()
            && log.state().marks().indexId() == indexId
            && log.uneditedAfter(wanted.position(), hash)
            && confirmed(group, before);
    return current ? new Finding(null, before.epoch(), committed) : null;
  }

  private Finding read(ClusterMap map, long indexId, String id) {
    long hash = Hashes.of(id);
    int group = map.groupOf(hash).id();
    Standing before = standing(group);
    if (before == null) {
      return Finding.UNCONFIRMED;
    }
    GroupLog log = before.log();
    long committed = log.committed();
    if (committed < before.doubtful() && log.writtenBetween(id, committed, before.doubtful())) {
      return Finding.UNCONFIRMED;
    }
    Listing listing = log.listingAt(committed, indexId, hash, id);
    ReadResult result =
        listing == null || listing.deleted() ? ReadResult.ABSENT : new ReadResult.Found(listing);
    return confirmed(group, before)
        ? new Finding(result, before.epoch(), committed)
        : Finding.UNCONFIRMED;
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
