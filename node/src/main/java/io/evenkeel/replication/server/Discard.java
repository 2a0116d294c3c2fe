package io.evenkeel.replication.server;

import io.evenkeel.map.Group;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.KnownCommit;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a copy that was handed over may be deleted. The map is not enough, since it goes on
 * naming runs that have died: every member must itself say that it has committed at least as much.
 * Beyond two such members, one may instead say that its disk is full. Otherwise two full servers
 * could each keep a copy until the other had room to rejoin.
 */
final class Discard {
  /** A map can be old just after a start, so data that it disowns is kept this long. */
  private static final long DELAY = 30 * Timing.SECOND;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Member member;
  private final Host host;
  private long wantedNanos;
  private long askedNanos;
  private long seenEpoch;
  private long confirmedEpoch;

  Discard(Member member) {
    this.member = member;
    host = member.host;
    wantedNanos = host.now();
    askedNanos = host.now();
  }

  /** Asks the members when it is time to, and says whether they have just confirmed. */
  boolean isDue() {
    host.loop.requireInLoop();
    Group group = member.group();
    boolean confirmed = confirmedEpoch == group.epoch();
    confirmedEpoch = 0;
    // Full servers set off new epochs, and one that waited anew for each would be given up on.
    if (group.involves(host.self.server())
        || (group.epoch() != seenEpoch && !host.store.space().isFull())
        || group.members().stream().filter(id -> host.map.serves(id, group)).count() < 2
        || !group.members().stream().map(host.map::server).allMatch(ServerInfo::live)) {
      seenEpoch = group.epoch();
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
        Futures.all(group.members().stream().map(id -> confirms(id, group, own)).toList())
            .thenAcceptAsync(
                answers -> {
                  if (!answers.contains(false)) {
                    confirmedEpoch = group.epoch();
                  }
                },
                host.loop);
  }

  private CompletableFuture<Boolean> confirms(int id, Group group, LogPoint own) {
    ServerInfo server = host.map.server(id);
    Calls calls = host.parts.calls();
    if (!host.map.serves(id, group)) {
      return calls
          .call(server.address(), new Probe(), TIMEOUT)
          .thenApply(reply -> reply.disk().isFull());
    }
    return calls
        .call(server.address(), new AskCommit(member.id, member.depth(), server.bootId()), TIMEOUT)
        .thenApply(KnownCommit::point)
        .thenApply(point -> point != null && point.compareTo(own) >= 0);
  }
}
