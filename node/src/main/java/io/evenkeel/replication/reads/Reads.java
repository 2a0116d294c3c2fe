package io.evenkeel.replication.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.replication.ClientMessage;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.GaveWay;
import io.evenkeel.replication.PeerMessage.GiveWay;
import io.evenkeel.replication.PeerMessage.KnownCommit;
import io.evenkeel.replication.PeerMessage.Owe;
import io.evenkeel.replication.PeerMessage.Owing;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.cache.ServerCache;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Standing;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers reads by id, scans and the share guard from any thread, under this server's leases. */
public final class Reads implements ShareGuard {

  private static final int SCAN_TRIES = 20;
  private static final Duration SCAN_PAUSE = Duration.ofMillis(10);

  final ServerCache cache = new ServerCache();
  private final Host host;
  private final Map<Integer, Member> members;

  /** Ends when the large reads so far have. Guarded by this. */
  private CompletableFuture<Void> largeReads = completedFuture(null);

  public Reads(Host host, Map<Integer, Member> members) {
    this.host = host;
    this.members = members;
  }

  @Override
  public boolean canAnswer(int group, long indexId, long mapVersion) {
    Standing standing = standing(group);
    return standing != null && canAnswer(standing, indexId, mapVersion);
  }

  @Override
  public boolean canAnswer(int group, long indexId, ClusterMap asOf) {
    List<Standing> copies = copiesOf(group, asOf);
    for (Standing standing : copies) {
      if (!canAnswer(standing, indexId, asOf.version())) {
        return false;
      }
    }
    return !copies.isEmpty();
  }

  @Override
  public boolean needsOnlyTime(int group, long indexId, ClusterMap asOf) {
    List<Standing> copies = copiesOf(group, asOf);
    return !copies.isEmpty()
        && copies.stream()
            .allMatch(
                each ->
                    each.leased(host.now() - Timing.STALL)
                        && host.index.searchablePosition(each.group(), indexId, asOf.version())
                            != IndexProgress.NOT_READY);
  }

  List<Standing> copiesOf(int group, ClusterMap asOf) {
    return asOf.ranges().cover(group, this::standing, Standing::depth);
  }

  private boolean canAnswer(Standing standing, long indexId, long mapVersion) {
    long now = host.now();
    return standing.leased(now)
        && standing
            .releases()
            .debt()
            .isMet(host.index.searchablePosition(standing.group(), indexId, mapVersion), now)
        && mapVersion >= standing.log().state().marks().oldestMapVersion();
  }

  @Override
  public Pass pass(long indexId, ClusterMap asOf) {
    return new SearchPass(this, host, members, indexId, asOf);
  }

  /** The position up to which no search leaves out a group's edits any longer. */
  public long settled(int group) {
    Member member = members.get(group);
    return member == null ? Long.MAX_VALUE : member.timetable().mayShow();
  }

  public void receive(Address from, ReadIds request) {
    new IdReads(this, host, from, request).start();
  }

  /** Large reads run one at a time, so that they leave the other threads to small ones. */
  void queue(boolean large, Runnable read) {
    if (!large) {
      host.parts.readers().execute(read);
      return;
    }
    var ended = new CompletableFuture<Void>();
    CompletableFuture<Void> earlier;
    synchronized (this) {
      earlier = largeReads;
      largeReads = ended;
    }
    Runnable turn =
        () -> {
          read.run();
          ended.complete(null);
        };
    var _ = earlier.thenRun(() -> host.parts.readers().execute(turn));
  }

  /** As {@link Witnesses#poll}. Call it on the loop. */
  CompletableFuture<Boolean> poll(int group) {
    Standing standing = standing(group);
    return standing == null ? completedFuture(false) : standing.witnesses().poll();
  }

  /** Answers another member's poll. Call it on the loop. */
  public CompletableFuture<KnownCommit> testify(AskCommit ask) {
    Member member = ask.toBoot() == host.self.bootId() ? members.get(ask.group()) : null;
    if (member == null || member.depth() != ask.depth()) {
      return completedFuture(KnownCommit.UNKNOWN);
    }
    if (ask.owed() != null) {
      member.timetable().learn(ask.owed());
      member.advanced();
    }
    return completedFuture(member.witnesses().testify());
  }

  /** Answers a member that is about to show an edit. Call it on the loop. */
  public CompletableFuture<Owing> owe(Owe ask) {
    if (ask.toBoot() != host.self.bootId()) {
      return completedFuture(new Owing(ask.wanted()));
    }
    Member member = members.get(ask.group());
    if (member == null || member.depth() != ask.depth()) {
      throw WriteErrors.unreadable(ask.group()); // Around a split, another copy may have the id.
    }
    return completedFuture(member.clearance().owe(ask));
  }

  /** Answers a cover that holds an edit of this server's listings. Call it on the loop. */
  public CompletableFuture<GaveWay> giveWay(GiveWay ask) {
    Member member = ask.toBoot() == host.self.bootId() ? members.get(ask.group()) : null;
    Standing standing = member == null ? null : member.standing();
    if (member == null || standing == null || standing.epoch() != ask.epoch()) {
      throw WriteErrors.unreadable(ask.group());
    }
    return completedFuture(member.precedence().giveWay(ask));
  }

  /** Gives a page that has every write shown before the call. Call it on the loop. */
  public CompletableFuture<ScanPage> scan(ScanGroup request) {
    if (host.map.hasDeleted(request.indexId())) {
      throw WriteErrors.unreadable(request.group());
    }
    return scanEvenIfHeld(request);
  }

  /** The same, but also of a deleted index that is under a {@link Hold}. */
  public CompletableFuture<ScanPage> scanEvenIfHeld(ScanGroup request) {
    Standing before = standing(request.group());
    if (before == null
        || !before.leased(host.now())
        || (host.map.hasDeleted(request.indexId()) && !Hold.isOn(request.indexId(), host.map))
        || !has(before, request.fromHash())
        || !has(before, request.lastHash())) {
      throw WriteErrors.unreadable(request.group());
    }
    GroupLog log = before.log();
    boolean doubts = log.committed() < Math.min(before.doubtful(), log.last().position());
    return (doubts ? poll(request.group()) : completedFuture(true))
        .thenCompose(
            settled -> {
              if (!settled) {
                throw WriteErrors.unreadable(request.group());
              }
              return scanPast(log.committed(), request, before, SCAN_TRIES);
            });
  }

  /**
   * The store trails the log by a moment, or until the index has room, so this looks again until it
   * has reached the position.
   */
  private CompletableFuture<ScanPage> scanPast(
      long position, ScanGroup request, Standing before, int tries) {
    return CompletableFuture.supplyAsync(
            () -> pagePast(position, request, before), host.parts.readers())
        .thenCompose(
            page -> {
              if (page.isPresent()) {
                return whenCleared(page.get(), before, request.group());
              } else if (tries == 1) {
                throw WriteErrors.unreadable(request.group());
              }
              int left = host.index.hasRoom(request.group()) ? tries - 1 : tries;
              return host.loop
                  .after(SCAN_PAUSE)
                  .thenCompose(_ -> scanPast(position, request, before, left));
            });
  }

  /** As a read by id is, a page is held until no search counts an older version than it has. */
  private CompletableFuture<ScanPage> whenCleared(ScanPage page, Standing standing, int group) {
    GroupLog log = standing.log();
    long awaited =
        page.listings().stream()
            .mapToLong(
                listing ->
                    log.overwrites()
                        .awaited(listing.indexId(), listing.hash(), listing.id(), log.committed()))
            .max()
            .orElse(0);
    return host.onLoop(() -> standing.awaitShown(awaited))
        .thenApplyAsync(
            cleared -> {
              if (!cleared) {
                throw WriteErrors.unreadable(group);
              }
              return page;
            },
            host.parts.readers());
  }

  private Optional<ScanPage> pagePast(long position, ScanGroup request, Standing before) {
    try (var scan = host.store.scanFrom(request.group(), request.indexId(), request.fromHash())) {
      boolean current = scan.position() >= position && confirmed(request.group(), before);
      return current ? Optional.of(page(scan, request)) : Optional.empty();
    }
  }

  /** A page ends between two hashes, so that the next can start at one. */
  private static ScanPage page(RecordReader.Scan scan, ScanGroup request) {
    var listings = new ArrayList<Listing>();
    long bytes = 0;
    long lastHash = 0;
    for (Listing listing; (listing = scan.next()) != null; lastHash = listing.hash()) {
      if (Long.compareUnsigned(listing.hash(), request.lastHash()) > 0) {
        break;
      }
      boolean full =
          listings.size() >= Math.max(1, request.limit()) || bytes >= ClientMessage.REPLY_BYTES;
      if (full && listing.hash() != lastHash) {
        return new ScanPage(listings, listing.hash());
      }
      bytes += listing.bytes();
      listings.add(listing);
    }
    return new ScanPage(listings, null);
  }

  /** Whether that copy has the hash, which a map that is older or newer cannot say. */
  boolean has(Standing standing, long hash) {
    return host.map.ranges().atDepth(standing.depth()).groupOf(hash) == standing.group();
  }

  /** Whether what was read under that standing can be shown, now that the read is over. */
  boolean confirmed(int group, Standing before) {
    Standing after = standing(group);
    return after != null && after.confirms(before, host.now());
  }

  @Nullable Standing standing(int group) {
    Member member = members.get(group);
    return member == null ? null : member.standing();
  }
}
