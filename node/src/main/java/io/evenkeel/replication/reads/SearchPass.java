package io.evenkeel.replication.reads;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.DueWaits;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.SearchedShare;
import io.evenkeel.replication.member.Standing;
import io.evenkeel.store.Cut;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One search's way through this server's groups. It is on one thread at a time. */
final class SearchPass implements ShareGuard.Pass {
  private final Reads reads;
  private final Host host;
  private final Map<Integer, Member> members;
  private final long indexId;
  private final ClusterMap asOf;
  private final long cameNanos;

  /** By when all that it shows is due. */
  private long dueNanos;

  SearchPass(Reads reads, Host host, Map<Integer, Member> members, long indexId, ClusterMap asOf) {
    this.reads = reads;
    this.host = host;
    this.members = members;
    this.indexId = indexId;
    this.asOf = asOf;
    cameNanos = host.now();
    dueNanos = cameNanos;
    host.notices.searched(cameNanos);
  }

  @Override
  public CompletableFuture<Boolean> confirm(int group, int owner) {
    var share = SearchedShare.of(group, owner, indexId, asOf);
    return inEachCopy(
        group,
        copy ->
            copy.leased(host.now())
                ? ShareGuard.both(
                    copy.trailing().confirm(copy, share),
                    copy.searches().confirm(copy, share, cameNanos))
                : ShareGuard.NO);
  }

  @Override
  public long of(int group) {
    Member member = members.get(group);
    return member == null ? Long.MAX_VALUE : member.timetable().mustShow(cameNanos);
  }

  @Override
  public CompletableFuture<Boolean> clear(int group, int owner, Cut shown) {
    var share = SearchedShare.of(group, owner, indexId, asOf);
    return inEachCopy(
        group,
        copy ->
            ShareGuard.both(
                copy.clearance().await(share),
                whenDue(copy, copy.searches().early(share, shown.of(copy.group())))));
  }

  /**
   * If the edit has its step, the asker waits for it, while other servers' answers come. A later
   * time is that of a member that insists, and a step may yet bring it forward.
   */
  private CompletableFuture<Boolean> whenDue(Standing copy, long position) {
    if (position == 0) {
      return ShareGuard.YES;
    }
    Long dueIn = copy.timetable().mayShowIn(position);
    if (dueIn == null || dueIn > Timing.promise(Timing.LONGEST_NOTICE)) {
      return host.onLoop(() -> copy.dueWaits().await(position, DueWaits.Reader.SEARCH));
    }
    long nanos = host.now() + dueIn;
    dueNanos = nanos - dueNanos > 0 ? nanos : dueNanos;
    return ShareGuard.YES;
  }

  @Override
  public long earlyNanos() {
    return Math.max(0, dueNanos - host.now());
  }

  private CompletableFuture<Boolean> inEachCopy(
      int group, Function<Standing, CompletableFuture<Boolean>> test) {
    List<Standing> copies = reads.copiesOf(group, asOf);
    CompletableFuture<Boolean> passed = copies.isEmpty() ? ShareGuard.NO : ShareGuard.YES;
    for (Standing copy : copies) {
      passed = ShareGuard.both(passed, test.apply(copy));
    }
    return passed;
  }
}
