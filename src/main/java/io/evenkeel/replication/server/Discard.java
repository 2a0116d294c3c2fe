package io.evenkeel.replication.server;

import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.KnownCommit;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a copy that was handed over may be deleted. The map is not enough, since it goes on
 * naming runs that have died: every member must itself say that it has committed at least as much.
 */
final class Discard {
  /** A map can be old just after a start, so data that it disowns is kept this long. */
  private static final long DELAY = 30 * Timing.SECOND;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Member member;
  private final Host host;
  private long wantedNanos;
  private long askedNanos;
  private long confirmedEpoch;

  Discard(Member member) {
    this.member = member;
    host = member.host;
    wantedNanos = host.now();
    askedNanos = host.now();
  }

  /** Asks the members when it is time to, and says whether they have just confirmed. */
  boolean isDue() {
    Group group = member.group();
    boolean confirmed = confirmedEpoch == group.epoch();
    confirmedEpoch = 0;
    if (group.involves(host.self.server())
        || group.members().size() < 2
        || !host.map.allMembersServe(group)) {
      wantedNanos = host.now();
      return false;
    }
    if (!confirmed
        && host.now() - wantedNanos > DELAY
        && host.now() - askedNanos > TIMEOUT.toNanos()) {
      ask(group);
    }
    return confirmed;
  }

  private void ask(Group group) {
    askedNanos = host.now();
    LogPoint own = member.log().last();
    var _ =
        Futures.all(group.members().stream().map(host.map::server).map(this::commitOf).toList())
            .thenAcceptAsync(
                commits -> {
                  if (commits.stream()
                      .map(KnownCommit::point)
                      .allMatch(point -> point != null && point.compareTo(own) >= 0)) {
                    confirmedEpoch = group.epoch();
                  }
                },
                host.loop);
  }

  private CompletableFuture<KnownCommit> commitOf(ServerInfo server) {
    return host.parts
        .calls()
        .call(server.address(), new AskCommit(member.id, server.bootId()), TIMEOUT);
  }
}
