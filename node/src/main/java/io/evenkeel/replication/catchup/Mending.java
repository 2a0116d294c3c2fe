package io.evenkeel.replication.catchup;

import io.evenkeel.map.Ranges;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.ReadPage;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.store.Disk;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.GroupRepair;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the holes in a member's copy from other copies, which may have holes of their own. If that
 * cannot make it whole, it pools every version of a listing that the others can read, so that
 * whichever copy the group goes on from has them all. It is for a group that is down with no sound
 * copy, since any other has a leader to send a whole one.
 */
public final class Mending {
  private static final Logger LOG = LoggerFactory.getLogger(Mending.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * How many times a source may fail to fill holes, which it cannot if its log has diverged. One
   * that is to be pooled is tried for as long as it reports.
   */
  private static final int TRIES = 10;

  /**
   * Another copy, as of a point in its log.
   *
   * @param unproven whether what it gives is pooled, or else fills holes
   */
  record Source(Replica replica, LogPoint point, boolean unproven) {}

  private final Member member;
  private final Host host;

  // These are about one log, which a copy can replace at any time.
  private final Map<Source, Integer> tries = new HashMap<>();
  private final Set<Source> taken = new HashSet<>();
  private GroupLog log;
  private boolean busy;
  private long failedNanos;

  Mending(Member member) {
    this.member = member;
    host = member.host;
    log = member.log();
    failedNanos = host.now() - Timing.SECOND;
  }

  /** Answers another member's mending. The member is null if nothing of the group is here. */
  public static CompletableFuture<GroupRepair.Page> read(@Nullable Member member, ReadPage ask) {
    if (member == null
        || ask.toBoot() != member.host.self.bootId()
        || member.inSync()
        || !shows(member.log(), ask)) {
      throw WriteErrors.unreadable(ask.group());
    }
    Host host = member.host;
    GroupLog log = member.log();
    long applied = log.applied();
    var repair = new GroupRepair(host.store, member.id, log);
    long bytes = host.parts.limits().copyPieceBytes();
    return CompletableFuture.supplyAsync(
            () -> repair.page(ask.point().position(), ask.unproven(), ask.from(), bytes),
            host.parts.readers())
        .thenApplyAsync(
            page -> {
              if (!log.equals(member.log()) || (!ask.unproven() && log.committed() != applied)) {
                throw WriteErrors.unreadable(ask.group());
              }
              // A sound copy is pooled only because another may be ahead of it.
              boolean outdated =
                  endsBeforeUpgrade(member) && (ask.behind() || log.flaw() == Flaw.NONE);
              return new GroupRepair.Page(
                  page.listings(), page.confirmed() && !outdated, page.next());
            },
            host.loop);
  }

  /** Whether the copy, if it is behind, may lack deletes whose tombstones were forgotten. */
  private static boolean endsBeforeUpgrade(Member member) {
    long version = member.log().lastMarks().mapVersion();
    return version > 0 && version <= member.host.map.lineage().upgradedAt();
  }

  private static boolean shows(GroupLog log, ReadPage ask) {
    LogPoint point = ask.point();
    return (ask.unproven() || log.flaw() != Flaw.UNTRUSTED)
        && log.applied() <= point.position()
        && point.position() <= log.last().position()
        && log.pointAt(point.position()).equals(point);
  }

  private void followLog() {
    if (!log.equals(member.log())) {
      log = member.log();
      busy = false;
      tries.clear();
      taken.clear();
    }
  }

  /** Notes for good that the copy lacks entries up to that point. */
  void fallShortOf(LogPoint committed) {
    host.loop.requireInLoop();
    followLog();
    if (!busy) {
      busy = true;
      log.distrust();
      var pass = new Pass(log);
      boolean outdated = endsBeforeUpgrade(member);
      pass.finish(() -> pass.repair.fallShortOf(committed, outdated));
    }
  }

  /** Goes on with the work, and says whether those sources have nothing more to give. */
  boolean takeFrom(List<Source> sources) {
    host.loop.requireInLoop();
    followLog();
    Source source =
        sources.stream()
            .filter(each -> !taken.contains(each) && (each.unproven || triesOf(each) < TRIES))
            .min(Comparator.comparing(Source::unproven).thenComparingInt(this::triesOf))
            .orElse(null);
    if (source != null && !busy && host.now() - failedNanos >= Timing.SECOND) {
      LOG.info("Mending group {} from {}", member.id, host.name(source.replica.server()));
      busy = true;
      tries.merge(source, 1, Integer::sum);
      new Pass(log).ask(source, GroupRepair.FIRST_PAGE);
    }
    return source == null && !busy;
  }

  private int triesOf(Source source) {
    return tries.getOrDefault(source, 0);
  }

  /** Makes the copy count as sound with the newest version that it has of each listing. */
  void giveUpTheRest() {
    host.loop.requireInLoop();
    LOG.error("Group {} goes on from a damaged copy, and may lack listings", member.id);
    busy = true;
    new Pass(log).promote(GroupRepair.FIRST_PAGE);
  }

  /** One run of work on one log. It ends unnoticed if that log is replaced. */
  private final class Pass {
    private final GroupLog mended;
    private final GroupRepair repair;
    private final Ranges ranges = member.ranges();

    Pass(GroupLog mended) {
      this.mended = mended;
      repair = new GroupRepair(host.store, member.id, mended);
    }

    void ask(Source source, byte[] from) {
      Replica replica = source.replica;
      boolean behind = source.point.compareTo(mended.state().applied()) < 0;
      var request =
          new ReadPage(member.id, replica.bootId(), source.point, source.unproven, behind, from);
      var _ =
          host.parts
              .calls()
              .call(host.map.server(replica.server()).address(), request, TIMEOUT)
              .whenCompleteAsync((page, _) -> answered(source, page), host.loop);
    }

    private void answered(Source source, GroupRepair.@Nullable Page page) {
      if (page != null) {
        host.offLoop(
            () ->
                source.unproven
                    ? repair.pool(page.listings(), page.confirmed())
                    : repair.fill(page.listings()),
            steps -> mended.repair(steps, () -> filled(source, page.next())));
      } else if (mended.equals(log)) {
        busy = false;
        failedNanos = host.now();
      }
    }

    private void filled(Source source, byte @Nullable [] next) {
      if (next != null) {
        ask(source, next);
      } else {
        taken.add(source);
        finish(source.unproven ? List::of : repair::endIfWhole);
      }
    }

    void promote(byte @Nullable [] from) {
      if (from == null) {
        long mapVersion = host.map.version();
        int depth = member.depth();
        finish(() -> repair.giveUpTheRest(mapVersion, depth, this::isOwn));
        return;
      }
      long last = mended.last().position();
      boolean mayHaveForgotten = host.map.lineage().mayBeOfAnEarlierRelease();
      host.offLoop(
          () -> repair.page(last, true, from, host.parts.limits().copyPieceBytes()),
          page ->
              host.offLoop(
                  () ->
                      repair.promote(
                          own(mayHaveForgotten ? repair.confirmedOf(page) : page.listings())),
                  steps -> mended.repair(steps, () -> promote(page.next()))));
    }

    private List<Listing> own(List<Listing> found) {
      return found.stream().filter(this::isOwn).toList();
    }

    /** A damaged store's files can still have the listings that a split took from the group. */
    private boolean isOwn(Listing listing) {
      return ranges.groupOf(listing.hash()) == member.id;
    }

    void finish(Supplier<List<Disk.Step>> ending) {
      host.offLoop(ending, steps -> mended.repair(steps, () -> finished(!steps.isEmpty())));
    }

    private void finished(boolean changed) {
      busy = false;
      if (changed) {
        member.suspend();
        member.use(true);
      }
    }
  }
}
